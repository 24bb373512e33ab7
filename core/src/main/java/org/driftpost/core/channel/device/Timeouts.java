package org.driftpost.core.channel.device;

import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.model.Durations;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;

/** Estimates how long a channel's packets and their replies take, and draws privacy delays. */
public record Timeouts(
    AddressingPolicy policy, NodeClock clock, RandomSource random, ZoneResolver zones) {
  /** No timer is longer. */
  public static final int MAX_TIMER_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  /** The mean delay of a receipt that travels alone, in privacy delays. Longer ones batch more. */
  public static final double RECEIPT_DELAY_FACTOR = 2;

  // The one-way delays assumed before the first envelope of a contact arrives.
  private static final int LOCAL_DELAY_SECONDS = 6 * Durations.HOUR_SECONDS;
  private static final int REMOTE_DELAY_SECONDS = 18 * Durations.HOUR_SECONDS;

  // In round trips. A needless re-send of a message costs far more airtime than a control packet.
  private static final double REPLY_TIMEOUT_FACTOR = 1.5;
  private static final double RECEIPT_TIMEOUT_FACTOR = 2.5;

  /** Returns a time between {@code minimum} and {@code maximum} privacy delays from now. */
  public long drawDelayedSeconds(double minimum, double maximum) {
    return getDelayedSeconds(minimum + (maximum - minimum) * random.nextDouble());
  }

  /** Returns the time that is {@code factor} privacy delays from now. */
  public long getDelayedSeconds(double factor) {
    return clock.getNowSeconds() + (long) (factor * policy.privacyDelaySeconds());
  }

  /** Returns the expected one-way delay, on the assumption that both directions are alike. */
  public long getDelaySeconds(Channel channel) {
    if (channel.getDelaySeconds() != 0) {
      return channel.getDelaySeconds();
    }
    return zones.hasSameHome(channel) ? LOCAL_DELAY_SECONDS : REMOTE_DELAY_SECONDS;
  }

  /** Returns how long the reply to a handshake or a zone update may take. */
  public long getReplyTimeoutSeconds(Channel channel) {
    return getTimeoutSeconds(channel, REPLY_TIMEOUT_FACTOR);
  }

  private long getTimeoutSeconds(Channel channel, double roundTripCount) {
    double receiptDelaySeconds = RECEIPT_DELAY_FACTOR * policy.privacyDelaySeconds();
    double roundTripSeconds = 2 * getDelaySeconds(channel) + receiptDelaySeconds;
    return (long) (roundTripSeconds * roundTripCount) + Durations.HOUR_SECONDS;
  }

  /**
   * Returns when to re-send for a missing receipt: never, if it would arrive after {@code
   * endSeconds}.
   */
  public long getOverdueSeconds(
      Channel recipient, long sealedSeconds, int timeoutCount, long endSeconds) {
    if (!policy.sendsReceipts() || timeoutCount >= policy.maxResendCount()) {
      return Epochs.NEVER;
    }
    long dueSeconds =
        sealedSeconds + (getTimeoutSeconds(recipient, RECEIPT_TIMEOUT_FACTOR) << timeoutCount);
    long arrivalSeconds = Math.max(dueSeconds, clock.getNowSeconds()) + getDelaySeconds(recipient);
    return arrivalSeconds < endSeconds ? dueSeconds : Epochs.NEVER;
  }
}
