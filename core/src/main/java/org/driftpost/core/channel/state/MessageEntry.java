package org.driftpost.core.channel.state;

import org.driftpost.core.channel.wire.Origin;
import org.jspecify.annotations.Nullable;

/** The in-memory part of an inbox or outbox record. Texts stay on disk. */
public abstract class MessageEntry {
  /** Set unless release 0.1.0 stored the message, which numbered each list by itself. */
  public static final int SHARED_NUMBERING = 128;

  private static final int FLAG_BITS = 8;

  /** Puts the messages of release 0.1.0, which only their times order, before all others. */
  private static final long UNNUMBERED_POSITION = -(1L << 40);

  public Channel channel;
  public long messageId;

  /** The record's state word: the list number less 1, above the flags. */
  public long state;

  /** Negative before the record is stored, and after its removal. */
  public int recordId = -1;

  /** Unsigned, as in the record. */
  public long createdSeconds;

  public long expirySeconds;

  /** Set on a resend. */
  public @Nullable Origin origin;

  MessageEntry(Channel channel) {
    this.channel = channel;
  }

  /** Once false for an entry in a {@link MessageIndex}, it stays false. */
  public abstract boolean isListed();

  /** Returns the contact or the team under which the message is shown. */
  public Channel getConversation() {
    return channel;
  }

  /** Returns when this node sent or received the message. */
  public abstract long getStoredSeconds();

  /** Returns the ID of the message's first send. */
  public final long getFirstId() {
    return origin == null ? messageId : origin.messageId();
  }

  /** Returns the time of the first send, unless a clock that was ahead has dated it later. */
  public final long getWrittenSeconds() {
    return origin == null ? createdSeconds : Math.min(createdSeconds, origin.createdSeconds());
  }

  /** Returns what orders the sent and the received messages of a conversation. */
  public long getPosition() {
    return hasAnyFlag(SHARED_NUMBERING)
        ? getListNumber()
        : UNNUMBERED_POSITION + getStoredSeconds();
  }

  /** Returns the public sequence number, which orders the entries of the inbox and the outbox. */
  public final long getListNumber() {
    return (state >>> FLAG_BITS) + 1;
  }

  public final void setListNumber(long number) {
    state = (number - 1) << FLAG_BITS | (state & ((1 << FLAG_BITS) - 1)) | SHARED_NUMBERING;
  }

  public final boolean hasAnyFlag(int flags) {
    return (state & flags) != 0;
  }

  /** Stages a change of flags. */
  public final void changeFlags(ChannelStore store, int setFlags, int clearedFlags) {
    state = (state | setFlags) & ~clearedFlags;
    store.records.setState(recordId, state);
  }

  public final void setLifetime(long newCreatedSeconds, long newExpirySeconds) {
    createdSeconds = newCreatedSeconds;
    expirySeconds = newExpirySeconds;
  }

  public final void setMessageId(long id) {
    messageId = id;
  }

  /** Call it before the entry has a record. */
  public final void addInitialFlags(int flags) {
    state |= flags;
  }
}
