package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The segments of the app's release, which are public and not encrypted. A write creates it. */
final class ReleaseDirectory extends FileStorage {
  /** A download stops this far from a full disk, so that it takes no space from messages. */
  private static final long MIN_FREE_BYTES = 64_000_000;

  private final Path path;

  ReleaseDirectory(Path path, boolean writable) throws IOException {
    super(path, null, writable);
    this.path = path;
    readOnly = !writable;
  }

  boolean hasSpace() {
    return !readOnly && path.resolveSibling("").toFile().getUsableSpace() >= MIN_FREE_BYTES;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return Files.isDirectory(path) ? super.listFiles() : List.of();
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    Files.createDirectories(path);
    super.append(name, source, offset, length);
  }
}
