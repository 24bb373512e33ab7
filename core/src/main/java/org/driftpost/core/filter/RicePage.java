package org.driftpost.core.filter;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.driftpost.core.model.MalformedDataException;

/**
 * A Golomb-Rice coded multiset of uniformly distributed values: an 11-bit count, then the
 * differences between the sorted values. The enclosing record carries the version. Thread-safe.
 */
public final class RicePage {
  public static final int MAX_VALUES = 1024;
  public static final int MIN_VALUE_BITS = 12;
  public static final int MAX_VALUE_BITS = 31;

  private static final int COUNT_BITS = 11;

  /** The bits that an 8-byte load yields at any bit offset. */
  private static final int LOAD_BITS = 57;

  private RicePage() {}

  /** Returns an upper bound on the size of a page, which random values come within 2 bytes of. */
  public static int getMaxEncodedBytes(int count, int valueBits) {
    int riceBits = getRiceBits(count, valueBits);
    long quotientBits = count == 0 ? 0 : ((1L << valueBits) - 1) >> riceBits;
    return (int) ((COUNT_BITS + (long) count * (riceBits + 1) + quotientBits + 7) / Byte.SIZE);
  }

  /** Encodes values below 2^{@code valueBits}, in any order. Duplicates are kept. */
  public static byte[] encode(int[] values, int valueBits) {
    return encode(values, sortIndexes(values, valueBits), valueBits);
  }

  /** As {@link #encode(int[], int)}, with the {@code order} from {@link #sortIndexes}. */
  public static byte[] encode(int[] values, char[] order, int valueBits) {
    int count = values.length;
    int riceBits = getRiceBits(count, valueBits);
    int remainderMask = (1 << riceBits) - 1;
    ByteBuffer output = allocatePadded(getMaxEncodedBytes(count, valueBits));
    output.putLong(0, count);
    // Between values, pendingBits holds the bitCount < 8 bits that are written at byteIndex.
    int byteIndex = COUNT_BITS / Byte.SIZE;
    int bitCount = COUNT_BITS % Byte.SIZE;
    long pendingBits = (long) count >>> Byte.SIZE;
    int previous = 0;
    for (char index : order) {
      int difference = values[index] - previous;
      previous = values[index];
      bitCount += difference >>> riceBits;
      if (bitCount >= Integer.SIZE) {
        // The quotient's zeros are already in the buffer.
        byteIndex += bitCount >>> 3;
        bitCount &= 7;
        pendingBits = 0;
      }
      pendingBits |= ((long) (difference & remainderMask) << 1 | 1) << bitCount;
      bitCount += riceBits + 1;
      output.putLong(byteIndex, pendingBits);
      byteIndex += bitCount >>> 3;
      pendingBits >>>= bitCount & ~7;
      bitCount &= 7;
    }
    return Arrays.copyOf(output.array(), byteIndex + (bitCount > 0 ? 1 : 0));
  }

  /** Returns the ascending values of the page that is exactly the rest of {@code body}. */
  public static int[] decode(ByteBuffer body, int valueBits) {
    if (!isValidWidth(valueBits)) {
      throw new MalformedDataException("valueBits is " + valueBits + ", expected 12 to 31");
    }
    int length = body.remaining();
    ByteBuffer input = allocatePadded(length).put(body);
    int count = (int) input.getLong(0) & ((1 << COUNT_BITS) - 1);
    if (count > MAX_VALUES) {
      throw new MalformedDataException("a Rice page has too many values: " + count);
    }
    int riceBits = getRiceBits(count, valueBits);
    long remainderMask = (1L << riceBits) - 1;
    int endBit = length * Byte.SIZE;
    int bitIndex = COUNT_BITS;
    int[] output = new int[count];
    long value = 0;
    for (int i = 0; i < count; i++) {
      long word = loadBits(input, bitIndex, endBit);
      int quotient = Long.numberOfTrailingZeros(word);
      while (quotient + riceBits >= LOAD_BITS) {
        int skippedBits = LOAD_BITS - riceBits;
        value += (long) skippedBits << riceBits;
        bitIndex += skippedBits;
        word = loadBits(input, bitIndex, endBit);
        quotient = Long.numberOfTrailingZeros(word);
      }
      value += (long) quotient << riceBits | (word >>> (quotient + 1) & remainderMask);
      bitIndex += quotient + 1 + riceBits;
      output[i] = (int) value;
    }
    if (value >>> valueBits != 0
        || endBit - bitIndex >= Byte.SIZE
        || loadBits(input, bitIndex, endBit) != 0) {
      throw new MalformedDataException("a Rice page has trailing bits or a value out of range");
    }
    return output;
  }

  private static long loadBits(ByteBuffer input, int bitIndex, int endBit) {
    if (bitIndex > endBit) {
      throw new MalformedDataException("a Rice page is truncated at bit " + endBit);
    }
    return input.getLong(bitIndex >>> 3) >>> (bitIndex & 7);
  }

  /** Returns the remainder width that is shortest for geometrically distributed differences. */
  private static int getRiceBits(int count, int valueBits) {
    return 63 - Long.numberOfLeadingZeros((15L << (valueBits - 4)) / Math.max(count, 1));
  }

  /**
   * Returns the indexes of {@code values} in the order of a page. A counting sort on the top bits
   * leaves little for the insertion sort of uniform values.
   */
  public static char[] sortIndexes(int[] values, int valueBits) {
    int count = values.length;
    if (count > MAX_VALUES || !isValidWidth(valueBits)) {
      throw new IllegalArgumentException(
          "count " + count + " must be 0 to 1024, and valueBits " + valueBits + " 12 to 31");
    }
    int bucketBits = Math.min(33 - Integer.numberOfLeadingZeros(count), MIN_VALUE_BITS);
    int shift = valueBits - bucketBits;
    char[] bucketEnds = new char[1 << bucketBits];
    for (int value : values) {
      if (value >>> valueBits != 0) {
        throw new IllegalArgumentException("value " + value + " exceeds valueBits " + valueBits);
      }
      bucketEnds[value >>> shift]++;
    }
    int total = 0;
    for (int i = 0; i < bucketEnds.length; i++) {
      total += bucketEnds[i];
      bucketEnds[i] = (char) total;
    }
    char[] order = new char[count];
    for (int index = 0; index < count; index++) {
      order[--bucketEnds[values[index] >>> shift]] = (char) index;
    }
    for (int i = 1; i < count; i++) {
      char index = order[i];
      int position = i;
      for (; position > 0 && values[order[position - 1]] > values[index]; position--) {
        order[position] = order[position - 1];
      }
      order[position] = index;
    }
    return order;
  }

  private static boolean isValidWidth(int valueBits) {
    return valueBits >= MIN_VALUE_BITS && valueBits <= MAX_VALUE_BITS;
  }

  private static ByteBuffer allocatePadded(int length) {
    return ByteBuffer.allocate(length + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }
}
