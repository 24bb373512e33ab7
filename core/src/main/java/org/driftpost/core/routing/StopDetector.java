package org.driftpost.core.routing;

import org.driftpost.core.model.Position;
import org.driftpost.core.platform.Clock;
import org.jspecify.annotations.Nullable;

/** Distinguishes a stop from a passage through a zone. Its state is not stored. */
final class StopDetector {
  private static final int RADIUS_METRES = 500;

  /** Longer than a bus usually halts. */
  private static final long MIN_STOP_MILLIS = 30 * 60_000;

  private final Clock clock;
  private @Nullable Position origin;
  private long startMillis;

  StopDetector(Clock clock) {
    this.clock = clock;
  }

  void recordFix(Position fix) {
    if (origin == null || origin.getDistanceMetres(fix) > RADIUS_METRES) {
      origin = fix;
      startMillis = clock.getMonotonicMillis();
    }
  }

  boolean isStopped() {
    return origin != null && clock.getMonotonicMillis() - startMillis >= MIN_STOP_MILLIS;
  }
}
