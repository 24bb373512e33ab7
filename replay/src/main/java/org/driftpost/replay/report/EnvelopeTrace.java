package org.driftpost.replay.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.scenario.MessageRow;
import org.jspecify.annotations.Nullable;

/**
 * The fate of a sample of envelopes, from the events of every node's listener. The sample is chosen
 * by address, so workers agree on it without communication. Not thread-safe.
 */
final class EnvelopeTrace {
  /** A node stored a copy. */
  private record Copy(int node, Position position, int timeSeconds) {}

  /** What is known about one envelope. */
  private static final class Fate {
    final List<Copy> copies = new ArrayList<>();
    int removedCount;

    /** Twice the time of the latest removal, plus 1 if it was an eviction. */
    int lastRemoval;
  }

  private final Map<Long, Fate> fates = new HashMap<>();
  private final Map<Integer, Fate> fatesByMessage = new HashMap<>();

  void addLog(NodeLog log) {
    long[] created = log.get(Table.ENVELOPE_CREATED).toArray();
    for (int offset = 0; offset < created.length; offset += 2) {
      fatesByMessage.put((int) created[offset + 1], getFate(created[offset]));
    }
    long[] stored = log.get(Table.ENVELOPE_STORED).toArray();
    for (int offset = 0; offset < stored.length; offset += 3) {
      Position position =
          new Position(NodeLog.getHigh(stored[offset + 1]), (int) stored[offset + 1]);
      getFate(stored[offset]).copies.add(new Copy(log.node, position, (int) stored[offset + 2]));
    }
    long[] removed = log.get(Table.ENVELOPE_REMOVED).toArray();
    for (int offset = 0; offset < removed.length; offset += 2) {
      int evicted = NodeLog.getHigh(removed[offset + 1]) == RemovalReason.EVICTED.ordinal() ? 1 : 0;
      Fate fate = getFate(removed[offset]);
      fate.removedCount++;
      fate.lastRemoval = Math.max(fate.lastRemoval, 2 * (int) removed[offset + 1] + evicted);
    }
  }

  private Fate getFate(long address) {
    return fates.computeIfAbsent(address, unused -> new Fate());
  }

  /** Returns the cause for an undelivered message, or null if it is outside the sample. */
  @Nullable FailureCause findCause(MessageRow message, int expirySeconds, Whereabouts whereabouts) {
    Fate fate = fatesByMessage.get(message.index());
    if (fate == null) {
      return null;
    }
    if (fate.removedCount >= fate.copies.size()
        && fate.lastRemoval % 2 == 1
        && fate.lastRemoval / 2 < expirySeconds) {
      return FailureCause.EVICTED;
    }
    FailureCause cause = FailureCause.NEVER_LEFT;
    for (Copy copy : fate.copies) {
      if (copy.node != message.sender()) {
        if (whereabouts.isInVillage(
            message.recipient(), copy.position, copy.timeSeconds, expirySeconds)) {
          return FailureCause.NOT_FETCHED;
        }
        cause = FailureCause.IN_TRANSIT;
      }
    }
    return cause;
  }
}
