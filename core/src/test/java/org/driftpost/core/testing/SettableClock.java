package org.driftpost.core.testing;

import org.driftpost.core.platform.Clock;

/** A clock that moves only when a test moves it. */
public final class SettableClock implements Clock {
  /** 2027-02-01T00:00:00Z, a time that a node accepts as plausible. */
  public static final long START_MILLIS = 1_801_440_000_000L;

  private long wallMillis;
  private long monotonicMillis;

  public SettableClock() {
    this(START_MILLIS);
  }

  public SettableClock(long wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** Advances the wall clock and the monotonic clock. */
  public void advanceMillis(long millis) {
    wallMillis += millis;
    monotonicMillis += millis;
  }

  public void advanceSeconds(long seconds) {
    advanceMillis(seconds * 1000);
  }

  /** Steps the wall clock only. */
  public void setWallMillis(long wallMillis) {
    this.wallMillis = wallMillis;
  }

  @Override
  public long getWallMillis() {
    return wallMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return monotonicMillis;
  }
}
