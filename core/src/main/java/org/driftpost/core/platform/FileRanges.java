package org.driftpost.core.platform;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** The ranges of one {@link Storage#readRanges}. Not thread-safe. */
public final class FileRanges {
  private final List<String> names = new ArrayList<>();
  private final IntArrayList positions = new IntArrayList();

  /** The offset of each range in the concatenation of all, and then its length. */
  private final IntArrayList offsets = IntArrayList.from(0);

  public void addRange(String name, int position, int length) {
    offsets.add(getOffset(getSize()) + length);
    names.add(name);
    positions.add(position);
  }

  public void clear() {
    names.clear();
    positions.elementsCount = 0;
    offsets.elementsCount = 1;
  }

  public int getSize() {
    return names.size();
  }

  public String getName(int range) {
    return names.get(range);
  }

  public int getPosition(int range) {
    return positions.get(range);
  }

  public int getLength(int range) {
    return offsets.get(range + 1) - offsets.get(range);
  }

  /** Returns the total length of the ranges before {@code range}, which may equal the size. */
  public int getOffset(int range) {
    return offsets.get(range);
  }
}
