package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.ScenarioEvents;

/**
 * Places the nodes for each period of an attempt, and sends the workers its moves and events.
 *
 * <p>A period is planned while the one before it still runs: late enough to use the times that were
 * measured in it, and early enough that no worker runs out of events. Workers buffer what they
 * cannot run yet, which is a few percent of their nodes' state.
 */
final class PeriodPlanner implements AutoCloseable {
  /** The next period is planned when this share of the last one's cost remains. */
  private static final double BACKLOG_SHARE = 0.35;

  /** Or when this much remains for each worker, which is a few seconds of work. */
  private static final long MIN_BACKLOG_COST = 8_000;

  private static final int BATCH_BYTES = 1 << 15;

  /** The worker of each node in the first period. */
  final int[] firstPlan;

  private final Coordinator.Run run;
  private final List<Connection> connections;
  private final ScenarioEvents events;

  /** By worker, the unsent events, each after the worker that has its other node. */
  private final List<ByteBuf> batches;

  private final double[] threadCounts;
  private final LoadEstimator loads;
  private final Placement placement;
  private final int firstPeriod;
  private List<Messages.Status> statuses = List.of();

  /** Places the nodes for the period that starts at {@code checkpoint}. */
  PeriodPlanner(Coordinator.Run run, List<WorkerPool.PooledWorker> members, Checkpoint checkpoint) {
    this.run = run;
    firstPeriod = checkpoint.period();
    connections = members.stream().map(WorkerPool.PooledWorker::connection).toList();
    batches = members.stream().map(member -> Unpooled.buffer()).toList();
    events = new ScenarioEvents(run.scenario(), run.settings());
    threadCounts =
        members.stream().mapToDouble(member -> member.inventory().threadCount()).toArray();
    loads = new LoadEstimator(run.storedBytes());
    placement = new Placement(run.scenario(), run.settings(), members.size());
    if (firstPeriod > 0) {
      placement.startFrom(checkpoint.findHolders(run.scenario().getNodeCount()));
    }
    // Both readers must pass the days before a checkpoint, and the workers wait for both.
    CompletableFuture<Void> skipping =
        CompletableFuture.runAsync(
            () -> events.skipUntil((long) firstPeriod * run.settings().periodSeconds()));
    placement.readPeriod(firstPeriod);
    firstPlan = placement.createPlan(threadCounts, loads);
    try {
      skipping.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Thread-safe. */
  synchronized void recordStatuses(List<Messages.Status> latest) {
    statuses = latest;
    notifyAll();
  }

  /** Sends the whole trace, and returns the number of moves of nodes. */
  long sendPeriods() throws InterruptedException {
    int[] plan = firstPlan;
    long sentCost = 0;
    long moveCount = 0;
    for (int period = firstPeriod; ; period++) {
      long endSeconds = (period + 1L) * run.settings().periodSeconds();
      long cost = sendEvents(endSeconds, plan);
      if (endSeconds >= run.settings().scenario().durationSeconds()) {
        connections.forEach(connection -> connection.send(MessageType.EVENTS, Connection.EMPTY));
        return moveCount;
      }
      sentCost += cost;
      long backlogCost =
          Math.max((long) (BACKLOG_SHARE * cost), MIN_BACKLOG_COST * connections.size());
      placement.readPeriod(period + 1);
      waitForCost(sentCost - backlogCost);
      fetchLoads();
      int[] nextPlan = placement.createPlan(threadCounts, loads);
      moveCount += sendMoves(period + 1, plan, nextPlan);
      plan = nextPlan;
    }
  }

  @Override
  public void close() {
    placement.close();
    events.close();
  }

  /** Waits until the workers have finished {@code finishedCost} in all. */
  private synchronized void waitForCost(long finishedCost) throws InterruptedException {
    while (statuses.stream().mapToLong(Messages.Status::finishedCost).sum() < finishedCost) {
      wait();
    }
  }

  private void fetchLoads() throws InterruptedException {
    List<CompletableFuture<byte[]>> responses =
        connections.stream()
            .map(connection -> connection.call(MessageType.TAKE_LOAD_REPORT, Connection.EMPTY))
            .toList();
    try {
      for (CompletableFuture<byte[]> response : responses) {
        loads.update(Messages.decode(RpcTransport.getResult(response), Messages.LoadReport.class));
      }
    } catch (IOException expected) {
      // The next status request fails too, and ends the attempt.
    }
  }

  private int sendMoves(int period, int[] oldWorkerByNode, int[] newWorkerByNode) {
    int moveCount = 0;
    for (int worker = 0; worker < connections.size(); worker++) {
      Messages.Moves moves = new Messages.Moves(period, new HashMap<>(), new ArrayList<>());
      for (int node = 0; node < run.nodes().size(); node++) {
        if (oldWorkerByNode[node] == worker && newWorkerByNode[node] != worker) {
          moves.targetByNode().put(node, newWorkerByNode[node]);
        } else if (oldWorkerByNode[node] != worker && newWorkerByNode[node] == worker) {
          moves.arrivals().add(run.nodes().get(node));
        }
      }
      connections.get(worker).send(MessageType.START_PERIOD, Messages.encode(moves));
      moveCount += moves.arrivals().size();
    }
    return moveCount;
  }

  /** Sends the events before {@code endSeconds}, and returns their cost by {@link EventCost}. */
  private long sendEvents(long endSeconds, int[] workerByNode) throws InterruptedException {
    long cost = 0;
    for (Event event; (event = events.readBefore(endSeconds)) != null; ) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      cost += routeEvent(event, workerByNode);
    }
    IntStream.range(0, batches.size()).forEach(this::flushBatch);
    return cost;
  }

  private int routeEvent(Event event, int[] workerByNode) {
    int worker = workerByNode[event.node()];
    int otherWorker =
        event instanceof Event.EncounterSlice slice ? workerByNode[slice.peer()] : worker;
    appendEvent(worker, event, otherWorker);
    if (otherWorker != worker) {
      appendEvent(otherWorker, event, worker);
    }
    EventCost cost = EventCost.classify(event, run.scenario()::isStationary);
    // By side, as the workers count it: waitForCost never returns if they report less.
    int totalCost = 0;
    if (event instanceof Event.EncounterSlice slice) {
      for (int node : new int[] {slice.node(), slice.peer()}) {
        boolean stationary = run.scenario().isStationary(node);
        loads.addPendingCost(node, cost.getSideCost(stationary));
        totalCost += cost.getSideCost(stationary, otherWorker != worker);
      }
    }
    return totalCost;
  }

  private void appendEvent(int worker, Event event, int otherWorker) {
    EventCodec.write(event, batches.get(worker).writeInt(otherWorker));
    if (batches.get(worker).isReadable(BATCH_BYTES)) {
      flushBatch(worker);
    }
  }

  private void flushBatch(int worker) {
    ByteBuf batch = batches.get(worker);
    if (batch.isReadable()) {
      connections.get(worker).send(MessageType.EVENTS, ByteBufUtil.getBytes(batch));
      batch.clear();
    }
  }
}
