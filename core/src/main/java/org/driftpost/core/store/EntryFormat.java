package org.driftpost.core.store;

import java.util.zip.Adler32;
import java.util.zip.CRC32;

/** The layout of log entries, as specified in docs/protocol/store.md. Integers are big-endian. */
final class EntryFormat {
  static final int PUT = 0x51;
  static final int MIRROR = 0x52;
  static final int STATE = 0x53;
  static final int REMOVE = 0x54;
  static final int PADDING = 0x55;
  static final int RETIRE = 0x56;
  static final int COMMIT = 0x57;
  static final int END = 0x58;

  /**
   * On a record entry: it is protected. On a commit marker: a rollback is not yet handled. On a
   * retire entry: it applies to all older segments too.
   */
  static final int FLAG = 0x80;

  static final int TAG_BYTES = 1;
  static final int ID_BYTES = 3;
  static final int LENGTH_BYTES = 3;
  static final int COUNT_BYTES = 2;
  static final int CHECKSUM_BYTES = 4;

  static final int TYPE_OFFSET = TAG_BYTES + ID_BYTES;
  static final int LENGTH_OFFSET = TYPE_OFFSET + 1;
  static final int BODY_OFFSET = LENGTH_OFFSET + LENGTH_BYTES + Long.BYTES;

  static final int PUT_OVERHEAD_BYTES = BODY_OFFSET + CHECKSUM_BYTES;
  static final int REMOVE_BYTES = TAG_BYTES + ID_BYTES + CHECKSUM_BYTES;
  static final int STATE_BYTES = REMOVE_BYTES + Long.BYTES;
  static final int PADDING_OVERHEAD_BYTES = TAG_BYTES + LENGTH_BYTES + CHECKSUM_BYTES;

  /** A padding entry of this length holds the second checksum of the entries since a marker. */
  static final int DIGEST_BYTES = PADDING_OVERHEAD_BYTES + CHECKSUM_BYTES;

  /** A padding entry of this length holds the XOR of the CRC-32 of each earlier segment in use. */
  static final int FINGERPRINT_BYTES = DIGEST_BYTES + 1;

  static final int RETIRE_BYTES = TAG_BYTES + Long.BYTES + CHECKSUM_BYTES;
  static final int MARKER_BYTES = TAG_BYTES + LENGTH_BYTES + 2 * COUNT_BYTES + CHECKSUM_BYTES;

  static final int MAX_BODY_BYTES = 256 * 1024;
  static final int MAX_TYPE_CODE = 63;
  static final int MAX_ID = (1 << (Byte.SIZE * ID_BYTES)) - 1;
  static final int COUNT_MASK = (1 << (Byte.SIZE * COUNT_BYTES)) - 1;

  /** The reflected polynomial of {@link CRC32}. */
  private static final int CRC_POLYNOMIAL = 0xedb88320;

  private EntryFormat() {}

  static long readInteger(byte[] buffer, int offset, int byteCount) {
    long value = 0;
    for (int i = 0; i < byteCount; i++) {
      value = value << Byte.SIZE | (buffer[offset + i] & 0xff);
    }
    return value;
  }

  /** Writes the low {@code byteCount} bytes of {@code value} and returns the offset after them. */
  static int writeInteger(byte[] buffer, int offset, int byteCount, long value) {
    for (int i = 0; i < byteCount; i++) {
      buffer[offset + i] = (byte) (value >>> (Byte.SIZE * (byteCount - 1 - i)));
    }
    return offset + byteCount;
  }

  /** Fills in the checksum that ends the entry of {@code length} bytes at {@code offset}. */
  static void writeChecksum(CRC32 crc, byte[] buffer, int offset, int length, int mask) {
    int checksum = computeChecksum(crc, buffer, offset, length, mask);
    writeInteger(buffer, offset + length - CHECKSUM_BYTES, CHECKSUM_BYTES, checksum);
  }

  static boolean hasValidChecksum(CRC32 crc, byte[] buffer, int offset, int length, int mask) {
    int stored = (int) readInteger(buffer, offset + length - CHECKSUM_BYTES, CHECKSUM_BYTES);
    return stored == computeChecksum(crc, buffer, offset, length, mask);
  }

  /**
   * Returns the index of the one bit whose flip gives the entry a valid checksum, or -1. A CRC is
   * linear, so the difference between the two checksums identifies that bit.
   */
  static int findFlippedBit(CRC32 crc, byte[] buffer, int offset, int length, int mask) {
    int stored = (int) readInteger(buffer, offset + length - CHECKSUM_BYTES, CHECKSUM_BYTES);
    int syndrome = stored ^ computeChecksum(crc, buffer, offset, length, mask);
    if (Integer.bitCount(syndrome) == 1) {
      int bit = Integer.numberOfTrailingZeros(syndrome);
      return (length - 1 - bit / Byte.SIZE) * Byte.SIZE + bit % Byte.SIZE;
    }
    int effect = 1;
    for (int bit = (length - CHECKSUM_BYTES) * Byte.SIZE - 1; bit >= 0; bit--) {
      effect = (effect >>> 1) ^ (-(effect & 1) & CRC_POLYNOMIAL);
      if (effect == syndrome) {
        return bit;
      }
    }
    return -1;
  }

  /** Returns a checksum that is independent of the CRC, and so can confirm a correction. */
  static int computeDigest(byte[] buffer, int offset, int length) {
    Adler32 digest = new Adler32();
    digest.update(buffer, offset, length);
    return (int) digest.getValue();
  }

  static void flipBit(byte[] buffer, int offset, int bit) {
    buffer[offset + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
  }

  private static int computeChecksum(CRC32 crc, byte[] buffer, int offset, int length, int mask) {
    crc.reset();
    crc.update(buffer, offset, length - CHECKSUM_BYTES);
    return (int) crc.getValue() ^ mask;
  }
}
