package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import org.driftpost.core.channel.address.AddressTable.Match;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * Finds the window and the index of an address. It stores no address: a hash table has some of its
 * bits and the number of its run of indexes, and a lookup that passes those derives the run again.
 */
final class AddressIndex {
  /** A run has at most 2^4 indexes, which bounds the cost of a lookup. */
  private static final int RUN_LENGTH_BITS = 4;

  /** Space for the addresses that deliveries add to a phone's table. */
  private static final int SPARE_SLOT_COUNT = 1024;

  /** 128 kB: an office has 64 shards or more, each with its own filter. */
  private static final int MAX_FILTER_WORD_COUNT = 1 << 14;

  private static final double MAX_LOAD_FACTOR = 0.85;
  private static final int NO_SLOT = -1;

  /**
   * A slot is 0, or a run's number plus 1 in {@code runMask} and address bits above it. Every
   * carried copy is looked up each hour, so one bit of {@code filter} rejects most of them.
   */
  private record Table(int[] slots, int runMask, long[] filter) {
    int getFilterWord(long address) {
      return (int) (address >>> 6) & (filter.length - 1);
    }

    /** Addresses are pseudorandom, so their bits serve as hashes. */
    int getSlot(long address) {
      return (int) (((address >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
    }

    int getNextSlot(int slot) {
      return slot + 1 == slots.length ? 0 : slot + 1;
    }

    long getFilterBit(long address) {
      return filter[getFilterWord(address)] >>> address & 1;
    }

    /** Returns the filter's bits for a range within one aligned run of 64, without a branch. */
    long applyFilter(long[] addresses, int start, int end) {
      long bits = 0;
      for (int i = start; i < end; i++) {
        bits |= getFilterBit(addresses[i]) << i;
      }
      return bits;
    }

    int findFirstMatch(long address) {
      return getFilterBit(address) == 0 ? NO_SLOT : findMatch(address, getSlot(address));
    }

    /** Returns the first slot from {@code start} with the bits of {@code address}, if any. */
    int findMatch(long address, int start) {
      for (int slot = start; slots[slot] != 0; slot = getNextSlot(slot)) {
        if (((slots[slot] ^ (int) address) & ~runMask) == 0) {
          return slot;
        }
      }
      return NO_SLOT;
    }
  }

  /** A table cannot be rehashed without its addresses, so a full one gets a successor. */
  private Table[] tables = new Table[0];

  private final ArrayList<ReceiveChain> runChains = new ArrayList<>(0);

  /** For each run, its space above its first index and the distance of its last one. */
  private final LongArrayList runs = new LongArrayList(0);

  private int size;
  private int freeCount;

  void reserveCapacity(int addressCount, int runCount) {
    if (runs.isEmpty()) {
      // The first addition after a ranking should not copy both lists.
      runChains.ensureCapacity(runCount + runCount / 16);
      runs.ensureCapacity(runCount + runCount / 16);
    }
    if (addressCount > freeCount) {
      int capacity = Math.max(addressCount, size / 2);
      int[] slots = new int[capacity + capacity / 3 + SPARE_SLOT_COUNT];
      long[] filter =
          new long[Math.min(MAX_FILTER_WORD_COUNT, Integer.highestOneBit(slots.length / 2))];
      freeCount = (int) (slots.length * MAX_LOAD_FACTOR);
      tables = Arrays.copyOf(tables, tables.length + 1);
      tables[tables.length - 1] =
          new Table(slots, 2 * Integer.highestOneBit(runs.size() + freeCount) - 1, filter);
    }
  }

  /** Returns how many runs {@link #add} needs for {@code indexes}. */
  static int countRuns(IntArrayList indexes) {
    int runCount = 0;
    for (int start = 0; start < indexes.size(); start = findRunEnd(indexes, start)) {
      runCount++;
    }
    return runCount;
  }

  private static int findRunEnd(IntArrayList indexes, int start) {
    int end = start + 1;
    while (end < indexes.size()
        && (indexes.get(end) - indexes.get(start)) >> RUN_LENGTH_BITS == 0) {
      end++;
    }
    return end;
  }

  /** Adds the ascending {@code indexes} of {@code window}, and returns their addresses. */
  long[] add(ReceiveWindow window, IntArrayList indexes) {
    if (indexes.isEmpty()) {
      return Fields.NO_LONGS;
    }
    reserveCapacity(indexes.size(), 0);
    long[] addresses = window.computeAddresses(indexes.toArray());
    for (int start = 0, end; start < addresses.length; start = end) {
      end = findRunEnd(indexes, start);
      int firstIndex = indexes.get(start);
      runChains.add(window.chain);
      runs.add(
          (long) window.space << Integer.SIZE
              | firstIndex << RUN_LENGTH_BITS
              | (indexes.get(end - 1) - firstIndex));
      for (int position = start; position < end; position++) {
        insert(tables[tables.length - 1], addresses[position]);
      }
    }
    size += addresses.length;
    freeCount -= addresses.length;
    return addresses;
  }

  private void insert(Table table, long address) {
    int slot = table.getSlot(address);
    while (table.slots[slot] != 0) {
      slot = table.getNextSlot(slot);
    }
    table.slots[slot] = ((int) address & ~table.runMask) | runs.size();
    table.filter[table.getFilterWord(address)] |= 1L << address;
  }

  /** Returns null unless {@code address} was added, and is outstanding. */
  @Nullable Match find(long address) {
    for (Table table : tables) {
      for (int slot = table.findFirstMatch(address);
          slot != NO_SLOT;
          slot = table.findMatch(address, table.getNextSlot(slot))) {
        Match match = findInRun((table.slots[slot] & table.runMask) - 1, address);
        if (match != null) {
          return match;
        }
      }
    }
    return null;
  }

  /** Appends those of the first {@code count} of {@code addresses} that {@link #find} finds. */
  void collectOutstanding(long[] addresses, int count, LongArrayList found) {
    for (int start = 0; start < count; start += Long.SIZE) {
      long passedBits = 0;
      for (Table table : tables) {
        passedBits |= table.applyFilter(addresses, start, Math.min(count, start + Long.SIZE));
      }
      for (; passedBits != 0; passedBits &= passedBits - 1) {
        long address = addresses[start + Long.numberOfTrailingZeros(passedBits)];
        if (find(address) != null) {
          found.add(address);
        }
      }
    }
  }

  /** Returns false if {@link #find} would return null without deriving an address. */
  boolean mayContain(long address) {
    for (Table table : tables) {
      if (table.findFirstMatch(address) != NO_SLOT) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Match findInRun(int runNumber, long address) {
    long run = runs.get(runNumber);
    ReceiveWindow window = runChains.get(runNumber).findLiveWindow((int) (run >>> Integer.SIZE));
    if (window == null) {
      return null;
    }
    int firstIndex = (int) run >>> RUN_LENGTH_BITS;
    int lastIndex = firstIndex + ((int) run & ((1 << RUN_LENGTH_BITS) - 1));
    IntArrayList indexes = new IntArrayList();
    LocalIndexes.collectRange(window, firstIndex, lastIndex + 1, indexes);
    long[] addresses = window.computeAddresses(indexes.toArray());
    for (int position = 0; position < addresses.length; position++) {
      if (addresses[position] == address) {
        return new Match(window, indexes.get(position));
      }
    }
    return null;
  }
}
