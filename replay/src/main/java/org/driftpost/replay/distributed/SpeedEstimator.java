package org.driftpost.replay.distributed;

import java.util.List;

/**
 * Estimates the workers' relative speeds from the cost that each finishes per second of busy time.
 * Thread-safe.
 */
final class SpeedEstimator {
  /** A shorter measurement is mostly noise, so it is continued. */
  private static final long MIN_BUSY_NANOS = 2_000_000_000L;

  /** The weight of a new measurement, in a geometric mean with the estimate before it. */
  private static final double MEASUREMENT_WEIGHT = 0.7;

  private final double[] speeds;
  private final long[] startCosts;
  private final long[] startBusyNanos;

  SpeedEstimator(double[] initialSpeeds) {
    speeds = initialSpeeds.clone();
    startCosts = new long[speeds.length];
    startBusyNanos = new long[speeds.length];
  }

  synchronized double[] getSpeeds() {
    return speeds.clone();
  }

  /** Takes in the work since the last measurement of each worker. */
  synchronized void update(List<Messages.Status> statuses) {
    double[] rates = new double[speeds.length];
    double rateSum = 0;
    double speedSum = 0;
    for (int worker = 0; worker < speeds.length; worker++) {
      long cost = statuses.get(worker).finishedCost() - startCosts[worker];
      long busyNanos = statuses.get(worker).busyNanos() - startBusyNanos[worker];
      if (cost > 0 && busyNanos >= MIN_BUSY_NANOS) {
        rates[worker] = (double) cost / busyNanos;
        startCosts[worker] += cost;
        startBusyNanos[worker] += busyNanos;
        rateSum += rates[worker];
        speedSum += speeds[worker];
      }
    }
    // Encounters get more expensive as stores fill, so only the ratios of the rates count.
    for (int worker = 0; worker < speeds.length; worker++) {
      if (rates[worker] > 0) {
        double speed = rates[worker] * speedSum / rateSum;
        speeds[worker] *= Math.pow(speed / speeds[worker], MEASUREMENT_WEIGHT);
      }
    }
  }
}
