package org.driftpost.core.channel.api;

import org.jspecify.annotations.Nullable;

/**
 * A message in the outbox. Times are Unix seconds.
 *
 * @param sequenceNumber grows in the order of sending, and is the cursor of a {@link MessageQuery}
 * @param queuedReason null unless the state is {@code QUEUED}
 * @param resent whether a later message repeats this one
 * @param recipientCount 1, or the members of a group; the state is {@code DELIVERED} once all have
 *     sent a receipt
 * @param deliveredCount how many of them have
 * @param refusedCount how many present ones have refused it, or have lost it in a restore
 * @param hasLeft false if no copy of this or of an earlier send has left this node
 * @param missedCount the further present members of a group that it was for, but was not sent to
 * @param canResend whether it needs a resend that only a lack of space or an untrusted clock would
 *     prevent
 * @param firstId the ID of the first send, under which the recipient lists the message
 * @param alarm null unless it is one; it is {@code urgent} only within the daily allowance
 * @param acknowledgedCount at how many recipients a person has acknowledged the alarm
 */
public record SentMessage(
    long id,
    String to,
    byte[] text,
    long createdSeconds,
    long expirySeconds,
    State state,
    long sequenceNumber,
    long contactId,
    @Nullable QueuedReason queuedReason,
    boolean resent,
    boolean urgent,
    int recipientCount,
    int deliveredCount,
    int refusedCount,
    boolean hasLeft,
    int missedCount,
    boolean canResend,
    long firstId,
    @Nullable Alarm alarm,
    int acknowledgedCount) {
  /**
   * The state of a message for one contact.
   *
   * @param lost whether it was delivered, and the contact has since restored a backup without it
   * @param acknowledged whether a person there has acknowledged the alarm
   */
  public record Recipient(
      long contactId, String name, State state, boolean lost, boolean acknowledged) {}

  /** What the sender knows about a message. */
  public enum State {
    /** No other device has taken a copy yet. */
    QUEUED,
    SENT,
    /** An authenticated receipt or a vaccine arrived. */
    DELIVERED,
    /** It expired without a receipt, or was queued in a restored backup. It may have arrived. */
    UNCONFIRMED,
    /**
     * The recipient will not deliver it: its inbox overflowed and it cannot exclude a duplicate, or
     * its invitation was used by someone else, or this node was removed from the team.
     */
    REFUSED,
    /** It was withdrawn, or its contact or member was removed, before a copy left. */
    CANCELLED
  }

  /** What a queued message waits for. */
  public enum QueuedReason {
    /** An encounter with a device that takes it. */
    NO_PEER,
    /** A position fix. Without one it leaves only directly, or after half a day. */
    NO_POSITION,
    /** The answer to the contact's invitation. */
    NOT_CONNECTED,
    /** The owner's decision on the contact's {@link Contact.Problem}. */
    CONTACT_BLOCKED,
    CLOCK_UNTRUSTED,
    /** Free space for its envelope. */
    STORE_FULL
  }
}
