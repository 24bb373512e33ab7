package org.driftpost.replay.scenario;

/** A scenario starts at midnight, and a night passes at 03:00. */
public final class Nights {
  private static final int DAY_SECONDS = 86_400;
  private static final int NIGHT_SECONDS = 3 * 3_600;

  private static final int DUSK_SECONDS = 18 * 3_600;
  private static final int DAWN_SECONDS = 7 * 3_600;

  private Nights() {}

  /** Returns the index of the night from 18:00 to 07:00 that has {@code timeSeconds}, or -1. */
  public static int findIndex(int timeSeconds) {
    int secondOfDay = timeSeconds % DAY_SECONDS;
    int day = timeSeconds / DAY_SECONDS;
    return secondOfDay < DAWN_SECONDS ? day : secondOfDay >= DUSK_SECONDS ? day + 1 : -1;
  }

  /** Returns how many nights have passed at {@code timeSeconds}, which is the index of the next. */
  public static int countUntil(int timeSeconds) {
    return (timeSeconds + DAY_SECONDS - NIGHT_SECONDS) / DAY_SECONDS;
  }
}
