package org.driftpost.core.carry;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.envelope.Envelope;

/**
 * The start of each item of a finished segment, and then a checksum of the file. With it, opening a
 * node need not read the payloads, and a later read verifies only its own item.
 */
final class HeaderFile {
  static final String SUFFIX = ".headers";

  private HeaderFile() {}

  /** {@code content} is the verified segment. A failure only makes the next start slower. */
  static void write(SharedStorage storage, String segmentName, byte[] content, int size) {
    int fileBytes = Integer.BYTES;
    for (int offset = 0; offset < size; offset += CacheItem.getStoredLength(content[offset])) {
      fileBytes += getEntryBytes(content[offset]);
    }
    ByteBuffer headers = ByteBuffer.allocate(fileBytes);
    for (int offset = 0; offset < size; offset += CacheItem.getStoredLength(content[offset])) {
      headers.put(content, offset, getEntryBytes(content[offset]));
    }
    headers.putInt(CacheLog.computeChecksum(headers.array(), 0, headers.position()));
    try {
      // No power loss may leave the headers without their payloads.
      storage.sync(segmentName);
      storage.append(segmentName + SUFFIX, headers.array(), 0, fileBytes);
    } catch (IOException e) {
      storage.tryDelete(segmentName + SUFFIX);
    }
  }

  /** Returns whether the first {@code size} bytes are an intact file for {@code segmentBytes}. */
  static boolean isValid(byte[] headers, int size, int segmentBytes) {
    int end = size - Integer.BYTES;
    if (end <= 0
        || Pack.bigEndianToInt(headers, end) != CacheLog.computeChecksum(headers, 0, end)) {
      return false;
    }
    int offset = 0;
    int position = 0;
    while (position < end && CacheItem.getLength(headers[position]) > 0) {
      offset += CacheItem.getStoredLength(headers[position]);
      position += getEntryBytes(headers[position]);
    }
    return position == end && offset == segmentBytes;
  }

  /** Passes the entries of a valid file to {@code handler}. */
  static void forEachItem(byte[] headers, int size, SegmentReader.ItemHandler handler) {
    int offset = 0;
    for (int position = 0; position < size - Integer.BYTES; ) {
      handler.handleItem(offset, headers, position);
      offset += CacheItem.getStoredLength(headers[position]);
      position += getEntryBytes(headers[position]);
    }
  }

  private static int getEntryBytes(byte firstByte) {
    return CacheItem.isEnvelope(firstByte) ? Envelope.HEADER_BYTES : CacheItem.getLength(firstByte);
  }
}
