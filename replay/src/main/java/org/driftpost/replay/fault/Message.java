package org.driftpost.replay.fault;

import org.jspecify.annotations.Nullable;

/** One call of {@code send}, and what became of it. */
final class Message {
  /** A sender dates a message back that is further ahead of its corrected clock. */
  private static final int MAX_LEAD_SECONDS = 45 * 3600;

  final Device sender;
  final Device recipient;

  /** Unique within a run. */
  final String text;

  final int ttlSeconds;

  /** By the sender's wall clock. */
  final long createdSeconds;

  /** The true time of the send. */
  private final long sentMillis;

  private final int clockStepCount;

  /** The expiry that its recipient shows, or 0. */
  private long receivedExpirySeconds;

  /** Set if a later send, which frees the outbox's space, began after this message's expiry. */
  boolean expiredBeforeLaterSend;

  /** 0 until the send returns or the message arrives. */
  long id;

  /**
   * The incarnation of a damaged sender at the send. It changes when that node finds the damage.
   */
  long senderIncarnation;

  boolean acknowledged;
  @Nullable String refusal;
  boolean delivered;

  boolean handedOut;

  /** Set if the sender's disk lost data after the send, which voids P1 for this message. */
  boolean senderLostData;

  /** Set if a call of {@code receive} was interrupted, which may have consumed this message. */
  boolean receiveInterrupted;

  /** Set if, at the latest restart that listed it, {@code receive} would not have returned it. */
  boolean consumedByInterruptedReceive;

  /** Set if the recipient's disk lost data, which may have included this message. */
  boolean recipientLostData;

  /** Set if it was in the recipient's inbox at that loss, or that disk is damaged. */
  boolean lostAfterDelivery;

  /** Set if the sender lost any data after the send, also if it kept this message. */
  boolean precedesSenderLoss;

  boolean wasQueuedInRestoredBackup;

  /** Set if the recipient's latest record of it is a possible duplicate. */
  boolean possibleDuplicate;

  /** Set if the recipient has handed it out since it last lost data. */
  boolean handedOutByPresentDisk;

  /** The recipient's incarnation when it last handed the message out. */
  long handoutIncarnation;

  Message(Device sender, Device recipient, String text, int ttlSeconds) {
    this.sender = sender;
    this.recipient = recipient;
    this.text = text;
    this.ttlSeconds = ttlSeconds;
    createdSeconds = sender.clock.getWallMillis() / 1000;
    sentMillis = sender.context.nowMillis;
    clockStepCount = sender.clock.getStepCount();
    if (recipient.damaged) {
      recordRecipientLoss();
    }
  }

  void recordRecipientLoss() {
    recipientLostData = true;
    handedOutByPresentDisk = false;
    // A node finds damage, and finishes a restore under a clock that it does not trust, later.
    lostAfterDelivery |= delivered || recipient.damaged || recipient.clock.getWallMillis() <= 0;
  }

  /**
   * A clock that is ahead dates the expiry later than the true end of the TTL. The message has
   * expired only if both have passed, so a jump of the clock alone justifies no removal.
   */
  void recordLaterSend() {
    expiredBeforeLaterSend |=
        sender.clock.getWallMillis() / 1000 >= getExpirySeconds()
            && sender.context.nowMillis / 1000 >= sentMillis / 1000 + ttlSeconds;
  }

  /** A node can find damage long after it has occurred. */
  boolean mayPrecedeSenderLoss() {
    return precedesSenderLoss || sender.damaged;
  }

  /** Returns whether it was queued in a restored backup, or precedes the finding of damage. */
  boolean mayAwaitResend() {
    return wasQueuedInRestoredBackup
        || (sender.damaged && sender.readIncarnation() != senderIncarnation);
  }

  /** Returns the time from which the recipient neither delivers the message nor hands it out. */
  long getDeadlineSeconds() {
    long expirySeconds =
        receivedExpirySeconds == 0 ? createdSeconds + ttlSeconds : receivedExpirySeconds;
    return expirySeconds - Math.min(15 * 60, ttlSeconds / 10);
  }

  /**
   * Returns the time until which it must live. Only a message from a clock that was ahead may end
   * before its first expiry, and then a whole TTL after the correction, unless its TTL had passed
   * before that.
   */
  long getExpirySeconds() {
    if (receivedExpirySeconds != 0) {
      return receivedExpirySeconds;
    }
    long sentSeconds = sentMillis / 1000;
    long dateSeconds = createdSeconds > sentSeconds ? getEarliestDateSeconds() : createdSeconds;
    boolean hadExpired = dateSeconds < createdSeconds && sentSeconds + ttlSeconds <= dateSeconds;
    return (hadExpired ? sentSeconds : dateSeconds) + ttlSeconds;
  }

  /** Returns false if the sender cannot have stated {@code expirySeconds}. */
  boolean recordReceivedExpiry(long expirySeconds) {
    receivedExpirySeconds = expirySeconds;
    return expirySeconds >= getEarliestDateSeconds() + ttlSeconds
        && expirySeconds <= createdSeconds + ttlSeconds;
  }

  private long getEarliestDateSeconds() {
    long seconds = sender.clock.findEarliestStepSeconds(clockStepCount);
    return seconds < createdSeconds - MAX_LEAD_SECONDS ? seconds : createdSeconds;
  }

  @Override
  public String toString() {
    return "message %s from %s to %s".formatted(text.split(" ", 2)[0], sender, recipient);
  }
}
