package org.driftpost.core.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.driftpost.core.platform.Storage;

/**
 * Writes a segment again whose sync has failed, or may have. Its last commit may then be readable
 * without being on disk, and a second sync would report success. That commit cannot be dropped
 * either, since it may have been acknowledged. A checksummed copy makes the rewrite atomic.
 */
final class SegmentRewriter {
  private static final String COPY_SUFFIX = RecordStore.COPY_FILE_SUFFIX;

  /**
   * Follows a copy that is on disk. Without it, a rewritten but unsynced segment would look intact,
   * and a failed sync would discard the only durable version.
   */
  private static final byte[] SYNCED_MARKER = {1};

  private SegmentRewriter() {}

  /** Requests the rewrite with an empty copy. Power loss may drop it, along with the page cache. */
  static void requestRewrite(Storage storage, Segment segment) throws IOException {
    storage.append(segment.name + COPY_SUFFIX, new byte[0], 0, 0);
  }

  /** Rewrites the segment now. Returns false, with nothing changed, without space for the copy. */
  static boolean tryRewrite(Storage storage, Segment segment) throws IOException {
    String copyName = segment.name + COPY_SUFFIX;
    byte[] copy = appendChecksum(readFile(storage, segment.name));
    try {
      storage.append(copyName, copy, 0, copy.length);
    } catch (IOException diskIsFull) {
      if (storage.listFiles().contains(copyName)) {
        storage.delete(copyName);
      }
      return false;
    }
    rewriteSegment(storage, segment.name, copyName);
    return true;
  }

  /** Performs the requested or interrupted rewrites. */
  static void finishRewrites(Storage storage) throws IOException {
    for (String copyName : storage.listFiles()) {
      if (copyName.endsWith(COPY_SUFFIX)) {
        String name = copyName.substring(0, copyName.length() - COPY_SUFFIX.length());
        if (Segment.parseName(name) != null && storage.listFiles().contains(name)) {
          rewriteSegment(storage, name, copyName);
        }
      }
    }
  }

  private static void rewriteSegment(Storage storage, String name, String copyName)
      throws IOException {
    byte[] copy = readFile(storage, copyName);
    copy =
        isCompleteCopy(copy, copy.length - SYNCED_MARKER.length)
            ? Arrays.copyOf(copy, copy.length - SYNCED_MARKER.length)
            : makeCopyDurable(storage, name, copyName, copy);
    storage.truncate(name, 0);
    storage.append(name, copy, 0, copy.length - EntryFormat.CHECKSUM_BYTES);
    storage.sync(name);
    storage.delete(copyName);
    storage.syncDirectory();
  }

  /** Returns the durable copy, which is made anew if {@code copy} is incomplete. */
  private static byte[] makeCopyDurable(Storage storage, String name, String copyName, byte[] copy)
      throws IOException {
    byte[] segment = readFile(storage, name);
    if (!isCompleteCopy(copy, copy.length)) {
      copy = appendChecksum(segment);
      storage.truncate(copyName, 0);
      storage.append(copyName, copy, 0, copy.length);
    }
    try {
      storage.sync(copyName);
    } catch (IOException e) {
      // While the segment is intact, the next attempt starts from it with a new copy.
      if (Arrays.equals(segment, Arrays.copyOf(copy, copy.length - EntryFormat.CHECKSUM_BYTES))) {
        storage.truncate(copyName, 0);
      }
      throw e;
    }
    storage.syncDirectory();
    storage.append(copyName, SYNCED_MARKER, 0, SYNCED_MARKER.length);
    return copy;
  }

  private static byte[] appendChecksum(byte[] segment) {
    byte[] copy = Arrays.copyOf(segment, segment.length + EntryFormat.CHECKSUM_BYTES);
    EntryFormat.writeChecksum(new CRC32(), copy, 0, copy.length, 0);
    return copy;
  }

  private static boolean isCompleteCopy(byte[] copy, int length) {
    // The checksum of no bytes is 0, so a file of 4 zeros would pass for a copy.
    return length > EntryFormat.CHECKSUM_BYTES
        && EntryFormat.hasValidChecksum(new CRC32(), copy, 0, length, 0);
  }

  static byte[] readFile(Storage storage, String name) throws IOException {
    byte[] bytes = new byte[(int) Math.min(storage.getSize(name), 1 << RecordIndex.OFFSET_BITS)];
    if (bytes.length > 0) {
      storage.read(name, 0, bytes, 0, bytes.length);
    }
    return bytes;
  }
}
