package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.crypto.AddressPrf;

/**
 * A multimap from the values of salted hashes to the slots of some indexes. It is chained, because
 * an insertion then needs no branch, and far more entries are inserted than found.
 *
 * <p>A multiplication permutes the low {@link SaltedLookup#MIN_VALUE_BITS} bits of a value. The top
 * bits of the product select the bucket, and the link to the entry has all others. So a search
 * reads one word for each entry of its chain, and nothing of the indexes.
 */
final class SaltedTable {
  // A link, from its low bits: the value's bits above the product, whether the chain goes on after
  // the entry, the entry, and the product's bits below those of the bucket.
  private static final int HIGH_BITS = SaltedLookup.VALUE_BITS - SaltedLookup.MIN_VALUE_BITS;
  private static final int HIGH_MASK = (1 << HIGH_BITS) - 1;
  private static final int CONTINUED_SHIFT = HIGH_BITS;
  private static final int ENTRY_SHIFT = HIGH_BITS + 1;

  private static final int PRODUCT_SHIFT = Integer.SIZE - SaltedLookup.MIN_VALUE_BITS;

  /** A link has space for 32 entries a bucket, which with this many includes the added ones. */
  private static final int MIN_BUCKET_COUNT = 1024;

  private static final int SLOT_MASK = (1 << CopyIndex.SLOT_BITS) - 1;
  private static final int MAX_ADDED_COUNT = 16_384;
  private static final int BATCH_COUNT = 256;

  private final long[] hashes = new long[BATCH_COUNT];

  /** For each entry that was added after the last rebuild, its index's number above its slot. */
  private final IntArrayList addedKeys = new IntArrayList();

  /** The first entry of each index in the last rebuild, and then the first added entry. */
  private int[] firstEntries = {};

  /** The link to the newest entry of each bucket, or 0. Entries count from 1. */
  private int[] heads = {};

  /** For each entry, the link to the previous one of its bucket. */
  private int[] links = {};

  /** A bit for each entry of the last rebuild whose slot has changed, and for entry 0. */
  private long[] staleBits = {};

  // The buffers of a search.
  private int[] positions = {};
  private int[] loadedLinks = {};
  private int[] matchedPositions = {};
  private int[] matchedKeys = {};
  private int matchedCount;

  private int multiplier;
  private int bucketBits;
  private int nextEntry;
  private long generation;

  /** Returns the number of rebuilds. */
  long getGeneration() {
    return generation;
  }

  /** {@code seed} must be secret: the peer knows the salt, and could otherwise fill one chain. */
  void rebuild(
      List<CopyIndex> indexes, AddressPrf salt, int seed, SaltedLookup.HashHandler handler) {
    multiplier = (seed | 1) << PRODUCT_SHIFT;
    generation++;
    int entryCount = indexes.stream().mapToInt(CopyIndex::getSize).sum();
    int bucketCount = Integer.highestOneBit(Math.max(MIN_BUCKET_COUNT, entryCount));
    bucketBits = Integer.numberOfTrailingZeros(bucketCount);
    if (heads.length < bucketCount) {
      heads = new int[bucketCount];
    }
    if (links.length <= entryCount + MAX_ADDED_COUNT) {
      links = new int[entryCount + entryCount / 8 + MAX_ADDED_COUNT + 1];
      staleBits = new long[links.length / Long.SIZE + 1];
    }
    Arrays.fill(heads, 0, bucketCount, 0);
    Arrays.fill(staleBits, 0, (entryCount + MAX_ADDED_COUNT) / Long.SIZE + 1, 0);
    staleBits[0] = 1;
    addedKeys.elementsCount = 0;
    firstEntries = new int[indexes.size() + 1];
    nextEntry = 1;
    for (int number = 0; number < indexes.size(); number++) {
      CopyIndex index = indexes.get(number);
      firstEntries[number] = nextEntry;
      for (int start = 0; start < index.getSize(); start += BATCH_COUNT) {
        int count = Math.min(BATCH_COUNT, index.getSize() - start);
        index.hashAddresses(salt, start, count, hashes);
        insertHashes(count);
        handler.handleHashes(index, start, hashes, count);
      }
    }
    firstEntries[indexes.size()] = nextEntry;
  }

  /** Replaces the entries of {@code slots}, and returns false if the new ones do not fit. */
  boolean tryAdd(int indexNumber, CopyIndex index, IntArrayList slots, AddressPrf salt) {
    if (addedKeys.size() + slots.size() > MAX_ADDED_COUNT) {
      return false;
    }
    for (int start = 0; start < slots.size(); start += BATCH_COUNT) {
      int count = Math.min(BATCH_COUNT, slots.size() - start);
      for (int i = 0; i < count; i++) {
        int slot = slots.buffer[start + i];
        int entry = firstEntries[indexNumber] + slot;
        if (entry < firstEntries[indexNumber + 1]) {
          staleBits[entry >>> 6] |= 1L << entry;
        }
        hashes[i] = index.getAddress(slot);
        addedKeys.add(indexNumber << CopyIndex.SLOT_BITS | slot);
      }
      salt.apply(hashes, 0, count, hashes, 0);
      insertHashes(count);
    }
    return true;
  }

  /**
   * Raises each element of {@code slots}, by index and position in {@code values}, to the highest
   * slot whose hash has that value in its low {@code valueBits} bits.
   */
  void findSlots(
      List<CopyIndex> indexes, AddressPrf salt, int[] values, int valueBits, int[][] slots) {
    int valueMask = (1 << valueBits) - 1;
    CopyIndex[] indexArray = indexes.toArray(new CopyIndex[0]);
    // All chains advance together, so that their cache misses overlap.
    for (int chainCount = startChains(values); chainCount > 0; ) {
      chainCount = advanceChains(values, valueMask, chainCount);
      int count = 0;
      for (int i = 0; i < matchedCount; i++) {
        int position = matchedPositions[i];
        int entry = matchedKeys[i];
        // The key of entry 0 is not valid, but that entry is stale.
        int key = getKey(entry);
        int number = key >>> CopyIndex.SLOT_BITS;
        int slot = key & SLOT_MASK;
        // An added entry is never marked stale, but few of them match.
        if ((staleBits[entry >>> 6] >>> entry & 1) == 0
            && slot < indexArray[number].getSize()
            && (entry < firstEntries[indexArray.length]
                || ((int) salt.apply(indexArray[number].getAddress(slot)) & valueMask)
                    == values[position])) {
          slots[number][position] = Math.max(slot, slots[number][position]);
          matchedKeys[count++] = key;
        }
      }
      for (int i = 0; i < count; i++) {
        indexArray[matchedKeys[i] >>> CopyIndex.SLOT_BITS].prefetchAttributes(
            matchedKeys[i] & SLOT_MASK);
      }
    }
  }

  private int startChains(int[] values) {
    if (positions.length < values.length) {
      positions = new int[values.length];
      loadedLinks = new int[values.length];
      matchedPositions = new int[values.length];
      matchedKeys = new int[values.length];
    }
    for (int position = 0; position < values.length; position++) {
      positions[position] = position;
      loadedLinks[position] = heads[(values[position] * multiplier) >>> -bucketBits];
    }
    return values.length;
  }

  /**
   * Lists the entries that the loaded links match, loads the next links, and returns their number.
   * A bit for each chain costs neither a branch nor a store whose address depends on a load.
   */
  private int advanceChains(int[] values, int valueMask, int chainCount) {
    int entryMask = (1 << (PRODUCT_SHIFT + bucketBits)) - 1;
    int comparedMask = ~entryMask | valueMask >>> SaltedLookup.MIN_VALUE_BITS;
    int matched = 0;
    int remainingCount = 0;
    for (int start = 0; start < chainCount; start += Long.SIZE) {
      long matchedBits = 0;
      long continuedBits = 0;
      for (int i = Math.min(chainCount, start + Long.SIZE) - 1; i >= start; i--) {
        int value = values[positions[i]];
        int expectedLink =
            (value * multiplier) << bucketBits | value >>> SaltedLookup.MIN_VALUE_BITS;
        long difference = (loadedLinks[i] ^ expectedLink) & comparedMask & 0xffffffffL;
        matchedBits = matchedBits << 1 | (difference - 1) >>> (Long.SIZE - 1);
        continuedBits = continuedBits << 1 | (loadedLinks[i] >>> CONTINUED_SHIFT & 1);
      }
      for (; matchedBits != 0; matchedBits &= matchedBits - 1) {
        int i = start + Long.numberOfTrailingZeros(matchedBits);
        matchedPositions[matched] = positions[i];
        matchedKeys[matched++] = (loadedLinks[i] & entryMask) >>> ENTRY_SHIFT;
      }
      for (; continuedBits != 0; continuedBits &= continuedBits - 1) {
        int i = start + Long.numberOfTrailingZeros(continuedBits);
        positions[remainingCount] = positions[i];
        loadedLinks[remainingCount++] = loadedLinks[i];
      }
    }
    for (int i = 0; i < remainingCount; i++) {
      loadedLinks[i] = links[(loadedLinks[i] & entryMask) >>> ENTRY_SHIFT];
    }
    matchedCount = matched;
    return remainingCount;
  }

  private void insertHashes(int count) {
    long[] batch = hashes;
    int[] bucketHeads = heads;
    int[] entryLinks = links;
    int bits = bucketBits;
    int factor = multiplier;
    int firstEntry = nextEntry;
    for (int i = 0; i < count; i++) {
      int hash = (int) batch[i];
      int product = hash * factor;
      int bucket = product >>> -bits;
      int previous = bucketHeads[bucket];
      entryLinks[firstEntry + i] = previous;
      bucketHeads[bucket] =
          product << bits
              | (firstEntry + i) << ENTRY_SHIFT
              | (previous | -previous) >>> (Integer.SIZE - 1) << CONTINUED_SHIFT
              | (hash >>> SaltedLookup.MIN_VALUE_BITS & HIGH_MASK);
    }
    nextEntry += count;
  }

  /** Returns the number of the entry's index above its slot. */
  private int getKey(int entry) {
    int number = 0;
    for (int i = 1; i < firstEntries.length; i++) {
      number += (firstEntries[i] - 1 - entry) >>> (Integer.SIZE - 1);
    }
    int offset = entry - firstEntries[number];
    return number + 1 < firstEntries.length
        ? number << CopyIndex.SLOT_BITS | offset
        : addedKeys.get(offset);
  }

  /** Returns the number of entries that a search of {@code value} visits. */
  int countChainEntries(int value) {
    int[] values = {value};
    int count = startChains(values);
    while (advanceChains(values, 0, 1) > 0) {
      count++;
    }
    return count;
  }
}
