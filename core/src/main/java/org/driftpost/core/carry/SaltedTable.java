package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.crypto.AddressPrf;

/**
 * A multimap from some bits of a salted hash to keys, each an index's number above a slot. It is
 * chained, because an insertion then needs no branch, and far more entries are inserted than found.
 */
final class SaltedTable {
  /** The rest of a link holds the lowest bits of its entry's value. */
  private static final int ENTRY_BITS = CopyIndex.SLOT_BITS + 2;

  private static final int ENTRY_MASK = (1 << ENTRY_BITS) - 1;
  private static final int MAX_ADDED_COUNT = 16_384;
  private static final int BATCH_COUNT = 256;

  private final long[] hashes = new long[BATCH_COUNT];

  /** The keys of the entries that were added after the last rebuild. */
  private final IntArrayList addedKeys = new IntArrayList();

  /** The first entry of each index in the last rebuild, and then the first added entry. */
  private int[] firstEntries = {};

  /** The newest entry of each bucket. Entries count from 1. */
  private int[] heads = {};

  /** For each entry, its tag above the previous entry of its bucket. */
  private int[] links = {};

  // The buffers of a search.
  private final IntArrayList candidates = new IntArrayList();
  private int[] positions = {};
  private int[] entries = {};
  private int[] loadedLinks = {};

  private int multiplier;
  private int bucketShift;
  private int nextEntry;
  private long generation;

  static int getIndexNumber(int key) {
    return key >>> CopyIndex.SLOT_BITS;
  }

  static int getSlot(int key) {
    return key & ((1 << CopyIndex.SLOT_BITS) - 1);
  }

  /** Returns the number of rebuilds. */
  long getGeneration() {
    return generation;
  }

  /** {@code seed} must be secret: the peer knows the salt, and could otherwise fill one chain. */
  void rebuild(
      List<CopyIndex> indexes, AddressPrf salt, int seed, SaltedLookup.HashHandler handler) {
    multiplier = seed | 1;
    generation++;
    int entryCount = indexes.stream().mapToInt(CopyIndex::getSize).sum();
    int bucketCount = Integer.highestOneBit(Math.max(BATCH_COUNT, entryCount / 2));
    bucketShift = Integer.numberOfLeadingZeros(bucketCount - 1);
    if (heads.length < bucketCount) {
      heads = new int[bucketCount];
    }
    if (links.length <= entryCount + MAX_ADDED_COUNT) {
      links = new int[entryCount + entryCount / 8 + MAX_ADDED_COUNT + 1];
    }
    Arrays.fill(heads, 0, bucketCount, 0);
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

  /** Adds the current addresses of {@code slots}, and returns false if they do not fit. */
  boolean tryAdd(int indexNumber, CopyIndex index, IntArrayList slots, AddressPrf salt) {
    if (addedKeys.size() + slots.size() > MAX_ADDED_COUNT) {
      return false;
    }
    for (int start = 0; start < slots.size(); start += BATCH_COUNT) {
      int count = Math.min(BATCH_COUNT, slots.size() - start);
      for (int i = 0; i < count; i++) {
        hashes[i] = index.getAddress(slots.buffer[start + i]);
        addedKeys.add(indexNumber << CopyIndex.SLOT_BITS | slots.buffer[start + i]);
      }
      salt.apply(hashes, 0, count, hashes, 0);
      insertHashes(count);
    }
    return true;
  }

  /**
   * Returns pairs of a position in {@code values} and a key that may have that value, in a list
   * that the next call reuses.
   */
  IntArrayList findCandidates(int[] values) {
    candidates.elementsCount = 0;
    if (positions.length < values.length) {
      positions = new int[values.length];
      entries = new int[values.length];
      loadedLinks = new int[values.length];
    }
    for (int position = 0; position < values.length; position++) {
      positions[position] = position;
      entries[position] = heads[(values[position] * multiplier) >>> bucketShift];
    }
    // All chains advance together, so that their cache misses overlap. Entry 0 links to itself.
    for (int count = values.length; count > 0; ) {
      for (int i = 0; i < count; i++) {
        loadedLinks[i] = links[entries[i]];
      }
      int remainingCount = 0;
      for (int i = 0; i < count; i++) {
        int position = positions[i];
        if ((loadedLinks[i] & ~ENTRY_MASK) == values[position] << ENTRY_BITS && entries[i] != 0) {
          candidates.add(position, getKey(entries[i]));
        }
        int next = loadedLinks[i] & ENTRY_MASK;
        positions[remainingCount] = position;
        entries[remainingCount] = next;
        remainingCount += -next >>> (Integer.SIZE - 1);
      }
      count = remainingCount;
    }
    return candidates;
  }

  private void insertHashes(int count) {
    long[] batch = hashes;
    int[] bucketHeads = heads;
    int[] entryLinks = links;
    int shift = bucketShift;
    int factor = multiplier;
    int firstEntry = nextEntry;
    for (int i = 0; i < count; i++) {
      int value = SaltedLookup.toValue(batch[i]);
      int bucket = (value * factor) >>> shift;
      entryLinks[firstEntry + i] = value << ENTRY_BITS | bucketHeads[bucket];
      bucketHeads[bucket] = firstEntry + i;
    }
    nextEntry += count;
  }

  private int getKey(int entry) {
    int number = 0;
    while (number + 1 < firstEntries.length && entry >= firstEntries[number + 1]) {
      number++;
    }
    int position = entry - firstEntries[number];
    return number + 1 < firstEntries.length
        ? number << CopyIndex.SLOT_BITS | position
        : addedKeys.get(position);
  }
}
