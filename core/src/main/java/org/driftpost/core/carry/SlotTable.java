package org.driftpost.core.carry;

import static org.driftpost.core.carry.CopyIndex.ABSENT;

/** The hash table of a {@link CopyIndex}: finds the slot of an address, by linear probing. */
final class SlotTable {
  private static final int SLOT_MASK = (1 << CopyIndex.SLOT_BITS) - 1;

  /** Secret and odd, so that a peer cannot choose addresses that collide in the table. */
  private final long multiplier;

  /** The index's column. */
  private long[] addresses = {};

  /** An entry is a tag of hash bits above slot + 1, so a miss reads no address. */
  private int[] entries = new int[1];

  SlotTable(long seed) {
    multiplier = seed | 1;
  }

  /** Indexes the first {@code size} elements of {@code column}, with space for the others. */
  void rebuild(long[] column, int size) {
    addresses = column;
    entries = new int[column.length + column.length / 3 + 1];
    for (int slot = 0; slot < size; slot++) {
      insert(slot);
    }
  }

  int find(long address) {
    int tag = getTag(address);
    for (int i = getHomeIndex(address); entries[i] != 0; i = getNextIndex(i)) {
      if ((entries[i] & ~SLOT_MASK) == tag && addresses[getSlot(i)] == address) {
        return getSlot(i);
      }
    }
    return ABSENT;
  }

  /** Returns how many addresses start with the same 32 bits, which alone the table hashes. */
  int countSharedPrefixes(long address) {
    int tag = getTag(address);
    int count = 0;
    for (int i = getHomeIndex(address); entries[i] != 0; i = getNextIndex(i)) {
      boolean tagged = (entries[i] & ~SLOT_MASK) == tag;
      count += tagged && (addresses[getSlot(i)] ^ address) >>> Integer.SIZE == 0 ? 1 : 0;
    }
    return count;
  }

  /** Returns the entry at which a search for {@code address} starts. */
  int readHomeEntry(long address) {
    return entries[getHomeIndex(address)];
  }

  void insert(int slot) {
    int i = getHomeIndex(addresses[slot]);
    while (entries[i] != 0) {
      i = getNextIndex(i);
    }
    entries[i] = getTag(addresses[slot]) | (slot + 1);
  }

  /** Records that the address at {@code source} is about to move to {@code target}. */
  void move(int source, int target) {
    entries[findEntryIndex(source)] += target - source;
  }

  /** Backward-shift deletion: later entries of the cluster move up, so no tombstone is needed. */
  void remove(int slot) {
    int gap = findEntryIndex(slot);
    for (int i = getNextIndex(gap); entries[i] != 0; i = getNextIndex(i)) {
      int home = getHomeIndex(addresses[getSlot(i)]);
      boolean staysReachable = gap < i ? home > gap && home <= i : home > gap || home <= i;
      if (!staysReachable) {
        entries[gap] = entries[i];
        gap = i;
      }
    }
    entries[gap] = 0;
  }

  private int findEntryIndex(int slot) {
    int i = getHomeIndex(addresses[slot]);
    while (getSlot(i) != slot) {
      i = getNextIndex(i);
    }
    return i;
  }

  private int getSlot(int entryIndex) {
    return (entries[entryIndex] & SLOT_MASK) - 1;
  }

  private int getHomeIndex(long address) {
    return (int) (((hashPrefix(address) >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
  }

  private int getNextIndex(int entryIndex) {
    return entryIndex + 1 == entries.length ? 0 : entryIndex + 1;
  }

  private int getTag(long address) {
    return (int) hashPrefix(address) & ~SLOT_MASK;
  }

  private long hashPrefix(long address) {
    return (address >>> Integer.SIZE) * multiplier;
  }
}
