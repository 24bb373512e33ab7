package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntHashSet;
import java.util.BitSet;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.jspecify.annotations.Nullable;

/**
 * Addresses of which only the top {@code valueBits} bits of their salted hashes are known, or
 * without a salt their own.
 */
record HashedSet(@Nullable AddressPrf salt, int valueBits, IntHashSet values) {
  /** Returns the positions in {@code addresses} that match, some by chance. */
  BitSet findMatches(long[] addresses) {
    BitSet matches = new BitSet();
    if (!values.isEmpty()) {
      long[] hashes = addresses.clone();
      if (salt != null) {
        salt.apply(addresses, 0, addresses.length, hashes, 0);
      }
      for (int i = 0; i < hashes.length; i++) {
        if (values.contains(Page.getValue(hashes[i], valueBits))) {
          matches.set(i);
        }
      }
    }
    return matches;
  }
}
