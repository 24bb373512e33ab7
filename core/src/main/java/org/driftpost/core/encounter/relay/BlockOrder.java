package org.driftpost.core.encounter.relay;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.driftpost.core.encounter.relay.BlockLog.Entry;
import org.driftpost.core.encounter.relay.BlockLog.Period;
import org.jspecify.annotations.Nullable;

/**
 * Iterates a log from the newest blocks, which have been streamed least often. Each period gets a
 * share that falls with its age and does not grow with its size, so a flood hides no other period.
 * The log may change meanwhile.
 */
final class BlockOrder {
  /** The newest period gives this many blocks for each step of age before another gives any. */
  private static final int HEAD_START_COUNT = 16;

  private static final double AGE_EXPONENT = 2;

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(
          Comparator.comparingDouble(Cursor::getCost).thenComparingInt(cursor -> cursor.age));

  private final long knownSequence;
  private final long lastSequence;
  private final long linkNumber;

  private static final class Cursor {
    final Period period;
    final int age;
    final double ageFactor;
    Entry entry;
    int takenCount;

    Cursor(Period period, int age) {
      this.period = period;
      this.age = age;
      ageFactor = StrictMath.pow(age, AGE_EXPONENT);
      entry = period.entries.first();
    }

    double getCost() {
      return ageFactor * (takenCount + HEAD_START_COUNT);
    }
  }

  /** Covers what came after {@code knownSequence}, and on other links than {@code linkNumber}. */
  BlockOrder(BlockLog log, long knownSequence, long linkNumber) {
    this.knownSequence = knownSequence;
    this.linkNumber = linkNumber;
    lastSequence = log.getLastSequence();
    List<Period> periods = log.getPeriods();
    for (int age = 1; age <= periods.size(); age++) {
      Period period = periods.get(periods.size() - age);
      if (period.lastSequence > knownSequence) {
        cursors.add(new Cursor(period, age));
      }
    }
  }

  /** Returns the next entry, whose block may be dropped, or null at the end. */
  @Nullable Entry poll() {
    for (Cursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
      Entry entry = cursor.entry;
      Entry next = cursor.period.entries.higher(entry);
      if (next != null) {
        cursor.entry = next;
        cursor.takenCount += entry.isDropped() ? 0 : 1;
        cursors.add(cursor);
      }
      if (entry.sequence > knownSequence
          && entry.sequence <= lastSequence
          && entry.linkNumber != linkNumber) {
        return entry;
      }
    }
    return null;
  }
}
