package org.driftpost.core.filter;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.driftpost.core.model.MalformedDataException;

/**
 * A list of non-negative numbers, of which the small ones are the most frequent: an 11-bit count,
 * then each number's quotient in unary and its remainder. Thread-safe.
 */
public final class RiceCode {
  public static final int MAX_COUNT = 1024;

  static final int COUNT_BITS = 11;

  private static final int MAX_RICE_BITS = 30;

  /** The bits that an 8-byte load yields at any bit offset. */
  private static final int LOAD_BITS = 57;

  private RiceCode() {}

  /** Returns the best remainder width for {@code numbers} in one byte, and then their code. */
  public static byte[] encode(int[] numbers) {
    long sum = 0;
    for (int number : numbers) {
      sum += number;
    }
    int riceBits = getRiceBits(sum + numbers.length / 2, numbers.length);
    return org.bouncycastle.util.Arrays.prepend(encode(numbers, riceBits, sum), (byte) riceBits);
  }

  /** Decodes the result of {@link #encode(int[])}, which is exactly the rest of {@code body}. */
  public static int[] decode(ByteBuffer body) {
    int riceBits = body.get() & 0xff;
    if (riceBits > MAX_RICE_BITS) {
      throw new MalformedDataException("riceBits is " + riceBits + ", limit " + MAX_RICE_BITS);
    }
    return decode(body, count -> riceBits);
  }

  /** Returns the remainder width that is shortest for geometrically distributed numbers. */
  static int getRiceBits(long sum, int count) {
    return 63 - Long.numberOfLeadingZeros(15 * sum / 16 / Math.max(count, 1) | 1);
  }

  /** Returns an upper bound on the size of {@code count} numbers that add up to {@code maxSum}. */
  static int getMaxEncodedBytes(int count, int riceBits, long maxSum) {
    long quotientBits = count == 0 ? 0 : maxSum >> riceBits;
    return (int) ((COUNT_BITS + (long) count * (riceBits + 1) + quotientBits + 7) / Byte.SIZE);
  }

  static byte[] encode(int[] numbers, int riceBits, long maxSum) {
    int count = numbers.length;
    if (count > MAX_COUNT) {
      throw new IllegalArgumentException("count " + count + " exceeds " + MAX_COUNT);
    }
    int remainderMask = (1 << riceBits) - 1;
    long[] words = new long[getMaxEncodedBytes(count, riceBits, maxSum) / Long.BYTES + 2];
    words[0] = count;
    int bitIndex = COUNT_BITS;
    for (int number : numbers) {
      // The quotient's zeros are already in the array.
      bitIndex += number >>> riceBits;
      long bits = (long) (number & remainderMask) << 1 | 1;
      words[bitIndex >>> 6] |= bits << bitIndex;
      words[(bitIndex >>> 6) + 1] = bits >>> 1 >>> ~bitIndex;
      bitIndex += riceBits + 1;
    }
    ByteBuffer output = allocatePadded(words.length * Long.BYTES);
    output.asLongBuffer().put(words);
    return Arrays.copyOf(output.array(), (bitIndex + Byte.SIZE - 1) / Byte.SIZE);
  }

  /** The sum of the returned numbers is below 2^31. */
  static int[] decode(ByteBuffer body, IntUnaryOperator riceBitsByCount) {
    int length = body.remaining();
    ByteBuffer input = allocatePadded(length).put(body);
    int count = (int) input.getLong(0) & ((1 << COUNT_BITS) - 1);
    if (count > MAX_COUNT) {
      throw new MalformedDataException("a Rice code has too many numbers: " + count);
    }
    int riceBits = riceBitsByCount.applyAsInt(count);
    long remainderMask = (1L << riceBits) - 1;
    int endBit = length * Byte.SIZE;
    int bitIndex = COUNT_BITS;
    int[] numbers = new int[count];
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long number = 0;
      long word = loadBits(input, bitIndex, endBit);
      int quotient = Long.numberOfTrailingZeros(word);
      while (quotient + riceBits >= LOAD_BITS) {
        int skippedBits = LOAD_BITS - riceBits;
        number += (long) skippedBits << riceBits;
        bitIndex += skippedBits;
        word = loadBits(input, bitIndex, endBit);
        quotient = Long.numberOfTrailingZeros(word);
      }
      number += (long) quotient << riceBits | (word >>> (quotient + 1) & remainderMask);
      bitIndex += quotient + 1 + riceBits;
      numbers[i] = (int) number;
      sum += number;
    }
    if (sum > Integer.MAX_VALUE
        || endBit - bitIndex >= Byte.SIZE
        || loadBits(input, bitIndex, endBit) != 0) {
      throw new MalformedDataException("a Rice code has trailing bits or a number out of range");
    }
    return numbers;
  }

  private static long loadBits(ByteBuffer input, int bitIndex, int endBit) {
    if (bitIndex > endBit) {
      throw new MalformedDataException("a Rice code is truncated at bit " + endBit);
    }
    return input.getLong(bitIndex >>> 3) >>> (bitIndex & 7);
  }

  private static ByteBuffer allocatePadded(int length) {
    return ByteBuffer.allocate(length + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }
}
