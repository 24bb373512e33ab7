package org.driftpost.core.store;

import java.io.IOException;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Reads committed bodies and verifies their checksums, which correct one flipped bit. */
final class RecordReader {
  private final CRC32 crc = new CRC32();
  private final SegmentTable segments;
  private final RecordIndex index;
  private byte[] buffer = new byte[0];

  /** The segment that {@link #buffer} holds whole, and its size when it was read. */
  private @Nullable Segment bufferedSegment;

  private int bufferedBytes;

  RecordReader(SegmentTable segments) {
    this.segments = segments;
    index = segments.index;
  }

  byte[] getBuffer() {
    return buffer;
  }

  /** Reads one record, and returns the offset of its body in {@link #getBuffer}. */
  int readRecord(int id) throws IOException {
    int entryBytes = EntryFormat.PUT_OVERHEAD_BYTES + index.getLength(id);
    if (buffer.length < entryBytes) {
      buffer = new byte[entryBytes];
    }
    bufferedSegment = null;
    segments.storage.read(index.getSegment(id).name, index.getOffset(id), buffer, 0, entryBytes);
    return verifyRecord(id, 0);
  }

  /** Like {@link #readRecord}, but reads the whole segment and keeps it for the next calls. */
  int readRecordInBulk(int id) throws IOException {
    Segment segment = index.getSegment(id);
    if (segment != bufferedSegment || index.getOffset(id) >= bufferedBytes) {
      buffer = segments.readSegment(segment, buffer);
      bufferedSegment = segment;
      bufferedBytes = segment.sizeBytes;
    }
    return verifyRecord(id, index.getOffset(id));
  }

  /** Drops the buffer if it is larger than {@code maxBytes}. */
  void trimBuffer(int maxBytes) {
    if (buffer.length > maxBytes) {
      buffer = new byte[0];
      bufferedSegment = null;
    }
  }

  private int verifyRecord(int id, int entryOffset) throws IOException {
    Segment segment = index.getSegment(id);
    int entryBytes = EntryFormat.PUT_OVERHEAD_BYTES + index.getLength(id);
    int mask = segment.getChecksumMask(index.getOffset(id));
    if (!EntryFormat.hasValidChecksum(crc, buffer, entryOffset, entryBytes, mask)) {
      System.arraycopy(
          correctEntry(segment, index.getOffset(id)),
          index.getOffset(id),
          buffer,
          entryOffset,
          entryBytes);
      segment.damaged = true;
    }
    return entryOffset + EntryFormat.BODY_OFFSET;
  }

  /** Returns the segment, with the entry at {@code offset} corrected as recovery would do it. */
  private byte[] correctEntry(Segment segment, int offset) throws IOException {
    byte[] bytes = segments.readSegment(segment, new byte[segment.sizeBytes]);
    EntryScanner scanner = new EntryScanner(segment, bytes, segment.sizeBytes);
    while (scanner.moveToNext()) {
      if (scanner.getStart() == offset) {
        return bytes;
      }
    }
    throw new IOException("Store file " + segment.name + " is damaged at offset " + offset);
  }
}
