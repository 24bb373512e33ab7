package org.driftpost.core.channel;

import org.driftpost.core.envelope.Envelope;

/** Key epochs, which are UTC days, and the time constants of the channel layer. */
final class Epochs {
  static final int HOUR_SECONDS = 3600;
  static final int EPOCH_SECONDS = 24 * HOUR_SECONDS;

  /** A due time that is never reached. It is the largest time that a record can hold. */
  static final long NEVER = 0xffffffffL;

  /** How far ahead of this node's clock a contact's clock may be without delaying delivery. */
  static final int CLOCK_SKEW_SECONDS = 3 * HOUR_SECONDS;

  /** A packet that is dated further ahead than this is ignored. */
  static final int MAX_FUTURE_SECONDS = 2 * EPOCH_SECONDS;

  private Epochs() {}

  static int getEpoch(long seconds) {
    return (int) (seconds / EPOCH_SECONDS);
  }

  /** Returns the oldest epoch that can have an unexpired envelope at {@code seconds}. */
  static int getOldestLiveEpoch(long seconds) {
    return getEpoch(seconds - Envelope.MAX_TTL_SECONDS);
  }
}
