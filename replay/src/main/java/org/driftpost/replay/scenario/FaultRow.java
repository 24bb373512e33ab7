package org.driftpost.replay.scenario;

/** A row of faults.csv. */
public record FaultRow(int timeSeconds, int node, Kind kind) {
  /** What happens to the node. */
  public enum Kind {
    /** Power loss, then a restart. */
    CRASH,
    /** The node is gone for good. */
    DESTROY
  }
}
