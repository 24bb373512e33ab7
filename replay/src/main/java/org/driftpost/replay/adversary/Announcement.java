package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntHashSet;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.filter.BinaryFuseFilter;
import org.driftpost.core.filter.RicePage;

/** A phone's announcement as it came over the air, for later tests of known addresses. */
record Announcement(byte[] salt, boolean fuseFilter, int valueBits, byte[][] pages) {
  /** Returns whether each address matches an entry. */
  boolean[] test(long[] addresses) {
    long[] hashes = new long[addresses.length];
    new AddressPrf(salt).apply(addresses, 0, addresses.length, hashes, 0);
    LongPredicate entries = fuseFilter ? decodeFilter() : decodePages();
    boolean[] matches = new boolean[addresses.length];
    for (int i = 0; i < hashes.length; i++) {
      matches[i] = entries.test(hashes[i]);
    }
    return matches;
  }

  private LongPredicate decodeFilter() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Arrays.stream(pages).forEach(bytes::writeBytes);
    return BinaryFuseFilter.decode(bytes.toByteArray())::contains;
  }

  private LongPredicate decodePages() {
    IntHashSet entries = new IntHashSet(RicePage.MAX_VALUES);
    int[] values = new int[RicePage.MAX_VALUES];
    for (byte[] page : pages) {
      int count = RicePage.decode(page, 0, page.length, valueBits, values);
      for (int i = 0; i < count; i++) {
        entries.add(values[i]);
      }
    }
    return hash -> entries.contains(Page.getValue(hash, valueBits));
  }
}
