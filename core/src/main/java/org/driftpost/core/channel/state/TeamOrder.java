package org.driftpost.core.channel.state;

import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.GroupOption;

/**
 * The order of a team's messages, which is the same on each node. A position is a hybrid logical
 * clock: the time of writing, or just after the latest message that the writer had. An order key is
 * the position above a hash of the writer's static key.
 */
public final class TeamOrder {
  private static final int SUBSECOND_BITS = 8;
  private static final int WRITER_BITS = 12;

  private TeamOrder() {}

  /** Returns the key of a new message, after {@code latestKey}. */
  public static long selectKey(long latestKey, long nowSeconds, byte[] writerKey) {
    return computeKey(nowSeconds, Math.max(0, computeOffset(latestKey, nowSeconds) + 1), writerKey);
  }

  /** Returns a key above those of the messages dated up to {@code seconds} by their time alone. */
  public static long getKeyAfter(long seconds) {
    return (seconds + 1) << (SUBSECOND_BITS + WRITER_BITS);
  }

  /** A writer can move the team's clock ahead only as far as it can date a message. */
  public static long computeKey(long createdSeconds, int offset, byte[] writerKey) {
    long position =
        (createdSeconds << SUBSECOND_BITS)
            + Math.min(offset, Epochs.MAX_FUTURE_SECONDS << SUBSECOND_BITS);
    return position << WRITER_BITS | Fields.hash64(writerKey) >>> (Long.SIZE - WRITER_BITS);
  }

  /** Returns the time of the position in {@code orderKey}, which must not be a Lamport key. */
  public static long getPositionSeconds(long orderKey) {
    return orderKey >>> (SUBSECOND_BITS + WRITER_BITS);
  }

  /** Returns whether two writers wrote in the same second, so that neither was the earlier. */
  public static boolean isConcurrent(long firstKey, long secondKey) {
    long difference = firstKey ^ secondKey;
    return difference >>> (SUBSECOND_BITS + WRITER_BITS) == 0
        && (difference & ((1 << WRITER_BITS) - 1)) != 0;
  }

  /** Returns whether release 0.2.0 stored the key, which then holds a counter and no time. */
  public static boolean isLamportKey(long orderKey) {
    return orderKey < 1L << (Integer.SIZE + Short.SIZE);
  }

  /** Returns the offset that separates the messages of one second by their 0.2.0 counter. */
  public static int getLamportOffset(long lamportKey) {
    return GroupOption.computeLamportOffset(lamportKey >>> Short.SIZE);
  }

  /** Returns whether a key may be for the same message as {@code lamportKey} from that second. */
  public static boolean matchesLamportKey(long orderKey, long lamportKey) {
    long offset = (orderKey >>> WRITER_BITS) & ((1 << SUBSECOND_BITS) - 1);
    // Release 0.3.0 gives them all the offset 0.
    return offset == 0 || offset == getLamportOffset(lamportKey);
  }

  /** Returns the position of {@code orderKey} relative to a time; 0 if it is out of range. */
  public static int computeOffset(long orderKey, long createdSeconds) {
    long offset = (orderKey >>> WRITER_BITS) - (createdSeconds << SUBSECOND_BITS);
    return Math.abs(offset) < Integer.MAX_VALUE ? (int) offset : 0;
  }
}
