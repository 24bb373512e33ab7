package org.driftpost.replay.distributed;

import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.EventStream;
import org.driftpost.replay.scenario.Scenario;

/**
 * Assigns nodes to workers so that neighbours share a worker and the workers have equal work. The
 * nodes are ordered by area and home, and that order is cut into runs of equal weight.
 */
final class Placement {
  private static final int SAMPLE_SECONDS = 86_400;
  private static final Position ORIGIN = new Position(0, 0);

  private final Scenario scenario;
  private final Integer[] order;
  private final long[] weights;

  Placement(Scenario scenario) {
    this.scenario = scenario;
    weights = countEncounters(scenario);
    order = IntStream.range(0, scenario.getNodeCount()).boxed().toArray(Integer[]::new);
    sortByLocality(Arrays.asList(order));
  }

  /** Returns the worker of each node. Each worker gets a node if there are enough. */
  int[] assignNodes(int workerCount) {
    long totalWeight = Arrays.stream(weights).sum();
    int[] workers = new int[order.length];
    long weightBefore = 0;
    int worker = -1;
    for (int index = 0; index < order.length; index++) {
      long middle = weightBefore + weights[order[index]] / 2;
      int fairWorker = (int) (middle * workerCount / totalWeight);
      int lowestWorker = workerCount - (order.length - index);
      worker = Math.min(worker + 1, Math.max(worker, Math.max(fairWorker, lowestWorker)));
      workers[order[index]] = worker;
      weightBefore += weights[order[index]];
    }
    return workers;
  }

  /** Returns one more than each node's encounters on the first day that has any. */
  private static long[] countEncounters(Scenario scenario) {
    long[] counts = new long[scenario.getNodeCount()];
    Arrays.fill(counts, 1);
    int endSeconds = Integer.MAX_VALUE;
    try (EventStream events = new EventStream(scenario)) {
      for (Event event; (event = events.read()) != null && event.timeSeconds() < endSeconds; ) {
        if (event instanceof Event.Meeting meeting) {
          endSeconds = Math.min(endSeconds, meeting.timeSeconds() + SAMPLE_SECONDS);
          counts[meeting.node()]++;
          counts[meeting.peer()]++;
        }
      }
    }
    return counts;
  }

  /** Halves the nodes by area, else along the longer side of their bounding box, recursively. */
  private void sortByLocality(List<Integer> nodes) {
    ToIntFunction<Integer> byArea = node -> scenario.getNode(node).area();
    ToIntFunction<Integer> byX = node -> getHome(node).xMetres();
    ToIntFunction<Integer> byY = node -> getHome(node).yMetres();
    ToIntFunction<Integer> key =
        getSpan(nodes, byArea) > 0 ? byArea : getSpan(nodes, byX) > getSpan(nodes, byY) ? byX : byY;
    if (getSpan(nodes, key) == 0) {
      return;
    }
    nodes.sort(Comparator.comparingInt(key));
    // The cut is the change of key nearest to the middle, so that a village stays whole.
    int cut = 0;
    for (int index = 1; index < nodes.size(); index++) {
      if (key.applyAsInt(nodes.get(index)) != key.applyAsInt(nodes.get(index - 1))
          && Math.abs(2 * index - nodes.size()) < Math.abs(2 * cut - nodes.size())) {
        cut = index;
      }
    }
    sortByLocality(nodes.subList(0, cut));
    sortByLocality(nodes.subList(cut, nodes.size()));
  }

  private static long getSpan(List<Integer> nodes, ToIntFunction<Integer> key) {
    IntSummaryStatistics statistics = nodes.stream().mapToInt(key).summaryStatistics();
    return (long) statistics.getMax() - statistics.getMin();
  }

  private Position getHome(int node) {
    Position home = scenario.getNode(node).position();
    return home == null ? ORIGIN : home;
  }
}
