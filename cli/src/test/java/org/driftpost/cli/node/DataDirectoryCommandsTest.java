package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.cli.Main;
import org.driftpost.cli.demo.DaemonProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a data directory that is damaged, copied or wiped. */
class DataDirectoryCommandsTest {
  @TempDir Path root;

  @Test
  void zeroedLogTailIsReported() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    for (int i = 0; i < 5; i++) {
      node.run("send", "b", "x".repeat(200));
    }
    List<Path> segments = listFiles(node.directory().resolve("store"), "v1-.*");
    Path head = segments.get(segments.size() - 1);
    byte[] content = Files.readAllBytes(head);
    Arrays.fill(content, content.length - 1024, content.length, (byte) 0);
    Files.write(head, content);

    assertThat(node.run("status")).containsIgnoringCase("damage");
  }

  @Test
  void removalOfAContactChangesTheStoreKey() throws IOException {
    String key = "--key-file=" + Files.write(root.resolve("key"), new byte[32]);
    TestNode node = TestNode.create(root, "a", key);
    node.run("invite", "create", "b", key);
    Path keyFile = node.directory().resolve("store/.encryption-key");
    byte[] oldKeyFile = Files.readAllBytes(keyFile);

    node.run("contact", "remove", "b", key);
    assertThat(Files.readAllBytes(keyFile)).isNotEqualTo(oldKeyFile);
    assertThat(node.listField("name", "contact", "list", key)).isEmpty();
  }

  @Test
  void copyOpensWhileWritesFailAndIsRestoredAfterwards() throws Exception {
    TestNode.create(root, "a").run("invite", "create", "known-name");
    assertThat(
            new ProcessBuilder("cp", "-a", "a", "copy").directory(root.toFile()).start().waitFor())
        .isZero();
    TestNode copy = new TestNode(root.resolve("copy"));

    // A file size limit of 0 fails every write, as a full disk does.
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -f 0; exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "contact",
                "list",
                "--data-dir=" + copy.directory())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("known-name");

    assertThat(copy.run("status")).contains("is a copy");
    assertThat(copy.tryRun("status").err()).as("a second restore").isEmpty();
  }

  @Test
  void wipeStopsTheDaemonAndLeavesOnlyTheUsersOwnFiles() throws Exception {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    Path ownFile = Files.writeString(node.directory().resolve("notes.txt"), "kept");
    Path segment = listFiles(node.directory().resolve("store"), "v1-.*").get(0);
    try (InputStream unlinked = Files.newInputStream(segment)) {
      node.checkFailure(1, "nothing was erased", "wipe");
      node.run("wipe", "--yes");
      assertThat(unlinked.readAllBytes()).containsOnly(0);
    }

    node.run("init");
    try (DaemonProcess unused = node.startProcess()) {
      node.run("wipe", "--yes");
      assertThat(listFiles(node.directory(), ".*")).containsExactly(ownFile);
    }
    node.checkFailure(1, "holds no node", "wipe", "--yes");
  }

  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }
}
