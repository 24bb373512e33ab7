package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.driftpost.cli.Main;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.cli.node.TestNode.Result;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    runShell("cp -a a copy");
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
    assertThat(copy.tryRun("receive").err()).contains("is a copy");
    assertThat(copy.tryRun("status").err()).as("a second restore").isEmpty();
  }

  @Test
  void checkedBackupTakesAnIncrementalCopyOfCommitsBeforeTheCheck() throws Exception {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    runShell("cp -a a copy");
    node.run("send", "b", "before the check");
    TestNode copy = new TestNode(root.resolve("copy"));
    assertThat(copy.listField("text", "outbox")).isEmpty();

    runShell("cp -au a/. copy");

    assertThat(copy.listField("text", "outbox")).containsExactly("before the check");
  }

  @ParameterizedTest
  @CsvSource({"0, first", "1, second"})
  void mixedDirectoryIsRefusedUntilItsOwnerSelectsAState(int stateIndex, String expectedText)
      throws Exception {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    node.run("send", "b", "first");
    node.checkFailure(1, "only one state", "store", "select", "0");
    runShell("cp -a a copy");
    // The erasure retires the segment that the copy has.
    node.run("message", "delete", node.listField("id", "outbox").get(0));
    node.run("send", "b", "second");
    runShell("cp -a copy/. a");

    node.checkFailure(1, "driftpost store states", "outbox");
    node.checkFailure(1, "driftpost store states", "send", "b", "third");
    assertThat(node.run("store", "states")).contains("whole; contacts 1, received 0, sent 1, last");
    List<String> stateIds = node.listField("state", "store", "states");
    assertThat(stateIds).hasSize(2);
    node.checkFailure(1, "no state 999", "store", "select", "999");
    node.run("store", "select", stateIds.get(stateIndex));

    assertThat(node.run("status")).contains("is a copy");
    assertThat(node.listField("text", "outbox")).containsExactly(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void copyOverAnotherNodeIsRefusedWithARemedyThatOpensEach(
      boolean isSourceEncrypted, boolean isTargetEncrypted) throws Exception {
    String key = "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "secret");
    Map<String, String> patternsByName = new HashMap<>();
    for (String name : List.of("source", "target")) {
      boolean isEncrypted = name.equals("source") ? isSourceEncrypted : isTargetEncrypted;
      TestNode node = TestNode.create(root, name, isEncrypted ? key : "--no-encrypt");
      node.run("invite", "create", "b", key);
      node.run("send", "b", "from " + name, key);
      Path segment = listFiles(node.directory().resolve("store"), "v1-.*").get(0);
      patternsByName.put(
          name, "*-" + String.valueOf(segment.getFileName()).split("-", -1)[2] + "-*");
    }
    runShell("cp -a target mixed; cp -a source/. mixed; cp -a mixed unchanged");
    TestNode mixed = new TestNode(root.resolve("mixed"));

    for (Result result :
        List.of(mixed.tryRun("outbox", key), mixed.tryRun("store", "states", key))) {
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.err())
          .contains(patternsByName.values())
          .contains("copy the data directory");
    }
    runShell("diff -r mixed/store unchanged/store");
    for (String name : patternsByName.keySet()) {
      String otherPattern = patternsByName.get(name.equals("source") ? "target" : "source");
      runShell("rm -rf copy; cp -a mixed copy; rm copy/store/" + otherPattern);
      // The key files may be the other node's.
      runShell("rm -f copy/store/.encryption-key*");
      if (name.equals("source") ? isSourceEncrypted : isTargetEncrypted) {
        runShell("cp " + name + "/store/.encryption-key* copy/store");
      }
      TestNode copy = new TestNode(root.resolve("copy"));
      copy.checkFailure(1, "driftpost store states", "outbox", key);
      List<String> stateIds = copy.listField("state", "store", "states", key);
      assertThat(copy.run("store", "states", key)).hasLineCount(1).contains("whole; contacts 1");
      copy.run("store", "select", stateIds.get(0), key);

      assertThat(copy.listField("text", "outbox", key)).containsExactly("from " + name);
    }
  }

  @Test
  void relayStartsFromAMixedDirectory() throws Exception {
    TestNode relay = TestNode.create(root, "a", "--role=relay");
    runShell("cp -a a other");
    new TestNode(root.resolve("other")).run("receive");
    runShell("cp -a other/. a");
    assertThat(listFiles(relay.directory().resolve("store"), "\\.watermark-.*")).hasSize(2);

    assertThat(relay.run("status")).contains("is a copy");
    try (Daemon unused = relay.startDaemon()) {
      assertThat(relay.run("status")).contains("is a copy");
      assertThat(listFiles(relay.directory().resolve("store"), "\\.watermark-.*")).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 65})
  void daemonReplacesADamagedApiToken(int zeroCount) throws Exception {
    TestNode node = TestNode.create(root, "a");
    Files.write(node.directory().resolve("api-token"), new byte[zeroCount]);

    try (Daemon unused = node.startDaemon()) {
      assertThat(node.listField("daemon_running", "status")).containsExactly("true");
    }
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

  private void runShell(String script) throws Exception {
    assertThat(new ProcessBuilder("sh", "-ec", script).directory(root.toFile()).start().waitFor())
        .isZero();
  }

  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }
}
