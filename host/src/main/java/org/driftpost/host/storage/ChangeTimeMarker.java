package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Tells a store from a copy of it where files have no birth time, and in a store of release 0.1.0.
 * The marker records the inode number and status-change time of an empty anchor file, which no
 * copying tool can set, but which chmod and link change too.
 */
record ChangeTimeMarker(Path directory) {
  private static final String MARKER_NAME = ".restore-marker";
  private static final String ANCHOR_PREFIX = ".anchor-";
  private static final int VERSION = 1;

  /** Returns false if the directory is a copy, or was never marked. */
  boolean isIntact() throws IOException {
    byte[] marker = PrivateFiles.readIfIntact(directory.resolve(MARKER_NAME));
    for (Path anchor : listAnchors()) {
      if (Arrays.equals(marker, describeAnchor(anchor))) {
        return true;
      }
    }
    return false;
  }

  /** Marks the directory as the original. An interruption leaves the old marker or the new one. */
  void renew() throws IOException {
    List<Path> oldAnchors = listAnchors();
    Path anchor = directory.resolve(ANCHOR_PREFIX + UUID.randomUUID());
    PrivateFiles.createFile(anchor, new byte[0]);
    PrivateFiles.replaceFile(directory.resolve(MARKER_NAME), describeAnchor(anchor));
    for (Path oldAnchor : oldAnchors) {
      Files.delete(oldAnchor);
    }
  }

  void delete() throws IOException {
    for (Path anchor : listAnchors()) {
      Files.delete(anchor);
    }
    Files.deleteIfExists(directory.resolve(MARKER_NAME));
  }

  private List<Path> listAnchors() throws IOException {
    return PrivateFiles.listFiles(directory, ANCHOR_PREFIX + "*");
  }

  private static byte[] describeAnchor(Path anchor) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(anchor, "unix:ino,ctime");
    long changeMicros =
        attributes.get("ctime") instanceof FileTime time ? time.to(TimeUnit.MICROSECONDS) : 0;
    return (VERSION + " " + anchor.getFileName() + " " + attributes.get("ino") + " " + changeMicros)
        .getBytes(UTF_8);
  }
}
