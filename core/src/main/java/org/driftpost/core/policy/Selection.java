package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.SlotSet;
import org.driftpost.core.carry.Weight;

/** Copies chosen for one link. A copy may be gone by the time that its turn comes. */
public final class Selection {
  private static final int RANK_BITS = 9;
  private static final int RANK_COUNT = 1 << RANK_BITS;
  private static final int PRIVATE_BIT = 1 << CopyIndex.SLOT_BITS;
  private static final int RANK_SHIFT = CopyIndex.SLOT_BITS + 1;

  /** The local index, and the private one. */
  private final CopyIndex[] indexes;

  /** For each index, the slots that have held the same copy since this selection began. */
  private final SlotSet[] unmovedSlots;

  private long[] addresses;

  /** The rank and the label above the slot that the copy had when it was selected. */
  private int[] keys;

  private int size;

  /** Creates an empty selection, which {@link #setCopy} extends in any order of ranks. */
  Selection(CopyIndex localIndex, CopyIndex privateIndex) {
    indexes = new CopyIndex[] {localIndex, privateIndex};
    unmovedSlots = new SlotSet[] {SlotSet.createFull(localIndex), SlotSet.createFull(privateIndex)};
    addresses = new long[0];
    keys = new int[0];
  }

  void setCapacity(int capacity) {
    addresses = Arrays.copyOf(addresses, capacity);
    keys = Arrays.copyOf(keys, capacity);
  }

  /** Sets the copy at {@code position}, at most the size, to a result of {@link #createKey}. */
  void setCopy(int position, CopyIndex index, int key) {
    keys[position] = key | (index == indexes[0] ? 0 : PRIVATE_BIT);
    addresses[position] = index.getAddress(key & (PRIVATE_BIT - 1));
    size = Math.max(size, position + 1);
  }

  static int createKey(int slot, int rank) {
    return rank << RANK_SHIFT | slot;
  }

  public int getSize() {
    return size;
  }

  /**
   * Returns the addresses by position, for bulk hashing. The caller must not change the array. That
   * of an {@link OfferQueue} has spare elements, and is replaced as the selection grows.
   */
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
    return getIndex(position).find(addresses[position], getSelectedSlot(position));
  }

  int getSelectedSlot(int position) {
    return keys[position] & (PRIVATE_BIT - 1);
  }

  /** As {@link #findSlot} for each position. It also prefetches the copies' attributes. */
  public int[] findSlots(IntArrayList positions) {
    int[] slots = new int[positions.size()];
    unmovedSlots[0].update();
    unmovedSlots[1].update();
    for (int i = 0; i < slots.length; i++) {
      int position = positions.buffer[i];
      int slot = getSelectedSlot(position);
      // Comparing the address would be a cache miss.
      boolean unmoved = unmovedSlots[keys[position] >>> CopyIndex.SLOT_BITS & 1].contains(slot);
      slots[i] = unmoved ? slot : findSlot(position);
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
      keys.add(createKey(slot, rank) | (index == localIndex ? 0 : PRIVATE_BIT));
    }

    /** Returns the first {@code maxCount} copies in the order of their ranks. */
    Selection build(int maxCount) {
      Selection selection = new Selection(localIndex, privateIndex);
      selection.setCapacity(Math.min(maxCount, keys.size()));
      selection.size = selection.keys.length;
      int[] nextPositions = new int[RANK_COUNT];
      for (int rank = 1; rank < RANK_COUNT; rank++) {
        nextPositions[rank] = nextPositions[rank - 1] + countsByRank[rank - 1];
      }
      for (int i = 0; i < keys.size(); i++) {
        int key = keys.buffer[i];
        int position = nextPositions[key >>> RANK_SHIFT]++;
        if (position < selection.size) {
          selection.keys[position] = key;
          selection.addresses[position] =
              selection.getIndex(position).getAddress(selection.getSelectedSlot(position));
        }
      }
      return selection;
    }
  }
}
