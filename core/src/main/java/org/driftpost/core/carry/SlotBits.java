package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/**
 * One bit for each slot of an index. Unlike in a {@link java.util.BitSet}, no access branches, and
 * clearing the highest bit does not scan the others.
 */
final class SlotBits {
  long[] words = {};

  void resize(int capacity) {
    words = Arrays.copyOf(words, (capacity + Long.SIZE - 1) / Long.SIZE);
  }

  /** Returns 0 or 1. */
  int get(int slot) {
    return (int) (words[slot >>> 6] >>> slot) & 1;
  }

  void put(int slot, int bit) {
    words[slot >>> 6] = (words[slot >>> 6] & ~(1L << slot)) | (long) bit << slot;
  }

  void set(int slot) {
    words[slot >>> 6] |= 1L << slot;
  }

  void setIf(int slot, boolean condition) {
    words[slot >>> 6] |= (condition ? 1L : 0) << slot;
  }

  /** Sets the bits below {@code end}. */
  void setBelow(int end) {
    Arrays.fill(words, 0, end / Long.SIZE, -1L);
    for (int slot = end & -Long.SIZE; slot < end; slot++) {
      set(slot);
    }
  }

  /** Gives {@code target} the bit of {@code source}, and then clears that of {@code source}. */
  void move(int source, int target) {
    put(target, get(source));
    put(source, 0);
  }

  /** Sets each bit that {@code other} has, and clears it there. The capacities must be equal. */
  void moveFrom(SlotBits other) {
    for (int word = 0; word < words.length; word++) {
      words[word] |= other.words[word];
    }
    other.clear();
  }

  void clear() {
    Arrays.fill(words, 0);
  }

  int countSlots() {
    int count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  /** Returns the slots whose bits are set, ascending. */
  IntArrayList listSlots() {
    int[] buffer = new int[countSlots()];
    for (int word = 0, position = 0; position < buffer.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        buffer[position++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    IntArrayList slots = new IntArrayList(0);
    slots.buffer = buffer;
    slots.elementsCount = buffer.length;
    return slots;
  }
}
