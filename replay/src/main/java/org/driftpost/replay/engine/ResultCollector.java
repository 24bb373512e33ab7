package org.driftpost.replay.engine;

import static org.driftpost.replay.engine.NodeLog.getHigh;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.List;
import org.driftpost.replay.engine.NodeLog.Table;

/**
 * Turns the logs of all nodes into a result, and checks each delivery against the send that caused
 * it: the right sender and recipient, the same bytes, once, and before expiry.
 */
public final class ResultCollector {
  private static final int MESSAGE_ENTRY_LENGTH = 3;

  private final int ttlSeconds;

  /** How far two skewed clocks can disagree beyond the margin that P3 allows for them. */
  private final int toleranceSeconds;

  private final ReplayResult result;

  /** From a list message's row and a member to the time of its delivery. */
  private final LongIntHashMap listDeliverySeconds = new LongIntHashMap();

  /** From a message's key to its offset in the sender's {@link Table#SENT}. */
  private final LongIntHashMap sendOffsets;

  private ResultCollector(RunSettings settings, List<NodeLog> logs) {
    ttlSeconds = settings.scenario().messageTtlSeconds();
    int marginSeconds = Math.min(15 * 60, ttlSeconds / 10);
    toleranceSeconds = Math.max(0, 2 * settings.devices().clockSkewSeconds() - marginSeconds);
    result = new ReplayResult(logs);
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
    ReplayResult result = collector.result;
    result.logs.forEach(collector::indexSends);
    for (NodeLog log : result.logs) {
      collector.checkDeliveries(log);
      log.listViolations().forEach(result::recordViolation);
    }
    for (NodeLog log : result.logs) {
      collector.scoreListRows(log);
      // The report does not need the largest tables.
      List.of(Table.SENT, Table.RECEIVED, Table.LIST_ROWS)
          .forEach(table -> log.get(table).release());
    }
    return result;
  }

  private static long getMessageKey(long messageId, int sender, int recipient) {
    return messageId ^ BitMixer.mix64(NodeLog.pack(sender, recipient));
  }

  private void indexSends(NodeLog log) {
    LongArrayList sent = log.get(Table.SENT);
    for (int offset = 0; offset < sent.size(); offset += MESSAGE_ENTRY_LENGTH) {
      long key = getMessageKey(sent.get(offset), log.node, (int) sent.get(offset + 1));
      sendOffsets.put(key, offset);
    }
    for (long row : log.get(Table.REFUSED).toArray()) {
      result.setOutcome((int) row, ReplayResult.REFUSED);
    }
  }

  private void checkDeliveries(NodeLog log) {
    LongArrayList received = log.get(Table.RECEIVED);
    for (int offset = 0; offset < received.size(); offset += MESSAGE_ENTRY_LENGTH) {
      int timeSeconds = (int) received.get(offset + 2);
      checkDelivery(received.get(offset), received.get(offset + 1), log.node, timeSeconds);
    }
  }

  private void checkDelivery(long id, long senderAndHash, int recipient, int timeSeconds) {
    int sender = getHigh(senderAndHash);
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
    LongArrayList sent = result.logs.get(sender).get(Table.SENT);
    int row = getHigh(sent.get(offset + 1));
    int expirySeconds = (int) sent.get(offset + 2) + ttlSeconds;
    if (getHigh(sent.get(offset + 2)) != (int) senderAndHash) {
      result.recordViolation("message " + row + " arrived with other bytes");
    } else if (toList
        ? listDeliverySeconds.containsKey(NodeLog.pack(row, recipient))
        : result.getOutcome(row) >= 0) {
      result.recordViolation("message " + row + " arrived again at " + timeSeconds + " s");
    } else if (timeSeconds > expirySeconds + toleranceSeconds) {
      result.recordViolation(
          "message " + row + " arrived " + (timeSeconds - expirySeconds) + " s after its expiry");
    } else if (toList) {
      listDeliverySeconds.put(NodeLog.pack(row, recipient), timeSeconds);
    } else {
      result.setOutcome(row, timeSeconds);
    }
  }

  /** Gives each row of a broadcast the outcome of its list message at the row's recipient. */
  private void scoreListRows(NodeLog log) {
    LongArrayList rows = log.get(Table.LIST_ROWS);
    for (int offset = 0; offset < rows.size(); offset += 2) {
      int row = getHigh(rows.get(offset));
      int listRow = getHigh(rows.get(offset + 1));
      int timeSeconds =
          listDeliverySeconds.getOrDefault(NodeLog.pack(listRow, (int) rows.get(offset)), -1);
      if (timeSeconds >= 0) {
        // The list message leaves with the first row, and may arrive before a later row's time.
        result.setOutcome(row, Math.max(timeSeconds, (int) rows.get(offset + 1)));
      } else if (result.getOutcome(listRow) == ReplayResult.REFUSED) {
        result.setOutcome(row, ReplayResult.REFUSED);
      }
    }
  }
}
