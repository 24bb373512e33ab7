package org.driftpost.replay.distributed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.replay.engine.Event;
import org.driftpost.replay.engine.EventStream;
import org.driftpost.replay.scenario.Scenario;

/**
 * Assigns nodes to workers so that neighbours share a worker and the workers have equal work.
 *
 * <p>The workers are filled one after the other, area by area, with the largest villages that fit
 * whole. A small village is split to fill the rest: the busy box of a large one is on the critical
 * path, and each of its encounters with another worker costs about twenty round trips.
 */
final class Placement {
  private static final int SAMPLE_SECONDS = 86_400;

  private final long[] weights;

  /** By area, its villages; a village is its relay box, then the phones nearest to it. */
  private final List<List<List<Integer>>> areas;

  /** The nodes of a village that have no worker yet. */
  private final class Remainder {
    final ArrayDeque<Integer> nodes;
    long weight;

    Remainder(List<Integer> village) {
      nodes = new ArrayDeque<>(village);
      weight = village.stream().mapToLong(node -> weights[node]).sum();
    }
  }

  Placement(Scenario scenario) {
    weights = countEncounters(scenario);
    Map<Integer, Map<Integer, List<Integer>>> villagesByArea = new TreeMap<>();
    for (int node = 0; node < weights.length; node++) {
      List<Integer> village =
          villagesByArea
              .computeIfAbsent(scenario.getNode(node).area(), area -> new TreeMap<>())
              .computeIfAbsent(scenario.getNearestRelay(node), relay -> new ArrayList<>());
      village.add(scenario.isRelay(node) ? 0 : village.size(), node);
    }
    areas = villagesByArea.values().stream().map(area -> List.copyOf(area.values())).toList();
  }

  /** Returns the worker of each node. Each worker gets a node if there are enough. */
  int[] assignNodes(int workerCount) {
    int[] workers = new int[weights.length];
    long unassignedWeight = Arrays.stream(weights).sum();
    int unassignedCount = weights.length;
    int worker = 0;
    long roomWeight = unassignedWeight / workerCount;
    for (List<List<Integer>> area : areas) {
      List<Remainder> pending = new ArrayList<>(area.stream().map(Remainder::new).toList());
      while (!pending.isEmpty()) {
        long fairWeight = unassignedWeight / (workerCount - worker);
        Remainder village = chooseVillage(pending, roomWeight, fairWeight);
        boolean full = false;
        while (!village.nodes.isEmpty() && !full) {
          int node = village.nodes.remove();
          workers[node] = worker;
          village.weight -= weights[node];
          roomWeight -= weights[node];
          unassignedWeight -= weights[node];
          int laterWorkerCount = workerCount - worker - 1;
          full = --unassignedCount <= laterWorkerCount || roomWeight <= 0;
          full &= laterWorkerCount > 0;
        }
        if (full) {
          roomWeight = unassignedWeight / (workerCount - ++worker);
        }
        pending.removeIf(remainder -> remainder.nodes.isEmpty());
      }
    }
    return workers;
  }

  /**
   * Returns the largest village if the worker is nearly empty; else the largest that fits; else the
   * smallest.
   */
  private static Remainder chooseVillage(
      List<Remainder> pending, long roomWeight, long fairWeight) {
    pending.sort(Comparator.comparingLong(remainder -> -remainder.weight));
    return pending.stream()
        .filter(remainder -> remainder.weight <= roomWeight || roomWeight >= fairWeight * 9 / 10)
        .findFirst()
        .orElse(pending.get(pending.size() - 1));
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
}
