package org.driftpost.core.carry;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;

/**
 * The items of a cache file. The first byte gives the kind and the length: an envelope, a vaccine
 * with its expiry hour, or a checksum.
 */
public final class CacheItem {
  public static final int VACCINE_BYTES = 1 + Vaccine.BYTES + 3;
  public static final int MAX_BYTES = Envelope.MAX_BYTES;

  static final byte CHECKSUM = 0x7f;
  static final int CHECKSUM_BYTES = 1 + Integer.BYTES;

  private static final byte VACCINE = 0x70;
  private static final int[] LENGTHS =
      IntStream.range(0, 1 << Byte.SIZE).map(CacheItem::computeLength).toArray();

  private CacheItem() {}

  /** Returns the length of the item that starts with {@code firstByte}, or 0 if none does. */
  public static int getLength(byte firstByte) {
    return LENGTHS[firstByte & 0xff];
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

  /** Returns a 16-bit checksum of the item at {@code offset}. */
  static int computeChecksum(byte[] buffer, int offset) {
    return (char) CacheLog.computeChecksum(buffer, offset, offset + getLength(buffer[offset]));
  }

  static int getVaccineExpiryHour(byte[] buffer, int offset) {
    return Pack.bigEndianToInt(buffer, offset + VACCINE_BYTES - Integer.BYTES) & 0xffffff;
  }
}
