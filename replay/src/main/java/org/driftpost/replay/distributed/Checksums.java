package org.driftpost.replay.distributed;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipFile;

/** Identifies builds and runs, so that a snapshot is never resumed by another one. */
final class Checksums {
  private Checksums() {}

  /** Returns a checksum of the classes in the running jar, or 0 if they are not in a jar. */
  static long computeBuildChecksum() throws IOException {
    Path location;
    try {
      location =
          Path.of(Checksums.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException("cannot locate the running jar", e);
    }
    if (!Files.isRegularFile(location)) {
      return 0;
    }
    try (ZipFile jar = new ZipFile(location.toFile())) {
      return jar.stream()
          .filter(entry -> entry.getName().endsWith(".class"))
          .mapToLong(entry -> entry.getCrc())
          .sum();
    }
  }

  /** Returns an ID of everything that determines a replay's result. */
  static long computeRunId(long buildChecksum, byte[] parameters, Path scenarioDirectory)
      throws IOException {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
    digest.update(parameters);
    addLong(digest, buildChecksum);
    List<Path> files;
    try (Stream<Path> paths = Files.list(scenarioDirectory)) {
      files = paths.filter(path -> path.toString().endsWith(".csv")).sorted().toList();
    }
    for (Path file : files) {
      try (InputStream input = Files.newInputStream(file);
          CheckedInputStream checked = new CheckedInputStream(input, new CRC32C())) {
        addLong(digest, checked.transferTo(OutputStream.nullOutputStream()));
        addLong(digest, checked.getChecksum().getValue());
      }
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  private static void addLong(MessageDigest digest, long value) {
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
  }
}
