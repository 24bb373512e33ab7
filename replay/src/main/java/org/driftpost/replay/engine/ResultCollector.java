package org.driftpost.replay.engine;

import static org.driftpost.replay.engine.NodeLog.getHigh;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.report.EnvelopeTrace;
import org.driftpost.replay.report.ReplayResult;
import org.driftpost.replay.report.Usage;

/**
 * Turns the logs of all nodes into a result, and checks each delivery against the send that caused
 * it: the right sender and recipient, the same bytes, once, and before expiry.
 */
public final class ResultCollector {
  private static final int MESSAGE_ENTRY_LENGTH = 3;
  private static final RemovalReason[] REMOVAL_REASONS = RemovalReason.values();

  private final List<NodeLog> logs;
  private final int ttlSeconds;

  /** Two skewed clocks disagree on the expiry by up to this much. */
  private final int toleranceSeconds;

  private final ReplayResult result;
  private final BitSet deliveredRows = new BitSet();

  /** From a list message's row and a member to the time of its delivery. */
  private final LongIntHashMap listDeliverySeconds = new LongIntHashMap();

  /** From a message's key to its offset in the sender's {@link Table#SENT}. */
  private final LongIntHashMap sendOffsets;

  private ResultCollector(RunSettings settings, List<NodeLog> logs) {
    this.logs = logs.stream().sorted(Comparator.comparingInt(NodeLog::getNode)).toList();
    ttlSeconds = settings.scenario().messageTtlSeconds();
    toleranceSeconds = 2 * settings.devices().clockSkewSeconds();
    result = new ReplayResult(settings.nodeCount());
    sendOffsets =
        new LongIntHashMap(
            logs.stream().mapToInt(log -> log.get(Table.SENT).size() / MESSAGE_ENTRY_LENGTH).sum());
  }

  /** {@code logs} has one log per node, in any order. The caller adds the timing. */
  public static ReplayResult collect(RunSettings settings, List<NodeLog> logs) {
    if (logs.size() != settings.nodeCount()) {
      throw new IllegalArgumentException(
          "expected " + settings.nodeCount() + " node logs, got " + logs.size());
    }
    ResultCollector collector = new ResultCollector(settings, logs);
    collector.logs.forEach(collector::indexSends);
    for (NodeLog log : collector.logs) {
      collector.checkDeliveries(log);
      collector.addEnvelopeEvents(log);
      collector.addTotals(log);
    }
    collector.logs.forEach(collector::scoreListRows);
    return collector.result;
  }

  private static long getMessageKey(long messageId, int sender, int recipient) {
    return messageId ^ BitMixer.mix64(NodeLog.pack(sender, recipient));
  }

  private void indexSends(NodeLog log) {
    LongArrayList sent = log.get(Table.SENT);
    for (int offset = 0; offset < sent.size(); offset += MESSAGE_ENTRY_LENGTH) {
      long key = getMessageKey(sent.get(offset), log.getNode(), (int) sent.get(offset + 1));
      sendOffsets.put(key, offset);
    }
  }

  private void checkDeliveries(NodeLog log) {
    LongArrayList received = log.get(Table.RECEIVED);
    for (int offset = 0; offset < received.size(); offset += MESSAGE_ENTRY_LENGTH) {
      long senderAndHash = received.get(offset + 1);
      checkDelivery(
          received.get(offset),
          getHigh(senderAndHash),
          log.getNode(),
          (int) senderAndHash,
          (int) received.get(offset + 2));
    }
  }

  private void checkDelivery(long id, int sender, int recipient, int textHash, int timeSeconds) {
    int offset = sendOffsets.getOrDefault(getMessageKey(id, sender, recipient), -1);
    boolean toList = offset < 0;
    if (toList) {
      offset = sendOffsets.getOrDefault(getMessageKey(id, sender, NodeLog.WHOLE_LIST), -1);
    }
    if (offset < 0) {
      result.recordViolation(
          "node " + recipient + " received a message that node " + sender + " did not send to it");
      return;
    }
    LongArrayList sent = logs.get(sender).get(Table.SENT);
    int row = getHigh(sent.get(offset + 1));
    int expirySeconds = (int) sent.get(offset + 2) + ttlSeconds;
    if (getHigh(sent.get(offset + 2)) != textHash) {
      result.recordViolation("message " + row + " arrived with other bytes");
    } else if (toList
        ? listDeliverySeconds.containsKey(NodeLog.pack(row, recipient))
        : deliveredRows.get(row)) {
      result.recordViolation("message " + row + " arrived again at " + timeSeconds + " s");
    } else if (timeSeconds > expirySeconds + toleranceSeconds) {
      result.recordViolation(
          "message " + row + " arrived " + (timeSeconds - expirySeconds) + " s after its expiry");
    } else if (toList) {
      listDeliverySeconds.put(NodeLog.pack(row, recipient), timeSeconds);
    } else {
      deliveredRows.set(row);
      result.recordDelivered(row, timeSeconds);
    }
  }

  /** Gives each row of a broadcast the outcome of its list message at the row's recipient. */
  private void scoreListRows(NodeLog log) {
    LongArrayList rows = log.get(Table.LIST_ROWS);
    LongHashSet refusedRows =
        rows.isEmpty() ? new LongHashSet(0) : new LongHashSet(log.get(Table.REFUSED));
    for (int offset = 0; offset < rows.size(); offset += 2) {
      int row = getHigh(rows.get(offset));
      int listRow = getHigh(rows.get(offset + 1));
      int timeSeconds =
          listDeliverySeconds.getOrDefault(NodeLog.pack(listRow, (int) rows.get(offset)), -1);
      if (timeSeconds >= 0) {
        // The list message leaves with the first row, and may arrive before a later row's time.
        result.recordDelivered(row, Math.max(timeSeconds, (int) rows.get(offset + 1)));
      } else if (refusedRows.contains(listRow)) {
        result.recordRefused(row);
      }
    }
  }

  private void addEnvelopeEvents(NodeLog log) {
    EnvelopeTrace trace = result.getEnvelopeTrace();
    LongArrayList created = log.get(Table.ENVELOPE_CREATED);
    for (int offset = 0; offset < created.size(); offset += 2) {
      trace.recordCreated((int) created.get(offset + 1), created.get(offset));
    }
    LongArrayList stored = log.get(Table.ENVELOPE_STORED);
    for (int offset = 0; offset < stored.size(); offset += 3) {
      long xAndY = stored.get(offset + 1);
      trace.recordStored(
          stored.get(offset),
          log.getNode(),
          new Position(getHigh(xAndY), (int) xAndY),
          (int) stored.get(offset + 2));
    }
    LongArrayList removed = log.get(Table.ENVELOPE_REMOVED);
    for (int offset = 0; offset < removed.size(); offset += 2) {
      long reasonAndTime = removed.get(offset + 1);
      trace.recordRemoved(
          removed.get(offset), REMOVAL_REASONS[getHigh(reasonAndTime)], (int) reasonAndTime);
    }
  }

  private void addTotals(NodeLog log) {
    for (long row : log.get(Table.REFUSED).toArray()) {
      result.recordRefused((int) row);
    }
    for (long row : log.get(Table.URGENT).toArray()) {
      result.recordUrgent((int) row);
    }
    result.recordRelayStorage(log.getNode(), log.get(Table.STORAGE).toArray());
    result.recordCounters(log.getNode(), log.get(Table.COUNTERS).toArray());
    log.listViolations().forEach(result::recordViolation);
    for (Usage usage : Usage.values()) {
      result.addUsage(log.getNode(), usage, log.get(Table.USAGE).get(usage.ordinal()));
    }
  }
}
