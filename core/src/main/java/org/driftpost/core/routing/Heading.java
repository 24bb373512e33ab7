package org.driftpost.core.routing;

/** The zone that a node most probably enters next, and that probability. */
public record Heading(int zone, float probability) {
  public static final Heading NONE = new Heading(MovementTracker.NO_ZONE, 0);
}
