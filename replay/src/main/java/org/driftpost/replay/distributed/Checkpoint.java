package org.driftpost.replay.distributed;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The point from which an attempt starts.
 *
 * @param period 0 for the start of the scenario, which needs no snapshots
 * @param sourceByNode the worker from which each node's snapshot is read
 */
record Checkpoint(int period, int[] sourceByNode) {
  private static final int MISSING = -1;

  /** Returns the newest period for which the workers hold a snapshot of every node. */
  static Checkpoint findNewest(List<Messages.Inventory> inventories, int[] workerByNode) {
    TreeMap<Integer, int[]> sourcesByPeriod = new TreeMap<>();
    for (int worker = 0; worker < inventories.size(); worker++) {
      for (Messages.SnapshotSet set : inventories.get(worker).snapshots()) {
        int[] sources =
            sourcesByPeriod.computeIfAbsent(set.period(), key -> createSources(workerByNode));
        for (int node : set.nodes()) {
          if (sources[node] == MISSING || workerByNode[node] == worker) {
            sources[node] = worker;
          }
        }
      }
    }
    for (Map.Entry<Integer, int[]> entry : sourcesByPeriod.descendingMap().entrySet()) {
      if (Arrays.stream(entry.getValue()).noneMatch(source -> source == MISSING)) {
        return new Checkpoint(entry.getKey(), entry.getValue());
      }
    }
    return new Checkpoint(0, createSources(workerByNode));
  }

  private static int[] createSources(int[] workerByNode) {
    int[] sources = new int[workerByNode.length];
    Arrays.fill(sources, MISSING);
    return sources;
  }
}
