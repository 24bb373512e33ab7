package org.driftpost.replay.distributed;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.ProcessCpu;
import org.driftpost.replay.engine.Shard;
import org.driftpost.replay.engine.ShardHost;
import org.driftpost.replay.engine.Turn;
import org.jspecify.annotations.Nullable;

/** A worker's share of one attempt: its nodes, from one checkpoint to the end or a failure. */
final class WorkerAttempt implements ShardHost, AutoCloseable {
  private static final int MAX_REPLICAS_IN_FLIGHT = 16;
  private static final int LOG_PAGE_BYTES = 1 << 21;

  private final Messages.Assignment assignment;
  private final SnapshotStore snapshots;
  private final PeerLinks peers;
  private final Shard shard;
  private final Thread feeder = new Thread(this::runShard, "replay-feeder");
  private final BlockingQueue<byte[]> eventBatches = new LinkedBlockingQueue<>();
  private final int[] workerByNode;
  private final int[] snapshotSourceByNode;
  private final Semaphore replicaPermits = new Semaphore(MAX_REPLICAS_IN_FLIGHT);
  private final Map<Integer, Integer> snapshotCountByPeriod = new HashMap<>();
  private final AtomicInteger checkpointPeriod = new AtomicInteger();
  private final AtomicLong remoteMeetingCount = new AtomicLong();
  private final AtomicReference<Messages.@Nullable Failure> failure = new AtomicReference<>();
  private final long startCpuNanos = ProcessCpu.getNanos();
  private volatile @Nullable Iterator<NodeLog> remainingLogs;

  WorkerAttempt(
      Messages.Assignment assignment,
      Transport transport,
      SnapshotStore snapshots,
      ChunkPool pool,
      int threadCount) {
    this.assignment = assignment;
    this.snapshots = snapshots;
    workerByNode = new int[assignment.settings().nodeCount()];
    snapshotSourceByNode = new int[workerByNode.length];
    for (int index = 0; index < assignment.nodes().size(); index++) {
      snapshotSourceByNode[assignment.nodes().get(index).index()] =
          assignment.snapshotSources()[index];
    }
    peers = new PeerLinks(transport, assignment, this::recordFailure);
    shard =
        new Shard(
            assignment.settings(), assignment.nodes(), pool, threadCount, EncounterHook.NONE, this);
    feeder.setDaemon(true);
  }

  void start() {
    feeder.start();
  }

  void addEvents(byte[] batch) {
    eventBatches.add(batch);
  }

  void deliverTurns(byte[] payload) {
    PeerLinks.deliverTurns(payload, assignment.attemptId(), shard);
  }

  Messages.Status getStatus() {
    Throwable shardFailure = shard.getFailure();
    if (shardFailure != null) {
      recordFailure(new Messages.Failure(shardFailure.toString(), -1));
    }
    return new Messages.Status(
        shard.getProgressSeconds(),
        shard.getFinishedMeetingCount(),
        remoteMeetingCount.get(),
        checkpointPeriod.get(),
        ProcessCpu.getNanos() - startCpuNanos,
        remainingLogs != null,
        failure.get());
  }

  /** Returns the next node logs, and no bytes after the last. */
  byte[] takeLogPage() throws IOException {
    Iterator<NodeLog> logs = remainingLogs;
    if (logs == null) {
      throw new IOException("the attempt has not finished");
    }
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    while (logs.hasNext() && page.size() < LOG_PAGE_BYTES) {
      page.write(logs.next().encode());
    }
    return page.toByteArray();
  }

  @Override
  public void sendTurn(int peer, long meetingId, Turn turn) {
    peers.queueTurn(workerByNode[peer], meetingId, turn);
  }

  @Override
  public void flushTurns(boolean idle) {
    peers.flushTurns(idle);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // PeerLinks reports a failed call.
  public void saveSnapshot(int period, int node, Supplier<byte[]> snapshot) {
    if (!assignment.checkpoints()) {
      return;
    }
    byte[] sealed =
        SnapshotStore.seal(new SnapshotStore.Key(assignment.runId(), period, node), snapshot.get());
    try {
      snapshots.write(sealed);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int workerCount = assignment.workers().size();
    if (workerCount == 1) {
      countSnapshot(period);
      return;
    }
    // Neighbours in the list of workers are the likeliest to fail together.
    int replicaWorker = (assignment.workerIndex() + workerCount / 2) % workerCount;
    replicaPermits.acquireUninterruptibly();
    peers
        .call(replicaWorker, MessageType.PUT_SNAPSHOT, sealed)
        .whenComplete((response, cause) -> replicaPermits.release())
        .thenRun(() -> countSnapshot(period));
  }

  @Override
  public byte[] loadSnapshot(int period, int node) {
    SnapshotStore.Key key = new SnapshotStore.Key(assignment.runId(), period, node);
    int source = snapshotSourceByNode[node];
    try {
      byte[] sealed;
      if (source == assignment.workerIndex()) {
        sealed = snapshots.read(key);
      } else {
        sealed = peers.call(source, MessageType.GET_SNAPSHOT, key.encode()).join();
        // The source may hold the last copy, if the other holder is the worker that failed.
        snapshots.write(sealed);
      }
      return Arrays.copyOfRange(sealed, SnapshotStore.HEADER_BYTES, sealed.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void countSnapshot(int period) {
    if (snapshotCountByPeriod.merge(period, 1, Integer::sum) == assignment.nodes().size()) {
      checkpointPeriod.accumulateAndGet(period, Math::max);
    }
  }

  private void recordFailure(Messages.Failure cause) {
    failure.compareAndSet(null, cause);
  }

  private void runShard() {
    try {
      shard.start(assignment.period());
      for (byte[] batch = eventBatches.take(); batch.length > 0; batch = eventBatches.take()) {
        for (ByteBuffer source = ByteBuffer.wrap(batch); source.hasRemaining(); ) {
          submitEvent(EventCodec.read(source, assignment.workerIndex()));
        }
      }
      shard.finish();
      List<NodeLog> logs = shard.getLogs();
      remainingLogs = logs.iterator();
    } catch (InterruptedException | RuntimeException e) {
      recordFailure(new Messages.Failure(e.toString(), -1));
    }
  }

  private void submitEvent(EventCodec.RoutedEvent routed) throws InterruptedException {
    if (routed.otherWorker() != assignment.workerIndex()
        && routed.event() instanceof Event.Meeting meeting) {
      boolean initiator = shard.hasNode(meeting.node());
      workerByNode[initiator ? meeting.peer() : meeting.node()] = routed.otherWorker();
      remoteMeetingCount.addAndGet(initiator ? 1 : 0);
    }
    shard.submit(routed.event());
  }

  /** Returns when no thread of the attempt uses the simulated disks. */
  @Override
  public void close() {
    feeder.interrupt();
    peers.close();
    shard.close();
  }
}
