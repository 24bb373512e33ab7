package org.driftpost.replay.distributed;

import java.util.Arrays;
import java.util.List;

/**
 * Converts {@link EventCost} to thread time, from what each node took lately. Not thread-safe.
 *
 * <p>A slow machine and expensive nodes are not told apart. Either way that worker's nodes seem
 * heavy, so it loses the right share of them, and only the few that move are mispredicted.
 */
final class LoadEstimator {
  /** A node's own rate counts as much as its worker's mean after this much cost. */
  private static final int PRIOR_COST = 10;

  /** By node, the size of its files, or 0 if that is unknown. It outlives an attempt. */
  final long[] storedBytes;

  private final double[] microsPerCost;

  /** By node, the cost of the events that were sent and have not finished. */
  private final long[] pendingCosts;

  LoadEstimator(long[] storedBytes) {
    this.storedBytes = storedBytes;
    microsPerCost = new double[storedBytes.length];
    pendingCosts = new long[storedBytes.length];
    Arrays.fill(microsPerCost, EventCost.NOMINAL_MICROS);
  }

  void addPendingCost(int node, int cost) {
    pendingCosts[node] += cost;
  }

  /** Takes in what one worker has done since its last report. */
  void update(Messages.LoadReport report) {
    List<Messages.NodeLoad> nodes = report.nodes();
    long cost = nodes.stream().mapToLong(Messages.NodeLoad::finishedCost).sum();
    long cpuNanos = nodes.stream().mapToLong(Messages.NodeLoad::cpuNanos).sum();
    // Pauses and stolen time are spread over the nodes, whichever was running.
    double microsPerCpuNano = report.busyNanos() / 1e3 / Math.max(1, cpuNanos);
    for (Messages.NodeLoad load : nodes) {
      pendingCosts[load.node()] -= load.finishedCost();
      if (load.storedBytes() > 0) {
        storedBytes[load.node()] = load.storedBytes();
      }
      if (load.finishedCost() > 0) {
        double priorNanos = (double) PRIOR_COST * cpuNanos / cost;
        microsPerCost[load.node()] =
            microsPerCpuNano * (load.cpuNanos() + priorNanos) / (load.finishedCost() + PRIOR_COST);
      }
    }
  }

  long estimateMicros(int node, long cost) {
    return (long) (microsPerCost[node] * cost);
  }

  long estimatePendingMicros(int node) {
    return estimateMicros(node, pendingCosts[node]);
  }
}
