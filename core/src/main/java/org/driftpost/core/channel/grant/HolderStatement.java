package org.driftpost.core.channel.grant;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The notice in which a phone tells its office with which code it is enrolled.
 *
 * @param sequence orders the statements of one incarnation to one office
 * @param holderNumber -1 if it no longer has a village's code
 */
record HolderStatement(int sequence, int holderNumber) {
  static final int CODE = 32;

  private static final int ENCODED_BYTES = 1 + 2 * Integer.BYTES;

  static @Nullable HolderStatement decode(byte[] notice) {
    ByteBuffer input = ByteBuffer.wrap(notice, 1, notice.length - 1);
    return notice.length < ENCODED_BYTES
        ? null
        : new HolderStatement(input.getInt(), input.getInt());
  }

  byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put((byte) CODE)
        .putInt(sequence)
        .putInt(holderNumber)
        .array();
  }
}
