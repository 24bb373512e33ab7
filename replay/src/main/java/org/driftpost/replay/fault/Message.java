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

  Message(Device sender, Device recipient, String text, int ttlSeconds) {
    this.sender = sender;
    this.recipient = recipient;
    this.text = text;
    this.ttlSeconds = ttlSeconds;
    createdSeconds = sender.clock.getWallMillis() / 1000;
    recipientLostData = recipient.damaged;
    sentMillis = sender.context.nowMillis;
    predatesRestore = createdSeconds - MAX_LEAD_SECONDS <= recipient.restoreSeconds;
  }

  /** Returns whether P3's limit applies: clocks tell which messages predate a data loss. */
  boolean mayBeRepeated() {
    return recipientLostData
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
