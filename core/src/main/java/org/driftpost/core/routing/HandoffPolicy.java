package org.driftpost.core.routing;

/** What one node gives to one peer. The encounter applies the privacy rules on top. */
public interface HandoffPolicy {
  /** Returns the value of giving envelopes for a zone: highest goes first, 0 or less never. */
  double getPriority(int destinationZone);

  /**
   * Returns how many of {@code count} copies to give: 0 for none, {@code count} for custody. A
   * single copy for the current zone is offered only to a relay box, or by a node that does not
   * live there.
   */
  int getCopiesToGive(int destinationZone, int count, long heldSeconds, long remainingSeconds);
}
