package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A ring of the slots that an index's latest removals have freed. Its length follows the index's,
 * so a reader that has to start again does work in proportion to the removals that it missed.
 */
final class RemovalLog {
  private static final int MIN_LENGTH = 256;
  private static final int SLOTS_PER_ELEMENT = 32;

  private int[] slots = new int[MIN_LENGTH];

  /** The number of removals, modulo 2^32. */
  private int count;

  /** How many of the latest removals the ring has. */
  private int loggedCount;

  int getCount() {
    return count;
  }

  void add(int slot) {
    slots[count++ & (slots.length - 1)] = slot;
    loggedCount = Math.min(loggedCount + 1, slots.length);
  }

  /** Records that every slot has changed. */
  void invalidate() {
    count++;
    loggedCount = 0;
  }

  void resize(int indexCapacity) {
    int length = Math.max(MIN_LENGTH, Integer.highestOneBit(indexCapacity / SLOTS_PER_ELEMENT));
    if (length != slots.length) {
      int[] resized = new int[length];
      loggedCount = Math.min(loggedCount, length);
      for (int number = count - loggedCount; number != count; number++) {
        resized[number & (length - 1)] = slots[number & (slots.length - 1)];
      }
      slots = resized;
    }
  }

  /** See {@link CopyIndex#listChangedSlots}. The index now has {@code size} entries. */
  @Nullable IntArrayList listChangedSlots(int oldSize, int oldCount, int size) {
    int removedCount = count - oldCount;
    if (removedCount < 0 || removedCount > loggedCount) {
      return null;
    }
    int minSize = Math.max(0, oldSize - removedCount);
    IntArrayList changed = new IntArrayList(removedCount + size - minSize);
    for (int number = oldCount; number != count; number++) {
      int slot = slots[number & (slots.length - 1)];
      if (slot < minSize) {
        changed.add(slot);
      }
    }
    for (int slot = minSize; slot < size; slot++) {
      changed.add(slot);
    }
    return changed;
  }
}
