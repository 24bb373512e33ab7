package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.driftpost.replay.distributed.Messages.Assignment;
import org.driftpost.replay.distributed.Messages.Failure;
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

  private record TurnBatch(int worker, ByteBuf payload, long dueNanos) {}

  private final Worker owner;
  private final Assignment assignment;
  private final Consumer<Failure> failureListener;
  private final Map<Integer, CompletableFuture<Connection>> connections = new HashMap<>();
  private final Map<Integer, Connection> acceptedConnections = new ConcurrentHashMap<>();
  private final Map<Integer, TurnBatch> batches = new LinkedHashMap<>();
  private long batchCount;
  private boolean closed;

  /** {@code owner} serves the requests that arrive on the connections that it opens. */
  PeerLinks(Worker owner, Assignment assignment, Consumer<Failure> failureListener) {
    this.owner = owner;
    this.assignment = assignment;
    this.failureListener = failureListener;
  }

  /** Notes the connection on which the turns of {@code sender} arrive. */
  void acceptConnection(int sender, Connection connection) {
    if (sender < assignment.workerIndex()) {
      // The sender watches this connection, and reports its loss.
      acceptedConnections.putIfAbsent(sender, connection);
    }
  }

  /** An {@code urgent} turn makes its batch due at once. */
  synchronized void queueTurn(int worker, long encounterId, Turn turn, boolean urgent) {
    TurnBatch batch = batches.computeIfAbsent(worker, this::createBatch);
    turn.write(batch.payload.writeLong(encounterId));
    if (urgent) {
      batches.put(worker, new TurnBatch(worker, batch.payload, System.nanoTime()));
    }
  }

  /** Sends the batches that are due, or all of them if the worker is {@code idle}. */
  void flushTurns(boolean idle) {
    // An encounter has one turn in flight, so the order of the batches does not matter.
    for (TurnBatch batch : takeDueBatches(idle)) {
      byte[] payload = ByteBufUtil.getBytes(batch.payload);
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
    return RpcTransport.observeFailure(
        getConnection(worker).thenCompose(connection -> connection.call(type, payload)),
        failure -> reportFailure(worker, failure));
  }

  private TurnBatch createBatch(int worker) {
    ByteBuf header =
        Unpooled.buffer().writeLong(assignment.attemptId()).writeInt(assignment.workerIndex());
    return new TurnBatch(worker, header, System.nanoTime() + BATCH_WORK_NANOS / owner.threadCount);
  }

  private synchronized List<TurnBatch> takeDueBatches(boolean all) {
    long nowNanos = System.nanoTime();
    List<TurnBatch> dueBatches =
        batches.values().stream().filter(batch -> all || nowNanos - batch.dueNanos >= 0).toList();
    dueBatches.forEach(batch -> batches.remove(batch.worker));
    batchCount += dueBatches.size();
    return dueBatches;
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
        owner.transport.connect(
            assignment.workers().get(worker), timeoutMillis, timeoutMillis, owner::serve);
    connection
        .thenCompose(opened -> opened.closeCause)
        .whenComplete((cause, failure) -> reportFailure(worker, failure != null ? failure : cause));
    return connection;
  }

  private void reportFailure(int worker, Throwable cause) {
    String problem = assignment.workers().get(worker) + ": " + RpcTransport.describeFailure(cause);
    failureListener.accept(new Failure("lost its peer " + problem, worker));
  }

  @Override
  public synchronized void close() {
    closed = true;
    connections.values().forEach(connection -> connection.thenAccept(Connection::close));
  }
}
