package org.driftpost.replay.fault;

import org.driftpost.core.platform.Clock;

/** A device's clocks. The wall clock can jump and drift; a reboot resets the monotonic one. */
final class FaultyClock implements Clock {
  private static final long SMALL_ERROR_MILLIS = 600_000;

  /** How long a lead must last before a node may believe it. */
  private static final long PROBATION_MILLIS = 72 * World.HOUR_MILLIS;

  private final World world;
  private long bootMillis = World.START_MILLIS;
  private long offsetMillis;
  private long driftStartMillis;
  private double driftRate;
  private long aheadMillis;
  private long maxWallMillis;
  private long setBackMillis = -1;

  FaultyClock(World world) {
    this.world = world;
  }

  void reboot() {
    bootMillis = world.nowMillis;
  }

  /** Sets the wall clock's error, which then grows by {@code driftRate} of the elapsed time. */
  void setError(long offsetMillis, double driftRate) {
    long previousWallMillis = getWallMillis();
    maxWallMillis = Math.max(maxWallMillis, previousWallMillis);
    aheadMillis += previousWallMillis > world.nowMillis ? world.nowMillis - driftStartMillis : 0;
    this.offsetMillis = offsetMillis;
    this.driftRate = driftRate;
    driftStartMillis = world.nowMillis;

    if (getWallMillis() > 0 && getWallMillis() < maxWallMillis) {
      setBackMillis = world.nowMillis;
    }
  }

  /** Returns whether a past lead reached {@code seconds}, and may have lasted its probation. */
  boolean mayHaveConfirmed(long seconds) {
    return aheadMillis >= PROBATION_MILLIS && maxWallMillis / 1000 >= seconds;
  }

  boolean wasSetBackSince(long trueMillis) {
    return setBackMillis >= trueMillis;
  }

  long getTrueMillis() {
    return world.nowMillis;
  }

  boolean isNearlyCorrect() {
    return Math.abs(getWallMillis() - world.nowMillis) <= SMALL_ERROR_MILLIS;
  }

  @Override
  public long getWallMillis() {
    long driftMillis = (long) ((world.nowMillis - driftStartMillis) * driftRate);
    return world.nowMillis + offsetMillis + driftMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return world.nowMillis - bootMillis;
  }
}
