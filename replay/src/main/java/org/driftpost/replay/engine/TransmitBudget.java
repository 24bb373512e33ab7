package org.driftpost.replay.engine;

import org.driftpost.replay.scenario.LinkSettings;

/**
 * A device's duty cycle on one link type: a token bucket that holds one hour's airtime, less that
 * of the beacons. Not thread-safe.
 */
final class TransmitBudget {
  private static final long WINDOW_MICROS = 3_600_000_000L;

  private final double share;

  /** When the bucket is full again. */
  private long refilledMicros;

  TransmitBudget(LinkSettings link) {
    share = link.dutyCycle() - link.computeBeaconShare();
  }

  boolean canSpend(long airtimeMicros, long nowMicros) {
    return refilledMicros + (long) (airtimeMicros / share) <= nowMicros + WINDOW_MICROS;
  }

  void spend(long airtimeMicros, long nowMicros) {
    refilledMicros = Math.max(refilledMicros, nowMicros) + (long) (airtimeMicros / share);
  }
}
