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

  /**
   * These buckets fit the level 2 cache. Far more addresses are inserted than looked up, so a
   * larger table has longer chains instead, of at most {@link #MAX_MEAN_CHAIN_LENGTH}.
   */
  private static final int CACHED_BUCKET_COUNT = 1 << 16;

  private static final int MAX_MEAN_CHAIN_LENGTH = 16;
  private static final int BATCH_COUNT = 256;

  /** The user appends to it. */
  final LongArrayList addresses = new LongArrayList();

  /** The newest entry of each bucket. An entry is an address's position plus 1. */
  private int[] heads = {};

  /** For each entry, its value above the previous entry of its bucket, or above 0. */
  private long[] links = {};

  private int valueCount;

  // The buffers of a page's search.
  private int[] pageIndexes = {};
  private int[] entries = {};
  private long[] loadedLinks = {};

  void clear() {
    addresses.elementsCount = 0;
    valueCount = 0;
  }

  int getValueCount() {
    return valueCount;
  }

  int getValue(int position) {
    return (int) (links[position + 1] >>> Integer.SIZE);
  }

  /**
   * Computes the values that are missing. Each call until {@link #clear} has the same arguments.
   */
  void addValues(AddressPrf salt, int valueBits) {
    if (valueCount == 0) {
      int bucketCount = computeBucketCount(addresses.size());
      heads = heads.length == bucketCount ? heads : new int[bucketCount];
      Arrays.fill(heads, 0);
    }
    if (links.length <= addresses.size()) {
      // Without the spare capacity, each address that follows a match would copy the array.
      links = Arrays.copyOf(links, addresses.size() + addresses.size() / 64 + BATCH_COUNT);
    }
    long[] hashes = new long[Math.min(BATCH_COUNT, addresses.size() - valueCount)];
    while (valueCount < addresses.size()) {
      int count = Math.min(BATCH_COUNT, addresses.size() - valueCount);
      salt.apply(addresses.buffer, valueCount, count, hashes, 0);
      insert(hashes, count, valueBits);
    }
  }

  private static int computeBucketCount(int addressCount) {
    int largeCount = Math.max(CACHED_BUCKET_COUNT, addressCount / (MAX_MEAN_CHAIN_LENGTH / 2));
    return Integer.highestOneBit(Math.max(MIN_BUCKET_COUNT, Math.min(addressCount, largeCount)));
  }

  /** The loop writes no field, so that its cache misses in {@link #heads} overlap. */
  private void insert(long[] hashes, int count, int valueBits) {
    int firstEntry = valueCount + 1;
    for (int i = 0; i < count; i++) {
      int value = Page.getValue(hashes[i], valueBits);
      links[firstEntry + i] = (long) value << Integer.SIZE | heads[value & (heads.length - 1)];
      heads[value & (heads.length - 1)] = firstEntry + i;
    }
    valueCount += count;
  }

  /**
   * Passes the position of each address that has one of {@code pageValues} to {@code handler}, in
   * the order of the page, and then by descending position.
   */
  void forEachMatch(int[] pageValues, IntConsumer handler) {
    if (entries.length < pageValues.length) {
      pageIndexes = new int[pageValues.length];
      entries = new int[pageValues.length];
      loadedLinks = new long[pageValues.length];
    }
    for (int i = 0; i < pageValues.length; i++) {
      pageIndexes[i] = i;
      entries[i] = heads[pageValues[i] & (heads.length - 1)];
    }
    LongArrayList matches = new LongArrayList();
    // All chains advance together, so that their cache misses overlap. Entry 0 links to itself.
    for (int count = pageValues.length; count > 0; ) {
      for (int i = 0; i < count; i++) {
        loadedLinks[i] = links[entries[i]];
      }
      int remainingCount = 0;
      for (int i = 0; i < count; i++) {
        int pageIndex = pageIndexes[i];
        if ((int) (loadedLinks[i] >>> Integer.SIZE) == pageValues[pageIndex] && entries[i] != 0) {
          matches.add((long) pageIndex << Integer.SIZE | (valueCount - entries[i]));
        }
        int next = (int) loadedLinks[i];
        pageIndexes[remainingCount] = pageIndex;
        entries[remainingCount] = next;
        remainingCount += -next >>> (Integer.SIZE - 1);
      }
      count = remainingCount;
    }
    Arrays.sort(matches.buffer, 0, matches.size());
    for (int i = 0; i < matches.size(); i++) {
      handler.accept(valueCount - 1 - (int) matches.get(i));
    }
  }
}
