package org.driftpost.host.ble;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Splits a channel's stream into frames, each of which follows its big-endian 16-bit length. */
final class FrameDecoder {
  static final int MAX_FRAME_BYTES = BleChannel.MAX_WRITE_BYTES - Short.BYTES;

  private int lengthByteCount;
  private int frameLength;
  private ByteBuffer frame = ByteBuffer.allocate(0);

  static byte[] encodeFrame(byte[] frame, int length) {
    return ByteBuffer.allocate(Short.BYTES + length)
        .putShort((short) length)
        .put(frame, 0, length)
        .array();
  }

  /** Passes each completed frame to {@code consumer}. Returns false at an invalid length. */
  boolean decodeBytes(byte[] bytes, Consumer<byte[]> consumer) {
    int offset = 0;
    while (offset < bytes.length) {
      if (lengthByteCount < Short.BYTES) {
        frameLength = frameLength << Byte.SIZE | Byte.toUnsignedInt(bytes[offset++]);
        if (++lengthByteCount == Short.BYTES) {
          if (frameLength == 0 || frameLength > MAX_FRAME_BYTES) {
            return false;
          }
          frame = ByteBuffer.allocate(frameLength);
        }
      } else {
        int byteCount = Math.min(frame.remaining(), bytes.length - offset);
        frame.put(bytes, offset, byteCount);
        offset += byteCount;
        if (!frame.hasRemaining()) {
          lengthByteCount = 0;
          frameLength = 0;
          consumer.accept(frame.array());
        }
      }
    }
    return true;
  }
}
