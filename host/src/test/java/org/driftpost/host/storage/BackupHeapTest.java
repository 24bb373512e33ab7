package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saves a backup in a JVM of its own, whose heap is smaller than the log and the key's memory. */
class BackupHeapTest {
  private static final byte[] SECRET = "secret".getBytes(UTF_8);
  private static final int LOG_BYTES = 40_000_000;

  @Test
  void backupAndRestoreOfALargeLogAreStreamed(@TempDir Path root) throws Exception {
    try (StoreFiles files = StoreFiles.create(root.resolve("store"), null)) {
      files.getStorage().append("segment", new byte[LOG_BYTES], 0, LOG_BYTES);
    }
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                BackupHeapTest.class.getName(),
                root.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();

    assertThat(root.resolve("restored/segment")).hasSize(LOG_BYTES);
  }

  public static void main(String[] arguments) throws IOException {
    Path root = Path.of(arguments[0]);
    try (StoreFiles files = StoreFiles.open(root.resolve("store"), new MockKeyWrapper(), false);
        StoreSnapshot snapshot = files.openSnapshot()) {
      Backup.writeFile(root.resolve("backup"), SECRET, snapshot::writeArchive);
    }
    try (FileStorage restored = new FileStorage(Files.createDirectory(root.resolve("restored")))) {
      Backup.readFile(root.resolve("backup"), () -> SECRET).extractFiles(restored);
    }
  }
}
