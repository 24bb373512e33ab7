package org.driftpost.replay.scenario;

/** A scenario starts at midnight, and a night passes at 03:00. */
public final class Nights {
  private static final int DAY_SECONDS = 86_400;
  private static final int NIGHT_SECONDS = 3 * 3_600;

  private Nights() {}

  /** Returns how many nights have passed at {@code timeSeconds}, which is the index of the next. */
  public static int countUntil(int timeSeconds) {
    return (timeSeconds + DAY_SECONDS - NIGHT_SECONDS) / DAY_SECONDS;
  }
}
