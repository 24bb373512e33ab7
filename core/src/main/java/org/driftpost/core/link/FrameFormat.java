package org.driftpost.core.link;

/** The constants of a frame's plaintext. docs/protocol/link.md has the layout. */
final class FrameFormat {
  /** The most segments that a sender may have unacknowledged. */
  static final int WINDOW_SEGMENTS = 32;

  /** The first byte: the extension code above the low bits of the next expected sequence number. */
  static final int ACK_BITS = 6;

  static final int ACK_MASK = (1 << ACK_BITS) - 1;

  /** The whole plaintext of a close frame: an extension code without its extension. */
  static final byte CLOSE = (byte) (3 << ACK_BITS);

  /** The byte before a segment: this flag, and the low bits of the sequence number. */
  static final int ACK_REQUEST = 0x80;

  static final int SEQUENCE_MASK = 0x7f;

  /** A record shorter than this has a length prefix of one byte, and any other of two. */
  static final int LONG_RECORD = 0x80;

  private FrameFormat() {}

  /** Returns the size of the selective acknowledgment bitmap for extension codes 1 to 3. */
  static int getBitmapBytes(int extensionCode) {
    return 1 << (extensionCode - 1);
  }

  /** Returns the size of an acknowledgment: its first byte, then any packet number and bitmap. */
  static int getAckBytes(int extensionCode) {
    return extensionCode == 0 ? 1 : 2 + getBitmapBytes(extensionCode);
  }

  static int getSlot(long sequence) {
    return (int) (sequence & (WINDOW_SEGMENTS - 1));
  }
}
