package org.driftpost.core.filter;

import java.nio.ByteBuffer;
import org.driftpost.core.model.MalformedDataException;

/**
 * A Golomb-Rice coded multiset of uniformly distributed values: the {@link RiceCode} of the
 * differences between the sorted values. The enclosing record carries the version. Thread-safe.
 */
public final class RicePage {
  public static final int MAX_VALUES = RiceCode.MAX_COUNT;
  public static final int MIN_VALUE_BITS = 12;
  public static final int MAX_VALUE_BITS = 31;

  private RicePage() {}

  /** Returns an upper bound on the size of a page, which random values come within 2 bytes of. */
  public static int getMaxEncodedBytes(int count, int valueBits) {
    return RiceCode.getMaxEncodedBytes(count, getRiceBits(count, valueBits), (1L << valueBits) - 1);
  }

  /** Encodes values below 2^{@code valueBits}, in any order. Duplicates are kept. */
  public static byte[] encode(int[] values, int valueBits) {
    return encode(values, sortIndexes(values, valueBits), valueBits);
  }

  /** As {@link #encode(int[], int)}, with the {@code order} from {@link #sortIndexes}. */
  public static byte[] encode(int[] values, char[] order, int valueBits) {
    int[] differences = new int[order.length];
    int previous = 0;
    for (int i = 0; i < order.length; i++) {
      differences[i] = values[order[i]] - previous;
      previous = values[order[i]];
    }
    return RiceCode.encode(differences, getRiceBits(order.length, valueBits), previous);
  }

  /** Returns the ascending values of the page that is exactly the rest of {@code body}. */
  public static int[] decode(ByteBuffer body, int valueBits) {
    if (!isValidWidth(valueBits)) {
      throw new MalformedDataException("valueBits is " + valueBits + ", expected 12 to 31");
    }
    int[] values = RiceCode.decode(body, count -> getRiceBits(count, valueBits));
    int value = 0;
    for (int i = 0; i < values.length; i++) {
      value += values[i];
      values[i] = value;
    }
    if (value >>> valueBits != 0) {
      throw new MalformedDataException("value " + value + " exceeds valueBits " + valueBits);
    }
    return values;
  }

  private static int getRiceBits(int count, int valueBits) {
    return RiceCode.getRiceBits(1L << valueBits, count);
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
}
