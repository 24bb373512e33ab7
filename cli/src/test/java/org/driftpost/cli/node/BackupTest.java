package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.storage.Backup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  @TempDir Path root;

  @Test
  void encryptedStoreAndItsBackupHoldNoPlaintextAndNeedTheKey() throws IOException {
    String key = "--key-file=" + Files.write(root.resolve("key"), new byte[32]);
    TestNode node = TestNode.create(root, "a", key);
    node.run("invite", "create", "secret-name", key);
    Path backup = root.resolve("backup");
    node.run("backup", "export", backup.toString(), key);
    TestNode restored = new TestNode(root.resolve("restored"));
    restored.run("backup", "restore", backup.toString(), key);

    node.checkFailure(1, "passphrase is needed", "status");
    node.checkFailure(1, "wrong passphrase", "status", writePassphrase("guess"));
    assertThat(restored.listField("name", "contact", "list", key)).containsExactly("secret-name");
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1)).as("" + file).doesNotContain("secret-name");
      }
    }
  }

  @Test
  void storeKeyFileReplacesTheSecretOfTheBackup() throws IOException {
    String passphrase = writePassphrase("backup passphrase");
    TestNode node = TestNode.create(root, "a", passphrase);
    node.run("invite", "create", "ben", passphrase);
    String backup = root.resolve("backup").toString();
    node.run("backup", "export", backup, passphrase);
    // Neither UTF-8 nor free of a line ending, so reading it as a passphrase would fail.
    Path key = Files.writeString(root.resolve("key"), "\u00ff".repeat(31) + "\n", ISO_8859_1);
    TestNode restored = new TestNode(root.resolve("restored"));

    restored.run("backup", "restore", backup, passphrase, "--store-key-file=" + key);

    restored.checkFailure(1, "wrong passphrase", "status", passphrase);
    assertThat(restored.listField("name", "contact", "list", "--key-file=" + key))
        .containsExactly("ben");
  }

  @Test
  void restoredNodeHandsOutNothingTwiceAndItsChannelRecovers() throws Exception {
    TestNode a = TestNode.create(root, "a");
    TestNode b = TestNode.create(root, "b");
    a.connectTo(b);
    Path backup = root.resolve("backup");
    try (Daemon aDaemon = a.startDaemon()) {
      try (Daemon unused = b.startDaemon(aDaemon)) {
        a.run("send", "b", "before");
        a.waitForOutbox("delivered");
        b.run("backup", "export", backup.toString(), writePassphrase("caf\u00e9\r\n"));
        assertThat(b.run("receive")).isEqualTo("a: before");
      }

      // The same passphrase, with a combining accent and no line ending.
      String passphrase = writePassphrase("cafe\u0301");
      b.checkFailure(1, "already holds a node", "backup", "restore", "" + backup, passphrase);
      TestNode restored = new TestNode(root.resolve("restored"));
      restored.run("backup", "restore", backup.toString(), passphrase);
      assertThat(restored.run("receive")).isEmpty();
      assertThat(restored.listField("text", "inbox")).containsExactly("before");

      try (Daemon unused = restored.startDaemon(aDaemon)) {
        restored.run("send", "a", "after");
        assertThat(a.run("receive", "--wait", "2m")).isEqualTo("b: after");
      }
    }

    new ProcessBuilder("cp", "-a", "a", "copy").directory(root.toFile()).start().waitFor();
    assertThat(new TestNode(root.resolve("copy")).run("status")).contains("is a copy");
  }

  @Test
  void restoreReportsDamageInTheBackup() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "ben");
    Path segment;
    try (Stream<Path> paths = Files.list(node.directory().resolve("store"))) {
      segment =
          paths.filter(path -> path.getFileName().toString().startsWith("v1-")).findAny().get();
    }
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, 100, 200, (byte) 1);
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(archive)) {
      zip.putNextEntry(new ZipEntry(segment.getFileName().toString()));
      zip.write(content);
    }
    String passphrase = writePassphrase("passphrase");
    Path file = root.resolve("backup");
    new Backup(archive.toByteArray()).writeFile(file, "passphrase".getBytes(ISO_8859_1));
    String backup = file.toString();
    TestNode restored = new TestNode(root.resolve("restored"));

    assertThat(restored.tryRun("backup", "restore", backup, passphrase).err()).contains("damaged");
  }

  @Test
  void restoreReportsDamageThatTheExportHasCompacted() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "ben");
    Path segment;
    try (Stream<Path> paths = Files.list(node.directory().resolve("store"))) {
      segment =
          paths.filter(path -> path.getFileName().toString().startsWith("v1-")).findAny().get();
    }
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, content.length - 100, content.length, (byte) 1);
    Files.write(segment, content);
    try (Stream<Path> paths = Files.list(segment.resolveSibling("."))) {
      for (Path path : paths.toList()) {
        if (path.getFileName().toString().matches("(parity|diagonal)-.*")) {
          Files.delete(path);
        }
      }
    }
    String passphrase = writePassphrase("passphrase");
    String backup = root.resolve("backup").toString();
    node.tryRun("backup", "export", backup, passphrase);
    TestNode restored = new TestNode(root.resolve("restored"));

    assertThat(restored.tryRun("backup", "restore", backup, passphrase).err())
        .contains("was damaged when this backup was made");
  }

  @Test
  void fileThatIsNoBackupCreatesNoNode() throws IOException {
    TestNode node = new TestNode(root.resolve("a"));
    Path file = Files.writeString(root.resolve("file"), "hello");
    node.checkFailure(1, "not a Driftpost backup", "backup", "restore", file.toString());
    assertThat(node.directory()).doesNotExist();
  }

  private String writePassphrase(String passphrase) throws IOException {
    return "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), passphrase);
  }
}
