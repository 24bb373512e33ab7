package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Improves a partition by simulated annealing over moves and swaps of vertices.
 *
 * <p>A part's load is the weight of its vertices and of its cut edges. The objective is the sum of
 * a high power of each part's load per speed, so it falls both with the cut and with the imbalance.
 * The stored bytes have such a term too, which matters only well above a fair share: travellers
 * have the largest stores and meet each other, and would exhaust one worker's memory. The first
 * {@code speeds.length} vertices never move.
 */
final class Annealer {
  private static final int EXPONENT = 16;

  /** One proposal in this many ignores the edges, so that a part without a cut can gain work. */
  private static final int RANDOM_TARGET_PERIOD = 32;

  /** A byte costs as much as load where a part has this multiple of its fair share. */
  private static final double BYTES_TOLERANCE = 1.4;

  private final WeightedGraph graph;
  private final int[] parts;
  private final double[] speeds;
  private final SplittableRandom random;
  private final long[] loads;
  private final long[] bytes;
  private final double meanDuration;
  private final double toleratedBytesPerSpeed;

  /** Changes {@code parts}, the part of each vertex, in place. */
  Annealer(WeightedGraph graph, int[] parts, double[] speeds, SplittableRandom random) {
    this.graph = graph;
    this.parts = parts;
    this.speeds = speeds;
    this.random = random;
    loads = new long[speeds.length];
    // Moving each vertex from part 0 to its own part adds the cut edges to the loads.
    int[] initialParts = parts.clone();
    Arrays.fill(parts, 0);
    loads[0] = Arrays.stream(graph.vertexWeights).sum();
    bytes = new long[speeds.length];
    bytes[0] = Arrays.stream(graph.vertexBytes).sum();
    toleratedBytesPerSpeed = BYTES_TOLERANCE * Math.max(1, bytes[0]) / Arrays.stream(speeds).sum();
    for (int vertex = 0; vertex < parts.length; vertex++) {
      moveVertex(vertex, initialParts[vertex]);
    }
    meanDuration = Arrays.stream(loads).sum() / Arrays.stream(speeds).sum();
  }

  /** The temperature falls linearly to 0, and is in units of load on an average part. */
  void anneal(long proposalCount, double startTemperature) {
    for (long remaining = proposalCount; remaining > 0; remaining--) {
      int vertex = random.nextInt(speeds.length, parts.length);
      int partner =
          random.nextInt(RANDOM_TARGET_PERIOD) == 0
              ? random.nextInt(parts.length)
              : pickNeighbor(vertex);
      int target = parts[partner];
      if (target == parts[vertex]) {
        continue;
      }
      partner = random.nextBoolean() ? partner : pickNeighbor(partner);
      boolean swaps = random.nextBoolean() && partner >= speeds.length && parts[partner] == target;
      double temperature = startTemperature * remaining / proposalCount;
      tryMove(vertex, target, swaps ? partner : -1, temperature * random.nextExponential());
    }
  }

  /** Keeps the move, or the swap with {@code partner}, if it costs less than {@code maxLoss}. */
  private void tryMove(int vertex, int target, int partner, double maxLoss) {
    int source = parts[vertex];
    long sourceLoad = loads[source];
    long targetLoad = loads[target];
    long sourceBytes = bytes[source];
    long targetBytes = bytes[target];
    double oldPenalty = getPenalty(source) + getPenalty(target);
    moveVertex(vertex, target);
    if (partner >= 0) {
      moveVertex(partner, source);
    }
    if (getPenalty(source) + getPenalty(target) - oldPenalty >= maxLoss) {
      parts[vertex] = source;
      if (partner >= 0) {
        parts[partner] = target;
      }
      loads[source] = sourceLoad;
      loads[target] = targetLoad;
      bytes[source] = sourceBytes;
      bytes[target] = targetBytes;
    }
  }

  private void moveVertex(int vertex, int target) {
    int source = parts[vertex];
    // An edge into a third part stays cut, so that part's load does not change.
    long cutWeight = 0;
    long sourceWeight = 0;
    long targetWeight = 0;
    WeightedGraph.Edges edges = graph.edges[vertex];
    for (int edge = 0; edge < edges.neighbors().size(); edge++) {
      int part = parts[edges.neighbors().get(edge)];
      long weight = edges.weights().get(edge);
      cutWeight += weight;
      sourceWeight += part == source ? weight : 0;
      targetWeight += part == target ? weight : 0;
    }
    loads[source] -= graph.vertexWeights[vertex] + cutWeight - 2 * sourceWeight;
    loads[target] += graph.vertexWeights[vertex] + cutWeight - 2 * targetWeight;
    bytes[source] -= graph.vertexBytes[vertex];
    bytes[target] += graph.vertexBytes[vertex];
    parts[vertex] = target;
  }

  /** Scaled so that its slope is 1 at the part's fair load. */
  private double getPenalty(int part) {
    double fairLoad = speeds[part] * meanDuration;
    double bytesRatio = bytes[part] / (speeds[part] * toleratedBytesPerSpeed);
    return (raiseToExponent(loads[part] / fairLoad) + raiseToExponent(bytesRatio))
        * fairLoad
        / EXPONENT;
  }

  private static double raiseToExponent(double ratio) {
    double power = 1;
    for (int index = 0; index < EXPONENT; index++) {
      power *= ratio;
    }
    return power;
  }

  private int pickNeighbor(int vertex) {
    IntArrayList neighbors = graph.edges[vertex].neighbors();
    return neighbors.isEmpty() ? vertex : neighbors.get(random.nextInt(neighbors.size()));
  }
}
