package org.driftpost.host.ble;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** Splits a channel's stream into frames, each of which follows its big-endian 16-bit length. */
final class FrameDecoder {
  static final int MAX_FRAME_BYTES = BleChannel.MAX_WRITE_BYTES - Short.BYTES;

  private final ByteBuffer buffer = ByteBuffer.allocate(BleChannel.MAX_WRITE_BYTES);

  static byte[] encodeFrame(byte[] frame, int length) {
    return ByteBuffer.allocate(Short.BYTES + length)
        .putShort((short) length)
        .put(frame, 0, length)
        .array();
  }

  /** Passes each completed frame to {@code consumer}. Returns false at an invalid length. */
  boolean decodeBytes(byte[] bytes, Consumer<byte[]> consumer) {
    for (byte value : bytes) {
      int length = buffer.put(value).position() - Short.BYTES;
      int expectedLength = Short.toUnsignedInt(buffer.getShort(0));
      if (length == 0 && (expectedLength == 0 || expectedLength > MAX_FRAME_BYTES)) {
        return false;
      }
      if (length == expectedLength) {
        ((Buffer) buffer).clear();
        consumer.accept(Arrays.copyOfRange(buffer.array(), Short.BYTES, Short.BYTES + length));
      }
    }
    return true;
  }
}
