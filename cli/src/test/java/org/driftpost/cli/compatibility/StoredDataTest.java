package org.driftpost.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.compatibility.FixtureGenerator.getPassphraseOption;
import static org.driftpost.cli.compatibility.FixtureGenerator.runOperatorCommand;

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
    FixtureNode.copyRelease(release, root);
    for (String name : FixtureGenerator.NODE_NAMES) {
      try (FixtureNode node = FixtureNode.openCopy(root, name)) {
        assertThat(node.describeContent())
            .isEqualTo(Files.readAllLines(root.resolve(name + ".txt")));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void backupRestoresItsContactsAndMessages(Path release) throws IOException {
    FixtureNode.copyRelease(release, root);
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
    FixtureNode.copyRelease(release, root);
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

    try (FixtureNode relay = FixtureNode.openCopy(root, "relay")) {
      relay.node.updateNetwork(NetworkFile.decode(Files.readAllBytes(networkPath)));
      assertThat(relay.node.getNetwork().getInt(Setting.MAX_RESENDS)).isEqualTo(3);
    }
  }
}
