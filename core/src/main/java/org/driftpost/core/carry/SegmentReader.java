package org.driftpost.core.carry;

import org.bouncycastle.util.Pack;

/** Reads whole segments of the {@link CacheLog}, or their header files, into one reused buffer. */
final class SegmentReader {
  interface ItemHandler {
    /**
     * Handles the item at {@code offset} of the segment. {@code buffer} has at least its header at
     * {@code position}.
     */
    void handleItem(int offset, byte[] buffer, int position);
  }

  private final SharedStorage storage;
  private byte[] buffer = {};

  SegmentReader(SharedStorage storage) {
    this.storage = storage;
  }

  /** Returns the content of the last {@link #readVerified}. */
  byte[] getBuffer() {
    return buffer;
  }

  /** Passes the segment's intact items to {@code handler}, from its header file if it has one. */
  void forEachItem(CacheLog.Segment segment, ItemHandler handler) {
    String name = segment.name + HeaderFile.SUFFIX;
    int size = (int) storage.getKnownSize(name);
    segment.headersWritten =
        size > 0 && tryRead(name, size) && HeaderFile.isValid(buffer, size, segment.size);
    if (segment.headersWritten) {
      HeaderFile.forEachItem(buffer, size, handler);
      return;
    }
    int verifiedBytes = readVerified(segment);
    segment.intactSize = verifiedBytes;
    for (int offset = 0;
        offset < verifiedBytes;
        offset += CacheItem.getStoredLength(buffer[offset])) {
      handler.handleItem(offset, buffer, offset);
    }
  }

  /** Reads the segment, and returns its size up to the first write whose checksum fails. */
  int readVerified(CacheLog.Segment segment) {
    segment.failed = segment.failed || !tryRead(segment.name, segment.size);
    int verifiedEnd = 0;
    for (int offset = 0; offset < segment.size && !segment.failed; ) {
      int length = CacheItem.getStoredLength(buffer[offset]);
      if (length == 0 || offset + length > segment.size) {
        break;
      }
      if (buffer[offset] == CacheItem.CHECKSUM) {
        if (Pack.bigEndianToInt(buffer, offset + 1)
            != CacheLog.computeChecksum(buffer, verifiedEnd, offset)) {
          break;
        }
        verifiedEnd = offset + length;
      }
      offset += length;
    }
    return verifiedEnd;
  }

  private boolean tryRead(String name, int size) {
    if (buffer.length < size) {
      buffer = new byte[Math.max(size, buffer.length * 3 / 2)];
    }
    return storage.tryRead(name, 0, buffer, 0, size);
  }
}
