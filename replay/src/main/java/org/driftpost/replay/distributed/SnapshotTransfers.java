package org.driftpost.replay.distributed;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.driftpost.replay.checkpoint.ArchiveWriter;
import org.driftpost.replay.checkpoint.SnapshotStore;
import org.driftpost.replay.disk.SharedItems;
import org.driftpost.replay.distributed.Messages.Assignment;
import org.driftpost.replay.engine.Activity;
import org.driftpost.replay.engine.ReplayDevice;
import org.driftpost.replay.engine.TaskScheduler;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that one worker sends and receives in an attempt, for checkpoints and for nodes
 * that move. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures go to the failure listener.
final class SnapshotTransfers {
  /** A snapshot takes several times its store in buffers, and delays the turns behind it. */
  private static final int MAX_TRANSFER_COUNT = 4;

  /** The attempt ID, the node, and the length of its critical path. */
  private static final int MOVE_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final Assignment assignment;
  private final SnapshotStore store;
  private final Replicator replicator;
  private final PeerLinks peers;
  private final TaskScheduler scheduler;

  /** By node, a move that only the sender or only the receiver has reached. */
  private final Map<Integer, CompletableFuture<byte[]>> openMoves = new ConcurrentHashMap<>();

  private final ArrayDeque<CompletableFuture<Boolean>> reservations = new ArrayDeque<>();
  private final Map<Integer, Integer> unsavedCountByPeriod = new HashMap<>();
  private final Map<Integer, ArchiveWriter> writersByPeriod = new HashMap<>();
  private int transferCount;
  private int checkpointPeriod;

  SnapshotTransfers(
      Assignment assignment,
      SnapshotStore store,
      Replicator replicator,
      PeerLinks peers,
      TaskScheduler scheduler) {
    this.assignment = assignment;
    this.store = store;
    this.replicator = replicator;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  /** Returns the newest period whose snapshots are all stored and replicated, or discarded. */
  synchronized int getCheckpointPeriod() {
    return checkpointPeriod;
  }

  void beginCheckpoint(int period, int nodeCount) {
    if (assignment.checkpoints()) {
      countUnsaved(period, nodeCount);
    }
  }

  /** Completes when there is memory for one more snapshot. */
  private synchronized CompletableFuture<Boolean> reserveTransfer() {
    CompletableFuture<Boolean> reservation = new CompletableFuture<>();
    if (transferCount++ < MAX_TRANSFER_COUNT) {
      reservation.complete(true);
    } else {
      reservations.add(reservation);
    }
    return reservation;
  }

  /** Saves a device that is shut down, if the attempt takes checkpoints. */
  void submitSave(ReplayDevice device, int period) throws InterruptedException {
    if (assignment.checkpoints()) {
      // As an urgent task it also pulls forward the nodes that meet nobody on another worker.
      scheduler.submit(
          new TaskScheduler.NodeTask(Activity.CHECKPOINT, true, device.index) {
            @Override
            protected boolean run() {
              saveSnapshot(device, period);
              return true;
            }
          });
    }
  }

  private void saveSnapshot(ReplayDevice device, int period) {
    SnapshotStore.Part part =
        getWriter(period, device.disk.getItems())
            .writeSnapshot(device.index, device::writeSnapshot);
    if (assignment.workers().size() == 1) {
      countUnsaved(period, -1);
    } else {
      replicator.submit(part, () -> countUnsaved(period, -1));
    }
  }

  private synchronized ArchiveWriter getWriter(int period, SharedItems items) {
    return writersByPeriod.computeIfAbsent(
        period, unused -> new ArchiveWriter(store, items, assignment.runId(), period));
  }

  /** Boots a new device from the checkpoint. */
  void submitRestore(ReplayDevice device) throws InterruptedException {
    submitTask(
        device,
        Activity.CHECKPOINT,
        () -> fetchSnapshot(device.index),
        (task, snapshot) -> device.restore(snapshot));
  }

  private CompletableFuture<byte[]> fetchSnapshot(int node) {
    SnapshotStore.Key key = new SnapshotStore.Key(assignment.period(), node);
    int source = Objects.requireNonNull(assignment.snapshotSources().get(node));
    if (source == assignment.workerIndex()) {
      return CompletableFuture.completedFuture(store.read(key));
    }
    return reserveTransfer()
        .thenCompose(unused -> peers.call(source, MessageType.GET_SNAPSHOT, Messages.encode(key)))
        .whenComplete((snapshot, failure) -> releaseTransfer());
  }

  /** Sends a device that is shut down to {@code worker}. */
  void submitDeparture(ReplayDevice device, int worker) throws InterruptedException {
    submitTask(
        device,
        Activity.MOVE,
        this::reserveTransfer,
        (task, unused) -> sendNode(device, worker, task.getStartPathNanos()));
  }

  private void sendNode(ReplayDevice device, int worker, long pathNanos) {
    byte[] snapshot = device.createSnapshot();
    byte[] payload = new byte[MOVE_HEADER_BYTES + snapshot.length];
    ByteBuffer.wrap(payload)
        .putLong(assignment.attemptId())
        .putInt(device.index)
        .putLong(pathNanos)
        .put(snapshot);
    peers.call(worker, MessageType.MOVE_NODE, payload).thenRun(this::releaseTransfer);
    device.disk.erase();
  }

  /** Boots a new device from the snapshot that another worker sends. */
  void submitArrival(ReplayDevice device) throws InterruptedException {
    submitTask(
        device,
        Activity.MOVE,
        () -> matchMove(device.index),
        (task, move) -> {
          task.joinPeer(ByteBuffer.wrap(move).getLong(), 0);
          device.restore(Arrays.copyOfRange(move, Long.BYTES, move.length));
        });
  }

  /** Adds a task that holds no thread until the future of {@code request} completes. */
  private <T> void submitTask(
      ReplayDevice device,
      Activity activity,
      Supplier<CompletableFuture<T>> request,
      BiConsumer<TaskScheduler.NodeTask, T> action)
      throws InterruptedException {
    scheduler.submit(
        new TaskScheduler.NodeTask(activity, true, device.index) {
          private @Nullable CompletableFuture<T> response;

          @Override
          protected boolean run() {
            if (response == null) {
              response = request.get();
              response.thenRun(() -> scheduler.resume(this));
              return false;
            }
            T value = response.join();
            // The task may be in the old generation, and would get the snapshot promoted.
            response = null;
            action.accept(this, value);
            return true;
          }
        });
  }

  /** Returns the same future to the two sides of a move. A node has one move at a time. */
  CompletableFuture<byte[]> matchMove(int node) {
    CompletableFuture<byte[]> created = new CompletableFuture<>();
    CompletableFuture<byte[]> existing = openMoves.putIfAbsent(node, created);
    if (existing == null) {
      return created;
    }
    openMoves.remove(node);
    return existing;
  }

  private void releaseTransfer() {
    CompletableFuture<Boolean> next;
    synchronized (this) {
      transferCount--;
      next = reservations.poll();
    }
    if (next != null) {
      next.complete(true);
    }
  }

  private synchronized void countUnsaved(int period, int change) {
    unsavedCountByPeriod.merge(period, change, Integer::sum);
    int next = Math.max(checkpointPeriod, assignment.period()) + 1;
    for (; unsavedCountByPeriod.remove(next, 0); next++) {
      checkpointPeriod = next;
      ArchiveWriter writer = writersByPeriod.remove(next);
      if (writer != null) {
        // This may be a network thread, and there are millions of items.
        CompletableFuture.runAsync(writer::finish);
      }
    }
  }
}
