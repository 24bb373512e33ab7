package org.driftpost.core.carry;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;

/**
 * The items of a cache file. The first byte gives the kind and the length: an envelope, a vaccine
 * with its expiry hour, or the checksum of a write. In a file, an envelope or a vaccine is followed
 * by a checksum of its own.
 */
public final class CacheItem {
  public static final int VACCINE_BYTES = 1 + Vaccine.BYTES + 3;
  public static final int MAX_BYTES = Envelope.MAX_BYTES;

  /** The longest item in a file. */
  public static final int MAX_STORED_BYTES = MAX_BYTES + Character.BYTES;

  static final byte CHECKSUM = 0x7f;
  static final int CHECKSUM_BYTES = 1 + Integer.BYTES;

  static final int ITEM_CHECKSUM_BYTES = Character.BYTES;

  private static final byte VACCINE = 0x70;
  private static final int[] LENGTHS =
      IntStream.range(0, 1 << Byte.SIZE).map(CacheItem::computeLength).toArray();

  private CacheItem() {}

  /** Returns the length of the item that starts with {@code firstByte}, or 0 if none does. */
  public static int getLength(byte firstByte) {
    return LENGTHS[firstByte & 0xff];
  }

  /** As {@link #getLength}, with the checksum that follows the item in a file. */
  public static int getStoredLength(byte firstByte) {
    int length = getLength(firstByte);
    return length > CHECKSUM_BYTES ? length + ITEM_CHECKSUM_BYTES : length;
  }

  private static int computeLength(int firstByte) {
    return switch (firstByte) {
      case VACCINE -> VACCINE_BYTES;
      case CHECKSUM -> CHECKSUM_BYTES;
      default -> Envelope.findLength((byte) firstByte);
    };
  }

  public static boolean isEnvelope(byte firstByte) {
    return Envelope.findLength(firstByte) > 0;
  }

  public static boolean isVaccine(byte firstByte) {
    return firstByte == VACCINE;
  }

  public static byte[] createVaccine(byte[] vaccine, int offset, int expiryHour) {
    return ByteBuffer.allocate(VACCINE_BYTES)
        .put(VACCINE)
        .put(vaccine, offset, Vaccine.BYTES)
        .put((byte) (expiryHour >>> Short.SIZE))
        .putShort((short) expiryHour)
        .array();
  }

  /** Writes the checksum of the item at {@code offset} after it. */
  static void writeChecksum(byte[] buffer, int offset) {
    int end = offset + getLength(buffer[offset]);
    Pack.shortToBigEndian((short) CacheLog.computeChecksum(buffer, offset, end), buffer, end);
  }

  /** Returns whether an item of {@code length} and its checksum are at {@code offset}. */
  static boolean isIntact(byte[] buffer, int offset, int length) {
    return getLength(buffer[offset]) == length
        && Pack.bigEndianToShort(buffer, offset + length)
            == (short) CacheLog.computeChecksum(buffer, offset, offset + length);
  }

  static int getVaccineExpiryHour(byte[] buffer, int offset) {
    return Pack.bigEndianToInt(buffer, offset + VACCINE_BYTES - Integer.BYTES) & 0xffffff;
  }
}
