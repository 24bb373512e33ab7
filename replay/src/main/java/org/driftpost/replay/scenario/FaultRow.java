package org.driftpost.replay.scenario;

/** A row of faults.csv. */
public record FaultRow(int timeSeconds, int node, FaultKind kind) {
  /** What happens to the node. */
  public enum FaultKind {
    /** Power loss, then a restart. */
    CRASH,
    /** The node is gone for good. */
    DESTROY
  }
}
