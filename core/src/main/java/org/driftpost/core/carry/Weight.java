package org.driftpost.core.carry;

import org.driftpost.core.platform.RandomSource;

/**
 * Encodings of a weight, a number between 0 and 16 that estimates how rare an envelope is nearby.
 * All are the leading bits of a float, which are piecewise linear in its logarithm and order like
 * it.
 */
public final class Weight {
  /** Codes are below this. */
  public static final int CODE_LIMIT = 1 << 15;

  /** Coarse codes count half octaves down from 16, and are below this. */
  public static final int COARSE_CODE_LIMIT = 64;

  /** An index keeps a weight in this many bits, with 64 steps in an octave. */
  static final int PACKED_BITS = 12;

  /** Without this many low bits, a packed weight counts half octaves. */
  static final int HALF_OCTAVE_SHIFT = 5;

  private static final int PACKED_SHIFT = 2;
  private static final int MIN_PACKED_CODE = CODE_LIMIT - (1 << (PACKED_BITS + PACKED_SHIFT));

  private static final int CODE_SHIFT = 15;
  private static final int MANTISSA_BITS = 23;
  private static final int COARSE_SHIFT = MANTISSA_BITS - 1;
  private static final int ONE_BITS = Float.floatToRawIntBits(1f);
  private static final int MAX_COARSE_BITS = Float.floatToRawIntBits(16f);

  /** The leading bits of the weight whose code is 0. */
  private static final int CODE_OFFSET = (Float.floatToRawIntBits(16f) >> CODE_SHIFT) - CODE_LIMIT;

  private static final int MIN_CODE = (Float.floatToRawIntBits(1e-12f) >> CODE_SHIFT) - CODE_OFFSET;

  private Weight() {}

  /** Returns the code. Values from 16 share the highest. */
  public static int encode(float weight) {
    int code = (Float.floatToRawIntBits(weight) + (1 << (CODE_SHIFT - 1))) >> CODE_SHIFT;
    return Math.max(MIN_CODE, Math.min(CODE_LIMIT - 1, code - CODE_OFFSET));
  }

  public static float decode(int code) {
    return Float.intBitsToFloat((code + CODE_OFFSET) << CODE_SHIFT);
  }

  /** Returns the nearest packed weight, which is never 0. */
  static int pack(float weight) {
    int code = (Float.floatToRawIntBits(weight) >> CODE_SHIFT) - CODE_OFFSET;
    int packed =
        (Math.max(MIN_CODE, code) - MIN_PACKED_CODE + (1 << (PACKED_SHIFT - 1))) >> PACKED_SHIFT;
    return Math.min((1 << PACKED_BITS) - 1, packed);
  }

  /** Returns the code of a packed weight. */
  static int unpack(int packed) {
    return MIN_PACKED_CODE + (packed << PACKED_SHIFT);
  }

  /** Returns the code that goes on air. Random rounding keeps the mean, and hides the value. */
  public static int encodeCoarse(float weight, RandomSource random) {
    return encodeCoarse(weight, (byte) random.nextLong());
  }

  /** The same with one random byte, which has more bits than a stored weight loses. */
  public static int encodeCoarse(float weight, byte randomByte) {
    int noise = (randomByte & 0xff) << (COARSE_SHIFT - Byte.SIZE);
    return encodeCoarse(Float.intBitsToFloat(Float.floatToRawIntBits(weight) + noise));
  }

  /** Returns the coarse code of {@code weight}, rounded down. */
  public static int encodeCoarse(float weight) {
    int code =
        (MAX_COARSE_BITS >> COARSE_SHIFT) - (Float.floatToRawIntBits(weight) >> COARSE_SHIFT);
    return Math.max(0, Math.min(COARSE_CODE_LIMIT - 1, code));
  }

  public static float decodeCoarse(int code) {
    return Float.intBitsToFloat(MAX_COARSE_BITS - (code % COARSE_CODE_LIMIT << COARSE_SHIFT));
  }

  /** Returns {@code exponent} in the fixed point of {@link #raiseRatio}. */
  public static int encodeExponent(float exponent) {
    return Math.round(exponent * (1 << CODE_SHIFT));
  }

  /** As {@link #raise} for the ratio of two weights, in a third of the instructions. */
  public static float raiseRatio(int code, int divisorCode, int encodedExponent) {
    return Float.intBitsToFloat(ONE_BITS + (code - divisorCode) * encodedExponent);
  }

  /** Approximates {@code weight} to the power {@code exponent}, identically on every platform. */
  public static float raise(float weight, float exponent) {
    int logarithm = Float.floatToRawIntBits(weight) - ONE_BITS;
    return Float.intBitsToFloat(ONE_BITS + (int) (logarithm * exponent));
  }
}
