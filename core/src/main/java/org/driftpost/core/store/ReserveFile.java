package org.driftpost.core.store;

import java.io.IOException;
import org.driftpost.core.platform.Storage;

/**
 * A file of zeros that is deleted when a write fails. A log frees space only by writing, so without
 * it a full disk would also block removals and compaction.
 */
final class ReserveFile {
  private static final String NAME = RecordStore.RESERVE_FILE_NAME;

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

  /** Returns whether the disk has {@code freeBytes}. The file must be absent, and stays so. */
  boolean hasFreeBytes(int freeBytes) throws IOException {
    try {
      storage.append(NAME, new byte[freeBytes], 0, freeBytes);
      return true;
    } catch (IOException diskIsFull) {
      return false;
    } finally {
      delete();
    }
  }

  void delete() throws IOException {
    if (storage.listFiles().contains(NAME)) {
      storage.delete(NAME);
      storage.syncDirectory();
    }
    sizeBytes = 0;
  }
}
