package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * What each handshake message says about its sender.
 *
 * @param instance see {@link RestoreState}
 * @param lastSequence the number of the latest message that it wrote in {@code stream}
 */
public record DeviceStatus(int instance, long restoreSeconds, long stream, int lastSequence) {
  static final int ENCODED_BYTES = 4 + 4 + 8 + 4;

  /** Release 0.1.0 sent no status, and its pending handshakes are repeated as they were. */
  public static DeviceStatus decode(ByteBuffer input) {
    if (input.remaining() < ENCODED_BYTES) {
      return new DeviceStatus(0, 0, 0, 0);
    }
    return new DeviceStatus(
        input.getInt(),
        Fields.getSeconds(input),
        input.getLong(),
        input.getInt() & Packet.MAX_SEQUENCE);
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putInt(instance)
        .putInt((int) restoreSeconds)
        .putLong(stream)
        .putInt(lastSequence)
        .array();
  }
}
