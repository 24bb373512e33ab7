package org.driftpost.core.channel.fact;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.driftpost.core.channel.wire.Fields;

/** An immutable set of {@link Position}s, held as ranges. */
public final class PositionSet {
  public static final PositionSet EMPTY = new PositionSet(Fields.NO_LONGS);

  /** The first and the last position of each range, ascending. No two ranges touch. */
  private final long[] bounds;

  private PositionSet(long[] bounds) {
    this.bounds = bounds;
  }

  public static PositionSet of(LongStream positions) {
    long[] sorted = positions.sorted().toArray();
    return merge(sorted, sorted);
  }

  public PositionSet add(long position) {
    return contains(position) ? this : union(new PositionSet(new long[] {position, position}));
  }

  PositionSet union(PositionSet other) {
    if (other.bounds.length == 0) {
      return this;
    }
    return merge(
        LongStream.concat(selectBounds(0), other.selectBounds(0)).sorted().toArray(),
        LongStream.concat(selectBounds(1), other.selectBounds(1)).sorted().toArray());
  }

  public boolean contains(long position) {
    int index = Arrays.binarySearch(bounds, position);
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  /** Returns true if {@code last} is below {@code first}. */
  public boolean containsRange(long first, long last) {
    return last < first || countUpTo(last) - countUpTo(first - 1) == last - first + 1;
  }

  public boolean containsAll(PositionSet other) {
    return IntStream.range(0, other.getRangeCount())
        .allMatch(range -> containsRange(other.bounds[2 * range], other.bounds[2 * range + 1]));
  }

  /** Returns how many of the positions are at most {@code last}. */
  public long countUpTo(long last) {
    long count = 0;
    for (int index = 0; index < bounds.length && bounds[index] <= last; index += 2) {
      count += Math.min(last, bounds[index + 1]) - bounds[index] + 1;
    }
    return count;
  }

  private int getRangeCount() {
    return bounds.length / 2;
  }

  /** Writes the number of ranges, and each bound as its distance from the one before. */
  public void encode(ByteBuffer output) {
    Fields.putVarint(output, getRangeCount());
    for (int index = 0; index < bounds.length; index++) {
      Fields.putVarints(output, bounds[index] - (index == 0 ? 0 : bounds[index - 1]));
    }
  }

  /** Throws {@link BufferUnderflowException} for any malformed input. */
  public static PositionSet decode(ByteBuffer input) {
    long rangeCount = Fields.getLongVarint(input);
    if (rangeCount < 0 || rangeCount > input.remaining() / 2) {
      throw new BufferUnderflowException();
    }
    long[] bounds = new long[2 * (int) rangeCount];
    for (int index = 0; index < bounds.length; index++) {
      long distance = Fields.getLongVarint(input);
      bounds[index] = distance + (index == 0 ? 0 : bounds[index - 1]);
      if (bounds[index] < 0 || distance < (index > 0 && index % 2 == 0 ? 2 : 0)) {
        throw new BufferUnderflowException();
      }
    }
    return new PositionSet(bounds);
  }

  private LongStream selectBounds(int offset) {
    return LongStream.range(0, getRangeCount()).map(range -> bounds[2 * (int) range + offset]);
  }

  private static PositionSet merge(long[] starts, long[] ends) {
    long[] merged = new long[2 * starts.length];
    int length = 0;
    for (int index = 0; index < starts.length; index++) {
      if (length == 0 || starts[index] - 1 > merged[length - 1]) {
        merged[length] = starts[index];
        length += 2;
      }
      merged[length - 1] = ends[index];
    }
    return new PositionSet(Arrays.copyOf(merged, length));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PositionSet set && Arrays.equals(bounds, set.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  @Override
  public String toString() {
    return Arrays.toString(bounds);
  }
}
