package org.driftpost.core.link;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits the received stream into records, each in an array of its own. */
final class RecordSplitter {
  private static final int NONE = -1;

  private final Link.Handler handler;
  private int lengthHighBits = NONE;
  private byte @Nullable [] partialRecord;
  private int filledBytes;

  RecordSplitter(Link.Handler handler) {
    this.handler = handler;
  }

  /** Reads a range of {@code segment}. Returns false at a record that is too long. */
  boolean read(byte[] segment, int start, int end) {
    int position = start;
    while (position < end) {
      byte[] record = partialRecord;
      if (record != null) {
        int count = Math.min(record.length - filledBytes, end - position);
        System.arraycopy(segment, position, record, filledBytes, count);
        position += count;
        filledBytes += count;
        if (filledBytes == record.length) {
          partialRecord = null;
          handler.handleRecord(record, 0, record.length);
        }
        continue;
      }
      int length = segment[position++] & 0xff;
      if (lengthHighBits != NONE) {
        length |= lengthHighBits << 8;
        lengthHighBits = NONE;
      } else if (length >= FrameFormat.LONG_RECORD) {
        lengthHighBits = length - FrameFormat.LONG_RECORD;
        continue;
      }
      if (length > Link.MAX_RECORD_BYTES) {
        return false;
      }
      if (length <= end - position) {
        handler.handleRecord(Arrays.copyOfRange(segment, position, position + length), 0, length);
        position += length;
      } else {
        partialRecord = new byte[length];
        filledBytes = 0;
      }
    }
    return true;
  }
}
