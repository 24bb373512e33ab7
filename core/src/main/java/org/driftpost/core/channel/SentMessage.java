package org.driftpost.core.channel;

/** A message in the outbox. Times are Unix seconds. */
public record SentMessage(
    long id, String to, byte[] text, long createdSeconds, long expirySeconds, State state) {
  /** What the sender knows about a message. */
  public enum State {
    /** No other device has taken a copy yet. */
    QUEUED,
    SENT,
    /** An authenticated receipt arrived. */
    DELIVERED,
    /** It expired without a receipt, and may still have arrived. */
    UNCONFIRMED
  }
}
