package org.driftpost.replay.distributed;

import static java.util.stream.Collectors.toMap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.driftpost.replay.distributed.Messages.Status;
import org.driftpost.replay.distributed.WorkerPool.PooledWorker;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.ProcessProfile;
import org.driftpost.replay.engine.ProgressListener;
import org.driftpost.replay.engine.VisitBatches;

/** The coordinator's side of one try to run from a checkpoint to the end on a set of workers. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost connection completes firstFailure.
final class Attempt implements AutoCloseable {
  private static final int MIN_POLL_MILLIS = 100;

  /** Limits the coordinator to 500 status requests a second. */
  private static final int POLL_MILLIS_PER_WORKER = 2;

  /** The attempt cannot finish. The suspects are listed with the likeliest culprit first. */
  static final class FailedException extends Exception {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial") // Never serialized.
    final List<WorkerAddress> suspects;

    FailedException(String message, List<WorkerAddress> suspects) {
      super(message);
      this.suspects = suspects;
    }
  }

  private final long startNanos = System.nanoTime();
  private final Coordinator.Run run;
  private final List<PooledWorker> members;
  private final ProgressListener progress;
  private final CompletableFuture<FailedException> firstFailure = new CompletableFuture<>();
  private List<Status> statuses = List.of();
  private long moveCount;

  /** When the workers were told to start. */
  long workerStartNanos;

  List<ProcessProfile> profiles = List.of();

  Attempt(Coordinator.Run run, List<PooledWorker> members, ProgressListener progress) {
    this.run = run;
    this.members = members;
    this.progress = progress;
  }

  /** Runs the attempt, and returns the log of every node. */
  List<NodeLog> runToEnd(Coordinator coordinator) throws FailedException, InterruptedException {
    List<Messages.Inventory> inventories = members.stream().map(PooledWorker::inventory).toList();
    Checkpoint checkpoint = Checkpoint.findNewest(inventories, run.nodes().size());
    String start = checkpoint.period() == 0 ? "the start" : "checkpoint " + checkpoint.period();
    progress.onNotice("running on " + members.size() + " workers from " + start);
    try (PeriodPlanner planner = new PeriodPlanner(run, members, checkpoint)) {
      // No events flow until every worker has started, so no turn reaches a worker too early.
      workerStartNanos = System.nanoTime();
      startWorkers(coordinator, planner.firstPlan, checkpoint);
      FutureTask<Long> feeding = new FutureTask<>(planner::sendPeriods);
      Thread feederThread = new Thread(feeding, "replay-feeder");
      feederThread.setDaemon(true);
      feederThread.start();
      try {
        waitUntilFinished(planner, feeding, checkpoint.period());
        moveCount = getFeederResult(feeding);
      } finally {
        feeding.cancel(true);
        feederThread.join();
      }
    }
    profiles =
        callAll(worker -> call(worker, MessageType.GET_PROFILE, Connection.EMPTY)).stream()
            .map(payload -> Messages.decode(payload, ProcessProfile.class))
            .toList();
    List<NodeLog> logs = new ArrayList<>();
    callAll(worker -> fetchLogs(worker, new ArrayList<>())).forEach(logs::addAll);
    return logs;
  }

  private void startWorkers(Coordinator coordinator, int[] workerByNode, Checkpoint checkpoint)
      throws FailedException, InterruptedException {
    int[] relays = run.scenario().listNodes(run.scenario()::isStationary);
    int[] fileSources = VisitBatches.listFileSources(run.settings(), run.nodes());
    int[] holders = checkpoint.findHolders(workerByNode.length);
    long attemptId = new SecureRandom().nextLong();
    callAll(
        worker -> {
          List<NodeSpec> share =
              run.nodes().stream().filter(node -> workerByNode[node.index()] == worker).toList();
          Messages.Assignment assignment =
              new Messages.Assignment(
                  run.id(),
                  attemptId,
                  run.settings(),
                  members.stream().map(PooledWorker::address).toList(),
                  worker,
                  relays,
                  fileSources,
                  share,
                  checkpoint.period(),
                  share.stream().collect(toMap(NodeSpec::index, node -> holders[node.index()])),
                  coordinator.checkpoints(),
                  coordinator.timeoutMillis());
          return call(worker, MessageType.START_ATTEMPT, Messages.encode(assignment));
        });
  }

  /** Returns the statistics of {@code field} over the latest status of each worker. */
  LongSummaryStatistics summarizeStatuses(ToLongFunction<Status> field) {
    return statuses.stream().mapToLong(field).summaryStatistics();
  }

  /** Returns the {@code distribution} object of report.json. */
  Map<String, Number> createFigures(int attemptCount) {
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("workers", members.size());
    figures.put("attempts", attemptCount);
    figures.put("last_attempt_s", (System.nanoTime() - startNanos) / 1e9);
    double remoteCount = (double) summarizeStatuses(Status::remoteSideCount).getSum();
    long localCount = summarizeStatuses(Status::localSideCount).getSum();
    figures.put("remote_encounter_share", remoteCount / Math.max(1, remoteCount + localCount));
    figures.put("turn_batches", summarizeStatuses(Status::batchCount).getSum());
    figures.put("node_moves", moveCount);
    figures.put("mean_worker_busy_s", summarizeStatuses(Status::busyNanos).getAverage() / 1e9);
    figures.put("busiest_worker_cpu_s", summarizeStatuses(Status::cpuNanos).getMax() / 1e9);
    return figures;
  }

  /**
   * Deletes the snapshots from {@code startPeriod} to before {@code endPeriod}. A failure only
   * leaves files behind.
   */
  CompletableFuture<?> pruneSnapshots(int startPeriod, int endPeriod) {
    byte[] range = Messages.encode(new Messages.SnapshotRange(run.id(), startPeriod, endPeriod));
    return CompletableFuture.allOf(
            members.stream()
                .map(member -> member.connection().call(MessageType.PRUNE_SNAPSHOTS, range))
                .toArray(CompletableFuture<?>[]::new))
        .handle((unused, failure) -> true);
  }

  private void waitUntilFinished(PeriodPlanner planner, FutureTask<Long> feeding, int firstPeriod)
      throws FailedException, InterruptedException {
    int checkpointPeriod = firstPeriod;
    while (true) {
      // From the previous statuses, so that the next ones have every error of that period.
      int savedPeriod =
          statuses.isEmpty() ? 0 : (int) summarizeStatuses(Status::checkpointPeriod).getMin();
      statuses = callAll(this::fetchStatus);
      checkStatuses();
      planner.recordStatuses(statuses);
      progress.onProgress((int) summarizeStatuses(Status::progressSeconds).getMin());
      while (checkpointPeriod < savedPeriod) {
        finishCheckpoint(++checkpointPeriod);
      }
      if (statuses.stream().allMatch(Status::finished)) {
        return;
      }
      if (feeding.isDone()) {
        getFeederResult(feeding);
      }
      Thread.sleep(Math.max(MIN_POLL_MILLIS, (long) POLL_MILLIS_PER_WORKER * members.size()));
    }
  }

  /** Keeps the checkpoint of {@code period} if it is complete, or else the one before it. */
  private void finishCheckpoint(int period) {
    for (int worker = 0; worker < members.size(); worker++) {
      String error = statuses.get(worker).writeErrors().get(period);
      if (error != null) {
        progress.onNotice(
            "skipping checkpoint %d, because worker %s could not write it: %s"
                .formatted(period, members.get(worker).address(), error));
        pruneSnapshots(period, period + 1);
        return;
      }
    }
    progress.onNotice("checkpoint " + period + " is complete");
    pruneSnapshots(0, period);
  }

  /** Rethrows what the feeder threw, such as the error for a bad row of the scenario. */
  private static long getFeederResult(FutureTask<Long> feeding) throws InterruptedException {
    try {
      return feeding.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private CompletableFuture<Status> fetchStatus(int worker) {
    return call(worker, MessageType.GET_STATUS, Connection.EMPTY)
        .thenApply(payload -> Messages.decode(payload, Status.class));
  }

  /**
   * Throws the first failure that a worker reports. All have answered by now, so a worker that has
   * lost a stopped peer is not suspected: the request to that peer has ended the attempt.
   */
  private void checkStatuses() throws FailedException {
    for (int worker = 0; worker < members.size(); worker++) {
      Messages.Failure failure = statuses.get(worker).failure();
      if (failure != null) {
        fail(worker, failure.message(), failure.peer());
        throw firstFailure.join();
      }
    }
  }

  private CompletableFuture<List<NodeLog>> fetchLogs(int worker, List<NodeLog> logs) {
    return call(worker, MessageType.GET_LOGS, Connection.EMPTY)
        .thenCompose(
            page -> {
              for (ByteBuf source = Unpooled.wrappedBuffer(page); source.isReadable(); ) {
                NodeLog log = new NodeLog(source.readInt());
                log.read(source);
                logs.add(log);
              }
              return page.length == 0
                  ? CompletableFuture.completedFuture(logs)
                  : fetchLogs(worker, logs);
            });
  }

  private CompletableFuture<byte[]> call(int worker, MessageType type, byte[] payload) {
    return members.get(worker).connection().call(type, payload);
  }

  /** Sends a request to every worker, and returns the answers or throws at the first failure. */
  private <T> List<T> callAll(IntFunction<CompletableFuture<T>> request)
      throws FailedException, InterruptedException {
    List<CompletableFuture<T>> responses = new ArrayList<>();
    for (int index = 0; index < members.size(); index++) {
      int worker = index;
      responses.add(
          RpcTransport.observeFailure(
              request.apply(worker),
              failure -> fail(worker, "failed: " + RpcTransport.describeFailure(failure), -1)));
    }
    CompletableFuture<?> all =
        CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new));
    try {
      RpcTransport.getResult(CompletableFuture.anyOf(all, firstFailure));
    } catch (IOException expected) {
      // The response that failed has completed firstFailure.
    }
    if (firstFailure.isDone()) {
      throw firstFailure.join();
    }
    return responses.stream().map(CompletableFuture::join).toList();
  }

  private void fail(int worker, String message, int peer) {
    WorkerAddress address = members.get(worker).address();
    firstFailure.complete(
        new FailedException(
            "worker " + address + " " + message,
            peer < 0 ? List.of(address) : List.of(members.get(peer).address(), address)));
  }

  /** Closes the connections, which makes the workers stop. */
  @Override
  public void close() {
    members.forEach(member -> member.connection().close());
  }
}
