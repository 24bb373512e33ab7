package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.ProcessCpu;
import org.driftpost.replay.engine.Shard;
import org.driftpost.replay.engine.ShardHost;
import org.driftpost.replay.engine.SnapshotHost;
import org.driftpost.replay.engine.Turn;
import org.driftpost.replay.scenario.LinkType;
import org.jspecify.annotations.Nullable;

/** A worker's share of one attempt: its nodes, from one checkpoint to the end or a failure. */
final class WorkerAttempt implements ShardHost, AutoCloseable {
  private static final int LOG_PAGE_BYTES = 1 << 21;

  /** A message of type {@link MessageType#EVENTS} or {@link MessageType#START_PERIOD}. */
  private record FeedMessage(MessageType type, byte[] payload) {}

  private final Messages.Assignment assignment;
  private final Executor eventLoop;
  private final PeerLinks peers;
  private final SnapshotTransfers transfers;
  private final Shard shard;
  private final BitSet relays = new BitSet();
  private final Thread feeder = new Thread(this::runShard, "replay-feeder");
  private final BlockingQueue<FeedMessage> inputs = new LinkedBlockingQueue<>();
  private final LongAdder localSideCount = new LongAdder();
  private final LongAdder remoteSideCount = new LongAdder();
  private final LongAdder finishedCost = new LongAdder();
  private final LongAdder arrivalCount = new LongAdder();
  private final AtomicReference<Messages.@Nullable Failure> failure = new AtomicReference<>();
  private final long startCpuNanos = ProcessCpu.getNanos();
  private volatile int progressSeconds;
  private volatile @Nullable Iterator<NodeLog> remainingLogs;

  WorkerAttempt(
      Messages.Assignment assignment,
      RpcTransport transport,
      Connection.RpcHandler peerHandler,
      SnapshotStore snapshots,
      ChunkPool pool,
      int threadCount) {
    this.assignment = assignment;
    for (int relay : assignment.relays()) {
      relays.set(relay);
    }
    eventLoop = transport.createLoopExecutor();
    peers = new PeerLinks(transport, assignment, threadCount, peerHandler, this::recordFailure);
    transfers = new SnapshotTransfers(assignment, snapshots, peers);
    shard =
        new Shard(
            assignment.settings(), assignment.nodes(), pool, threadCount, EncounterHook.NONE, this);
    feeder.setDaemon(true);
  }

  void start() {
    feeder.start();
  }

  void addInput(MessageType type, byte[] payload) {
    inputs.add(new FeedMessage(type, payload));
  }

  void deliverTurns(Connection connection, byte[] payload) {
    peers.deliverTurns(connection, payload, shard);
  }

  void deliverNode(byte[] payload) {
    transfers.deliverNode(payload);
  }

  Messages.Status getStatus() {
    Throwable shardFailure = shard.getFailure();
    if (shardFailure != null) {
      recordFailure(new Messages.Failure(shardFailure.toString(), -1));
    }
    return new Messages.Status(
        Math.max(shard.getProgressSeconds(), progressSeconds),
        localSideCount.sum(),
        remoteSideCount.sum(),
        finishedCost.sum(),
        peers.getBatchCount(),
        arrivalCount.sum(),
        transfers.getCheckpointPeriod(),
        shard.getBusyNanos(),
        ProcessCpu.getNanos() - startCpuNanos,
        remainingLogs != null,
        failure.get());
  }

  Messages.StoreSizes getStoreSizes() {
    return new Messages.StoreSizes(shard.estimateStoredBytes());
  }

  /** Returns the next node logs, and no bytes after the last. */
  byte[] takeLogPage() throws IOException {
    Iterator<NodeLog> logs = remainingLogs;
    if (logs == null) {
      throw new IOException("the attempt has not finished");
    }
    ByteBuf page = Unpooled.buffer();
    while (logs.hasNext() && page.readableBytes() < LOG_PAGE_BYTES) {
      logs.next().write(page);
    }
    return ByteBufUtil.getBytes(page);
  }

  @Override
  public Executor getEventLoop() {
    return eventLoop;
  }

  /**
   * A relay's next batch of visits waits for the last one, so their turns are the critical path. A
   * fast link's turns fill packets by themselves.
   */
  @Override
  public void sendTurn(int worker, Event.EncounterSlice slice, Turn turn) {
    peers.queueTurn(
        worker,
        slice.id(),
        turn,
        slice.link() != LinkType.RADIO || relays.get(slice.node()) || relays.get(slice.peer()));
  }

  @Override
  public void flushTurns(boolean idle) {
    peers.flushTurns(idle);
  }

  @Override
  public void recordSide(Event.EncounterSlice slice, int node, boolean remote) {
    EventCost cost = EventCost.classify(slice, relays::get);
    finishedCost.add(cost.getSideCost(relays.get(node)) + (remote ? cost.networkCost : 0));
    (remote ? remoteSideCount : localSideCount).increment();
    progressSeconds = Math.max(progressSeconds, slice.timeSeconds());
  }

  @Override
  public SnapshotHost getSnapshotHost() {
    return transfers;
  }

  private void recordFailure(Messages.Failure cause) {
    failure.compareAndSet(null, cause);
  }

  private void runShard() {
    try {
      shard.start(assignment.period());
      for (FeedMessage input = takeInput(); input.payload().length > 0; input = takeInput()) {
        if (input.type() == MessageType.START_PERIOD) {
          submitMoves(Messages.decode(input.payload(), Messages.Moves.class));
        } else {
          submitEvents(Unpooled.wrappedBuffer(input.payload()));
        }
      }
      shard.finish();
      remainingLogs = shard.getLogs().iterator();
    } catch (InterruptedException | RuntimeException e) {
      recordFailure(new Messages.Failure(e.toString(), -1));
    }
  }

  private FeedMessage takeInput() throws InterruptedException {
    shard.flushEvents();
    return inputs.take();
  }

  private void submitMoves(Messages.Moves moves) throws InterruptedException {
    arrivalCount.add(moves.arrivals().size());
    shard.changeNodes(moves.period(), moves.targetByNode(), moves.arrivals());
  }

  private void submitEvents(ByteBuf batch) throws InterruptedException {
    while (batch.isReadable()) {
      int otherWorker = batch.readInt();
      if (otherWorker == assignment.workerIndex()) {
        shard.submit(EventCodec.read(batch));
      } else {
        shard.submitRemote((Event.EncounterSlice) EventCodec.read(batch), otherWorker);
      }
    }
  }

  /** Returns when no thread of the attempt uses the simulated disks. */
  @Override
  public void close() {
    feeder.interrupt();
    peers.close();
    shard.close();
  }
}
