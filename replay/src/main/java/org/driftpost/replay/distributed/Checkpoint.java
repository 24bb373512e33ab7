package org.driftpost.replay.distributed;

import java.util.List;
import org.driftpost.replay.checkpoint.SnapshotStore;

/**
 * The point from which an attempt starts.
 *
 * @param period 0 for the start of the scenario, which needs no snapshots
 * @param inventories what each worker holds
 */
record Checkpoint(int period, List<Messages.Inventory> inventories) {
  /** Returns the newest period for which the workers hold a snapshot of every node. */
  static Checkpoint findNewest(List<Messages.Inventory> inventories, int nodeCount) {
    List<SnapshotStore.NodeSet> sets =
        inventories.stream().flatMap(inventory -> inventory.snapshots().stream()).toList();
    return new Checkpoint(SnapshotStore.findNewestPeriod(sets, nodeCount), inventories);
  }

  /** Returns a worker that holds each node's snapshot, and one that wrote it if there is one. */
  int[] findHolders(int nodeCount) {
    int[] holders = new int[nodeCount];
    for (boolean replica : List.of(true, false)) {
      for (int worker = 0; worker < inventories.size(); worker++) {
        for (SnapshotStore.NodeSet set : inventories.get(worker).snapshots()) {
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
