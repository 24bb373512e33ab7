package org.driftpost.daemon.host;

import java.util.function.LongSupplier;

/** The time since the boot, which unlike {@link System#nanoTime} includes suspends. */
final class BootClock {
  private static final long SUSPEND_THRESHOLD_MILLIS = 1000;

  private final LongSupplier runningClock;
  private final LongSupplier systemClock;
  private final LongSupplier uptimeClock;
  private long suspendedMillis;
  private long lastSystemOffsetMillis;

  /** Each clock gives milliseconds. Only {@code runningClock} stops during a suspend. */
  BootClock(LongSupplier runningClock, LongSupplier systemClock, LongSupplier uptimeClock) {
    this.runningClock = runningClock;
    this.systemClock = systemClock;
    this.uptimeClock = uptimeClock;
  }

  long getMillis() {
    long runningMillis = runningClock.getAsLong();
    long systemOffsetMillis = systemClock.getAsLong() - runningMillis;
    // A suspend looks like a step of the system clock; only then is the uptime worth reading.
    if (Math.abs(systemOffsetMillis - lastSystemOffsetMillis) <= SUSPEND_THRESHOLD_MILLIS) {
      return runningMillis + suspendedMillis;
    }
    // In this order, a pause of the process between the reads cannot count as a suspend.
    long uptimeMillis = uptimeClock.getAsLong();
    long laterRunningMillis = runningClock.getAsLong();
    suspendedMillis = Math.max(suspendedMillis, uptimeMillis - laterRunningMillis);
    // After such a pause the result is too low, so the next call measures again.
    if (laterRunningMillis - runningMillis <= SUSPEND_THRESHOLD_MILLIS) {
      lastSystemOffsetMillis = systemOffsetMillis;
    }
    return laterRunningMillis + suspendedMillis;
  }
}
