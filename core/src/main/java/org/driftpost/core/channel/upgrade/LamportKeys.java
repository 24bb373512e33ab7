package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;

/** The team positions of release 0.2.0: a Lamport clock above 16 bits of the writer. */
final class LamportKeys {
  private LamportKeys() {}

  static long create(int clock) {
    return (long) clock << Short.SIZE;
  }

  /** The positions of later releases hold a time, and exceed all of these. */
  static boolean isLamportKey(long orderKey) {
    return orderKey < 1L << (Integer.SIZE + Short.SIZE);
  }

  /**
   * Each member's copy had an ID of its own, so the author and the members derive a common one. A
   * Lamport clock is unique only for one {@code authorDeviceId}.
   */
  static long computeMessageId(
      OldGroup team, long authorDeviceId, long createdSeconds, long lamportKey) {
    ByteBuffer input = ByteBuffer.allocate(4 * Long.BYTES);
    input.putLong(team.id()).putLong(authorDeviceId);
    input.putLong(createdSeconds).putLong(lamportKey >>> Short.SIZE);
    return Fields.hash64(input.array());
  }
}
