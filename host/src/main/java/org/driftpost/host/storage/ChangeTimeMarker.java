package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Tells a directory from a copy of it: an operator's, a store whose files have no birth time, or a
 * store of release 0.1.0. The marker records the inode number and status-change time of each
 * anchor, which no copying tool can set. One unchanged anchor is enough: a hard link changes no
 * directory, and neither chmod nor touch changes a symbolic link.
 */
public record ChangeTimeMarker(Path directory) {
  private static final String MARKER_NAME = ".restore-marker";
  private static final String ANCHOR_PREFIX = ".anchor-";
  private static final int VERSION = 1;

  /** The microseconds that end the description of a change time without a fraction. */
  private static final String NO_FRACTION = "000000";

  /** Returns false if the directory is a copy, or was never marked. */
  public boolean isIntact() throws IOException {
    String marker = new String(PrivateFiles.readIfIntact(directory.resolve(MARKER_NAME)), UTF_8);
    for (Path anchor : listAnchors()) {
      // A snapshot shares the link, whose change time in whole seconds may not show that.
      if (Files.isSymbolicLink(anchor)
          && (Integer) Files.getAttribute(anchor, "unix:nlink", LinkOption.NOFOLLOW_LINKS) > 1) {
        continue;
      }
      String description = describeAnchor(anchor);
      for (String recorded : marker.split("\n", -1)) {
        if (isSameAnchor(recorded, description)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Marks the directory as the original. An interruption leaves the old marker or the new one. */
  void renew() throws IOException {
    renew(true);
  }

  /** Without {@code withLink} the directory can be copied to FAT, but chmod counts as a copy. */
  public void renew(boolean withLink) throws IOException {
    List<Path> oldAnchors = listAnchors();
    String name = ANCHOR_PREFIX + UUID.randomUUID();
    PrivateFiles.createDirectory(directory.resolve(name));
    List<String> lines = new ArrayList<>(List.of(describeAnchor(directory.resolve(name))));
    try {
      Path link = directory.resolve(name + ".link");
      if (withLink) {
        lines.add(
            describeAnchor(Files.createSymbolicLink(link, link.getFileSystem().getPath(name))));
      }
    } catch (IOException | UnsupportedOperationException ignored) {
      // Not every file system has symbolic links.
    }
    byte[] marker = String.join("\n", lines).getBytes(UTF_8);
    PrivateFiles.replaceFile(directory.resolve(MARKER_NAME), marker);
    for (Path oldAnchor : oldAnchors) {
      Files.delete(oldAnchor);
    }
  }

  /** Makes the directory count as a copy. */
  public void markCopy() throws IOException {
    PrivateFiles.replaceFile(directory.resolve(MARKER_NAME), new byte[0]);
  }

  void delete() throws IOException {
    // First, since a marker without its anchors is the sign of a copy.
    Files.deleteIfExists(directory.resolve(MARKER_NAME));
    for (Path anchor : listAnchors()) {
      Files.delete(anchor);
    }
  }

  public boolean isPresent() {
    return Files.exists(directory.resolve(MARKER_NAME));
  }

  private List<Path> listAnchors() throws IOException {
    return PrivateFiles.listFiles(directory, ANCHOR_PREFIX + "*");
  }

  /** An update of Java or Android may add or remove the fraction of a second. */
  private static boolean isSameAnchor(String recorded, String current) {
    boolean comparesSeconds = recorded.endsWith(NO_FRACTION) || current.endsWith(NO_FRACTION);
    return recorded.length() == current.length()
        && recorded.regionMatches(
            0, current, 0, current.length() - (comparesSeconds ? NO_FRACTION.length() : 0));
  }

  private static String describeAnchor(Path anchor) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(anchor, "unix:ino,ctime", LinkOption.NOFOLLOW_LINKS);
    long changeMicros =
        attributes.get("ctime") instanceof FileTime time ? time.to(TimeUnit.MICROSECONDS) : 0;
    return VERSION + " " + anchor.getFileName() + " " + attributes.get("ino") + " " + changeMicros;
  }
}
