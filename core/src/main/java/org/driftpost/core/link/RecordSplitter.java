package org.driftpost.core.link;

import org.jspecify.annotations.Nullable;

/** Splits the received stream into records. Only a record that spans segments is copied. */
final class RecordSplitter {
  private static final int NONE = -1;

  private final Link.Handler handler;
  private int lengthHighBits = NONE;
  private byte @Nullable [] partialRecord;
  private int filledBytes;

  RecordSplitter(Link.Handler handler) {
    this.handler = handler;
  }

  /** Reads {@code segment} from {@code start}. Returns false at a record that is too long. */
  boolean read(byte[] segment, int start) {
    int position = start;
    while (position < segment.length) {
      byte[] record = partialRecord;
      if (record != null) {
        int count = Math.min(record.length - filledBytes, segment.length - position);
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
      if (length <= segment.length - position) {
        handler.handleRecord(segment, position, length);
        position += length;
      } else {
        partialRecord = new byte[length];
        filledBytes = 0;
      }
    }
    return true;
  }
}
