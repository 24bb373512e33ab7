package org.driftpost.operator.plan;

/**
 * The zones in which a relay has been.
 *
 * @param previousZone its zone in the previous network file
 * @param retiredZone its zone before a merge, whose ID a split revives
 */
public record ZoneHistory(int previousZone, int retiredZone) {
  public static final int NONE = -1;
  public static final ZoneHistory NEW_RELAY = new ZoneHistory(NONE, NONE);
}
