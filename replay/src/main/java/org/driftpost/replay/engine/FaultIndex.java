package org.driftpost.replay.engine;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.replay.scenario.FaultRow;

/** The faults of a scenario, by node. A fault precedes an encounter that starts at its time. */
final class FaultIndex {
  /** By node, the times of its faults, ascending. */
  private final int[][] faultSeconds;

  private final int[] destroySeconds;

  FaultIndex(List<FaultRow> faults, int nodeCount) {
    IntArrayList[] times = new IntArrayList[nodeCount];
    Arrays.setAll(times, node -> new IntArrayList(0));
    destroySeconds = new int[nodeCount];
    Arrays.fill(destroySeconds, Integer.MAX_VALUE);
    for (FaultRow fault : faults) {
      times[fault.node()].add(fault.timeSeconds());
      if (fault.kind() == FaultRow.FaultKind.DESTROY) {
        destroySeconds[fault.node()] = Math.min(destroySeconds[fault.node()], fault.timeSeconds());
      }
    }
    faultSeconds = Arrays.stream(times).map(list -> list.sort().toArray()).toArray(int[][]::new);
  }

  boolean isDestroyed(int node, int timeSeconds) {
    return destroySeconds[node] <= timeSeconds;
  }

  /** Returns the time of the node's first fault after {@code timeSeconds}, or the largest int. */
  int findNext(int node, int timeSeconds) {
    int[] times = faultSeconds[node];
    int index = Arrays.binarySearch(times, timeSeconds + 1);
    index = index < 0 ? ~index : index;
    return index < times.length ? times[index] : Integer.MAX_VALUE;
  }
}
