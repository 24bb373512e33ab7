package org.driftpost.operator.plan;

/**
 * The zones in which a relay has been.
 *
 * @param previousZone its zone in the previous network file
 * @param retiredZone its zone before a merge, whose ID a split revives
 * @param zoneUnchanged whether the update changes neither its zone's rows nor the minimum
 */
public record ZoneHistory(int previousZone, int retiredZone, boolean zoneUnchanged) {
  public static final int NONE = -1;
  public static final ZoneHistory NEW_RELAY = new ZoneHistory(NONE, NONE);

  public ZoneHistory(int previousZone, int retiredZone) {
    this(previousZone, retiredZone, false);
  }
}
