package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.driftpost.replay.checkpoint.SnapshotStore;
import org.driftpost.replay.distributed.Messages.Assignment;
import org.driftpost.replay.distributed.Messages.Failure;
import org.driftpost.replay.engine.EncounterHook;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.JvmMeters;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.ProcessProfile;
import org.driftpost.replay.engine.ReplayDevice;
import org.driftpost.replay.engine.Shard;
import org.driftpost.replay.engine.TaskRunner;
import org.driftpost.replay.engine.Turn;
import org.jspecify.annotations.Nullable;

/** A worker's share of one attempt: its nodes, from one checkpoint to the end or a failure. */
final class WorkerAttempt extends Shard implements AutoCloseable {
  private static final int LOG_PAGE_BYTES = 1 << 21;

  /** A worker with one thread interrupts an encounter after this time, to serve other workers. */
  private static final long TIME_SLICE_NANOS = 300_000;

  /** A message of type {@link MessageType#EVENTS} or {@link MessageType#START_PERIOD}. */
  record FeedMessage(MessageType type, byte[] payload) {}

  final Connection coordinator;
  final BlockingQueue<FeedMessage> inputs = new LinkedBlockingQueue<>();
  private final Assignment assignment;
  private final PeerLinks peers;
  private final Replicator replicator;
  private final SnapshotTransfers transfers;
  private final RemoteEncounters remoteEncounters;
  private final TaskRunner runner;
  private final BitSet relays = new BitSet();
  private final Thread feeder = new Thread(this::submitInputs, "replay-feeder");
  private final LongAdder localSideCount = new LongAdder();
  private final LongAdder remoteSideCount = new LongAdder();
  private final LongAdder finishedCost = new LongAdder();
  private final AtomicReference<@Nullable Failure> failure = new AtomicReference<>();
  private final long startCpuNanos = JvmMeters.getProcessCpuNanos();
  private final long startNetworkNanos = JvmMeters.sumThreadCpuNanos(RpcTransport.THREAD_NAME);
  private final AtomicLongArray unreportedCosts;
  private long reportedBusyNanos;
  private final SnapshotStore snapshots;
  private final long startWriteNanos;
  private volatile @Nullable ProcessProfile profile;
  private Map<Integer, Integer> targetByNode = Map.of();
  private volatile @Nullable Iterator<NodeLog> remainingLogs;

  WorkerAttempt(Worker worker, Connection coordinator, Assignment assignment) {
    super(
        assignment.settings(),
        assignment.fileSources(),
        worker.pool,
        EncounterHook.NONE,
        worker.threadCount == 1 ? TIME_SLICE_NANOS : 0);
    this.coordinator = coordinator;
    this.assignment = assignment;
    snapshots = worker.snapshots;
    unreportedCosts = new AtomicLongArray(assignment.settings().nodeCount());
    startWriteNanos = snapshots.getWriteNanos();
    Arrays.stream(assignment.relays()).forEach(relays::set);
    peers = new PeerLinks(worker, assignment, cause -> failure.compareAndSet(null, cause));
    int workerCount = assignment.workers().size();
    // Neighbours in the list of workers are the likeliest to fail together.
    int replicaWorker = (assignment.workerIndex() + workerCount / 2) % workerCount;
    replicator = new Replicator(snapshots, peers, replicaWorker, this::recordFailure);
    transfers = new SnapshotTransfers(assignment, snapshots, replicator, peers, scheduler);
    remoteEncounters = new RemoteEncounters(scheduler, this);
    runner = new TaskRunner(scheduler, peers::flushTurns);
    if (worker.threadCount == 1) {
      runner.startOnEventLoop(worker.transport.createLoopExecutor());
    } else {
      runner.startThreads(worker.threadCount);
    }
  }

  void startFeeder() {
    feeder.setDaemon(true);
    feeder.start();
    replicator.start();
  }

  private void recordFailure(Throwable cause) {
    failure.compareAndSet(null, new Failure(cause.toString(), -1));
  }

  /** Takes in {@link MessageType#TURNS} or {@link MessageType#MOVE_NODE}. */
  void handlePeerMessage(Connection connection, MessageType type, ByteBuf source) {
    // A worker that was cut off may still send the messages of an earlier attempt.
    if (source.readLong() != assignment.attemptId()) {
      return;
    }
    if (type == MessageType.MOVE_NODE) {
      transfers.matchMove(source.readInt()).complete(ByteBufUtil.getBytes(source));
      return;
    }
    peers.acceptConnection(source.readInt(), connection);
    while (source.isReadable()) {
      remoteEncounters.deliverTurn(source.readLong(), Turn.read(source));
    }
  }

  Messages.Status getStatus() {
    Throwable taskFailure = scheduler.getFailure();
    if (taskFailure != null) {
      recordFailure(taskFailure);
    }
    return new Messages.Status(
        progress.getSeconds(),
        localSideCount.sum(),
        remoteSideCount.sum(),
        finishedCost.sum(),
        peers.getBatchCount(),
        transfers.getCheckpointPeriod(),
        snapshots.getWriteErrors(),
        runner.getBusyNanos(),
        JvmMeters.getProcessCpuNanos() - startCpuNanos,
        remainingLogs != null,
        failure.get());
  }

  ProcessProfile getProfile() {
    return Objects.requireNonNull(profile, "the attempt has not finished");
  }

  /** The sizes may be stale, since the nodes are running. */
  Messages.LoadReport takeLoadReport() {
    long[] cpuNanos = scheduler.takeNodeCpuNanos();
    List<Messages.NodeLoad> loads = new ArrayList<>();
    for (int node = 0; node < cpuNanos.length; node++) {
      ReplayDevice device = devices.get(node);
      long cost = unreportedCosts.getAndSet(node, 0);
      if (device != null || cost > 0) {
        long storedBytes = device == null ? 0 : device.disk.getUsedBytes();
        loads.add(new Messages.NodeLoad(node, cost, cpuNanos[node], storedBytes));
      }
    }
    long previousNanos = reportedBusyNanos;
    reportedBusyNanos = runner.getBusyNanos() * runner.getThreadCount();
    return new Messages.LoadReport(reportedBusyNanos - previousNanos, loads);
  }

  /** Returns the next node logs, each after its node, and no bytes after the last. */
  byte[] takeLogPage() {
    Iterator<NodeLog> logs = Objects.requireNonNull(remainingLogs, "the attempt has not finished");
    ByteBuf page = Unpooled.buffer();
    while (logs.hasNext() && page.readableBytes() < LOG_PAGE_BYTES) {
      NodeLog log = logs.next();
      log.write(page.writeInt(log.node));
    }
    return ByteBufUtil.getBytes(page);
  }

  /**
   * A relay's next batch of visits waits for the last one, so their turns are the critical path. A
   * fast link's turns fill packets by themselves.
   */
  void sendTurn(int worker, Event.EncounterSlice slice, Turn turn) {
    boolean urgent = EventCost.classify(slice, relays::get) != EventCost.PHONE_RADIO;
    peers.queueTurn(worker, slice.id(), turn, urgent);
  }

  @Override
  protected void recordSide(Event.EncounterSlice slice, int node, boolean remote) {
    EventCost cost = EventCost.classify(slice, relays::get);
    finishedCost.add(cost.getSideCost(relays.get(node), remote));
    unreportedCosts.addAndGet(node, cost.getSideCost(relays.get(node)));
    (remote ? remoteSideCount : localSideCount).increment();
  }

  /** Before its boot a node is only its snapshot, so it can be saved, or move to another worker. */
  @Override
  protected void submitBoot(ReplayDevice device, int period) throws InterruptedException {
    transfers.submitSave(device, period);
    Integer targetWorker = targetByNode.get(device.index);
    if (targetWorker == null) {
      super.submitBoot(device, period);
    } else {
      transfers.submitDeparture(device, targetWorker);
      devices.remove(device.index);
    }
  }

  private void submitInputs() {
    try {
      start(assignment.nodes(), assignment.period());
      if (assignment.period() > 0) {
        for (ReplayDevice device : devices.values()) {
          transfers.submitRestore(device);
        }
      }
      for (FeedMessage input = takeInput(); input.payload().length > 0; input = takeInput()) {
        if (input.type() == MessageType.START_PERIOD) {
          submitMoves(Messages.decode(input.payload(), Messages.Moves.class));
        } else {
          submitEvents(Unpooled.wrappedBuffer(input.payload()));
        }
      }
      finish(assignment.settings().scenario().durationSeconds());
      profile =
          createProfile(
              runner,
              JvmMeters.sumThreadCpuNanos(RpcTransport.THREAD_NAME) - startNetworkNanos,
              snapshots.getWriteNanos() - startWriteNanos);
      remainingLogs = getLogs().iterator();
    } catch (InterruptedException | RuntimeException e) {
      recordFailure(e);
    }
  }

  private FeedMessage takeInput() throws InterruptedException {
    scheduler.addHeldTasks();
    return inputs.take();
  }

  private void submitMoves(Messages.Moves moves) throws InterruptedException {
    targetByNode = moves.targetByNode();
    scheduler.beginSnapshotPhase("checkpoint " + moves.period());
    transfers.beginCheckpoint(moves.period(), devices.size());
    submitPeriodicTasks(moves.period() * assignment.settings().periodSeconds());
    for (NodeSpec arrival : moves.arrivals()) {
      transfers.submitArrival(addDevice(arrival));
    }
  }

  private void submitEvents(ByteBuf batch) throws InterruptedException {
    while (batch.isReadable()) {
      int peerWorker = batch.readInt();
      Event event = EventCodec.read(batch);
      if (peerWorker != assignment.workerIndex() && event instanceof Event.EncounterSlice slice) {
        submitPeriodicTasks(slice.timeSeconds());
        ReplayDevice device =
            getDevice(devices.containsKey(slice.node()) ? slice.node() : slice.peer());
        remoteEncounters.submit(
            slice, device, visitBatches.acquireIndex(slice, device), peerWorker);
      } else {
        submit(event);
      }
    }
  }

  /** Returns when no thread of the attempt uses the simulated disks. */
  @Override
  public void close() {
    feeder.interrupt();
    replicator.close();
    peers.close();
    runner.close();
  }
}
