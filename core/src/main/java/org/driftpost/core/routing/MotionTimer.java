package org.driftpost.core.routing;

import org.driftpost.core.platform.Clock;

/**
 * Adds up the time for which the phone has moved since its last fix. Until the host reports the
 * state of a motion sensor, the phone is taken to move all the time.
 */
final class MotionTimer {
  /** Motion that ends within this time, as inside a house, does not count. */
  private static final long MIN_MOTION_MILLIS = 2 * 60_000;

  private final Clock clock;
  private boolean moving = true;
  private long motionStartMillis;
  private long movedMillis;

  MotionTimer(Clock clock) {
    this.clock = clock;
    reset(0);
  }

  void reset(long newMovedMillis) {
    movedMillis = newMovedMillis;
    motionStartMillis = clock.getMonotonicMillis();
  }

  boolean isMoving() {
    return moving;
  }

  void setMoving(boolean newMoving) {
    if (newMoving != moving) {
      reset(getMovedMillis());
      moving = newMoving;
    }
  }

  long getMovedMillis() {
    long motionMillis = moving ? clock.getMonotonicMillis() - motionStartMillis : 0;
    return movedMillis + (motionMillis > MIN_MOTION_MILLIS ? motionMillis : 0);
  }
}
