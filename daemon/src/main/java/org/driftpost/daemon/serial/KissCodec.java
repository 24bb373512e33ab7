package org.driftpost.daemon.serial;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/** KISS framing. An instance decodes one byte stream, and is not thread-safe. */
final class KissCodec {
  /** The type byte of a data frame on port 0. */
  static final int DATA = 0;

  private static final int FRAME_END = 0xc0;
  private static final int ESCAPE = 0xdb;
  private static final int ESCAPED_FRAME_END = 0xdc;
  private static final int ESCAPED_ESCAPE = 0xdd;

  /** Receives each complete frame. */
  interface Handler {
    void handleFrame(int type, byte[] payload);
  }

  private final Handler handler;
  private final byte[] frame = new byte[1 + RadioSettings.MTU_BYTES];
  private int length;
  private boolean escaped;

  /** True up to the first delimiter, and after an overlong frame or an invalid escape. */
  private boolean discarding = true;

  KissCodec(Handler handler) {
    this.handler = handler;
  }

  static byte[] encodeFrame(int type, byte... payload) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(FRAME_END);
    output.write(type);
    for (byte payloadByte : payload) {
      int value = payloadByte & 0xff;
      if (value == FRAME_END || value == ESCAPE) {
        output.write(ESCAPE);
        output.write(value == FRAME_END ? ESCAPED_FRAME_END : ESCAPED_ESCAPE);
      } else {
        output.write(value);
      }
    }
    output.write(FRAME_END);
    return output.toByteArray();
  }

  void decodeBytes(byte[] input, int count) {
    for (int i = 0; i < count; i++) {
      int value = input[i] & 0xff;
      if (value == FRAME_END) {
        if (!discarding && !escaped && length > 0) {
          handler.handleFrame(frame[0] & 0xff, Arrays.copyOfRange(frame, 1, length));
        }
        length = 0;
        escaped = false;
        discarding = false;
      } else if (escaped) {
        escaped = false;
        discarding |= value != ESCAPED_FRAME_END && value != ESCAPED_ESCAPE;
        appendByte(value == ESCAPED_FRAME_END ? FRAME_END : ESCAPE);
      } else if (value == ESCAPE) {
        escaped = true;
      } else {
        appendByte(value);
      }
    }
  }

  private void appendByte(int value) {
    discarding |= length == frame.length;
    if (!discarding) {
      frame[length++] = (byte) value;
    }
  }
}
