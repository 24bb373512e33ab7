package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;

/**
 * The peer's salted hashes, by position, as a table for lookups that nearly always miss. Their top
 * bits select the bucket. A peer that crowds one bucket lengthens only the few lookups there.
 */
final class ValueTable {
  static final int ABSENT = -1;
  private static final int MIN_BUCKET_BITS = 10;
  private static final int SCAN_CHUNK = 256;

  final int valueBits;
  private int[] values = new int[0];

  /** By position, the previous position in the same bucket, plus 1. */
  private int[] links = new int[0];

  /** The latest position plus 1, above a 32-bit filter of the low 5 bits of the values. */
  private long[] buckets = new long[0];

  private int bucketShift;
  private int size;

  /** {@code valueBits} is from 12 to 31. */
  ValueTable(int valueBits) {
    this.valueBits = valueBits;
  }

  void addAll(int[] newValues) {
    int firstUnlinked = size;
    size += newValues.length;
    if (size > values.length) {
      values = Arrays.copyOf(values, firstUnlinked == 0 ? size : Math.max(size, 4 * firstUnlinked));
      links = Arrays.copyOf(links, values.length);
    }
    System.arraycopy(newValues, 0, values, firstUnlinked, newValues.length);
    if (size > buckets.length || buckets.length == 0) {
      int neededBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, values.length - 1));
      int bucketBits = Math.max(MIN_BUCKET_BITS, neededBits);
      buckets = new long[1 << bucketBits];
      bucketShift = Math.max(0, valueBits - bucketBits);
      firstUnlinked = 0;
    }
    for (int position = firstUnlinked; position < size; position++) {
      int value = values[position];
      long bucket = buckets[value >>> bucketShift];
      links[position] = (int) (bucket >>> Integer.SIZE);
      buckets[value >>> bucketShift] =
          (position + 1L) << Integer.SIZE | Integer.toUnsignedLong((int) bucket | 1 << value);
    }
  }

  int getSize() {
    return size;
  }

  int getValue(int position) {
    return values[position];
  }

  /** Returns the last position of {@code value}, or {@link #ABSENT}. */
  int find(int value) {
    long bucket = buckets[value >>> bucketShift];
    return ((int) bucket & 1 << value) == 0
        ? ABSENT
        : findFrom((int) (bucket >>> Integer.SIZE) - 1, value);
  }

  /** Passes each of {@code slots} that matches to {@code handler}, which must move no slot. */
  void scan(CopyIndex index, IntArrayList slots, AddressPrf salt, IntConsumer handler) {
    int total = size == 0 ? 0 : slots.size();
    long[] hashes = new long[Math.min(total, SCAN_CHUNK)];
    int[] candidates = new int[hashes.length + 1];
    for (int start = 0; start < total; start += SCAN_CHUNK) {
      int count = Math.min(SCAN_CHUNK, total - start);
      for (int i = 0; i < count; i++) {
        hashes[i] = index.getAddress(slots.buffer[start + i]);
      }
      salt.apply(hashes, 0, count, hashes, 0);
      int candidateCount = filterHashes(hashes, count, candidates);
      for (int i = 0; i < candidateCount; i++) {
        if (find(Page.getValue(hashes[candidates[i]], valueBits)) != ABSENT) {
          handler.accept(slots.buffer[start + candidates[i]]);
        }
      }
    }
  }

  /** Collects the indexes of the hashes that pass their bucket's filter, without a branch. */
  private int filterHashes(long[] hashes, int count, int[] candidates) {
    long[] filters = buckets;
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      int value = Page.getValue(hashes[i], valueBits);
      candidates[candidateCount] = i;
      candidateCount += (int) filters[value >>> bucketShift] >>> value & 1;
    }
    return candidateCount;
  }

  private int findFrom(int start, int value) {
    int position = start;
    while (position != ABSENT && values[position] != value) {
      position = links[position] - 1;
    }
    return position;
  }
}
