package org.driftpost.core.carry;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.MalformedDataException;

/**
 * The items of a cache file and of a relay link. The first byte gives the kind and the length: an
 * envelope, a vaccine with its expiry hour, either of them wrapped, or a checksum.
 *
 * <p>A wrapped item is the inner first byte with the top bit set, a tag (8 bytes), the expiry in
 * half days modulo 256 (1), a priority (1), and the encrypted inner item.
 */
public final class CacheItem {
  public static final int VACCINE_BYTES = 1 + Vaccine.BYTES + 3;
  public static final int WRAP_HEADER_BYTES = 1 + Long.BYTES + 2;
  public static final int WRAP_OVERHEAD_BYTES = WRAP_HEADER_BYTES + Siv.OVERHEAD_BYTES;
  public static final int MAX_BYTES = Envelope.MAX_BYTES + WRAP_OVERHEAD_BYTES;

  static final byte CHECKSUM = 0x7f;
  static final int CHECKSUM_BYTES = 1 + Integer.BYTES;

  private static final byte VACCINE = 0x70;
  private static final int WRAPPED = 0x80;
  private static final int EXPIRY_OFFSET = 1 + Long.BYTES;
  private static final int PRIORITY_OFFSET = EXPIRY_OFFSET + 1;
  private static final int EXPIRY_UNIT_HOURS = 12;
  private static final int THIS_ZONE_BIT = 0x10;
  private static final int PRIORITY_MASK = 0x0f;

  /** By first byte; 0 if no item starts with it. */
  private static final int[] LENGTHS = computeLengths();

  private CacheItem() {}

  /** Returns the length of the item that starts with {@code firstByte}, or 0 if none does. */
  public static int getLength(byte firstByte) {
    return LENGTHS[firstByte & 0xff];
  }

  public static boolean isEnvelope(byte firstByte) {
    return (firstByte & 0xff) < VACCINE && getLength(firstByte) > 0;
  }

  /** Returns whether the item is a vaccine, wrapped or not. */
  public static boolean isVaccine(byte firstByte) {
    return (firstByte & 0xff & ~WRAPPED) == VACCINE;
  }

  public static boolean isWrapped(byte firstByte) {
    return (firstByte & WRAPPED) != 0 && getLength(firstByte) > 0;
  }

  public static byte[] createVaccine(byte[] vaccine, int offset, int expiryHour) {
    return ByteBuffer.allocate(VACCINE_BYTES)
        .put(VACCINE)
        .put(vaccine, offset, Vaccine.BYTES)
        .put((byte) (expiryHour >>> Short.SIZE))
        .putShort((short) expiryHour)
        .array();
  }

  static int getVaccineExpiryHour(byte[] buffer, int offset) {
    return Pack.bigEndianToInt(buffer, offset + VACCINE_BYTES - Integer.BYTES) & 0xffffff;
  }

  /** Writes the header of a wrapped item whose inner item starts with {@code innerFirstByte}. */
  public static void writeWrapHeader(
      byte[] target, int offset, byte innerFirstByte, long tag, int expiryHour, boolean thisZone) {
    target[offset] = (byte) (innerFirstByte | WRAPPED);
    Pack.longToBigEndian(tag, target, offset + 1);
    target[offset + EXPIRY_OFFSET] =
        (byte) ((expiryHour + EXPIRY_UNIT_HOURS - 1) / EXPIRY_UNIT_HOURS);
    target[offset + PRIORITY_OFFSET] = (byte) (thisZone ? THIS_ZONE_BIT : 0);
  }

  public static long getTag(byte[] buffer, int offset) {
    return Pack.bigEndianToLong(buffer, offset + 1);
  }

  /** Returns the expiry of a wrapped item: the candidate that is nearest to {@code nowHour}. */
  public static int getWrapExpiryHour(byte[] buffer, int offset, int nowHour) {
    int nowUnit = nowHour / EXPIRY_UNIT_HOURS;
    int unit = nowUnit + (byte) (buffer[offset + EXPIRY_OFFSET] - nowUnit);
    return Math.max(0, unit) * EXPIRY_UNIT_HOURS;
  }

  public static boolean isForThisZone(byte[] buffer, int offset) {
    return (buffer[offset + PRIORITY_OFFSET] & THIS_ZONE_BIT) != 0;
  }

  /** Returns the priority of a wrapped item as a weight, a power of two. */
  public static float getPriority(byte[] buffer, int offset) {
    return Math.scalb(1f, -(buffer[offset + PRIORITY_OFFSET] & PRIORITY_MASK));
  }

  public static void setPriority(byte[] buffer, int offset, float weight) {
    int priority = Math.max(0, Math.min(PRIORITY_MASK, -Math.getExponent(weight)));
    buffer[offset + PRIORITY_OFFSET] =
        (byte) ((buffer[offset + PRIORITY_OFFSET] & THIS_ZONE_BIT) | priority);
  }

  private static int[] computeLengths() {
    int[] lengths = new int[1 << Byte.SIZE];
    for (int firstByte = 0; firstByte < VACCINE; firstByte++) {
      try {
        lengths[firstByte] = Envelope.getLength((byte) firstByte);
      } catch (MalformedDataException notAnEnvelope) {
        lengths[firstByte] = 0;
      }
    }
    lengths[VACCINE] = VACCINE_BYTES;
    for (int inner = 0; inner <= VACCINE; inner++) {
      lengths[WRAPPED | inner] = lengths[inner] == 0 ? 0 : lengths[inner] + WRAP_OVERHEAD_BYTES;
    }
    lengths[CHECKSUM] = CHECKSUM_BYTES;
    return lengths;
  }
}
