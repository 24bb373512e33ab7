package org.driftpost.replay.distributed;

import java.io.IOException;
import java.net.SocketException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.model.RefusedException;
import org.driftpost.replay.engine.Checksums;
import org.driftpost.replay.engine.ProgressListener;

/**
 * Decides which of the listed workers take part in an attempt. A worker that failed rejoins a later
 * attempt if it answers again, until it has been part of too many failures.
 */
final class WorkerPool {
  private static final int MAX_FAILURES_PER_WORKER = 3;
  private static final int RETRY_MILLIS = 250;

  /** A worker that has failed before gets this fraction of the timeout to answer. */
  private static final int SUSPECT_TIMEOUT_DIVISOR = 10;

  /** The low bits of an epoch are random, so that two coordinators differ. */
  private static final int EPOCH_RANDOM_BITS = 16;

  /** A worker that answered, the snapshots that it holds, and the epoch of its coordinator. */
  record PooledWorker(
      WorkerAddress address, Connection connection, Messages.Inventory inventory, long epoch) {}

  private final List<WorkerAddress> candidates;
  private final RpcTransport transport;
  private final int timeoutMillis;
  private final long buildChecksum = Checksums.computeBuildChecksum();
  private final ProgressListener progress;
  private final Map<WorkerAddress, Integer> failureCounts = new HashMap<>();

  /** A worker serves the coordinator with the highest epoch. 0 before the first attempt. */
  private long epoch;

  WorkerPool(Coordinator coordinator, RpcTransport transport, ProgressListener progress)
      throws IOException {
    candidates = new ArrayList<>(coordinator.workers());
    this.transport = transport;
    timeoutMillis = coordinator.timeoutMillis();
    this.progress = progress;
  }

  /**
   * Connects to the workers, which stops their current attempt. Fails if none answers, or if a
   * later coordinator has claimed one.
   */
  List<PooledWorker> connectAll(long runId) throws IOException, InterruptedException {
    boolean isFirstAttempt = epoch == 0;
    if (isFirstAttempt) {
      epoch = createEpoch(System.currentTimeMillis());
    }
    List<PooledWorker> members = claimAll(runId);
    if (isFirstAttempt && findHighestEpoch(members) > epoch) {
      // The clock of an earlier coordinator was ahead of this one's.
      epoch = createEpoch((findHighestEpoch(members) >> EPOCH_RANDOM_BITS) + 1);
      members.forEach(member -> member.connection().close());
      members = claimAll(runId);
    }
    if (findHighestEpoch(members) > epoch) {
      throw new RefusedException("a newer coordinator has taken over the workers");
    }
    return members;
  }

  private static long createEpoch(long timeMillis) {
    return timeMillis << EPOCH_RANDOM_BITS | new SecureRandom().nextInt(1 << EPOCH_RANDOM_BITS);
  }

  private static long findHighestEpoch(List<PooledWorker> members) {
    return members.stream().mapToLong(PooledWorker::epoch).max().orElseThrow();
  }

  private List<PooledWorker> claimAll(long runId) throws IOException, InterruptedException {
    Map<WorkerAddress, CompletableFuture<PooledWorker>> joins = new LinkedHashMap<>();
    for (WorkerAddress address : candidates) {
      int waitMillis =
          timeoutMillis / (failureCounts.containsKey(address) ? SUSPECT_TIMEOUT_DIVISOR : 1);
      long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
      joins.put(
          address,
          connect(address, waitMillis, deadlineNanos)
              .thenCompose(connection -> claimWorker(address, connection, runId)));
    }
    List<PooledWorker> members = new ArrayList<>();
    String lastProblem = "every worker has failed " + MAX_FAILURES_PER_WORKER + " times";
    for (Map.Entry<WorkerAddress, CompletableFuture<PooledWorker>> join : joins.entrySet()) {
      try {
        members.add(RpcTransport.getResult(join.getValue()));
      } catch (IOException e) {
        lastProblem =
            "worker " + join.getKey() + " is unavailable: " + RpcTransport.describeFailure(e);
        progress.onNotice(lastProblem);
        failureCounts.putIfAbsent(join.getKey(), 0);
      }
    }
    if (members.isEmpty()) {
      throw new IOException("no worker is left; " + lastProblem);
    }
    for (PooledWorker member : members) {
      if (member.inventory().buildChecksum() != buildChecksum) {
        throw new RefusedException(
            "worker " + member.address() + " runs another build; give every machine the same jar");
      }
    }
    return members;
  }

  /**
   * Counts a failure against each of {@code suspects}, and drops the first that reaches the limit.
   * A broken link has two suspects: the one that keeps appearing is the one that is cut off.
   */
  void recordFailure(List<WorkerAddress> suspects) {
    suspects.forEach(address -> failureCounts.merge(address, 1, Integer::sum));
    for (WorkerAddress address : suspects) {
      if (failureCounts.getOrDefault(address, 0) >= MAX_FAILURES_PER_WORKER) {
        candidates.remove(address);
        progress.onNotice("worker " + address + " is excluded after repeated failures");
        return;
      }
    }
  }

  /** Retries a refused connection until the deadline, since the worker may still be starting. */
  private CompletableFuture<Connection> connect(
      WorkerAddress address, int waitMillis, long deadlineNanos) {
    return transport
        .connect(address, waitMillis, timeoutMillis, Connection.RpcHandler.REFUSING)
        .exceptionallyCompose(
            failure ->
                failure instanceof SocketException && System.nanoTime() < deadlineNanos
                    ? new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, RETRY_MILLIS, TimeUnit.MILLISECONDS)
                        .thenCompose(unused -> connect(address, waitMillis, deadlineNanos))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Asks for the build first, since a worker of another build may not understand the claim. */
  private CompletableFuture<PooledWorker> claimWorker(
      WorkerAddress address, Connection connection, long runId) {
    byte[] claim = Messages.encode(epoch);
    return listSnapshots(connection, runId)
        .thenCompose(
            unclaimed -> {
              if (unclaimed.buildChecksum() != buildChecksum) {
                return CompletableFuture.completedFuture(
                    new PooledWorker(address, connection, unclaimed, 0));
              }
              // The worker serves both requests in this order, on one thread.
              return connection
                  .call(MessageType.CLAIM_WORKER, claim)
                  .thenCombine(
                      listSnapshots(connection, runId),
                      (response, inventory) ->
                          new PooledWorker(
                              address,
                              connection,
                              inventory,
                              Messages.decode(response, Long.class)));
            });
  }

  private static CompletableFuture<Messages.Inventory> listSnapshots(
      Connection connection, long runId) {
    return connection
        .call(MessageType.LIST_SNAPSHOTS, Messages.encode(runId))
        .thenApply(payload -> Messages.decode(payload, Messages.Inventory.class));
  }
}
