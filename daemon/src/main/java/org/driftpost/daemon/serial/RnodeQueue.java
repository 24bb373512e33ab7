package org.driftpost.daemon.serial;

/**
 * An upper bound on the bytes in an RNode's transmit queue. The firmware's READY promises one free
 * byte, and an overflow drops one frame and corrupts the next.
 *
 * <p>The firmware transmits its whole queue at once, and then reports its airtime. So a rise
 * between two reports proves that the frames written before the first of them have left.
 */
final class RnodeQueue {
  static final int CAPACITY_BYTES = 6144;

  /** Beyond this, frames are spaced out, so that a report that was missed cannot block for good. */
  private static final int THROTTLE_BYTES = CAPACITY_BYTES / 2;

  private static final long FIRST_THROTTLE_MILLIS = 250;
  private static final long MAX_THROTTLE_MILLIS = 60_000;

  private int queuedBytes;
  private int bytesSinceReport;

  /** Negative until the first report. Firmware that sends none is left to READY alone. */
  private int reportedAirtime = -1;

  private long throttleMillis = FIRST_THROTTLE_MILLIS;
  private long nextFrameMillis = Long.MIN_VALUE;

  /** Returns the time from which a frame of the MTU may be written. */
  long getReadyMillis() {
    return queuedBytes + RadioSettings.MTU_BYTES < CAPACITY_BYTES
        ? nextFrameMillis
        : Long.MAX_VALUE;
  }

  void addFrame(int length, long nowMillis) {
    if (reportedAirtime < 0) {
      return;
    }
    queuedBytes += length;
    bytesSinceReport += length;
    if (queuedBytes > THROTTLE_BYTES) {
      nextFrameMillis = nowMillis + throttleMillis;
      throttleMillis = Math.min(2 * throttleMillis, MAX_THROTTLE_MILLIS);
    }
  }

  /** Handles the short-term airtime of a channel report. */
  void handleAirtimeReport(int airtime) {
    if (reportedAirtime >= 0 && airtime > reportedAirtime) {
      queuedBytes = bytesSinceReport;
      throttleMillis = FIRST_THROTTLE_MILLIS;
      nextFrameMillis = Long.MIN_VALUE;
    }
    reportedAirtime = airtime;
    bytesSinceReport = 0;
  }
}
