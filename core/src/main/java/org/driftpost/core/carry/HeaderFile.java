package org.driftpost.core.carry;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/**
 * The start of each item of a finished segment, and then a checksum. With this file, opening a node
 * need not read the payloads.
 */
final class HeaderFile {
  static final String SUFFIX = ".headers";

  /** Covers an envelope's header, and a whole vaccine. */
  private static final int HEADER_BYTES = CacheItem.VACCINE_BYTES;

  private HeaderFile() {}

  /** {@code content} is the verified segment. A failure only makes the next start slower. */
  static void write(SharedStorage storage, String segmentName, byte[] content) {
    ByteArrayOutputStream headers = new ByteArrayOutputStream();
    for (int offset = 0; offset < content.length; offset += CacheItem.getLength(content[offset])) {
      headers.write(content, offset, getHeaderBytes(content[offset]));
    }
    int checksum = CacheLog.computeChecksum(headers.toByteArray(), 0, headers.size());
    headers.write(Pack.intToBigEndian(checksum), 0, Integer.BYTES);
    try {
      // No power loss may leave the headers without their payloads.
      storage.sync(segmentName);
      storage.append(segmentName + SUFFIX, headers.toByteArray(), 0, headers.size());
    } catch (IOException e) {
      storage.tryDelete(segmentName + SUFFIX);
    }
  }

  /** Returns the segment with zeros after each header, or null if the file does not match it. */
  static byte @Nullable [] read(SharedStorage storage, CacheLog.Segment segment) {
    byte[] headers = storage.readFile(segment.name + SUFFIX);
    int end = headers.length - Integer.BYTES;
    if (end <= 0
        || Pack.bigEndianToInt(headers, end) != CacheLog.computeChecksum(headers, 0, end)) {
      return null;
    }
    byte[] content = new byte[segment.size];
    int offset = 0;
    for (int position = 0; position < end; position += getHeaderBytes(headers[position])) {
      int length = CacheItem.getLength(headers[position]);
      int headerBytes = getHeaderBytes(headers[position]);
      if (length == 0 || offset + length > content.length || position + headerBytes > end) {
        return null;
      }
      System.arraycopy(headers, position, content, offset, headerBytes);
      offset += length;
    }
    return offset == content.length ? content : null;
  }

  private static int getHeaderBytes(byte firstByte) {
    return Math.min(HEADER_BYTES, CacheItem.getLength(firstByte));
  }
}
