package org.driftpost.core.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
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
      if (position < 0) {
        int prefixByte =
            position == -2 ? FrameFormat.LONG_RECORD | current.length >> 8 : current.length;
        buffer[end++] = (byte) prefixByte;
        position++;
      } else {
        int count = Math.min(limit - end, current.length - position);
        System.arraycopy(current, position, buffer, end, count);
        position += count;
        end += count;
      }
      record = position == current.length ? null : current;
    }
    return end;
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
