package org.driftpost.core.encounter.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.driftpost.core.encounter.relay.BlockLog.Entry;
import org.driftpost.core.encounter.relay.BlockLog.Period;
import org.jspecify.annotations.Nullable;

/**
 * Iterates a log from the newest blocks, which have been streamed least often. Each period gets a
 * share that falls with its age and does not grow with its size, so a flood hides no other period.
 * It covers the log as it was at the start.
 */
final class BlockOrder {
  /** The newest period gives three times this many blocks before the next gives any. */
  private static final int HEAD_START_COUNT = 16;

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(
          Comparator.<Cursor>comparingLong(cursor -> cursor.cost)
              .thenComparingInt(cursor -> cursor.age));
  private final ArrayDeque<Entry> sortedEntries = new ArrayDeque<>();
  private final long knownSequence;
  private final long linkNumber;

  private static final class Cursor {
    final int age;
    final Entry[] entries;
    int position;

    /** Rises by the square of the age with each block. */
    long cost;

    Cursor(Period period, int age) {
      entries = period.getEntries();
      this.age = age;
      cost = (long) age * age * HEAD_START_COUNT;
    }
  }

  /** Covers what came after {@code knownSequence}, and on other links than {@code linkNumber}. */
  BlockOrder(BlockLog log, long knownSequence, long linkNumber) {
    this.knownSequence = knownSequence;
    this.linkNumber = linkNumber;
    List<Period> periods = log.getPeriods();
    for (int age = 1; age <= periods.size(); age++) {
      Period period = periods.get(periods.size() - age);
      if (period.lastSequence > knownSequence) {
        cursors.add(new Cursor(period, age));
      }
    }
  }

  /** Reorders the remaining entries, so that the least recently streamed ones lead. */
  void sortByLastStream() {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry; (entry = poll()) != null; ) {
      entries.add(entry);
    }
    entries.sort(Comparator.comparingLong(entry -> entry.lastStreamNumber));
    sortedEntries.addAll(entries);
  }

  /** Returns the next entry, whose block may be dropped, or null at the end. */
  @Nullable Entry poll() {
    for (Cursor cursor = cursors.poll(); cursor != null; cursor = cursors.poll()) {
      Entry entry = cursor.entries[cursor.position++];
      if (cursor.position < cursor.entries.length) {
        cursor.cost += entry.isDropped() ? 0 : (long) cursor.age * cursor.age;
        cursors.add(cursor);
      }
      if (entry.sequence > knownSequence && entry.linkNumber != linkNumber) {
        return entry;
      }
    }
    return sortedEntries.poll();
  }
}
