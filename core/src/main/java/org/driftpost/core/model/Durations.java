package org.driftpost.core.model;

/** The lengths of an hour and a day. */
public final class Durations {
  public static final int HOUR_SECONDS = 3600;
  public static final int DAY_SECONDS = 24 * HOUR_SECONDS;

  private Durations() {}
}
