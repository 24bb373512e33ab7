package org.driftpost.replay.engine;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.driftpost.replay.scenario.FaultRow;

/** The faults of a scenario, by node. A fault precedes an encounter that starts at its time. */
final class FaultIndex {
  /** Each is a node above a time. */
  private final TreeSet<Long> faultKeys = new TreeSet<>();

  private final int[] destroySeconds;

  FaultIndex(List<FaultRow> faults, int nodeCount) {
    destroySeconds = new int[nodeCount];
    Arrays.fill(destroySeconds, Integer.MAX_VALUE);
    for (FaultRow fault : faults) {
      faultKeys.add(NodeLog.pack(fault.node(), fault.timeSeconds()));
      if (fault.kind() == FaultRow.FaultKind.DESTROY) {
        destroySeconds[fault.node()] = Math.min(destroySeconds[fault.node()], fault.timeSeconds());
      }
    }
  }

  boolean isDestroyed(int node, int timeSeconds) {
    return destroySeconds[node] <= timeSeconds;
  }

  /** Returns the time of the node's first fault after {@code timeSeconds}, or the largest int. */
  int findNext(int node, int timeSeconds) {
    Long next = faultKeys.higher(NodeLog.pack(node, timeSeconds));
    return next != null && NodeLog.getHigh(next) == node ? next.intValue() : Integer.MAX_VALUE;
  }
}
