package org.driftpost.replay.distributed;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.driftpost.replay.engine.Shard;
import org.driftpost.replay.engine.Turn;

/**
 * A worker's connections to other workers in one attempt, opened on first use. Turns are batched,
 * because a packet costs more CPU than a turn does. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures go to the failure listener.
final class PeerLinks implements AutoCloseable {
  /** The longest that a turn waits in a batch while the worker has other work. */
  private static final long BATCH_NANOS = 2_000_000;

  private record QueuedTurn(long meetingId, Turn turn) {}

  private final Transport transport;
  private final Messages.Assignment assignment;
  private final Consumer<Messages.Failure> failureListener;
  private final Map<Integer, CompletableFuture<Connection>> connections = new HashMap<>();
  private Map<Integer, List<QueuedTurn>> batches = new HashMap<>();
  private long oldestTurnNanos;
  private boolean closed;

  PeerLinks(
      Transport transport,
      Messages.Assignment assignment,
      Consumer<Messages.Failure> failureListener) {
    this.transport = transport;
    this.assignment = assignment;
    this.failureListener = failureListener;
  }

  /** Passes the turns of a {@link MessageType#TURNS} payload to {@code shard}. */
  static void deliverTurns(byte[] payload, long attemptId, Shard shard) {
    ByteBuffer source = ByteBuffer.wrap(payload);
    // A worker that was cut off may still send the turns of an earlier attempt.
    if (source.getLong() == attemptId) {
      while (source.hasRemaining()) {
        shard.deliverTurn(source.getLong(), Turn.read(source));
      }
    }
  }

  synchronized void queueTurn(int worker, long meetingId, Turn turn) {
    if (batches.isEmpty()) {
      oldestTurnNanos = System.nanoTime();
    }
    batches.computeIfAbsent(worker, key -> new ArrayList<>()).add(new QueuedTurn(meetingId, turn));
  }

  void flushTurns(boolean idle) {
    Map<Integer, List<QueuedTurn>> dueBatches;
    synchronized (this) {
      if (batches.isEmpty() || (!idle && System.nanoTime() - oldestTurnNanos < BATCH_NANOS)) {
        return;
      }
      dueBatches = batches;
      batches = new HashMap<>();
    }
    // An encounter has one turn in flight, so the order of the batches does not matter.
    dueBatches.forEach(
        (worker, turns) -> {
          byte[] payload = encodeTurns(turns);
          getConnection(worker).thenAccept(link -> link.send(MessageType.TURNS, payload));
        });
  }

  CompletableFuture<byte[]> call(int worker, MessageType type, byte[] payload) {
    return getConnection(worker)
        .thenCompose(connection -> connection.call(type, payload))
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                reportFailure(worker, failure);
              }
            });
  }

  private byte[] encodeTurns(List<QueuedTurn> turns) {
    int length = Long.BYTES;
    for (QueuedTurn queued : turns) {
      length += Long.BYTES + queued.turn().getEncodedBytes();
    }
    byte[] payload = new byte[length];
    ByteBuffer target = ByteBuffer.wrap(payload).putLong(assignment.attemptId());
    for (QueuedTurn queued : turns) {
      queued.turn().write(target.putLong(queued.meetingId()));
    }
    return payload;
  }

  private synchronized CompletableFuture<Connection> getConnection(int worker) {
    if (closed) {
      return CompletableFuture.failedFuture(new IllegalStateException("the attempt has ended"));
    }
    return connections.computeIfAbsent(worker, this::connect);
  }

  private CompletableFuture<Connection> connect(int worker) {
    int timeoutMillis = assignment.timeoutMillis();
    CompletableFuture<Connection> connection =
        transport.connect(assignment.workers().get(worker), timeoutMillis, timeoutMillis);
    connection
        .thenCompose(Connection::getCloseCause)
        .whenComplete((cause, failure) -> reportFailure(worker, failure != null ? failure : cause));
    return connection;
  }

  private void reportFailure(int worker, Throwable cause) {
    failureListener.accept(
        new Messages.Failure(
            "lost its peer "
                + assignment.workers().get(worker)
                + ": "
                + Transport.describeFailure(cause),
            worker));
  }

  @Override
  public synchronized void close() {
    closed = true;
    connections.values().forEach(connection -> connection.thenAccept(Connection::close));
  }
}
