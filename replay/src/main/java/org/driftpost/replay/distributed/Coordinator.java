package org.driftpost.replay.distributed;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.ResultCollector;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.report.ReplayResult;
import org.driftpost.replay.scenario.Scenario;

/**
 * Runs one replay on workers. After any failure it starts a new attempt, on the workers that
 * answer, from the newest checkpoint that they hold. It stores nothing itself: a restarted
 * coordinator finds the checkpoint in the same way.
 */
public final class Coordinator {
  private static final int MAX_EVENT_LOOPS = 4;

  /**
   * How to use the workers.
   *
   * @param timeoutMillis how long a worker may be silent before it counts as failed
   */
  public record CoordinatorOptions(
      List<WorkerAddress> workers, String token, int timeoutMillis, boolean checkpoints) {}

  /** The result, and figures about the run for report.json. */
  public record DistributedResult(ReplayResult result, Map<String, Number> figures) {}

  private final Scenario scenario;
  private final RunSettings settings;
  private final CoordinatorOptions options;
  private final ProgressListener progress;
  private final long startNanos = System.nanoTime();
  private final List<NodeSpec> nodes;
  private final long buildChecksum;
  private final long runId;
  private final long[] storedBytes;
  private long cpuNanos;

  private Coordinator(
      Scenario scenario,
      RunSettings settings,
      CoordinatorOptions options,
      ProgressListener progress)
      throws IOException {
    this.scenario = scenario;
    this.settings = settings;
    this.options = options;
    this.progress = progress;
    nodes = NodeSpec.listAll(scenario, settings);
    storedBytes = new long[nodes.size()];
    buildChecksum = Checksums.computeBuildChecksum();
    runId =
        Checksums.computeRunId(
            buildChecksum,
            Messages.encode(List.of(settings, scenario.getWifiUse())),
            scenario.getDirectory());
  }

  public static DistributedResult run(
      Scenario scenario,
      RunSettings settings,
      CoordinatorOptions options,
      ProgressListener progress)
      throws IOException, InterruptedException {
    if (options.workers().size() > scenario.getNodeCount()) {
      throw new RefusedException(
          options.workers().size() + " workers are more than the scenario has nodes");
    }
    int loopCount = Math.min(MAX_EVENT_LOOPS, Runtime.getRuntime().availableProcessors());
    try (RpcTransport transport = new RpcTransport(options.token(), loopCount)) {
      return new Coordinator(scenario, settings, options, progress)
          .runAttempts(
              new WorkerPool(options.workers(), transport, options.timeoutMillis(), progress));
    }
  }

  private DistributedResult runAttempts(WorkerPool pool) throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      List<WorkerPool.PooledWorker> members = pool.connectAll(runId);
      try (Attempt attempt = new Attempt(runId, members, progress)) {
        long attemptStartNanos = System.nanoTime();
        try {
          List<NodeLog> logs = runAttempt(attempt, members);
          return createOutcome(attempt, logs, attemptCount, attemptStartNanos);
        } catch (Attempt.FailedException e) {
          progress.onNotice(String.valueOf(e.getMessage()));
          cpuNanos += sumStatuses(attempt, Messages.Status::cpuNanos);
          pool.recordFailure(e.suspects);
        }
      }
    }
  }

  private List<NodeLog> runAttempt(Attempt attempt, List<WorkerPool.PooledWorker> members)
      throws Attempt.FailedException, InterruptedException {
    for (WorkerPool.PooledWorker member : members) {
      if (member.inventory().buildChecksum() != buildChecksum) {
        throw new RefusedException(
            "worker " + member.address() + " runs another build; give every machine the same jar");
      }
    }
    Checkpoint checkpoint =
        Checkpoint.findNewest(
            members.stream().map(WorkerPool.PooledWorker::inventory).toList(), nodes.size());
    progress.onNotice(
        "running on "
            + members.size()
            + " workers from "
            + (checkpoint.period() == 0 ? "the start" : "checkpoint " + checkpoint.period()));
    try (PeriodPlanner planner =
        new PeriodPlanner(scenario, settings, nodes, members, checkpoint, storedBytes)) {
      return attempt.run(
          createAssignments(members, planner.getFirstWorkerByNode(), checkpoint), planner);
    }
  }

  private IntFunction<Messages.Assignment> createAssignments(
      List<WorkerPool.PooledWorker> members, int[] workerByNode, Checkpoint checkpoint) {
    List<WorkerAddress> addresses = members.stream().map(WorkerPool.PooledWorker::address).toList();

    int[] relays = IntStream.range(0, nodes.size()).filter(scenario::isRelay).toArray();
    int[] sourceByNode = checkpoint.findHolders(nodes.size());
    long attemptId = new SecureRandom().nextLong();
    return worker -> {
      List<NodeSpec> share =
          nodes.stream().filter(node -> workerByNode[node.index()] == worker).toList();
      return new Messages.Assignment(
          runId,
          attemptId,
          settings,
          addresses,
          worker,
          relays,
          share,
          checkpoint.period(),
          share.stream()
              .collect(Collectors.toMap(NodeSpec::index, node -> sourceByNode[node.index()])),
          options.checkpoints(),
          options.timeoutMillis());
    };
  }

  private DistributedResult createOutcome(
      Attempt attempt, List<NodeLog> logs, int attemptCount, long attemptStartNanos) {
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("workers", attempt.getStatuses().size());
    figures.put("attempts", attemptCount);
    figures.put("last_attempt_s", (System.nanoTime() - attemptStartNanos) / 1e9);
    double remoteCount = (double) sumStatuses(attempt, Messages.Status::remoteSideCount);
    long localCount = sumStatuses(attempt, Messages.Status::localSideCount);
    figures.put("remote_encounter_share", remoteCount / Math.max(1, remoteCount + localCount));
    figures.put("turn_batches", sumStatuses(attempt, Messages.Status::batchCount));
    figures.put("node_moves", sumStatuses(attempt, Messages.Status::arrivalCount));
    long busyNanos =
        sumStatuses(attempt, Messages.Status::busyNanos) / attempt.getStatuses().size();
    figures.put("mean_worker_busy_s", busyNanos / 1e9);
    figures.put(
        "busiest_worker_cpu_s",
        attempt.getStatuses().stream().mapToLong(Messages.Status::cpuNanos).max().orElse(0) / 1e9);
    ReplayResult result = ResultCollector.collect(settings, logs);
    result.recordTiming(
        new ReplayResult.Timing(
            TimeUnit.NANOSECONDS.toMillis(
                cpuNanos + sumStatuses(attempt, Messages.Status::cpuNanos)),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
            TimeUnit.NANOSECONDS.toMillis(busyNanos)));
    attempt.pruneSnapshots(Integer.MAX_VALUE).join();
    return new DistributedResult(result, figures);
  }

  private static long sumStatuses(Attempt attempt, ToLongFunction<Messages.Status> field) {
    return attempt.getStatuses().stream().mapToLong(field).sum();
  }
}
