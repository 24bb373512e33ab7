package org.driftpost.core.channel.upgrade;

/** What the inbox and outbox records of releases 0.1.0 to 0.4.0 share. */
sealed interface OldMessage permits OldInboxEntry, OldOutboxEntry {
  /** Set unless release 0.1.0 stored the message, which numbered each list by itself. */
  int SHARED_NUMBERING = 128;

  int recordId();

  /** The record's state word: the cursor number less 1, above 8 flags. */
  long state();

  /** The text stays on disk, at this offset of the record's body. */
  int textOffset();

  /** When this node sent or received the message. */
  long getStoredSeconds();

  default boolean hasAnyFlag(int flags) {
    return (state() & flags) != 0;
  }

  default long getListNumber() {
    return (state() >>> Byte.SIZE) + 1;
  }

  /** Orders the sent and the received messages. Those of release 0.1.0 precede all others. */
  default long getPosition() {
    return hasAnyFlag(SHARED_NUMBERING) ? getListNumber() : getStoredSeconds() - (1L << 40);
  }
}
