package org.driftpost.replay.distributed;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The point from which an attempt starts.
 *
 * @param period 0 for the start of the scenario, which needs no snapshots
 * @param inventories what each worker holds
 */
record Checkpoint(int period, List<Messages.Inventory> inventories) {
  /** Returns the newest period for which the workers hold a snapshot of every node. */
  static Checkpoint findNewest(List<Messages.Inventory> inventories, int nodeCount) {
    Map<Integer, BitSet> nodesByPeriod = new TreeMap<>();
    for (Messages.Inventory inventory : inventories) {
      for (Messages.SnapshotSet set : inventory.snapshots()) {
        BitSet nodes = nodesByPeriod.computeIfAbsent(set.period(), period -> new BitSet());
        Arrays.stream(set.nodes()).forEach(nodes::set);
      }
    }
    nodesByPeriod.values().removeIf(nodes -> nodes.cardinality() < nodeCount);
    return new Checkpoint(nodesByPeriod.keySet().stream().reduce(0, Math::max), inventories);
  }

  /** Returns a worker that holds each node's snapshot, and one that wrote it if there is one. */
  int[] findHolders(int nodeCount) {
    int[] holders = new int[nodeCount];
    for (boolean replica : List.of(true, false)) {
      for (int worker = 0; worker < inventories.size(); worker++) {
        for (Messages.SnapshotSet set : inventories.get(worker).snapshots()) {
          if (set.period() == period && set.replica() == replica) {
            for (int node : set.nodes()) {
              holders[node] = worker;
            }
          }
        }
      }
    }
    return holders;
  }
}
