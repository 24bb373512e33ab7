package org.driftpost.replay.distributed;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.distributed.Messages.Status;
import org.driftpost.replay.engine.Checksums;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.engine.ReplayResult.Timing;
import org.driftpost.replay.engine.ResultCollector;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.engine.Usage;
import org.driftpost.replay.scenario.Scenario;

/**
 * Runs replays on workers. After any failure it starts a new attempt, on the workers that answer,
 * from the newest checkpoint that they hold. It stores nothing itself: a restarted coordinator
 * finds the checkpoint in the same way.
 *
 * @param timeoutMillis how long a worker may be silent before it counts as failed
 */
public record Coordinator(
    List<WorkerAddress> workers, String token, int timeoutMillis, boolean checkpoints) {
  private static final int MAX_EVENT_LOOPS = 4;

  /** Stores the result of a replay, with {@code figures} about the run for report.json. */
  public interface ResultWriter<T> {
    T writeResult(ReplayResult result, Map<String, Number> figures) throws IOException;
  }

  /** What the attempts of a replay share. {@code storedBytes} has each node's last known size. */
  record Run(
      long id, Scenario scenario, RunSettings settings, List<NodeSpec> nodes, long[] storedBytes) {}

  /** Returns what {@code writer} returns. The workers keep their checkpoint until it has. */
  public <T> T run(
      Scenario scenario, RunSettings settings, ProgressListener progress, ResultWriter<T> writer)
      throws IOException, InterruptedException {
    if (workers.size() > scenario.getNodeCount()) {
      throw new RefusedException(workers.size() + " workers are more than the scenario has nodes");
    }
    long startNanos = System.nanoTime();
    long runId = Checksums.computeRunId(scenario, settings);
    List<NodeSpec> nodes = NodeSpec.listAll(scenario, settings);
    Run run = new Run(runId, scenario, settings, nodes, new long[nodes.size()]);
    int loopCount = Math.min(MAX_EVENT_LOOPS, Runtime.getRuntime().availableProcessors());
    try (RpcTransport transport = new RpcTransport(token, loopCount)) {
      WorkerPool pool = new WorkerPool(this, transport, progress);
      long cpuNanos = 0;
      for (int attemptCount = 1; ; attemptCount++) {
        Attempt attempt = new Attempt(run, pool.connectAll(runId), progress);
        try (attempt) {
          List<NodeLog> logs = attempt.runToEnd(this);
          Map<String, Number> figures = attempt.createFigures(attemptCount);
          ReplayResult result = ResultCollector.collect(settings, logs);
          cpuNanos += attempt.summarizeStatuses(Status::cpuNanos).getSum();
          result.setTiming(
              new Timing(
                  logs.stream().mapToLong(log -> log.getUsage(Usage.INITIATED_ENCOUNTERS)).sum(),
                  cpuNanos,
                  System.nanoTime() - startNanos,
                  attempt.workerStartNanos - startNanos,
                  attempt.profiles));
          T written = writer.writeResult(result, figures);
          attempt.pruneSnapshots(0, Integer.MAX_VALUE).join();
          return written;
        } catch (Attempt.FailedException e) {
          progress.onNotice(String.valueOf(e.getMessage()));
          cpuNanos += attempt.summarizeStatuses(Status::cpuNanos).getSum();
          pool.recordFailure(e.suspects);
        }
      }
    }
  }
}
