package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * Marks a message on a contact's channel as one to a group.
 *
 * @param digest of the sender's roster; 0 for a list
 * @param positionOffset the message's position in a team, less that of its creation time
 */
public record GroupOption(long groupId, int digest, int positionOffset) {
  static final int OPTION_BYTES = 1 + 8 + 4 + 4;

  void encode(ByteBuffer output) {
    output.putLong(groupId).putInt(digest).putInt(positionOffset);
  }

  static GroupOption decode(ByteBuffer input) {
    return new GroupOption(input.getLong(), input.getInt(), input.getInt());
  }
}
