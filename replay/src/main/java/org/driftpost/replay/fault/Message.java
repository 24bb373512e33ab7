package org.driftpost.replay.fault;

import org.jspecify.annotations.Nullable;

/** One call of {@code send}, and what became of it. */
final class Message {
  /** How far ahead of the recipient's clock a message may be dated and still be shown. */
  static final int MAX_LEAD_SECONDS = 15 * 60;

  final Device sender;
  final Device recipient;

  /** Unique within a run. */
  final String text;

  final int ttlSeconds;

  /** By the sender's wall clock. */
  final long createdSeconds;

  /** Whether the recipient's latest restore may make it refuse the message. */
  final boolean predatesRestore;

  private final long sentMillis;

  /** 0 until the send returns or the message arrives. */
  long id;

  boolean acknowledged;
  @Nullable String refusal;
  boolean delivered;

  /** Stored by the recipient, but dated too far ahead of its clock to be shown at once. */
  boolean held;

  boolean handedOut;

  /** Set if the sender's disk lost data after the send, which voids P1 for this message. */
  boolean senderLostData;

  /** Set if a call of {@code receive} was interrupted, which may have consumed this message. */
  boolean receiveInterrupted;

  /** Set if the recipient's disk lost data, which may have included this message. */
  boolean recipientLostData;

  /** Set if it was in the recipient's inbox at that loss, or that disk is damaged. */
  boolean lostAfterDelivery;

  /** The least wall clock of the recipient at such a loss. Unknown for damage, so 0. */
  long recipientLossSeconds = Long.MAX_VALUE / 2;

  Message(Device sender, Device recipient, String text, int ttlSeconds) {
    this.sender = sender;
    this.recipient = recipient;
    this.text = text;
    this.ttlSeconds = ttlSeconds;
    createdSeconds = sender.clock.getWallMillis() / 1000;
    if (recipient.damaged) {
      recordRecipientLoss();
    }
    sentMillis = sender.context.nowMillis;
    predatesRestore = createdSeconds - MAX_LEAD_SECONDS <= recipient.restoreSeconds;
  }

  void recordRecipientLoss() {
    recipientLostData = true;
    // A node finds damage, and finishes a restore under a clock that it does not trust, later.
    boolean isTimeKnown = !recipient.damaged && recipient.clock.getWallMillis() > 0;
    lostAfterDelivery |= delivered || held || !isTimeKnown;
    recipientLossSeconds =
        Math.min(recipientLossSeconds, isTimeKnown ? recipient.clock.getWallMillis() / 1000 : 0);
  }

  /** Returns whether P3's limit applies: a clock was set back, and dates it after a data loss. */
  boolean mayBeRepeated() {
    return recipientLostData
        && createdSeconds > recipientLossSeconds + MAX_LEAD_SECONDS
        && (recipient.clock.wasSetBackSince(sentMillis)
            || sender.clock.wasSetBackSince(sentMillis));
  }

  /** Returns the time from which the recipient neither delivers the message nor hands it out. */
  long getDeadlineSeconds() {
    return getExpirySeconds() - Math.min(15 * 60, ttlSeconds / 10);
  }

  long getExpirySeconds() {
    return createdSeconds + ttlSeconds;
  }

  @Override
  public String toString() {
    return "message %s from %s to %s".formatted(text.split(" ", 2)[0], sender, recipient);
  }
}
