package org.driftpost.operator.plan;

/**
 * The zones in which a relay has been.
 *
 * @param previousZone its zone in the previous network file
 * @param retiredZone its zone before a merge, whose ID a split revives
 */
record ZoneHistory(int previousZone, int retiredZone) {
  static final int NONE = -1;
  static final ZoneHistory NEW_RELAY = new ZoneHistory(NONE, NONE);
}
