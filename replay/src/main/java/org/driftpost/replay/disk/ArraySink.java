package org.driftpost.replay.disk;

/** Copies a range of the content into an array. Not thread-safe. */
public final class ArraySink implements ContentSink {
  private final SharedItems items;
  private final byte[] target;
  private final int start;
  private final int end;

  /** Where the next byte of the content belongs, which may lie outside the range. */
  private int offset;

  /** Skips {@code skipCount} bytes, and fills {@code length} bytes from {@code start}. */
  public ArraySink(SharedItems items, int skipCount, byte[] target, int start, int length) {
    this.items = items;
    this.target = target;
    this.start = start;
    end = start + length;
    offset = start - skipCount;
  }

  boolean isFull() {
    return offset >= end;
  }

  @Override
  public void putLiteral(byte[] source, int sourceOffset, int length) {
    int from = Math.max(offset, start);
    int count = Math.min(offset + length, end) - from;
    if (count > 0) {
      System.arraycopy(source, sourceOffset + from - offset, target, from, count);
    }
    offset += length;
  }

  @Override
  public void putItem(int reference) {
    int length = items.getLength(reference);
    int from = Math.max(offset, start);
    int count = Math.min(offset + length, end) - from;
    if (count > 0) {
      items.read(reference, from - offset, target, from, count);
    }
    offset += length;
  }
}
