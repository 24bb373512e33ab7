package org.driftpost.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.compatibility.FixtureGenerator.getPassphraseOption;
import static org.driftpost.cli.compatibility.FixtureGenerator.runOperatorCommand;
import static org.driftpost.cli.node.InProcessLink.runEncounter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data that each release stored. If this fails, fix the code, never the fixtures. */
class StoredDataTest {
  @TempDir Path root;

  static List<Path> listReleases() throws IOException {
    try (Stream<Path> entries = Files.list(Path.of("src/test/stored-data"))) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void nodesOpenWithAllTheirContent(Path release) throws IOException {
    copyRelease(release);
    for (String name : FixtureGenerator.NODE_NAMES) {
      try (FixtureNode node = openNode(name)) {
        assertThat(node.describeContent())
            .isEqualTo(Files.readAllLines(root.resolve(name + ".txt")));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void storedKeysAndEnvelopesStillDeliver(Path release) throws IOException {
    copyRelease(release);
    try (FixtureNode plain = openNode("plain-phone");
        FixtureNode encrypted = openNode("encrypted-phone");
        FixtureNode relay = openNode("relay")) {
      assertThat(plain.receiveTexts()).containsExactly("unread");

      // The sender seals its pending message again, in the current envelope format.
      runEncounter(encrypted.node, relay.node);
      // A request has a random size, and the box also holds a handshake for this phone.
      for (int visit = 0; visit < 4; visit++) {
        runEncounter(plain.node, relay.node);
      }
      assertThat(plain.receiveTexts()).containsExactly("in the relay box");

      encrypted.sendText("plain", "unread");
      encrypted.sendText("plain", "new");
      runEncounter(plain.node, encrypted.node);
      assertThat(plain.receiveTexts())
          .as("the repeated idempotency key sends nothing")
          .containsExactly("new");
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void backupRestoresItsContactsAndMessages(Path release) throws IOException {
    copyRelease(release);
    TestNode phone = new TestNode(root.resolve("restored"));
    String passphrase = getPassphraseOption(root);

    phone.run("backup", "restore", root.resolve("phone.backup").toString(), passphrase);

    assertThat(phone.listField("name", "contact", "list", passphrase)).containsExactly("plain");
    assertThat(phone.listField("from", "inbox", passphrase)).containsExactly("plain");
    assertThat(phone.listField("text", "outbox", passphrase))
        .containsExactly("handed out", "unread", "in the relay box");
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void operatorSignsAnUpdateThatOldNodesAccept(Path release) throws IOException {
    copyRelease(release);
    Path networkPath = root.resolve("operator/network.dpn");
    NetworkFile original = NetworkFile.decode(Files.readAllBytes(networkPath));
    assertThat(original.getZoneMap().getZoneCount()).isEqualTo(2);
    assertThat(original.getInt(Setting.MAX_RESENDS)).isEqualTo(1);
    String directory = "--network-dir=" + root.resolve("operator");
    new TestNode(root.resolve("ford"))
        .run("relay", "install", root.resolve("operator/bundles/ford.bundle").toString());

    assertThat(runOperatorCommand("network", "health", directory))
        .contains("Market", "Ford")
        .doesNotContain("unprovisioned");
    runOperatorCommand("network", "update", "--set=max_resends=3", directory);

    try (FixtureNode relay = openNode("relay")) {
      relay.node.updateNetwork(NetworkFile.decode(Files.readAllBytes(networkPath)));
      assertThat(relay.node.getNetwork().getInt(Setting.MAX_RESENDS)).isEqualTo(3);
    }
  }

  private FixtureNode openNode(String name) throws IOException {
    long wallMillis = Long.parseLong(Files.readString(root.resolve("wall-millis.txt")).strip());
    return new FixtureNode(root.resolve(name), wallMillis + 60_000);
  }

  private void copyRelease(Path release) throws IOException {
    try (Stream<Path> files = Files.walk(release)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, root.resolve(release.relativize(file)));
      }
    }
  }
}
