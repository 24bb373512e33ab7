package org.driftpost.replay.distributed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.replay.engine.Snapshot;
import org.driftpost.replay.engine.SnapshotHost;

/**
 * The snapshots that one worker sends and receives in an attempt, for checkpoints and for nodes
 * that move. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures go to the failure listener.
final class SnapshotTransfers implements SnapshotHost {
  /** A snapshot takes several times its store in buffers, and delays the turns behind it. */
  private static final int MAX_TRANSFER_COUNT = 4;

  /** The attempt ID and the node. */
  private static final int MOVE_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Another archive starts at this size, so that positions fit an int. */
  private static final int MAX_ARCHIVE_BYTES = 1 << 30;

  private record OpenArchive(long id, ArchiveEncoder encoder) {}

  private final Messages.Assignment assignment;
  private final SnapshotStore store;
  private final PeerLinks peers;

  /** By node, a move that only the sender or only the receiver has reached. */
  private final Map<Integer, CompletableFuture<byte[]>> openMoves = new ConcurrentHashMap<>();

  private final ArrayDeque<CompletableFuture<Boolean>> reservations = new ArrayDeque<>();
  private final Map<Integer, Integer> unsavedCountByPeriod = new HashMap<>();
  private final Map<Integer, OpenArchive> archivesByPeriod = new HashMap<>();
  private int transferCount;
  private int checkpointPeriod;

  SnapshotTransfers(Messages.Assignment assignment, SnapshotStore store, PeerLinks peers) {
    this.assignment = assignment;
    this.store = store;
    this.peers = peers;
  }

  /** Returns the newest period whose snapshots are all stored and replicated. */
  synchronized int getCheckpointPeriod() {
    return checkpointPeriod;
  }

  /** Takes in the payload of a {@link MessageType#MOVE_NODE}. */
  void deliverNode(byte[] payload) {
    ByteBuffer source = ByteBuffer.wrap(payload);
    // A worker that was cut off may still send the nodes of an earlier attempt.
    if (source.getLong() == assignment.attemptId()) {
      matchMove(source.getInt())
          .complete(Arrays.copyOfRange(payload, MOVE_HEADER_BYTES, payload.length));
    }
  }

  @Override
  public boolean beginCheckpoint(int period, int nodeCount) {
    if (assignment.checkpoints()) {
      countUnsaved(period, nodeCount);
    }
    return assignment.checkpoints();
  }

  @Override
  public synchronized CompletableFuture<Boolean> reserveTransfer() {
    CompletableFuture<Boolean> reservation = new CompletableFuture<>();
    if (transferCount++ < MAX_TRANSFER_COUNT) {
      reservation.complete(true);
    } else {
      reservations.add(reservation);
    }
    return reservation;
  }

  @Override
  public void saveSnapshot(int period, int node, Snapshot snapshot) {
    byte[] part = encodePart(period, node, snapshot);
    try {
      store.writePart(part, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int workerCount = assignment.workers().size();
    // Neighbours in the list of workers are the likeliest to fail together.
    int replicaWorker = (assignment.workerIndex() + workerCount / 2) % workerCount;
    CompletableFuture<byte[]> replica =
        workerCount == 1
            ? CompletableFuture.completedFuture(Connection.EMPTY)
            : peers.call(replicaWorker, MessageType.PUT_SNAPSHOT, part);
    replica.thenRun(this::releaseTransfer).thenRun(() -> countUnsaved(period, -1));
  }

  private synchronized byte[] encodePart(int period, int node, Snapshot snapshot) {
    OpenArchive archive = archivesByPeriod.get(period);
    if (archive == null || archive.encoder().getSize() > MAX_ARCHIVE_BYTES) {
      archive = new OpenArchive(new SecureRandom().nextLong(), new ArchiveEncoder());
      archivesByPeriod.put(period, archive);
    }
    int position = archive.encoder().getSize();
    return SnapshotStore.createPart(
        assignment.runId(),
        period,
        archive.id(),
        position,
        archive.encoder().encodeRecord(node, snapshot));
  }

  @Override
  public CompletableFuture<byte[]> fetchSnapshot(int node) {
    SnapshotStore.Key key = new SnapshotStore.Key(assignment.period(), node);
    int source = Objects.requireNonNull(assignment.snapshotSources().get(node));
    if (source != assignment.workerIndex()) {
      return reserveTransfer()
          .thenCompose(unused -> peers.call(source, MessageType.GET_SNAPSHOT, Messages.encode(key)))
          .whenComplete((snapshot, failure) -> releaseTransfer());
    }
    try {
      return CompletableFuture.completedFuture(store.read(key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void sendNode(int worker, int node, byte[] snapshot) {
    byte[] payload = new byte[MOVE_HEADER_BYTES + snapshot.length];
    ByteBuffer.wrap(payload).putLong(assignment.attemptId()).putInt(node).put(snapshot);
    peers.call(worker, MessageType.MOVE_NODE, payload).thenRun(this::releaseTransfer);
  }

  @Override
  public CompletableFuture<byte[]> receiveNode(int node) {
    return matchMove(node);
  }

  /** Returns the same future to the two sides of a move. A node has one move at a time. */
  private CompletableFuture<byte[]> matchMove(int node) {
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
      archivesByPeriod.remove(next);
    }
  }
}
