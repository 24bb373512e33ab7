package org.driftpost.replay.distributed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.driftpost.replay.engine.NodeSpec;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.scenario.Scenario;

/**
 * Places the nodes for each period of an attempt, and sends the workers its moves and events.
 *
 * <p>A period is planned while the one before it still runs: late enough to use the speeds that
 * were measured in it, and early enough that no worker runs out of events.
 */
final class PeriodPlanner implements AutoCloseable {
  /** The next period is planned when this share of the last one's cost remains. */
  private static final double BACKLOG_SHARE = 0.35;

  /** Or when this much remains for each worker, which is a few seconds of work. */
  private static final long MIN_BACKLOG_COST = 8_000;

  private final Scenario scenario;
  private final RunSettings settings;
  private final List<NodeSpec> nodes;
  private final List<Connection> connections;
  private final SpeedEstimator speeds;
  private final Placement placement;
  private final int firstPeriod;
  private final int[] firstPlan;
  private final long[] storedBytes;
  private List<Messages.Status> statuses = List.of();

  /**
   * Places the nodes for the period that starts at {@code checkpoint}. The planner updates {@code
   * storedBytes}, so that the next attempt starts with the latest sizes.
   */
  PeriodPlanner(
      Scenario scenario,
      RunSettings settings,
      List<NodeSpec> nodes,
      List<WorkerPool.PooledWorker> members,
      Checkpoint checkpoint,
      long[] storedBytes) {
    this.storedBytes = storedBytes;
    this.scenario = scenario;
    this.settings = settings;
    this.nodes = nodes;
    firstPeriod = checkpoint.period();
    connections = members.stream().map(WorkerPool.PooledWorker::connection).toList();
    speeds =
        new SpeedEstimator(
            members.stream().mapToDouble(member -> member.inventory().threadCount()).toArray());
    placement = new Placement(scenario, settings, members.size());
    if (firstPeriod > 0) {
      placement.startFrom(checkpoint.findHolders(scenario.getNodeCount()));
    }
    placement.readPeriod(firstPeriod);
    firstPlan = placement.createPlan(speeds.getSpeeds(), storedBytes);
  }

  int[] getFirstWorkerByNode() {
    return firstPlan.clone();
  }

  /** Thread-safe. */
  synchronized void recordStatuses(List<Messages.Status> latest) {
    statuses = latest;
    notifyAll();
  }

  /** Returns when the whole trace is sent. */
  void sendPeriods() throws InterruptedException {
    try (EventFeeder feeder = new EventFeeder(scenario, settings, connections)) {
      int[] plan = firstPlan;
      long sentCost = 0;
      for (int period = firstPeriod; ; period++) {
        long startSeconds = (long) period * settings.periodSeconds();
        long endSeconds = startSeconds + settings.periodSeconds();
        long cost = feeder.sendEvents(startSeconds, endSeconds, plan);
        if (endSeconds >= settings.scenario().durationSeconds()) {
          break;
        }
        sentCost += cost;
        long backlogCost =
            Math.max((long) (BACKLOG_SHARE * cost), MIN_BACKLOG_COST * connections.size());
        placement.readPeriod(period + 1);
        measureSpeedsAt(sentCost - backlogCost);
        fetchStoreSizes();
        int[] nextPlan = placement.createPlan(speeds.getSpeeds(), storedBytes);
        sendMoves(period + 1, plan, nextPlan);
        plan = nextPlan;
      }
      feeder.sendEndOfTrace();
    }
  }

  @Override
  public void close() {
    placement.close();
  }

  /** Waits until the workers have finished {@code finishedCost} in all. */
  private synchronized void measureSpeedsAt(long finishedCost) throws InterruptedException {
    while (statuses.stream().mapToLong(Messages.Status::finishedCost).sum() < finishedCost) {
      wait();
    }
    if (!statuses.isEmpty()) {
      speeds.update(statuses);
    }
  }

  private void fetchStoreSizes() throws InterruptedException {
    List<CompletableFuture<byte[]>> responses =
        connections.stream()
            .map(connection -> connection.call(MessageType.GET_STORE_SIZES, Connection.EMPTY))
            .toList();
    try {
      for (CompletableFuture<byte[]> response : responses) {
        Messages.decode(RpcTransport.getResult(response), Messages.StoreSizes.class)
            .bytesByNode()
            .forEach((node, bytes) -> storedBytes[node] = bytes);
      }
    } catch (IOException expected) {
      // The next status request fails too, and ends the attempt.
    }
  }

  private void sendMoves(int period, int[] oldWorkerByNode, int[] newWorkerByNode) {
    for (int worker = 0; worker < connections.size(); worker++) {
      Messages.Moves moves = new Messages.Moves(period, new HashMap<>(), new ArrayList<>());
      for (int node = 0; node < nodes.size(); node++) {
        if (oldWorkerByNode[node] == worker && newWorkerByNode[node] != worker) {
          moves.targetByNode().put(node, newWorkerByNode[node]);
        } else if (oldWorkerByNode[node] != worker && newWorkerByNode[node] == worker) {
          moves.arrivals().add(nodes.get(node));
        }
      }
      connections.get(worker).send(MessageType.START_PERIOD, Messages.encode(moves));
    }
  }
}
