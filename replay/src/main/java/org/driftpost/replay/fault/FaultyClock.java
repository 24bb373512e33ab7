package org.driftpost.replay.fault;

import org.driftpost.core.platform.Clock;

/** A device's clocks. The wall clock can jump and drift; a reboot resets the monotonic one. */
final class FaultyClock implements Clock {
  /** How long a lead must last before a node may believe it. */
  private static final long CONFIRMATION_MILLIS = 72 * SimulationContext.HOUR_MILLIS;

  private final SimulationContext context;
  private long bootMillis = SimulationContext.START_MILLIS;
  private long offsetMillis;
  private long driftStartMillis;
  private double driftRate;
  private long aheadMillis;
  private long maxWallMillis;

  FaultyClock(SimulationContext context) {
    this.context = context;
  }

  void reboot() {
    bootMillis = context.nowMillis;
  }

  /** Sets the wall clock's error, which then grows by {@code driftRate} of the elapsed time. */
  void setError(long offsetMillis, double driftRate) {
    long previousWallMillis = getWallMillis();
    maxWallMillis = Math.max(maxWallMillis, previousWallMillis);
    aheadMillis +=
        previousWallMillis > context.nowMillis ? context.nowMillis - driftStartMillis : 0;
    this.offsetMillis = offsetMillis;
    this.driftRate = driftRate;
    driftStartMillis = context.nowMillis;
  }

  /** Returns whether a lead reached {@code seconds}, and lasted long enough to be confirmed. */
  boolean mayHaveConfirmed(long seconds) {
    return aheadMillis >= CONFIRMATION_MILLIS && maxWallMillis / 1000 >= seconds;
  }

  @Override
  public long getWallMillis() {
    long driftMillis = (long) ((context.nowMillis - driftStartMillis) * driftRate);
    return context.nowMillis + offsetMillis + driftMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return context.nowMillis - bootMillis;
  }
}
