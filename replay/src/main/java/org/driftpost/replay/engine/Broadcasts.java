package org.driftpost.replay.engine;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;

/** Turns the broadcasts of messages.csv into messages to one announcement list for each sender. */
final class Broadcasts {
  /** A later row of a broadcast starts another list message, so that it keeps its lifetime. */
  private static final int MAX_SPAN_SECONDS = 3_600;

  private final Map<Integer, MessageRow> firstRowByBroadcast = new HashMap<>();

  /** Returns the members of each sender's list: the recipients of all its broadcasts. */
  static NavigableMap<Integer, BitSet> readMembers(Scenario scenario) {
    NavigableMap<Integer, BitSet> membersByOwner = new TreeMap<>();
    try (RowReader<MessageRow> rows = scenario.openMessages()) {
      for (MessageRow row; (row = rows.read()) != null; ) {
        if (row.broadcast() != MessageRow.NO_BROADCAST) {
          membersByOwner.computeIfAbsent(row.sender(), owner -> new BitSet()).set(row.recipient());
        }
      }
    }
    return membersByOwner;
  }

  /** Returns {@link Event.Send#listRow} for {@code row}. Rows come in the order of their file. */
  int assignListRow(MessageRow row) {
    if (row.broadcast() == MessageRow.NO_BROADCAST) {
      return Event.Send.NO_LIST;
    }
    MessageRow first = firstRowByBroadcast.get(row.broadcast());
    if (first == null
        || first.sender() != row.sender()
        || row.timeSeconds() - first.timeSeconds() > MAX_SPAN_SECONDS) {
      first = row;
      firstRowByBroadcast.put(row.broadcast(), row);
    }
    return first.index();
  }
}
