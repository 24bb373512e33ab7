package org.driftpost.replay.distributed;

import java.io.IOException;
import java.net.SocketException;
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

  /** A worker that answered, and the snapshots that it holds. */
  record PooledWorker(WorkerAddress address, Connection connection, Messages.Inventory inventory) {}

  private final List<WorkerAddress> candidates;
  private final RpcTransport transport;
  private final int timeoutMillis;
  private final long buildChecksum = Checksums.computeBuildChecksum();
  private final ProgressListener progress;
  private final Map<WorkerAddress, Integer> failureCounts = new HashMap<>();

  WorkerPool(Coordinator coordinator, RpcTransport transport, ProgressListener progress)
      throws IOException {
    candidates = new ArrayList<>(coordinator.workers());
    this.transport = transport;
    timeoutMillis = coordinator.timeoutMillis();
    this.progress = progress;
  }

  /** Connects to the workers, which stops their current attempt. Fails if none answers. */
  List<PooledWorker> connectAll(long runId) throws IOException, InterruptedException {
    Map<WorkerAddress, CompletableFuture<PooledWorker>> joins = new LinkedHashMap<>();
    for (WorkerAddress address : candidates) {
      int waitMillis =
          timeoutMillis / (failureCounts.containsKey(address) ? SUSPECT_TIMEOUT_DIVISOR : 1);
      long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
      joins.put(
          address,
          connect(address, waitMillis, deadlineNanos)
              .thenCompose(connection -> listSnapshots(address, connection, runId)));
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

  private static CompletableFuture<PooledWorker> listSnapshots(
      WorkerAddress address, Connection connection, long runId) {
    return connection
        .call(MessageType.LIST_SNAPSHOTS, Messages.encode(runId))
        .thenApply(payload -> Messages.decode(payload, Messages.Inventory.class))
        .thenApply(inventory -> new PooledWorker(address, connection, inventory));
  }
}
