package org.driftpost.core.envelope;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.model.MalformedDataException;

/**
 * The immutable bytes that carriers see: a header and a ciphertext, big-endian. The header is a
 * byte (a set bit, the expiry's 3 high bits and the size class), the address (8), the expiry's 16
 * low bits and the destination zone (2). The expiry counts hours since 2025.
 */
public final class Envelope {
  public static final int HEADER_BYTES = 1 + 8 + 2 + 2;
  public static final int SIZE_CLASS_COUNT = 16;
  public static final int MAX_BYTES = 340;

  /** Carriers take an envelope of up to this length for a receipt, whose loss costs little. */
  public static final int MAX_CONTROL_BYTES = 54;

  public static final int MAX_TTL_SECONDS = 72 * 3600;

  /** The most by which the header's randomized expiry may follow the exact one. */
  public static final int MAX_EXPIRY_SLACK_SECONDS = 4 * 3600;

  /** The longest lifetime of an honest envelope, plus a day for the difference between clocks. */
  public static final int MAX_REMAINING_SECONDS =
      MAX_TTL_SECONDS + MAX_EXPIRY_SLACK_SECONDS + 24 * 3600;

  /** A receipt, classes about 15% apart, and the longest text with a signature. */
  private static final int[] SIZE_CLASS_BYTES = {
    45, 54, 63, 72, 82, 94, 108, 121, 135, 150, 167, 186, 207, 235, 265, MAX_BYTES
  };

  /** First bytes without this bit are free for other items that share a store or a link. */
  private static final int ENVELOPE_BIT = 0x80;

  private static final int SECONDS_PER_HOUR = 3600;

  /** 2025-01-01T00:00:00Z, in hours since 1970. */
  public static final int FIRST_HOUR = 482_136;

  private static final int MAX_HOUR_OFFSET = ENVELOPE_BIT / SIZE_CLASS_COUNT * 0x10000 - 1;

  private Envelope() {}

  /** Returns the length, header included, of every envelope of {@code sizeClass}. */
  public static int getSizeClassBytes(int sizeClass) {
    return SIZE_CLASS_BYTES[sizeClass];
  }

  /** Returns the smallest class that holds {@code length} bytes, or else the largest class. */
  public static int selectSizeClass(int length) {
    int sizeClass = 0;
    while (sizeClass < SIZE_CLASS_COUNT - 1 && SIZE_CLASS_BYTES[sizeClass] < length) {
      sizeClass++;
    }
    return sizeClass;
  }

  /**
   * Returns an envelope with an all-zero ciphertext. The expiry is rounded up to an hour, and
   * clamped to the years 2025 to 2084.
   */
  public static byte[] create(int sizeClass, long address, long expirySeconds, int zone) {
    long hour = (expirySeconds + SECONDS_PER_HOUR - 1) / SECONDS_PER_HOUR;
    int hourOffset = (int) Math.max(0, Math.min(MAX_HOUR_OFFSET, hour - FIRST_HOUR));
    return ByteBuffer.allocate(SIZE_CLASS_BYTES[sizeClass])
        .put((byte) (ENVELOPE_BIT + sizeClass + SIZE_CLASS_COUNT * (hourOffset >>> 16)))
        .putLong(address)
        .putShort((short) hourOffset)
        .putShort((short) zone)
        .array();
  }

  /** Returns the length of the envelope that starts with {@code firstByte}. */
  public static int getLength(byte firstByte) {
    int length = findLength(firstByte);
    if (length == 0) {
      throw new MalformedDataException(
          "unsupported envelope: its first byte is " + (firstByte & 0xff));
    }
    return length;
  }

  /** As {@link #getLength}, but returns 0 if no envelope starts with {@code firstByte}. */
  public static int findLength(byte firstByte) {
    return (firstByte & ENVELOPE_BIT) == 0 ? 0 : SIZE_CLASS_BYTES[getSizeClass(firstByte)];
  }

  public static int getSizeClass(byte firstByte) {
    return firstByte & (SIZE_CLASS_COUNT - 1);
  }

  public static long getAddress(byte[] buffer, int offset) {
    return Pack.bigEndianToLong(buffer, offset + 1);
  }

  public static long getExpirySeconds(byte[] buffer, int offset) {
    long highBits = (buffer[offset] & (ENVELOPE_BIT - 1)) / SIZE_CLASS_COUNT;
    return (FIRST_HOUR + (highBits << 16) + getUnsignedShort(buffer, offset + 9))
        * SECONDS_PER_HOUR;
  }

  public static int getZone(byte[] buffer, int offset) {
    return getUnsignedShort(buffer, offset + 11);
  }

  private static int getUnsignedShort(byte[] buffer, int offset) {
    return Pack.bigEndianToShort(buffer, offset) & 0xffff;
  }
}
