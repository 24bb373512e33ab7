package org.driftpost.core.channel;

/** The in-memory part of an inbox or outbox record. Texts stay on disk. */
abstract class MessageEntry {
  /** Set unless release 0.1.0 stored the message, which numbered each list by itself. */
  static final int SHARED_NUMBERING = 128;

  private static final int FLAG_BITS = 8;

  final Channel channel;
  long messageId;

  /** The record's state word: the list number less 1, above the flags. */
  long state;

  /** Negative before the record is stored, and after its removal. */
  int recordId = -1;

  /** Unsigned, as in the record. */
  private int createdSeconds;

  private int expirySeconds;

  MessageEntry(Channel channel) {
    this.channel = channel;
  }

  /** Once false for an entry in a {@link MessageIndex}, it stays false. */
  abstract boolean isListed();

  /** Returns the contact or the team under which the message is shown. */
  Channel getConversation() {
    return channel;
  }

  /** Returns when this node sent or received the message. */
  abstract long getStoredSeconds();

  /** Returns the public sequence number, which orders the entries of the inbox and the outbox. */
  final long getListNumber() {
    return (state >>> FLAG_BITS) + 1;
  }

  final void setListNumber(long number) {
    state = (number - 1) << FLAG_BITS | (state & ((1 << FLAG_BITS) - 1)) | SHARED_NUMBERING;
  }

  final boolean hasAnyFlag(int flags) {
    return (state & flags) != 0;
  }

  /** Stages a change of flags. */
  final void changeFlags(ChannelStore store, int setFlags, int clearedFlags) {
    state = (state | setFlags) & ~clearedFlags;
    store.records.setState(recordId, state);
  }

  final long getCreatedSeconds() {
    return Integer.toUnsignedLong(createdSeconds);
  }

  final long getExpirySeconds() {
    return Integer.toUnsignedLong(expirySeconds);
  }

  final void setLifetime(long newCreatedSeconds, long newExpirySeconds) {
    createdSeconds = (int) newCreatedSeconds;
    expirySeconds = (int) newExpirySeconds;
  }
}
