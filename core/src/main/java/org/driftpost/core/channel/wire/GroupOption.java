package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/**
 * Marks a message on a contact's channel as one to a group.
 *
 * @param digest of the sender's roster; 0 for a list
 * @param positionOffset the message's position in a team, less that of its creation time
 */
public record GroupOption(long groupId, int digest, int positionOffset) {
  static final int OPTION_BYTES = 1 + 8 + 4 + 4;

  /** Returns a nonzero position within one second for a Lamport clock of release 0.2.0. */
  public static int computeLamportOffset(long clock) {
    return 1 + (int) Math.floorMod(clock, 255L);
  }

  void encode(ByteBuffer output) {
    output.putLong(groupId).putInt(digest).putInt(positionOffset);
  }

  /** Release 0.2.0 wrote a team's 4-byte ID and a Lamport clock, and only that ID shows it. */
  static GroupOption decode(ByteBuffer input, IntPredicate isShortTeamId) {
    if (input.remaining() >= Integer.BYTES && isShortTeamId.test(input.getInt(input.position()))) {
      return new GroupOption(input.getInt(), 0, computeLamportOffset(Fields.getVarint(input)));
    }
    return new GroupOption(input.getLong(), input.getInt(), input.getInt());
  }
}
