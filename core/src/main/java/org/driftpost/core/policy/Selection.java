package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;

/** Copies chosen for one link, best first. A copy may be gone by the time that its turn comes. */
public final class Selection {
  private static final int RANK_BITS = 9;
  private static final int RANK_COUNT = 1 << RANK_BITS;
  private static final int PRIVATE_BIT = 1 << CopyIndex.SLOT_BITS;
  private static final int RANK_SHIFT = CopyIndex.SLOT_BITS + 1;

  /** The local index, and the private one. */
  private final CopyIndex[] indexes;

  private final long[] addresses;

  /** The label above the slot that the copy had when it was selected. */
  private final int[] keys;

  /** The first position of each rank, and the size. */
  final int[] rankStarts = new int[RANK_COUNT + 1];

  private Selection(Builder builder, int size) {
    indexes = new CopyIndex[] {builder.localIndex, builder.privateIndex};
    addresses = new long[size];
    keys = new int[size];
    for (int rank = 0; rank < RANK_COUNT; rank++) {
      rankStarts[rank + 1] = Math.min(size, rankStarts[rank] + builder.countsByRank[rank]);
    }
    int[] nextPositions = rankStarts.clone();
    for (IntArrayList run : builder.keyRuns) {
      for (int i = 0; i < run.size(); i++) {
        int key = run.buffer[i];
        int position = nextPositions[key >>> RANK_SHIFT]++;
        if (position < size) {
          keys[position] = key;
          addresses[position] =
              indexes[key >>> CopyIndex.SLOT_BITS & 1].getAddress(key & (PRIVATE_BIT - 1));
        }
      }
    }
  }

  public int getSize() {
    return addresses.length;
  }

  /** Returns the addresses by position, for bulk hashing. The caller must not change the array. */
  public long[] getAddresses() {
    return addresses;
  }

  public long[] getAddresses(IntArrayList positions) {
    long[] result = new long[positions.size()];
    for (int i = 0; i < result.length; i++) {
      result[i] = addresses[positions.buffer[i]];
    }
    return result;
  }

  int getRank(int position) {
    return keys[position] >>> RANK_SHIFT;
  }

  public Label getLabel(int position) {
    return (keys[position] & PRIVATE_BIT) == 0 ? Label.LOCAL : Label.PRIVATE;
  }

  public CopyIndex getIndex(int position) {
    return indexes[keys[position] >>> CopyIndex.SLOT_BITS & 1];
  }

  /** Returns the copy's slot in its index now, or {@link CopyIndex#ABSENT}. */
  public int findSlot(int position) {
    return getIndex(position).find(addresses[position], keys[position] & (PRIVATE_BIT - 1));
  }

  /** As {@link #findSlot} for each position. It also prefetches the copies' attributes. */
  public int[] findSlots(IntArrayList positions) {
    int[] slots = new int[positions.size()];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = findSlot(positions.buffer[i]);
    }
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] != CopyIndex.ABSENT) {
        getIndex(positions.buffer[i]).prefetchAttributes(slots[i]);
      }
    }
    return slots;
  }

  /** Orders candidates with a counting sort. Their slots must not move before {@link #build}. */
  static final class Builder {
    /** The width of a rank in weight codes: a quarter octave. */
    private static final int CODES_PER_RANK = Weight.CODE_LIMIT / RANK_COUNT;

    private final CopyIndex localIndex;
    private final CopyIndex privateIndex;
    private final IntArrayList keys = new IntArrayList(0);

    /** {@link #keys}, and the lists that {@link #addRanked} has taken over. */
    private final List<IntArrayList> keyRuns = new ArrayList<>(List.of(keys));

    private final int[] countsByRank = new int[RANK_COUNT];

    Builder(CopyStore copies) {
      this(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
    }

    Builder(CopyIndex localIndex, CopyIndex privateIndex) {
      this.localIndex = localIndex;
      this.privateIndex = privateIndex;
    }

    /** Values from 256 share the first rank. */
    void add(CopyIndex index, int slot, float value) {
      addByCode(index, slot, Weight.encode(value / 16));
    }

    /**
     * Adds the copies at {@code slots}, the heaviest first, but with so much jitter that the next
     * link gets others. The jitter depends only on {@code seed} and the address.
     */
    void addJittered(CopyIndex index, IntArrayList slots, long seed) {
      keys.ensureCapacity(keys.size() + slots.size());
      for (int i = 0; i < slots.size(); i++) {
        int slot = slots.buffer[i];
        int jitter = (int) (((index.getAddress(slot) ^ seed) * 0x9e3779b97f4a7c15L) >>> 55);
        addByCode(index, slot, index.getWeightCode(slot) / 4 + jitter);
      }
    }

    private void addByCode(CopyIndex index, int slot, int code) {
      addAtRank(index, slot, (Weight.CODE_LIMIT - 1 - code) / CODES_PER_RANK);
    }

    /** Rank 0 comes first. */
    void addAtRank(CopyIndex index, int slot, int rank) {
      countsByRank[rank]++;
      keys.add(rank << RANK_SHIFT | (index == localIndex ? 0 : PRIVATE_BIT) | slot);
    }

    /** Returns an element for {@link #addRanked}. The rank -1 rejects the copy. */
    static int rankSlot(int slot, int rank) {
      return rank << RANK_SHIFT | slot;
    }

    /** Adds the results of {@link #rankSlot} with ranks up to 255, and takes over the list. */
    void addRanked(CopyIndex index, IntArrayList rankedSlots) {
      int[] buffer = rankedSlots.buffer;
      int labelBit = index == localIndex ? 0 : PRIVATE_BIT;
      int count = 0;
      for (int start = 0; start < rankedSlots.size(); start += Long.SIZE) {
        long accepted = 0;
        for (int i = Math.min(rankedSlots.size(), start + Long.SIZE) - 1; i >= start; i--) {
          accepted = accepted << 1 | ~buffer[i] >>> (Integer.SIZE - 1);
        }
        for (; accepted != 0; accepted &= accepted - 1) {
          int key = buffer[start + Long.numberOfTrailingZeros(accepted)];
          countsByRank[key >>> RANK_SHIFT]++;
          buffer[count++] = key | labelBit;
        }
      }
      rankedSlots.elementsCount = count;
      keyRuns.add(rankedSlots);
    }

    Selection build(int maxCount) {
      int count = keyRuns.stream().mapToInt(IntArrayList::size).sum();
      return new Selection(this, Math.min(maxCount, count));
    }
  }
}
