package org.driftpost.core.encounter;

import com.carrotsearch.hppc.ByteArrayList;
import com.carrotsearch.hppc.IntArrayList;

/**
 * The salted values that a round has offered, and their answers. The offers of a round share one
 * salt, so P4 lets them list an address only once, although it can be a candidate several times:
 * under both labels, as an urgent copy, and in a sample and then the whole store.
 */
final class OfferedEntries {
  private static final int MIN_TABLE_LENGTH = 2048;

  private final IntArrayList values = new IntArrayList(0);
  private final ByteArrayList answers = new ByteArrayList(0);

  /** Linear probing, by the low bits of a value. An element is an entry plus 1. */
  private int[] table = {};

  /** Returns the number of entries, which is also the number that the next new one gets. */
  int getSize() {
    return values.size();
  }

  /** Returns the entry of each value, which is added if the round has not offered it. */
  int[] findOrAdd(int[] offeredValues) {
    int maxSize = values.size() + offeredValues.length;
    values.ensureCapacity(maxSize);
    if (2 * maxSize > table.length) {
      table = new int[Math.max(MIN_TABLE_LENGTH, 4 * Integer.highestOneBit(maxSize))];
      for (int entry = 0; entry < values.size(); entry++) {
        table[findTableIndex(values.buffer[entry])] = entry + 1;
      }
    }
    int[] entries = new int[offeredValues.length];
    for (int i = 0; i < entries.length; i++) {
      int tableIndex = findTableIndex(offeredValues[i]);
      if (table[tableIndex] == 0) {
        values.add(offeredValues[i]);
        table[tableIndex] = values.size();
      }
      entries[i] = table[tableIndex] - 1;
    }
    return entries;
  }

  /** Records the answers of the unanswered entries. Further {@code codes} answer padding. */
  void addAnswers(byte[] codes) {
    answers.add(codes, 0, getSize() - answers.size());
  }

  int getAnsweredCount() {
    return answers.size();
  }

  byte getAnswer(int entry) {
    return answers.get(entry);
  }

  private int findTableIndex(int value) {
    int mask = table.length - 1;
    int index = value & mask;
    while (table[index] != 0 && values.buffer[table[index] - 1] != value) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
