package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that holds disk space for the next alarm. The store's own reserve is too small for that:
 * the store refuses every send unless that reserve and half as much again fit on the disk.
 */
record AlarmReserve(Path directory) {
  private static final String FILE_NAME = "alarm-reserve";

  /** Three log segments of a store with 32 MB of records, and the envelopes for four teams. */
  private static final int SIZE_BYTES = 4_000_000;

  /** Creates the file, unless that would take the space that {@link #release} has freed. */
  void tryCreate() {
    Path file = directory.resolve(FILE_NAME);
    if (Files.exists(file) || directory.toFile().getUsableSpace() < 2L * SIZE_BYTES) {
      return;
    }
    try {
      // A file system may compress zeros.
      PrivateFiles.replaceFile(file, new SecureRandomSource().nextBytes(SIZE_BYTES));
    } catch (IOException ignored) {
      // The next call tries again.
    }
  }

  void release() {
    try {
      if (Files.deleteIfExists(directory.resolve(FILE_NAME))) {
        PrivateFiles.syncDirectory(directory);
      }
    } catch (IOException ignored) {
      // The alarm may fit without it, and otherwise its refusal names the full disk.
    }
  }
}
