package org.driftpost.replay.disk;

import java.util.Arrays;

/**
 * For each interval of a {@link SimulatedFile}, the file position and the token offset of the first
 * token that starts in it. A point takes 4 bytes, since a large file has about one for 13 tokens.
 */
final class SeekPoints {
  private static final int INTERVAL_BITS = 11;

  /** In file bytes. It exceeds the content of any token. */
  private static final int INTERVAL_BYTES = 1 << INTERVAL_BITS;

  /** Tokens take at most three times their content, so those of a group take under 2^21 bytes. */
  private static final int GROUP_BITS = 8;

  /** The token offset relative to the group's, above the position within the interval. */
  private int[] points = {};

  private int[] groupOffsets = {};
  private int size;

  int getSize() {
    return size;
  }

  /** Adds a point if {@code position} is the first of its interval. Positions ascend. */
  void addIfFirst(int position, int tokenOffset) {
    if (position >>> INTERVAL_BITS != size) {
      return;
    }
    if (size == points.length) {
      points = Arrays.copyOf(points, size + size / 4 + 8);
    }
    int group = size >>> GROUP_BITS;
    if (size == group << GROUP_BITS) {
      groupOffsets = Arrays.copyOf(groupOffsets, group + 1);
      groupOffsets[group] = tokenOffset;
    }
    points[size++] =
        (tokenOffset - groupOffsets[group]) << INTERVAL_BITS | (position & (INTERVAL_BYTES - 1));
  }

  /** Keeps the first {@code newSize} points. */
  void truncate(int newSize) {
    size = newSize;
  }

  /** Returns the last point at or before {@code position}, which is within the file. */
  int findPoint(int position) {
    int point = Math.min(position >>> INTERVAL_BITS, size - 1);
    return getPosition(point) <= position ? point : point - 1;
  }

  int getPosition(int point) {
    return point << INTERVAL_BITS | (points[point] & (INTERVAL_BYTES - 1));
  }

  int getTokenOffset(int point) {
    return groupOffsets[point >>> GROUP_BITS] + (points[point] >>> INTERVAL_BITS);
  }
}
