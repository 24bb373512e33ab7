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
 * bits of the product select the bucket, and a link has the others above its entry. So a search of
 * that width reads nothing of the indexes.
 */
final class SaltedTable {
  private static final int PRODUCT_SHIFT = Integer.SIZE - SaltedLookup.MIN_VALUE_BITS;

  /** A link has space for 256 entries a bucket, which with this many includes the added ones. */
  private static final int MIN_BUCKET_COUNT = 256;

  /** A larger table has twice the entries in a bucket, since a full phone holds several tables. */
  private static final int MAX_SPARSE_BUCKET_COUNT = 1 << 17;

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

  /** A bit for each entry of the last rebuild whose slot has changed. */
  private long[] staleBits = {};

  // The buffers of a search.
  private int[] positions = {};
  private int[] loadedLinks = {};
  private int[] matchedPositions = {};
  private int[] matchedEntries = {};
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
    int maxBucketCount = Math.max(Math.min(entryCount, MAX_SPARSE_BUCKET_COUNT), entryCount / 2);
    int bucketCount = Integer.highestOneBit(Math.max(MIN_BUCKET_COUNT, maxBucketCount));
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
    CopyIndex[] indexArray = indexes.toArray(new CopyIndex[0]);
    // An added entry is never marked stale, but few of them match.
    int firstUncertainEntry =
        valueBits == SaltedLookup.MIN_VALUE_BITS ? firstEntries[indexArray.length] : 0;
    IntArrayList uncertain = new IntArrayList();
    // All chains advance together, so that their cache misses overlap.
    for (int chainCount = startChains(values); chainCount > 0; ) {
      chainCount = advanceChains(values, chainCount);
      for (int i = 0; i < matchedCount; i++) {
        int entry = matchedEntries[i];
        int key = getKey(entry);
        int number = key >>> CopyIndex.SLOT_BITS;
        if ((staleBits[entry >>> 6] >>> entry & 1) != 0
            || (key & SLOT_MASK) >= indexArray[number].getSize()) {
          continue;
        }
        if (entry < firstUncertainEntry) {
          setSlot(slots, matchedPositions[i], key);
        } else {
          uncertain.add(matchedPositions[i], key);
        }
      }
    }
    long[] candidates = new long[uncertain.size() / 2];
    for (int i = 0; i < candidates.length; i++) {
      int key = uncertain.buffer[2 * i + 1];
      candidates[i] = indexArray[key >>> CopyIndex.SLOT_BITS].getAddress(key & SLOT_MASK);
    }
    salt.apply(candidates, 0, candidates.length, candidates, 0);
    for (int i = 0; i < candidates.length; i++) {
      int position = uncertain.buffer[2 * i];
      if (((int) candidates[i] & ((1 << valueBits) - 1)) == values[position]) {
        setSlot(slots, position, uncertain.buffer[2 * i + 1]);
      }
    }
  }

  private static void setSlot(int[][] slots, int position, int key) {
    int[] indexSlots = slots[key >>> CopyIndex.SLOT_BITS];
    indexSlots[position] = Math.max(key & SLOT_MASK, indexSlots[position]);
  }

  private int startChains(int[] values) {
    if (positions.length < values.length) {
      positions = new int[values.length];
      loadedLinks = new int[values.length];
      matchedPositions = new int[values.length];
      matchedEntries = new int[values.length];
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
  private int advanceChains(int[] values, int chainCount) {
    int entryMask = (1 << (PRODUCT_SHIFT + bucketBits)) - 1;
    int tagFactor = multiplier << bucketBits;
    int matched = 0;
    int remainingCount = 0;
    for (int start = 0; start < chainCount; start += Long.SIZE) {
      long matchedBits = 0;
      long continuedBits = 0;
      for (int i = Math.min(chainCount, start + Long.SIZE) - 1; i >= start; i--) {
        int difference = (loadedLinks[i] ^ (values[positions[i]] * tagFactor)) & ~entryMask;
        matchedBits = matchedBits << 1 | ((difference & 0xffffffffL) - 1) >>> (Long.SIZE - 1);
        continuedBits = continuedBits << 1 | -(loadedLinks[i] & 0xffffffffL) >>> (Long.SIZE - 1);
      }
      matchedBits &= continuedBits;
      for (; matchedBits != 0; matchedBits &= matchedBits - 1) {
        int i = start + Long.numberOfTrailingZeros(matchedBits);
        matchedPositions[matched] = positions[i];
        matchedEntries[matched++] = loadedLinks[i] & entryMask;
      }
      for (; continuedBits != 0; continuedBits &= continuedBits - 1) {
        int i = start + Long.numberOfTrailingZeros(continuedBits);
        positions[remainingCount] = positions[i];
        loadedLinks[remainingCount++] = loadedLinks[i];
      }
    }
    for (int i = 0; i < remainingCount; i++) {
      loadedLinks[i] = links[loadedLinks[i] & entryMask];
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
      int product = (int) batch[i] * factor;
      int bucket = product >>> -bits;
      entryLinks[firstEntry + i] = bucketHeads[bucket];
      bucketHeads[bucket] = product << bits | (firstEntry + i);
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
    while (advanceChains(values, 1) > 0) {
      count++;
    }
    return count;
  }
}
