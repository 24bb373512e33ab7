package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * Marks a message on a device's channel as one to a group.
 *
 * @param bindHash identifies the group, and the membership under which the message is sent
 * @param digest of the sender's facts of the team; 0 for a list
 * @param positionOffset the message's position in a team, less that of its time of writing
 */
public record GroupOption(long bindHash, int digest, int positionOffset) {
  static final int ENCODED_BYTES = 8 + 4 + 4;

  void encode(ByteBuffer output) {
    output.putLong(bindHash).putInt(digest).putInt(positionOffset);
  }

  static GroupOption decode(ByteBuffer input) {
    return new GroupOption(input.getLong(), input.getInt(), input.getInt());
  }
}
