package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.time.NodeClock;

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

  /** The wall clock after each {@link #setError}. */
  private final List<Long> stepSeconds = new ArrayList<>();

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
    stepSeconds.add(getWallMillis() / 1000);
  }

  int getStepCount() {
    return stepSeconds.size();
  }

  /** Returns the earliest plausible date to which it was set from step {@code firstIndex} on. */
  long findEarliestStepSeconds(int firstIndex) {
    return stepSeconds.stream()
        .skip(firstIndex)
        .filter(seconds -> seconds >= NodeClock.EARLIEST_SECONDS)
        .reduce(Long.MAX_VALUE, Math::min);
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
