package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import java.util.BitSet;
import java.util.function.Function;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;

/** A stored announcement or query: the top {@code valueBits} bits of salted address hashes. */
record SaltedSet(byte[] salt, int valueBits, IntArrayList values) {
  /** Returns a function from addresses to the indexes of those that match, some by chance. */
  Function<long[], BitSet> createMatcher() {
    AddressPrf prf = new AddressPrf(salt);
    IntHashSet table = new IntHashSet(values);
    return addresses -> {
      long[] hashes = new long[addresses.length];
      prf.apply(addresses, 0, addresses.length, hashes, 0);
      BitSet matches = new BitSet();
      for (int i = 0; i < hashes.length; i++) {
        if (table.contains(Page.getValue(hashes[i], valueBits))) {
          matches.set(i);
        }
      }
      return matches;
    };
  }
}
