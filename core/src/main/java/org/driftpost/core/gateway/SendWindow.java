package org.driftpost.core.gateway;

import org.driftpost.core.platform.Clock;

/**
 * Limits the bytes in flight toward a hub or a gateway that may be full. A refusal starts a pause,
 * after which one packet tests whether there is space again.
 */
final class SendWindow {
  /** Below a hub's share for one sender and recipient, and above a day's copies between them. */
  private static final int MAX_BYTES = 4_000_000;

  private static final long MIN_PAUSE_MILLIS = 5000;
  private static final int MAX_DOUBLING_COUNT = 8;

  private final Clock clock;
  private int inFlightBytes;
  private int limitBytes = MAX_BYTES;
  private int pauseCount;
  private long pauseEndMillis = Long.MIN_VALUE;

  SendWindow(Clock clock) {
    this.clock = clock;
  }

  boolean isOpen() {
    return inFlightBytes < limitBytes && !isPaused();
  }

  /** Returns the end of the current pause, or the maximum. */
  long getDeadlineMillis() {
    return isPaused() ? pauseEndMillis : Long.MAX_VALUE;
  }

  void addBytes(int length) {
    inFlightBytes += length;
  }

  void removeBytes(int length) {
    inFlightBytes -= length;
  }

  void handleAcceptance(int length) {
    if (!isPaused()) {
      pauseCount = 0;
      limitBytes = Math.min(MAX_BYTES, limitBytes + length);
    }
  }

  void handleRefusal() {
    limitBytes = 1;
    if (!isPaused()) {
      long pauseMillis = MIN_PAUSE_MILLIS << Math.min(MAX_DOUBLING_COUNT, pauseCount++);
      pauseEndMillis = clock.getMonotonicMillis() + pauseMillis;
    }
  }

  void endPause() {
    pauseCount = 0;
    pauseEndMillis = Long.MIN_VALUE;
  }

  private boolean isPaused() {
    return clock.getMonotonicMillis() < pauseEndMillis;
  }
}
