package org.driftpost.replay.scenario;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;

/** An undirected graph of villages, and its shortest paths. Not thread-safe. */
public final class PathFinder {
  /** By village, the first hop and the length of its shortest path to one target. */
  private record PathTree(int[] nextHops, double[] distances) {}

  private record Candidate(int village, int nextHop, double distance, int order) {}

  private final Map<Integer, Map<Integer, Double>> lengthsByVillage = new HashMap<>();
  private final Map<Integer, PathTree> treesByTarget = new HashMap<>();
  private int villageCount;

  public void addEdge(int first, int second, double length) {
    getEdges(first).put(second, length);
    getEdges(second).put(first, length);
    villageCount = Math.max(villageCount, Math.max(first, second) + 1);
    treesByTarget.clear();
  }

  /** Returns the length of the edge to each neighbor, in the order of {@link #addEdge}. */
  public Map<Integer, Double> getEdges(int village) {
    return lengthsByVillage.computeIfAbsent(village, unused -> new LinkedHashMap<>());
  }

  /** The villages must be connected, here and in {@link #getNextHop}. */
  public double getDistance(int village, int target) {
    return treesByTarget.computeIfAbsent(target, this::findTree).distances[village];
  }

  public int getNextHop(int village, int target) {
    return treesByTarget.computeIfAbsent(target, this::findTree).nextHops[village];
  }

  /** Runs Dijkstra's algorithm. Of two equally long paths, the one that is found first wins. */
  private PathTree findTree(int target) {
    int count = Math.max(villageCount, target + 1);
    PathTree tree = new PathTree(new int[count], new double[count]);
    Arrays.fill(tree.nextHops, -1);
    PriorityQueue<Candidate> queue =
        new PriorityQueue<>(
            Comparator.comparingDouble(Candidate::distance).thenComparingInt(Candidate::order));
    queue.add(new Candidate(target, target, 0, 0));
    for (int order = 1; !queue.isEmpty(); ) {
      Candidate best = queue.remove();
      if (tree.nextHops[best.village] < 0) {
        tree.nextHops[best.village] = best.nextHop;
        tree.distances[best.village] = best.distance;
        for (Map.Entry<Integer, Double> edge : getEdges(best.village).entrySet()) {
          queue.add(
              new Candidate(edge.getKey(), best.village, best.distance + edge.getValue(), order++));
        }
      }
    }
    return tree;
  }
}
