package org.driftpost.core.carry;

import static org.driftpost.core.carry.CopyIndex.ABSENT;

import java.util.Arrays;

/**
 * The hash table of a {@link CopyIndex}: finds the slot of an address. It is chained, so that
 * building it takes no branch, and only about a nanosecond a slot. An idle index can therefore
 * release its table, whose memory the thread's next index then uses.
 */
final class SlotTable {
  private static final int ENTRY_MASK = (1 << CopyIndex.SLOT_BITS) - 1;
  private static final int MIN_CAPACITY = 256;
  private static final int MAX_SLOTS_PER_BUCKET = 3;

  /** Enough for the indexes of two nodes. An acquired table needs {@link #rebuild}. */
  static final FreeList<SlotTable> FREE_TABLES = new FreeList<>(8, SlotTable::new);

  /** The newest entry of each bucket. An entry is a slot plus 1, and 0 ends a chain. */
  private int[] heads = {};

  /** For each entry, a tag of hash bits above the next entry, so that a miss reads no address. */
  private int[] links = {};

  private long multiplier;
  private int bucketShift;
  private int capacity;

  private SlotTable() {}

  /** Returns the number of slots that fit until the next {@link #rebuild}. */
  int getCapacity() {
    return capacity;
  }

  /**
   * Indexes the first {@code size} entries, with space for at least {@code minCapacity}. {@code
   * seed} must be secret, so that a peer cannot choose addresses that collide.
   */
  void rebuild(EntryPages entries, int size, int minCapacity, long seed) {
    int slotCount = Math.max(MIN_CAPACITY, minCapacity);
    int bucketCount = Integer.highestOneBit(slotCount);
    if (heads.length < bucketCount) {
      heads = new int[bucketCount];
    }
    if (links.length <= slotCount) {
      links = new int[slotCount + 1];
    }
    multiplier = seed | 1;
    bucketShift = Long.numberOfLeadingZeros(bucketCount - 1L);
    capacity = Math.min(links.length - 1, MAX_SLOTS_PER_BUCKET * bucketCount);
    Arrays.fill(heads, 0, bucketCount, 0);
    for (int start = 0; start < size; start += EntryPages.PAGE_SLOT_COUNT) {
      insertPage(entries.getPage(start), start, Math.min(EntryPages.PAGE_SLOT_COUNT, size - start));
    }
  }

  private void insertPage(long[] page, int firstSlot, int count) {
    int[] bucketHeads = heads;
    int[] entryLinks = links;
    int shift = bucketShift;
    for (int i = 0; i < count; i++) {
      long hash = hashPrefix(page[i]);
      int bucket = (int) (hash >>> shift);
      entryLinks[firstSlot + i + 1] = getTag(hash) | bucketHeads[bucket];
      bucketHeads[bucket] = firstSlot + i + 1;
    }
  }

  int find(EntryPages entries, long address) {
    long hash = hashPrefix(address);
    for (int entry = heads[getBucket(hash)]; entry != 0; entry = links[entry] & ENTRY_MASK) {
      if ((links[entry] & ~ENTRY_MASK) == getTag(hash)
          && entries.getAddress(entry - 1) == address) {
        return entry - 1;
      }
    }
    return ABSENT;
  }

  /** Returns the slot that {@link #find} compares first, without reading its address. */
  int findTagged(long address) {
    long hash = hashPrefix(address);
    int entry = heads[getBucket(hash)];
    while (entry != 0 && (links[entry] & ~ENTRY_MASK) != getTag(hash)) {
      entry = links[entry] & ENTRY_MASK;
    }
    return entry - 1;
  }

  /** Returns how many addresses start with the same 32 bits, which alone the table hashes. */
  int countSharedPrefixes(EntryPages entries, long address) {
    long hash = hashPrefix(address);
    int count = 0;
    for (int entry = heads[getBucket(hash)]; entry != 0; entry = links[entry] & ENTRY_MASK) {
      boolean tagged = (links[entry] & ~ENTRY_MASK) == getTag(hash);
      count += tagged && (entries.getAddress(entry - 1) ^ address) >>> Integer.SIZE == 0 ? 1 : 0;
    }
    return count;
  }

  /** Loads what searches for {@code addresses} will read, and returns a meaningless value. */
  int prefetchChains(long[] addresses) {
    int sum = 0;
    for (long address : addresses) {
      sum += links[links[heads[getBucket(hashPrefix(address))]] & ENTRY_MASK];
    }
    return sum;
  }

  void insert(long address, int slot) {
    long hash = hashPrefix(address);
    links[slot + 1] = getTag(hash) | heads[getBucket(hash)];
    heads[getBucket(hash)] = slot + 1;
  }

  void remove(long address, int slot) {
    int bucket = getBucket(hashPrefix(address));
    int next = links[slot + 1] & ENTRY_MASK;
    int previous = heads[bucket];
    if (previous == slot + 1) {
      heads[bucket] = next;
      return;
    }
    while ((links[previous] & ENTRY_MASK) != slot + 1) {
      previous = links[previous] & ENTRY_MASK;
    }
    links[previous] = (links[previous] & ~ENTRY_MASK) | next;
  }

  private int getBucket(long hash) {
    return (int) (hash >>> bucketShift);
  }

  private static int getTag(long hash) {
    return (int) hash & ~ENTRY_MASK;
  }

  private long hashPrefix(long address) {
    return (address >>> Integer.SIZE) * multiplier;
  }
}
