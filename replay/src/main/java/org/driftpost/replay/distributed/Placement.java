package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.driftpost.replay.engine.EncounterSlicer;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.RunSettings;
import org.driftpost.replay.engine.ScenarioEvents;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Assigns nodes to workers for one period after the other, so that nodes that meet share a worker,
 * few nodes move, and the workers finish together. It has no effect on the result of a replay.
 *
 * <p>The graph has a fixed vertex for each worker, and then one for each node. An edge's weight is
 * the microseconds that each of two workers pays if it is cut.
 */
final class Placement implements AutoCloseable {
  /** The first placement starts from a poor partition, and the later ones from a good one. */
  private static final int FIRST_CYCLE_COUNT = 2;

  /** Phones of two villages meet few others of the same two workers, so their batches are small. */
  private static final int VISITOR_NETWORK_COST = 2;

  /**
   * A worker that waits for arriving nodes also seems to be behind. Making up for whole backlogs
   * moves more nodes each period, until the moves set the pace: journal/replay-balance.md.
   */
  private static final int BACKLOG_DIVISOR = 2;

  private final Scenario scenario;
  private final int periodSeconds;
  private final int workerCount;
  private final EncounterSlicer events;

  /** Where the last plan leaves each node. */
  private int @Nullable [] lastWorkerByNode;

  /** The encounters that have been read and have no plan yet. */
  private WeightedGraph graph;

  Placement(Scenario scenario, RunSettings settings, int workerCount) {
    this.scenario = scenario;
    this.workerCount = workerCount;
    periodSeconds = settings.periodSeconds();
    events = ScenarioEvents.openEncounters(scenario, settings);
    graph = new WeightedGraph(workerCount + scenario.getNodeCount());
  }

  /** Makes the first plan start from where the nodes' snapshots are. */
  void startFrom(int[] workerByNode) {
    lastWorkerByNode = workerByNode;
  }

  /** Reads the encounters of {@code period}, for the next call of {@link #createPlan}. */
  void readPeriod(int period) {
    long startSeconds = (long) period * periodSeconds;
    events.skipUntil(startSeconds);
    events.readWhile(
        slice -> slice.timeSeconds() < startSeconds + periodSeconds, this::addEncounter);
  }

  /** Returns each node's worker, so that workers of these {@code speeds} finish together. */
  int[] createPlan(double[] speeds, LoadEstimator loads) {
    applyLoads(loads);
    int[] lastWorkers = lastWorkerByNode;
    IntArrayList parts = IntArrayList.from(IntStream.range(0, workerCount).toArray());
    parts.add(lastWorkers != null ? lastWorkers : splitByHome(graph, speeds));
    int[] workers = parts.toArray();
    if (workerCount > 1) {
      Partitioner.improve(graph, workers, speeds, lastWorkers == null ? FIRST_CYCLE_COUNT : 1);
    }
    lastWorkerByNode = Arrays.copyOfRange(workers, workerCount, workers.length);
    graph = new WeightedGraph(workers.length);
    return lastWorkerByNode;
  }

  /**
   * A worker that is behind starts with part of its backlog, and so gets less of the next period.
   */
  private void applyLoads(LoadEstimator loads) {
    for (int node = 0; node < scenario.getNodeCount(); node++) {
      int vertex = workerCount + node;
      long cost = graph.vertexWeights[vertex] + EventCost.RESTART_COST;
      graph.vertexWeights[vertex] = loads.estimateMicros(node, cost);
      // Until the sizes are known, they count as equal.
      graph.vertexBytes[vertex] = Math.max(1, loads.storedBytes[node]);
      if (lastWorkerByNode != null) {
        graph.vertexWeights[lastWorkerByNode[node]] +=
            loads.estimatePendingMicros(node) / BACKLOG_DIVISOR;
        long moveCost = EventCost.computeMoveCost(loads.storedBytes[node]);
        graph.addEdge(vertex, lastWorkerByNode[node], moveCost * EventCost.NOMINAL_MICROS);
      }
    }
  }

  private void addEncounter(Event.EncounterSlice slice) {
    int first = workerCount + slice.node();
    int second = workerCount + slice.peer();
    boolean visit =
        scenario.getNearestRelay(slice.node()) != scenario.getNearestRelay(slice.peer());
    EventCost cost = EventCost.classify(slice, scenario::isStationary);
    graph.vertexWeights[first] += cost.getSideCost(scenario.isStationary(slice.node()));
    graph.vertexWeights[second] += cost.getSideCost(scenario.isStationary(slice.peer()));
    long networkCost = cost.networkCost + (visit ? VISITOR_NETWORK_COST : 0L);
    graph.addEdge(first, second, networkCost * EventCost.NOMINAL_MICROS);
  }

  /** Orders the nodes by area and village, and cuts that order in proportion to the speeds. */
  private int[] splitByHome(WeightedGraph graph, double[] speeds) {
    int nodeCount = scenario.getNodeCount();
    long[] weights = Arrays.copyOfRange(graph.vertexWeights, workerCount, workerCount + nodeCount);

    Comparator<Integer> byHome =
        Comparator.<Integer>comparingInt(node -> scenario.getNode(node).area())
            .thenComparingInt(scenario::getNearestRelay);
    double weightPerSpeed = Arrays.stream(weights).sum() / Arrays.stream(speeds).sum();
    int[] workers = new int[nodeCount];
    int worker = 0;
    double remainingWeight = speeds[0] * weightPerSpeed;
    for (int node : IntStream.range(0, nodeCount).boxed().sorted(byHome).toList()) {
      if (remainingWeight <= 0 && worker < workerCount - 1) {
        remainingWeight += speeds[++worker] * weightPerSpeed;
      }
      workers[node] = worker;
      remainingWeight -= weights[node];
    }
    return workers;
  }

  @Override
  public void close() {
    events.close();
  }
}
