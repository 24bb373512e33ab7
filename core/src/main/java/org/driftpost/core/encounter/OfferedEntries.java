package org.driftpost.core.encounter;

import static org.driftpost.core.encounter.wire.Offer.ANSWER_BITS;
import static org.driftpost.core.encounter.wire.Offer.ANSWER_MASK;

/**
 * The salted values that a round has offered, and their answers. The offers of a round share one
 * salt, so P4 lets them list an address only once, although it can be a candidate several times:
 * under both labels, as an urgent copy, and in a sample and then the whole store.
 */
final class OfferedEntries {
  private static final int MIN_TABLE_LENGTH = 2048;

  /** The round's query has the value, and no offer has listed it. */
  private static final int QUERIED_BIT = 1 << ANSWER_BITS;

  private static final int VALUE_SHIFT = ANSWER_BITS + 1;

  /** Linear probing, by the low bits of a value. An element is a value plus 1, above its state. */
  private int[] table = {};

  private int size;

  /** Never read: it keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  /** Makes space for {@code values}, and prefetches it. This invalidates the earlier entries. */
  void reserve(int[] values) {
    int count = values.length;
    if (2 * (size + count) > table.length) {
      int[] oldTable = table;
      table = new int[Math.max(MIN_TABLE_LENGTH, 8 * Integer.highestOneBit(size + count))];
      for (int element : oldTable) {
        if (element != 0) {
          table[findEntry((element >>> VALUE_SHIFT) - 1)] = element;
        }
      }
    }
    int sum = 0;
    for (int value : values) {
      sum += table[value & (table.length - 1)];
    }
    prefetchedSum = sum;
  }

  /** Returns the entry that has {@code value}, or else the free one that it would take. */
  int findEntry(int value) {
    int mask = table.length - 1;
    int entry = value & mask;
    while (table[entry] != 0 && table[entry] >>> VALUE_SHIFT != value + 1) {
      entry = (entry + 1) & mask;
    }
    return entry;
  }

  /**
   * Adds {@code value} at the result of {@link #findEntry}, and returns false if an offer has it.
   */
  boolean tryAdd(int entry, int value) {
    if (table[entry] != 0 && !isQueried(entry)) {
      return false;
    }
    size += table[entry] == 0 ? 1 : 0;
    table[entry] = (value + 1) << VALUE_SHIFT;
    return true;
  }

  /** Adds the values of the round's query, before any other. */
  void addQueried(int[] values) {
    reserve(values);
    for (int value : values) {
      int entry = findEntry(value);
      tryAdd(entry, value);
      table[entry] |= QUERIED_BIT;
    }
  }

  boolean isQueried(int entry) {
    return (table[entry] & QUERIED_BIT) != 0;
  }

  /** Sets the answer of an entry that has had none. */
  void setAnswer(int entry, int answer) {
    table[entry] |= answer & ANSWER_MASK;
  }

  int getAnswer(int entry) {
    return table[entry] & ANSWER_MASK;
  }
}
