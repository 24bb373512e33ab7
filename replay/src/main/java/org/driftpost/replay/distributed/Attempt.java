package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.ProgressListener;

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

  private final long runId;
  private final List<WorkerPool.PooledWorker> members;
  private final ProgressListener progress;
  private final CompletableFuture<FailedException> firstFailure = new CompletableFuture<>();
  private List<Messages.Status> statuses = List.of();

  Attempt(long runId, List<WorkerPool.PooledWorker> members, ProgressListener progress) {
    this.runId = runId;
    this.members = members;
    this.progress = progress;
  }

  /** Runs the attempt, and returns the log of every node. */
  List<NodeLog> run(IntFunction<Messages.Assignment> assignments, PeriodPlanner planner)
      throws FailedException, InterruptedException {
    // No events flow until every worker has started, so no turn reaches a worker too early.
    callAll(
        worker ->
            call(worker, MessageType.START_ATTEMPT, Messages.encode(assignments.apply(worker))));
    FutureTask<Void> feeding =
        new FutureTask<>(
            () -> {
              planner.sendPeriods();
              return null;
            });
    Thread feederThread = new Thread(feeding, "replay-feeder");
    feederThread.setDaemon(true);
    feederThread.start();
    try {
      waitUntilFinished(planner, feeding);
    } finally {
      feeding.cancel(true);
      feederThread.join();
    }
    List<NodeLog> logs = new ArrayList<>();
    callAll(worker -> fetchLogs(worker, new ArrayList<>())).forEach(logs::addAll);
    return logs;
  }

  /** Returns the latest status of each worker. */
  List<Messages.Status> getStatuses() {
    return statuses;
  }

  /** Deletes the snapshots before {@code period}. A failure only leaves files behind. */
  CompletableFuture<?> pruneSnapshots(int period) {
    byte[] range = Messages.encode(new Messages.SnapshotRange(runId, period));
    return CompletableFuture.allOf(
            members.stream()
                .map(member -> member.connection().call(MessageType.PRUNE_SNAPSHOTS, range))
                .toArray(CompletableFuture<?>[]::new))
        .handle((unused, failure) -> true);
  }

  private void waitUntilFinished(PeriodPlanner planner, FutureTask<Void> feeding)
      throws FailedException, InterruptedException {
    int checkpointPeriod = 0;
    while (true) {
      statuses = callAll(this::fetchStatus);
      planner.recordStatuses(statuses);
      progress.onProgress(
          statuses.stream().mapToInt(Messages.Status::progressSeconds).min().orElse(0));
      int period = statuses.stream().mapToInt(Messages.Status::checkpointPeriod).min().orElse(0);
      if (period > checkpointPeriod) {
        checkpointPeriod = period;
        progress.onNotice("checkpoint " + period + " is complete");
        pruneSnapshots(period);
      }
      if (statuses.stream().allMatch(Messages.Status::finished)) {
        return;
      }
      waitForNextPoll(feeding);
    }
  }

  /** Rethrows what the feeder threw, such as the error for a bad row of the scenario. */
  private void waitForNextPoll(FutureTask<Void> feeding) throws InterruptedException {
    try {
      feeding.get(0, TimeUnit.MILLISECONDS);
    } catch (TimeoutException expected) {
      // The feeder is still reading.
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
    Thread.sleep(Math.max(MIN_POLL_MILLIS, (long) POLL_MILLIS_PER_WORKER * members.size()));
  }

  private CompletableFuture<Messages.Status> fetchStatus(int worker) {
    return call(worker, MessageType.GET_STATUS, Connection.EMPTY)
        .thenApply(
            payload -> {
              Messages.Status status = Messages.decode(payload, Messages.Status.class);
              Messages.Failure failure = status.failure();
              if (failure != null) {
                fail(worker, failure.message(), failure.peer());
              }
              return status;
            });
  }

  private CompletableFuture<List<NodeLog>> fetchLogs(int worker, List<NodeLog> logs) {
    return call(worker, MessageType.GET_LOGS, Connection.EMPTY)
        .thenCompose(
            page -> {
              for (ByteBuf source = Unpooled.wrappedBuffer(page); source.isReadable(); ) {
                logs.add(NodeLog.read(source));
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
          request
              .apply(worker)
              .whenComplete(
                  (response, failure) -> {
                    if (failure != null) {
                      fail(worker, "failed: " + RpcTransport.describeFailure(failure), -1);
                    }
                  }));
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
