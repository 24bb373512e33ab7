package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Holds the ID of the store's history, which changes with each restore. Unlike a watermark file it
 * has a fixed name, so each copy overwrites it, and it identifies the copy that was written last.
 */
record HistoryFile(Path directory) {
  private static final String NAME = ".history";

  /** Returns an empty string if the file is missing or unreadable. */
  String readHistoryId() throws IOException {
    return new String(PrivateFiles.readIfIntact(directory.resolve(NAME)), ISO_8859_1);
  }

  void writeHistoryId(String historyId) throws IOException {
    if (readHistoryId().equals(historyId)) {
      return;
    }
    Path file = directory.resolve(NAME);
    try {
      PrivateFiles.replaceFile(file, historyId.getBytes(ISO_8859_1));
    } catch (IOException diskFull) {
      // An empty file needs no data block, and still overwrites an earlier ID in a backup.
      Files.deleteIfExists(file);
      PrivateFiles.createFile(file, new byte[0]);
    }
  }
}
