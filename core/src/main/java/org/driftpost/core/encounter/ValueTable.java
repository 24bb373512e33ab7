package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.crypto.AddressPrf;

/** The peer's salted hashes: sorted pages, behind a bit filter because nearly all lookups miss. */
final class ValueTable {
  static final int ABSENT = -1;
  private static final int FILTER_BITS_PER_VALUE = 128;
  private static final int SCAN_CHUNK = 256;

  final int valueBits;
  private final List<int[]> pages = new ArrayList<>();
  private long[] filter = new long[1];
  private int filterMask;
  private int filteredPageCount;
  private int size;

  ValueTable(int valueBits) {
    this.valueBits = valueBits;
  }

  /** Adds {@code values}, which are ascending. */
  void addPage(int[] values) {
    pages.add(values);
    size += values.length;
  }

  /** Most announcements are never searched, so the filter is built at the first search. */
  private void updateFilter() {
    if (size * FILTER_BITS_PER_VALUE / 2 > filterMask) {
      filterMask = Integer.highestOneBit(size) * FILTER_BITS_PER_VALUE - 1;
      filter = new long[filterMask / Long.SIZE + 1];
      filteredPageCount = 0;
    }
    for (; filteredPageCount < pages.size(); filteredPageCount++) {
      for (int value : pages.get(filteredPageCount)) {
        filter[(value & filterMask) >>> 6] |= 1L << value;
      }
    }
  }

  int[] getPage(int pageIndex) {
    return pages.get(pageIndex);
  }

  int getPageCount() {
    return pages.size();
  }

  int getSize() {
    return size;
  }

  /** Returns the index of the last page that has {@code value}, or {@link #ABSENT}. */
  int findPage(int value) {
    updateFilter();
    boolean candidate = (filter[(value & filterMask) >>> 6] >>> value & 1) != 0;
    int pageIndex = candidate ? pages.size() - 1 : ABSENT;
    while (pageIndex != ABSENT && Arrays.binarySearch(pages.get(pageIndex), value) < 0) {
      pageIndex--;
    }
    return pageIndex;
  }

  /** Passes each of {@code slots} that matches to {@code handler}, which must move no slot. */
  void scan(CopyIndex index, IntArrayList slots, AddressPrf salt, IntConsumer handler) {
    long[] hashes = new long[SCAN_CHUNK];
    for (int start = 0; start < slots.size(); start += SCAN_CHUNK) {
      int count = Math.min(SCAN_CHUNK, slots.size() - start);
      for (int i = 0; i < count; i++) {
        hashes[i] = index.getAddress(slots.buffer[start + i]);
      }
      salt.apply(hashes, 0, count, hashes, 0);
      int offset = start;
      forEachMatch(hashes, count, i -> handler.accept(slots.buffer[offset + i]));
    }
  }

  /** Passes the index of each of the first {@code count} hashes that matches to {@code handler}. */
  void forEachMatch(long[] hashes, int count, IntConsumer handler) {
    updateFilter();
    long[] bits = filter;
    int mask = bits.length - 1;
    int shift = Long.SIZE - valueBits;
    for (int i = 0; i < count; i++) {
      int value = (int) (hashes[i] >>> shift);
      if ((bits[value >>> 6 & mask] >>> value & 1) != 0 && findPage(value) != ABSENT) {
        handler.accept(i);
      }
    }
  }
}
