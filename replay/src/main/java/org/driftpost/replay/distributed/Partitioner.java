package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Multilevel graph partitioning. Size-constrained label propagation finds clusters inside each
 * part, such as teams and then villages; {@link Annealer} moves first the largest clusters, and
 * last single vertices. The first {@code speeds.length} vertices are fixed in their parts.
 */
record Partitioner(double[] speeds, long totalWeight, long proposalCount, SplittableRandom random) {
  private static final int PROPAGATION_PASS_COUNT = 3;

  /** The ratio of the weight limits of two levels. */
  private static final int LEVEL_FACTOR = 5;

  /** Each level gets this many proposals for each vertex of the input. */
  private static final int PROPOSALS_PER_VERTEX = 20;

  /** The start temperature, as a share of the mean vertex weight of a level. */
  private static final double TEMPERATURE_SHARE = 0.01;

  /** Improves {@code parts}, the part of each vertex, in place. */
  static void improve(WeightedGraph graph, int[] parts, double[] speeds, int cycleCount) {
    long totalWeight = Arrays.stream(graph.vertexWeights).sum();
    long proposalCount = (long) PROPOSALS_PER_VERTEX * parts.length;
    Partitioner partitioner =
        new Partitioner(speeds, totalWeight, proposalCount, new SplittableRandom(0));
    double minLimit = (double) LEVEL_FACTOR * totalWeight / graph.edges.length;
    // The largest clusters may be as heavy as an average part, so that a town can change its part.
    double weightLimit = (double) totalWeight / speeds.length;
    int levelCount = 1;
    for (; weightLimit / LEVEL_FACTOR >= minLimit; levelCount++) {
      weightLimit /= LEVEL_FACTOR;
    }
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      partitioner.improveLevel(graph, parts, weightLimit, levelCount);
    }
  }

  private void improveLevel(
      WeightedGraph graph, int[] parts, double weightLimit, int coarserLevelCount) {
    if (coarserLevelCount > 0) {
      int[] clusters = findClusters(graph, parts, weightLimit);
      int[] clusterParts = new int[Arrays.stream(clusters).max().orElseThrow() + 1];
      for (int vertex = 0; vertex < parts.length; vertex++) {
        clusterParts[clusters[vertex]] = parts[vertex];
      }
      improveLevel(
          graph.contract(clusters, clusterParts.length),
          clusterParts,
          weightLimit * LEVEL_FACTOR,
          coarserLevelCount - 1);
      Arrays.setAll(parts, vertex -> clusterParts[clusters[vertex]]);
    }
    new Annealer(graph, parts, speeds, random)
        .anneal(proposalCount, TEMPERATURE_SHARE * totalWeight / parts.length);
  }

  /** Returns each vertex's cluster. The fixed vertices stay alone, and first. */
  private int[] findClusters(WeightedGraph graph, int[] parts, double weightLimit) {
    int movableCount = parts.length - speeds.length;
    int[] labels = IntStream.range(0, parts.length).toArray();
    long[] labelWeights = graph.vertexWeights.clone();
    long[] affinities = new long[parts.length];
    IntArrayList candidates = new IntArrayList();
    for (int step = 0; step < PROPAGATION_PASS_COUNT * movableCount; step++) {
      int vertex = speeds.length + step % movableCount;
      WeightedGraph.Edges edges = graph.edges[vertex];
      for (int edge = 0; edge < edges.neighbors().size(); edge++) {
        int neighbor = edges.neighbors().get(edge);
        if (neighbor >= speeds.length && parts[neighbor] == parts[vertex]) {
          candidates.add(labels[neighbor]);
          affinities[labels[neighbor]] += edges.weights().get(edge);
        }
      }
      long weight = graph.vertexWeights[vertex];
      int best = labels[vertex];
      labelWeights[best] -= weight;
      long bestAffinity = affinities[best];
      while (!candidates.isEmpty()) {
        int label = candidates.removeLast();
        if (affinities[label] > bestAffinity && labelWeights[label] + weight <= weightLimit) {
          best = label;
          bestAffinity = affinities[label];
        }
        affinities[label] = 0;
      }
      labels[vertex] = best;
      labelWeights[best] += weight;
    }
    int[] usedLabels = Arrays.stream(labels).sorted().distinct().toArray();
    return Arrays.stream(labels).map(label -> Arrays.binarySearch(usedLabels, label)).toArray();
  }
}
