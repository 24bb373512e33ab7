package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * The options of a packet. An option's first byte is its tag (5 bits; the ordinal) above a code for
 * the length of its value, so a reader can skip one that it does not know.
 */
enum PacketOption {
  /** The padding, which ends the plaintext. */
  END,
  NEXT_PACKET,
  STATUS,
  REPLY_REQUESTED,
  ACKNOWLEDGMENTS,
  REFUSALS,
  KEY_SHARE,
  SIGNATURE,
  TTL,
  /** The seconds by which the message outlives the packet. */
  REMAINING_TIME,
  SEALING_TIME,
  WRITING_TIME,
  ORDER_TIME,
  MESSAGE_ID,
  STREAM,
  GROUP,
  EARLIER_COPY,
  URGENT,
  /** The ID of the latest text table that the sender has. */
  TEXT_TABLE,
  ALARM,
  /** Of an alarm's author. */
  POSITION,
  /** Stands for each higher tag. */
  UNKNOWN;

  private static final PacketOption[] VALUES = values();
  private static final int LENGTH_BITS = 3;

  /** The length for each code. After the one further code, a length byte follows. */
  private static final int[] LENGTHS = {0, 1, 3, 4, 6, 8, 64};

  /** Returns the size of an option whose value has {@code length} bytes. */
  static int getEncodedBytes(int length) {
    return (selectLengthCode(length) == LENGTHS.length ? 2 : 1) + length;
  }

  /** Writes what precedes a value of {@code length} bytes. */
  ByteBuffer putPrefix(ByteBuffer output, int length) {
    assert length <= 0xff : "length " + length + " exceeds one option";
    int code = selectLengthCode(length);
    output.put((byte) (ordinal() << LENGTH_BITS | code));
    return code == LENGTHS.length ? output.put((byte) length) : output;
  }

  static PacketOption fromFirstByte(int firstByte) {
    return VALUES[Math.min(firstByte >>> LENGTH_BITS, UNKNOWN.ordinal())];
  }

  /** Reads the value of the option whose first byte has been read. */
  static ByteBuffer readValue(int firstByte, ByteBuffer input) {
    int code = firstByte & ((1 << LENGTH_BITS) - 1);
    return ByteBuffer.wrap(
        code == LENGTHS.length ? Fields.getVariable(input) : Fields.getBytes(input, LENGTHS[code]));
  }

  private static int selectLengthCode(int length) {
    int code = 0;
    while (code < LENGTHS.length && LENGTHS[code] != length) {
      code++;
    }
    return code;
  }
}
