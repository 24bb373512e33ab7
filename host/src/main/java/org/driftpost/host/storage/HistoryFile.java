package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Holds the ID of the store's history, which changes with each restore, and the end of its last
 * commit. Unlike a watermark file it has a fixed name, so each copy overwrites it, and it
 * identifies the copy that was written last.
 */
record HistoryFile(Path directory) {
  private static final String NAME = ".history";
  private static final Pattern CONTENT = Pattern.compile("(\\S+) ([0-7][0-9a-f]{15})");

  record Content(String historyId, long commitEnd) {
    byte[] encode() {
      return String.format("%s %016x", historyId, commitEnd).getBytes(ISO_8859_1);
    }
  }

  /** Returns an empty ID if the file is missing or unreadable. */
  Content readContent() throws IOException {
    byte[] bytes = PrivateFiles.readIfIntact(directory.resolve(NAME));
    Matcher matcher = CONTENT.matcher(new String(bytes, ISO_8859_1));
    return matcher.matches()
        ? new Content(matcher.group(1), Long.parseLong(matcher.group(2), 16))
        : new Content("", 0);
  }

  /** Replaces the file durably, unless it has {@code content}. */
  void replaceContent(Content content) throws IOException {
    Path file = directory.resolve(NAME);
    if (Arrays.equals(PrivateFiles.readIfIntact(file), content.encode())) {
      return;
    }
    try {
      PrivateFiles.replaceFile(file, content.encode());
    } catch (IOException diskFull) {
      // An empty file needs no data block, and still overwrites an earlier ID in a backup.
      Files.deleteIfExists(file);
      PrivateFiles.createFile(file, new byte[0]);
    }
  }

  /** Writes without a sync, unless a snapshot by {@code cp -al} shares the file. */
  void overwriteContent(Content content) throws IOException {
    Path file = directory.resolve(NAME);
    if (PrivateFiles.hasOtherLink(file)) {
      replaceContent(content);
      return;
    }
    try (FileChannel channel = PrivateFiles.openOrCreate(file)) {
      PrivateFiles.writeFully(channel, ByteBuffer.wrap(content.encode()), 0);
    }
  }
}
