package org.driftpost.replay.engine;

import org.driftpost.replay.scenario.Nights;

/**
 * Decides when a phone's owner enrolls again: after two nights in a row in another zone. A night
 * counts for a zone if the last encounter before it and the first after it are both there. Not
 * thread-safe.
 */
final class Residence {
  private static final int NIGHTS_TO_ENROLL = 2;
  private static final int NO_ZONE = -1;

  private int enrolledZone = NO_ZONE;
  private int lastZone = NO_ZONE;
  private int lastSeconds;
  private int nightZone = NO_ZONE;
  private int nightCount;

  /** Until this is called, the owner never enrolls again. */
  void startAt(int zone) {
    enrolledZone = zone;
  }

  /** Notes an encounter in {@code zone}, and returns whether the owner now enrolls there. */
  boolean handleVisit(int zone, int timeSeconds) {
    int passedCount = Nights.countUntil(timeSeconds) - Nights.countUntil(lastSeconds);
    if (zone == lastZone && passedCount > 0) {
      nightCount = (zone == nightZone ? nightCount : 0) + passedCount;
      nightZone = zone;
    }
    lastZone = zone;
    lastSeconds = timeSeconds;
    boolean enrolls =
        enrolledZone != NO_ZONE
            && zone != enrolledZone
            && zone == nightZone
            && nightCount >= NIGHTS_TO_ENROLL;
    if (enrolls) {
      enrolledZone = zone;
    }
    return enrolls;
  }
}
