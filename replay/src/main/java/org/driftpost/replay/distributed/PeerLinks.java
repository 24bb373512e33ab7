package org.driftpost.replay.distributed;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.driftpost.replay.engine.Shard;
import org.driftpost.replay.engine.Turn;

/**
 * A worker's connections to other workers in one attempt, opened on first use. Thread-safe.
 *
 * <p>A packet costs several times the CPU of a turn. So turns are batched, and two workers pass
 * them over one connection, the one that the lower index opened: a reply then carries the TCP
 * acknowledgment, which would otherwise be a packet of its own.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures go to the failure listener.
final class PeerLinks implements AutoCloseable {
  /** The work of a worker's threads together for which a turn may wait in a batch. */
  private static final long BATCH_WORK_NANOS = 10_000_000;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private record QueuedTurn(long encounterId, Turn turn) {}

  private static final class TurnBatch {
    final int worker;
    final List<QueuedTurn> turns = new ArrayList<>();
    long dueNanos;

    TurnBatch(int worker, long dueNanos) {
      this.worker = worker;
      this.dueNanos = dueNanos;
    }
  }

  private final RpcTransport transport;
  private final Messages.Assignment assignment;
  private final long batchDelayNanos;
  private final Connection.RpcHandler handler;
  private final Consumer<Messages.Failure> failureListener;
  private final Map<Integer, CompletableFuture<Connection>> connections = new HashMap<>();
  private final Map<Integer, Connection> acceptedConnections = new ConcurrentHashMap<>();
  private final List<TurnBatch> batches = new ArrayList<>();
  private long batchCount;
  private boolean closed;

  /** {@code handler} serves the requests that arrive on the connections that this worker opens. */
  PeerLinks(
      RpcTransport transport,
      Messages.Assignment assignment,
      int threadCount,
      Connection.RpcHandler handler,
      Consumer<Messages.Failure> failureListener) {
    this.transport = transport;
    this.assignment = assignment;
    batchDelayNanos = BATCH_WORK_NANOS / threadCount;
    this.handler = handler;
    this.failureListener = failureListener;
  }

  /** Passes the turns of a {@link MessageType#TURNS} payload to {@code shard}. */
  void deliverTurns(Connection connection, byte[] payload, Shard shard) {
    ByteBuffer source = ByteBuffer.wrap(payload);
    // A worker that was cut off may still send the turns of an earlier attempt.
    if (source.getLong() != assignment.attemptId()) {
      return;
    }
    int sender = source.getInt();
    if (sender < assignment.workerIndex()) {
      // The sender watches this connection, and reports its loss.
      acceptedConnections.putIfAbsent(sender, connection);
    }
    while (source.hasRemaining()) {
      shard.deliverTurn(source.getLong(), Turn.read(source));
    }
  }

  /** An {@code urgent} turn makes its batch due at once. */
  synchronized void queueTurn(int worker, long encounterId, Turn turn, boolean urgent) {
    TurnBatch batch = getBatch(worker);
    batch.turns.add(new QueuedTurn(encounterId, turn));
    if (urgent) {
      batch.dueNanos = System.nanoTime();
    }
  }

  /** Sends the batches that are due, or all of them if the worker is {@code idle}. */
  void flushTurns(boolean idle) {
    List<TurnBatch> dueBatches = new ArrayList<>();
    synchronized (this) {
      long nowNanos = System.nanoTime();
      for (int index = batches.size() - 1; index >= 0; index--) {
        if (idle || nowNanos - batches.get(index).dueNanos >= 0) {
          dueBatches.add(batches.remove(index));
          batchCount++;
        }
      }
    }
    // An encounter has one turn in flight, so the order of the batches does not matter.
    for (TurnBatch batch : dueBatches) {
      byte[] payload = encodeTurns(batch.turns);
      Connection accepted = acceptedConnections.get(batch.worker);
      if (accepted != null) {
        accepted.send(MessageType.TURNS, payload);
      } else {
        getConnection(batch.worker).thenAccept(link -> link.send(MessageType.TURNS, payload));
      }
    }
  }

  synchronized long getBatchCount() {
    return batchCount;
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

  private TurnBatch getBatch(int worker) {
    for (TurnBatch batch : batches) {
      if (batch.worker == worker) {
        return batch;
      }
    }
    TurnBatch created = new TurnBatch(worker, System.nanoTime() + batchDelayNanos);
    batches.add(created);
    return created;
  }

  private byte[] encodeTurns(List<QueuedTurn> turns) {
    int length = HEADER_BYTES;
    for (QueuedTurn queued : turns) {
      length += Long.BYTES + queued.turn().getEncodedBytes();
    }
    byte[] payload = new byte[length];
    ByteBuffer target = ByteBuffer.wrap(payload);
    target.putLong(assignment.attemptId()).putInt(assignment.workerIndex());
    for (QueuedTurn queued : turns) {
      queued.turn().write(target.putLong(queued.encounterId()));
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
        transport.connect(assignment.workers().get(worker), timeoutMillis, timeoutMillis, handler);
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
                + RpcTransport.describeFailure(cause),
            worker));
  }

  @Override
  public synchronized void close() {
    closed = true;
    connections.values().forEach(connection -> connection.thenAccept(Connection::close));
  }
}
