package org.driftpost.host.udp;

/** A token bucket that spreads frames, so that a burst does not overflow the peer's buffer. */
final class Pacer {
  private static final int BURST_MILLIS = 20;
  private static final long MICROS_PER_MILLI = 1000;

  private final int bytesPerSecond;
  private long busyUntilMicros = Long.MIN_VALUE / 2;

  Pacer(int bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the monotonic time from which the next frame may be sent. */
  long getReadyMillis() {
    return busyUntilMicros / MICROS_PER_MILLI - BURST_MILLIS;
  }

  void recordFrame(int length, long nowMillis) {
    busyUntilMicros =
        Math.max(busyUntilMicros, nowMillis * MICROS_PER_MILLI)
            + length * 1_000_000L / bytesPerSecond;
  }
}
