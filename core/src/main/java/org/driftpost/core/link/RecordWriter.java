package org.driftpost.core.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the handler's records into a stream of length-prefixed bytes, pulling them on demand. */
final class RecordWriter {
  private final Link.Handler handler;

  /** The pulled records that the peer has not wholly acknowledged, oldest first. */
  private final ArrayDeque<byte[]> unacknowledgedRecords = new ArrayDeque<>();

  /** The offset in the stream of the first of them. */
  private long unacknowledgedOffset;

  private byte @Nullable [] record;

  /** The next byte of {@code record} to write. Negative while inside the length prefix. */
  private int position;

  RecordWriter(Link.Handler handler) {
    this.handler = handler;
  }

  /** Fills {@code buffer} from {@code start} up to at most {@code limit}, and returns the end. */
  int write(byte[] buffer, int start, int limit) {
    int end = start;
    while (end < limit) {
      byte[] current = record == null ? pullRecord() : record;
      if (current == null) {
        break;
      }
      int count = copyPart(current, position, buffer, end, limit - end);
      position += count;
      end += count;
      record = position == current.length ? null : current;
    }
    return end;
  }

  /**
   * Copies {@code length} unacknowledged bytes at {@code offset} of the stream to {@code start}.
   */
  void rewrite(long offset, byte[] buffer, int start, int length) {
    long bodyOffset = unacknowledgedOffset;
    int copied = 0;
    for (Iterator<byte[]> records = unacknowledgedRecords.iterator(); copied < length; ) {
      byte[] current = records.next();
      bodyOffset += getPrefixBytes(current);
      int from = (int) (offset + copied - bodyOffset);
      if (from < current.length) {
        copied += copyPart(current, from, buffer, start + copied, length - copied);
      }
      bodyOffset += current.length;
    }
  }

  /**
   * Copies at most {@code maxCount} bytes of {@code source} to {@code start}, and returns their
   * number. {@code from} is negative inside the length prefix.
   */
  private static int copyPart(byte[] source, int from, byte[] buffer, int start, int maxCount) {
    int count = Math.min(maxCount, source.length - from);
    int prefixCount = Math.min(count, Math.max(0, -from));
    for (int i = 0; i < prefixCount; i++) {
      buffer[start + i] =
          (byte) (from + i == -2 ? FrameFormat.LONG_RECORD | source.length >> 8 : source.length);
    }
    System.arraycopy(source, Math.max(0, from), buffer, start + prefixCount, count - prefixCount);
    return count;
  }

  boolean hasPartialRecord() {
    return record != null;
  }

  /** Forgets the records that lie within the first {@code acknowledgedBytes} of the stream. */
  void releaseRecords(long acknowledgedBytes) {
    while (!unacknowledgedRecords.isEmpty()) {
      byte[] first = unacknowledgedRecords.getFirst();
      long endOffset = unacknowledgedOffset + getPrefixBytes(first) + first.length;
      if (endOffset > acknowledgedBytes) {
        return;
      }
      unacknowledgedOffset = endOffset;
      unacknowledgedRecords.removeFirst();
    }
  }

  List<byte[]> listUnacknowledgedRecords() {
    return new ArrayList<>(unacknowledgedRecords);
  }

  private static int getPrefixBytes(byte[] record) {
    return record.length < FrameFormat.LONG_RECORD ? 1 : 2;
  }

  private byte @Nullable [] pullRecord() {
    byte[] next = handler.pollRecord();
    if (next != null) {
      if (next.length > Link.MAX_RECORD_BYTES) {
        throw new IllegalArgumentException(
            "record has " + next.length + " bytes, limit " + Link.MAX_RECORD_BYTES);
      }
      position = -getPrefixBytes(next);
      unacknowledgedRecords.add(next);
    }
    return next;
  }
}
