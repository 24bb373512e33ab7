package org.driftpost.core.channel.wire;

import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;

/** Key epochs, which are UTC days, and the time constants of the channel layer. */
public final class Epochs {
  public static final int EPOCH_SECONDS = Durations.DAY_SECONDS;

  /** A due time that is never reached. It is the largest time that a record can hold. */
  public static final long NEVER = 0xffffffffL;

  /** How far ahead of this node's clock a contact's clock may be without delaying delivery. */
  public static final int CLOCK_SKEW_SECONDS = 3 * Durations.HOUR_SECONDS;

  /** A packet that is dated further ahead than this is ignored. */
  public static final int MAX_FUTURE_SECONDS = 2 * EPOCH_SECONDS;

  private Epochs() {}

  public static int getEpoch(long seconds) {
    return (int) (seconds / EPOCH_SECONDS);
  }

  /** Returns the oldest epoch that can have an unexpired envelope at {@code seconds}. */
  public static int getOldestLiveEpoch(long seconds) {
    return getEpoch(seconds - Envelope.MAX_TTL_SECONDS);
  }
}
