package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;

/**
 * The addresses that a recipient expects, and their salted values in a chained hash table. So each
 * page of an announcement costs its own length, however many addresses there are.
 */
final class TestedAddresses {
  private static final int MIN_BUCKET_COUNT = 1024;
  private static final int BATCH_COUNT = 256;

  /** The user appends to it. */
  final LongArrayList addresses = new LongArrayList();

  private int[] values = new int[0];
  private int valueCount;

  /** An element of both is an address's position plus 1, or 0 at the end of a chain. */
  private int[] heads = values;

  private int[] links = values;

  void clear() {
    addresses.elementsCount = 0;
    valueCount = 0;
  }

  int getValueCount() {
    return valueCount;
  }

  int getValue(int position) {
    return values[position];
  }

  /**
   * Computes the values that are missing. Each call until {@link #clear} has the same arguments.
   */
  void addValues(AddressPrf salt, int valueBits) {
    if (valueCount == 0) {
      int bucketCount = Integer.highestOneBit(Math.max(MIN_BUCKET_COUNT, addresses.size()));
      heads = heads.length == bucketCount ? heads : new int[bucketCount];
      Arrays.fill(heads, 0);
    }
    if (values.length < addresses.size()) {
      // Without the spare capacity, each address that follows a match would copy both arrays.
      values = Arrays.copyOf(values, addresses.size() + addresses.size() / 64 + BATCH_COUNT);
      links = Arrays.copyOf(links, values.length);
    }
    long[] hashes = new long[Math.min(BATCH_COUNT, addresses.size() - valueCount)];
    while (valueCount < addresses.size()) {
      int count = Math.min(BATCH_COUNT, addresses.size() - valueCount);
      salt.apply(addresses.buffer, valueCount, count, hashes, 0);
      insert(hashes, count, valueBits);
    }
  }

  /** The loop writes no field, so that its cache misses in {@link #heads} overlap. */
  private void insert(long[] hashes, int count, int valueBits) {
    int start = valueCount;
    for (int i = 0; i < count; i++) {
      int value = Page.getValue(hashes[i], valueBits);
      values[start + i] = value;
      links[start + i] = heads[value & (heads.length - 1)];
      heads[value & (heads.length - 1)] = start + i + 1;
    }
    valueCount += count;
  }

  /** Passes the position of each address that has one of {@code pageValues} to {@code handler}. */
  void forEachMatch(int[] pageValues, IntConsumer handler) {
    for (int value : pageValues) {
      for (int next = heads[value & (heads.length - 1)]; next != 0; next = links[next - 1]) {
        if (values[next - 1] == value) {
          handler.accept(next - 1);
        }
      }
    }
  }
}
