package org.driftpost.replay.distributed;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.driftpost.replay.checkpoint.SnapshotStore;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.RunSettings;
import org.jspecify.annotations.Nullable;

/** The JSON payloads of the control messages. Events, turns and snapshots are binary. */
final class Messages {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private Messages() {}

  /** The snapshots of run {@code runId} from {@code startPeriod} to before {@code endPeriod}. */
  record SnapshotRange(long runId, int startPeriod, int endPeriod) {}

  record Inventory(long buildChecksum, int threadCount, List<SnapshotStore.NodeSet> snapshots) {}

  /**
   * One worker's part in an attempt.
   *
   * @param relays the relays among all nodes of the scenario
   * @param fileSources see {@code VisitBatches.listFileSources}
   * @param period the period to start from
   * @param snapshotSources for each of {@code nodes}, a worker that holds its snapshot
   */
  record Assignment(
      long runId,
      long attemptId,
      RunSettings settings,
      List<WorkerAddress> workers,
      int workerIndex,
      int[] relays,
      int[] fileSources,
      List<NodeSpec> nodes,
      int period,
      Map<Integer, Integer> snapshotSources,
      boolean checkpoints,
      int timeoutMillis) {}

  /**
   * The nodes that leave and join one worker at the start of {@code period}.
   *
   * @param targetByNode the next worker of each node that leaves
   */
  record Moves(int period, Map<Integer, Integer> targetByNode, List<NodeSpec> arrivals) {}

  /** {@code storedBytes} is 0 for a node that has left. */
  record NodeLoad(int node, long finishedCost, long cpuNanos, long storedBytes) {}

  /** What a worker has done since its last report. {@code busyNanos} is a sum over its threads. */
  record LoadReport(long busyNanos, List<NodeLoad> nodes) {}

  /**
   * Why an attempt stopped on a worker.
   *
   * @param peer the worker that could not be reached, or -1
   */
  record Failure(String message, int peer) {}

  /**
   * A worker's progress in the current attempt.
   *
   * @param finishedCost the cost of the finished events, by {@link EventCost}
   * @param batchCount the messages with turns that the worker has sent
   * @param checkpointPeriod the newest period whose snapshots are all stored and replicated, or
   *     discarded
   * @param writeErrors why the worker has discarded the snapshots of a period
   */
  record Status(
      int progressSeconds,
      long localSideCount,
      long remoteSideCount,
      long finishedCost,
      long batchCount,
      int checkpointPeriod,
      Map<Integer, String> writeErrors,
      long busyNanos,
      long cpuNanos,
      boolean finished,
      @Nullable Failure failure) {}

  static byte[] encode(Object message) {
    try {
      return MAPPER.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T decode(byte[] payload, Class<T> type) {
    try {
      return MAPPER.readValue(payload, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
