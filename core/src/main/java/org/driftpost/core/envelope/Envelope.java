package org.driftpost.core.envelope;

import java.nio.ByteBuffer;
import org.driftpost.core.model.MalformedDataException;

/**
 * The immutable bytes that carriers see: version and size class (1 byte), address (8), expiry in
 * hours since the Unix epoch (3), destination zone (2), then the ciphertext. All big-endian.
 */
public final class Envelope {
  public static final int HEADER_BYTES = 1 + 8 + 3 + 2;
  public static final int SIZE_CLASS_COUNT = 3;
  public static final int MAX_BYTES = 288;
  public static final int MAX_TTL_SECONDS = 72 * 3600;

  /** The most by which the header's randomized expiry may follow the exact one. */
  public static final int MAX_EXPIRY_SLACK_SECONDS = 4 * 3600;

  /** The longest lifetime of an honest envelope, plus a day for the difference between clocks. */
  public static final int MAX_REMAINING_SECONDS =
      MAX_TTL_SECONDS + MAX_EXPIRY_SLACK_SECONDS + 24 * 3600;

  private static final int VERSION = 1;
  private static final int[] SIZE_CLASS_BYTES = {112, 184, MAX_BYTES};
  private static final int SECONDS_PER_HOUR = 3600;

  private Envelope() {}

  /** Returns the length, header included, of every envelope of {@code sizeClass}. */
  public static int getSizeClassBytes(int sizeClass) {
    return SIZE_CLASS_BYTES[sizeClass];
  }

  /** Returns an envelope with an all-zero ciphertext. The expiry is rounded up to an hour. */
  public static byte[] create(int sizeClass, long address, long expirySeconds, int zone) {
    int hour = (int) ((expirySeconds + SECONDS_PER_HOUR - 1) / SECONDS_PER_HOUR);
    return ByteBuffer.allocate(SIZE_CLASS_BYTES[sizeClass])
        .put((byte) (VERSION << 4 | sizeClass))
        .putLong(address)
        .put((byte) (hour >>> 16))
        .putShort((short) hour)
        .putShort((short) zone)
        .array();
  }

  /** Returns the length of the envelope that starts with {@code firstByte}. */
  public static int getLength(byte firstByte) {
    int version = (firstByte & 0xff) >>> 4;
    int sizeClass = firstByte & 0x0f;
    if (version != VERSION || sizeClass >= SIZE_CLASS_COUNT) {
      throw new MalformedDataException(
          "unsupported envelope: version " + version + ", size class " + sizeClass);
    }
    return SIZE_CLASS_BYTES[sizeClass];
  }

  public static long getAddress(byte[] buffer, int offset) {
    return ByteBuffer.wrap(buffer).getLong(offset + 1);
  }

  public static long getExpirySeconds(byte[] buffer, int offset) {
    return (long) (ByteBuffer.wrap(buffer).getInt(offset + 8) & 0xffffff) * SECONDS_PER_HOUR;
  }

  public static int getZone(byte[] buffer, int offset) {
    return ByteBuffer.wrap(buffer).getShort(offset + 12) & 0xffff;
  }
}
