package org.driftpost.daemon.bridge;

import java.util.concurrent.TimeUnit;

/** When a later message may be tried while one is failing. Not thread-safe. */
final class ProbeSchedule {
  /** How long a message must fail before the first probe. */
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * The interval between probes, as a multiple of a failed request's duration. A far end that was
   * paused processes the requests that have timed out, so it must get few probes.
   */
  private static final int INTERVAL_FACTOR = 10;

  private long nextProbeNanos;
  private long failedRequestNanos;

  ProbeSchedule(long startNanos) {
    nextProbeNanos = startNanos + MIN_DELAY_NANOS;
  }

  boolean isProbeDue(long nowNanos) {
    return nowNanos - nextProbeNanos >= 0;
  }

  void recordFailure(long requestNanos) {
    failedRequestNanos = requestNanos;
  }

  void recordProbe(long nowNanos) {
    nextProbeNanos = nowNanos + INTERVAL_FACTOR * failedRequestNanos;
  }
}
