package org.driftpost.core.channel.wire;

/**
 * The order of a team's messages, which is the same on each node. A position is a hybrid logical
 * clock: the time of writing, or just after the latest message that the writer had. An order key is
 * the position above the top bits of the writer's device ID.
 */
public final class TeamOrder {
  private static final int SUBSECOND_BITS = 8;
  private static final int WRITER_BITS = 12;

  private TeamOrder() {}

  /** Returns the key of a new message, after {@code latestKey}. */
  public static long selectKey(long latestKey, long nowSeconds, long writerId) {
    return computeKey(nowSeconds, Math.max(0, computeOffset(latestKey, nowSeconds) + 1), writerId);
  }

  /** Returns a key above those of the messages dated up to {@code seconds} by their time alone. */
  public static long getKeyAfter(long seconds) {
    return (seconds + 1) << (SUBSECOND_BITS + WRITER_BITS);
  }

  /** A writer can move the team's clock ahead only as far as it can date a message. */
  public static long computeKey(long writtenSeconds, int offset, long writerId) {
    long position =
        (writtenSeconds << SUBSECOND_BITS)
            + Math.min(offset, Epochs.MAX_FUTURE_SECONDS << SUBSECOND_BITS);
    return position << WRITER_BITS | writerId >>> (Long.SIZE - WRITER_BITS);
  }

  /** Returns whether {@link #computeKey} can give the position of {@code orderKey}. */
  public static boolean canEncode(long orderKey, long writtenSeconds) {
    return orderKey >>> WRITER_BITS
        <= (writtenSeconds + Epochs.MAX_FUTURE_SECONDS) << SUBSECOND_BITS;
  }

  /** Returns whether two writers wrote in the same second, so that neither was the earlier. */
  public static boolean isConcurrent(long firstKey, long secondKey) {
    long difference = firstKey ^ secondKey;
    return difference >>> (SUBSECOND_BITS + WRITER_BITS) == 0
        && (difference & ((1 << WRITER_BITS) - 1)) != 0;
  }

  /** Returns the position of {@code orderKey} relative to a time; 0 if it is out of range. */
  public static int computeOffset(long orderKey, long writtenSeconds) {
    long offset = (orderKey >>> WRITER_BITS) - (writtenSeconds << SUBSECOND_BITS);
    return Math.abs(offset) < Integer.MAX_VALUE ? (int) offset : 0;
  }
}
