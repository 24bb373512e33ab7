package org.driftpost.core.routing;

/** The far end of a trip that a node may make next, and the probability of that trip. */
public record Heading(int zone, float probability) {
  /** The most that a node predicts and claims. */
  public static final int MAX_COUNT = 3;
}
