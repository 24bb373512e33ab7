package org.driftpost.android.background;

/** Turns the motion sensor's single events into periods of movement. */
final class MotionDetector {
  /** The sensor would otherwise wake a walker's phone every few seconds. */
  private static final long REARM_DELAY_MILLIS = 30_000;

  /** A period ends this long after its last event. */
  private static final long REST_DELAY_MILLIS = 90_000;

  private final PositionSensors sensors;
  private boolean sensorMissing;
  private boolean moving;
  private long startMillis;
  private long rearmMillis = Long.MIN_VALUE;
  private long restMillis = Long.MAX_VALUE;

  MotionDetector(PositionSensors sensors) {
    this.sensors = sensors;
  }

  /** Returns whether the phone may have moved since the last call. */
  boolean poll(long nowMillis) {
    boolean fired = sensors.pollMotion();
    if (fired) {
      startMillis = moving ? startMillis : nowMillis;
      moving = true;
      rearmMillis = nowMillis + REARM_DELAY_MILLIS;
      restMillis = Long.MAX_VALUE;
    } else if (rearmMillis <= nowMillis) {
      rearmMillis = Long.MAX_VALUE;
      sensorMissing = !sensors.watchMotion();
      restMillis = moving ? nowMillis + REST_DELAY_MILLIS - REARM_DELAY_MILLIS : Long.MAX_VALUE;
    } else if (restMillis <= nowMillis) {
      restMillis = Long.MAX_VALUE;
      moving = false;
    }
    return fired || sensorMissing;
  }

  long getDeadlineMillis() {
    return Math.min(rearmMillis, restMillis);
  }

  /**
   * Returns the travel between the last event, at {@code eventMillis}, and a poll that is about to
   * find the next event or the period's end. A late poll does not extend a period that has ended.
   */
  long getTravelMillis(long eventMillis, long nowMillis) {
    if (!isTravelling(eventMillis)) {
      return 0;
    }
    long elapsedMillis = nowMillis - eventMillis;
    return restMillis <= nowMillis ? Math.min(elapsedMillis, REST_DELAY_MILLIS) : elapsedMillis;
  }

  boolean hasSensor() {
    return !sensorMissing;
  }

  /** A phone without the sensor always counts as moving. */
  boolean isMoving() {
    return moving || sensorMissing;
  }

  /** Starts as late as {@link #isMoving} ends, so a few steps indoors add no moving time. */
  boolean isTravelling(long nowMillis) {
    return sensorMissing || (moving && nowMillis - startMillis >= REST_DELAY_MILLIS);
  }
}
