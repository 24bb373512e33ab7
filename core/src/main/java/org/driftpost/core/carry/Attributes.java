package org.driftpost.core.carry;

import org.driftpost.core.envelope.Envelope;

/**
 * The word in which a {@link CopyIndex} keeps what routing knows of a copy. A loop over many copies
 * reads each word once, and decodes it here.
 */
public final class Attributes {
  static final int MAX_BACKOFF = 3;

  // The fields, from the low bits.
  private static final int FLAGS_MASK = (1 << 7) - 1;
  private static final int BACKOFF_SHIFT = 7;
  private static final int HINT_SHIFT = 9;
  private static final int EXPIRY_SHIFT = 17;
  private static final int EXPIRY_MASK = (1 << 19) - 1;
  private static final int WEIGHT_SHIFT = 36;
  private static final int WEIGHT_MASK = (1 << Weight.PACKED_BITS) - 1;
  private static final int ZONE_SHIFT = 48;

  private Attributes() {}

  /** Returns the least weight and no hint. The expiry is clamped to the range of a header's. */
  static long create(int zone, int expiryHour, int flags) {
    long hourOffset = Math.max(0, Math.min(EXPIRY_MASK, expiryHour - Envelope.FIRST_HOUR));
    long attributes = (long) zone << ZONE_SHIFT | hourOffset << EXPIRY_SHIFT | flags;
    return withHint(withPackedWeight(attributes, Weight.pack(0)), CopyIndex.NO_HINT);
  }

  public static int getFlags(long attributes) {
    return (int) attributes & FLAGS_MASK;
  }

  public static int getBackoff(long attributes) {
    return (int) attributes >>> BACKOFF_SHIFT & MAX_BACKOFF;
  }

  public static int getHint(long attributes) {
    return (int) attributes >>> HINT_SHIFT & CopyIndex.NO_HINT;
  }

  public static int getExpiryHour(long attributes) {
    return Envelope.FIRST_HOUR + ((int) (attributes >>> EXPIRY_SHIFT) & EXPIRY_MASK);
  }

  public static int getWeightCode(long attributes) {
    return Weight.unpack(getPackedWeight(attributes));
  }

  static int getPackedWeight(long attributes) {
    return (int) (attributes >>> WEIGHT_SHIFT) & WEIGHT_MASK;
  }

  public static int getZone(long attributes) {
    return (int) (attributes >>> ZONE_SHIFT);
  }

  static long withFlag(long attributes, int flag, boolean value) {
    return withField(attributes, 0, flag, value ? flag : 0);
  }

  static long withBackoff(long attributes, int backoff) {
    return withField(attributes, BACKOFF_SHIFT, MAX_BACKOFF, Math.min(MAX_BACKOFF, backoff));
  }

  static long withHint(long attributes, int hint) {
    return withField(attributes, HINT_SHIFT, CopyIndex.NO_HINT, hint);
  }

  static long withPackedWeight(long attributes, int packedWeight) {
    return withField(attributes, WEIGHT_SHIFT, WEIGHT_MASK, packedWeight);
  }

  private static long withField(long attributes, int shift, long mask, int value) {
    return (attributes & ~(mask << shift)) | (value & mask) << shift;
  }
}
