package org.driftpost.core.store;

import java.io.IOException;
import org.driftpost.core.platform.Storage;

/**
 * A file of zeros that is deleted when a write fails. A log frees space only by writing, so without
 * it a full disk would also block removals and compaction.
 */
final class ReserveFile {
  private static final String NAME = RecordStore.RESERVE_FILE_NAME;
  private static final int MAX_PROBE_WRITE_BYTES = 1 << 20;

  private final Storage storage;
  private long sizeBytes;

  ReserveFile(Storage storage) throws IOException {
    this.storage = storage;
    sizeBytes = storage.listFiles().contains(NAME) ? storage.getSize(NAME) : 0;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Grows the file to {@code targetBytes}, and probes for half as much again, so that the next
   * commit fits too. If that fails, deletes the file and returns false.
   */
  boolean growTo(int targetBytes) throws IOException {
    byte[] zeros = new byte[(int) (targetBytes + targetBytes / 2 - sizeBytes)];
    try {
      storage.append(NAME, zeros, 0, zeros.length);
      storage.truncate(NAME, targetBytes);
      sizeBytes = targetBytes;
      return true;
    } catch (IOException e) {
      delete();
      return false;
    }
  }

  /** Returns whether the disk has {@code freeBytes} beside the file, which is deleted if not. */
  boolean hasFreeBytes(long freeBytes) throws IOException {
    byte[] zeros = new byte[(int) Math.min(freeBytes, MAX_PROBE_WRITE_BYTES)];
    try {
      for (long remaining = freeBytes; remaining > 0; remaining -= zeros.length) {
        storage.append(NAME, zeros, 0, (int) Math.min(remaining, zeros.length));
      }
    } catch (IOException diskIsFull) {
      delete();
      return false;
    }
    if (sizeBytes == 0) {
      delete();
    } else {
      storage.truncate(NAME, sizeBytes);
    }
    return true;
  }

  void delete() throws IOException {
    if (storage.listFiles().contains(NAME)) {
      storage.delete(NAME);
      storage.syncDirectory();
    }
    sizeBytes = 0;
  }
}
