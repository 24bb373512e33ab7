package org.driftpost.core.channel.api;

import org.jspecify.annotations.Nullable;

/**
 * One page of the inbox or the outbox: the {@code maxCount} messages whose sequence numbers are
 * nearest to {@code cursor}, above it if {@code forward} and otherwise below it. The message with
 * the number {@code cursor} is excluded, and need not exist.
 *
 * @param includePossibleDuplicates whether a page of the inbox has them
 */
public record MessageQuery(
    @Nullable String contactName,
    long cursor,
    boolean forward,
    int maxCount,
    boolean includePossibleDuplicates) {
  /** A client that pages forward gets each message at most once, and so no possible duplicate. */
  public MessageQuery(@Nullable String contactName, long cursor, boolean forward, int maxCount) {
    this(contactName, cursor, forward, maxCount, !forward);
  }

  public MessageQuery withPossibleDuplicates() {
    return new MessageQuery(contactName, cursor, forward, maxCount, true);
  }

  public static MessageQuery selectNewest(@Nullable String contactName, int maxCount) {
    return selectBefore(contactName, Long.MAX_VALUE, maxCount);
  }

  public static MessageQuery selectBefore(
      @Nullable String contactName, long sequenceNumber, int maxCount) {
    return new MessageQuery(contactName, sequenceNumber, false, maxCount);
  }

  /** A {@code sequenceNumber} of 0 selects the oldest messages. */
  public static MessageQuery selectAfter(
      @Nullable String contactName, long sequenceNumber, int maxCount) {
    return new MessageQuery(contactName, sequenceNumber, true, maxCount);
  }
}
