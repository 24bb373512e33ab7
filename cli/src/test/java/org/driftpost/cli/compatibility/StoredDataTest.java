package org.driftpost.cli.compatibility;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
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
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.host.api.StatedPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data that each release stored. If this fails, fix the code, never the fixtures. */
@Execution(ExecutionMode.CONCURRENT)
class StoredDataTest {
  @TempDir Path root;

  static List<Path> listReleases() throws IOException {
    try (Stream<Path> entries = Files.list(Path.of("src/test/stored-data"))) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }

  /** The later ones open without a commit, so a copy of theirs shares the node's one state. */
  static List<Path> listConvertedReleases() throws IOException {
    return listReleases().stream()
        .filter(release -> release.getFileName().toString().compareTo("0.5.0") < 0)
        .toList();
  }

  static List<Path> listReleasesWithEnrollment() throws IOException {
    return listReleases().stream().filter(release -> !release.endsWith("0.1.0")).toList();
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void nodesOpenWithAllTheirContent(Path release) throws IOException {
    FixtureNode.copyRelease(release, root);
    for (String name : FixtureGenerator.NODE_NAMES) {
      try (FixtureNode node = FixtureNode.openCopy(root, name)) {
        assertThat(node.describeContent()).isEqualTo(readExpectedContent(release, name));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listConvertedReleases")
  void nodesOpenWithAllTheirContentAfterAKillAtAnyCommit(Path release) throws IOException {
    for (String name : FixtureGenerator.NODE_NAMES) {
      int commitCount = 0;
      for (boolean isKilled = true; isKilled; ) {
        Path copy = Files.createTempDirectory(root, name);
        FixtureNode.copyRelease(release, copy);
        isKilled = FixtureNode.killAfterCommits(copy, name, ++commitCount);
        try (FixtureNode node = FixtureNode.openCopy(copy, name)) {
          assertThat(node.describeContent()).isEqualTo(readExpectedContent(release, name));
        }
      }
      assertThat(commitCount).isGreaterThan(1);
    }
  }

  @ParameterizedTest
  @MethodSource("listConvertedReleases")
  void copyThatIsPutBackOverItsUpgradedNodeIsRefusedAndOffersItsState(Path release)
      throws IOException {
    FixtureNode.copyRelease(release, root);
    Path store = Path.of("plain-phone", "store");
    TestNode phone = new TestNode(root.resolve("plain-phone"));
    phone.run("invite", "create", "after the upgrade");
    try (Stream<Path> files = Files.list(release.resolve(store))) {
      for (Path file : files.toList()) {
        Files.copy(file, root.resolve(store).resolve(file.getFileName()), REPLACE_EXISTING);
      }
    }

    phone.checkFailure(1, "driftpost store states", "inbox");
    List<String> stateIds = phone.listField("state", "store", "states");
    assertThat(stateIds).hasSize(2);
    phone.run("store", "select", stateIds.get(0));

    try (FixtureNode node = FixtureNode.openCopy(root, "plain-phone")) {
      assertThat(node.describeContent()).isEqualTo(readExpectedContent(release, "plain-phone"));
    }
  }

  @Test
  void establishedContactStaysEstablishedBesideAConnectingDuplicate() throws IOException {
    FixtureNode.copyRelease(Path.of("src/test/stored-data/0.3.0"), root);
    try (FixtureNode phone = FixtureNode.openCopy(root, "plain-phone")) {
      assertThat(phone.describeContent()).anyMatch(line -> line.contains("member, ESTABLISHED"));
    }
  }

  /** Two contacts of one device become one. Releases 0.2.0 and 0.3.0 had such a pair. */
  private static List<String> readExpectedContent(Path release, String name) throws IOException {
    boolean hasDuplicate = release.endsWith("0.2.0") || release.endsWith("0.3.0");
    return Files.readAllLines(release.resolve(name + ".txt")).stream()
        // No node opens the envelopes of an earlier release.
        .filter(line -> !line.startsWith("[envelope"))
        .filter(line -> !(hasDuplicate && line.startsWith("[contact, connecting")))
        .map(line -> hasDuplicate ? line.replace(", connecting,", ", member,") : line)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithEnrollment")
  void codesEnrollAndTheInvitationConnects(Path release) throws IOException {
    FixtureNode.copyRelease(release, root);
    List<String> names = List.of("village", "courier", "one-time");
    try (FixtureNode issuer = FixtureNode.openCopy(root, "plain-phone")) {
      for (String name : names) {
        EnrollmentCode code = EnrollmentCode.parse(Files.readString(root.resolve(name + ".code")));
        try (FixtureNode phone = FixtureNode.create(root, name, code)) {
          runEncounter(issuer.node, phone.node);
          EnrollmentStatus enrollment = phone.node.getStatus().enrollment();
          assertThat(enrollment.state()).as(name).isEqualTo(EnrollmentStatus.State.ENROLLED);
          assertThat(enrollment.village()).as(name).isEqualTo("Market");
          assertThat(enrollment.courier()).as(name).isEqualTo(name.equals("courier"));
        }
      }
      try (FixtureNode phone = FixtureNode.openCopy(root, "village")) {
        String invitation = Files.readString(root.resolve("invitation.txt"));
        phone.node.getMessenger().acceptInvitation("plain", invitation);
        phone.sendText("plain", "accepted");
        runEncounter(issuer.node, phone.node);
        assertThat(issuer.receiveTexts()).contains("accepted");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithEnrollment")
  void messageThatWaitedAtTheRelayArrivesFromItsAuthor(Path release) throws IOException {
    FixtureNode.copyRelease(release, root);
    try (FixtureNode author = FixtureNode.openCopy(root, "encrypted-phone");
        FixtureNode phone = FixtureNode.openCopy(root, "plain-phone")) {
      assertThat(phone.receiveTexts()).containsExactly("unread");
      runEncounter(phone.node, author.node);
      assertThat(phone.receiveTexts()).containsExactly(FixtureGenerator.PENDING_TEXT);
    }
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithEnrollment")
  void upgradedRelayForwardsTheMessageThatItsAuthorSealsAgain(Path release) throws IOException {
    FixtureNode.copyRelease(release, root);
    EnrollmentCode code = EnrollmentCode.parse(Files.readString(root.resolve("village.code")));
    try (FixtureNode author = FixtureNode.openCopy(root, "encrypted-phone");
        FixtureNode carrier = FixtureNode.create(root, "new-carrier", code);
        FixtureNode relay = FixtureNode.openCopy(root, "relay");
        FixtureNode phone = FixtureNode.openCopy(root, "plain-phone")) {
      for (FixtureNode node : List.of(author, carrier, phone)) {
        StatedPosition.setPosition(node.node, -3.37, 36.68);
      }
      assertThat(phone.receiveTexts()).containsExactly("unread");

      runEncounter(author.node, carrier.node);
      runEncounter(carrier.node, relay.node);
      runEncounter(phone.node, relay.node);

      assertThat(phone.receiveTexts()).containsExactly(FixtureGenerator.PENDING_TEXT);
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
        .containsExactly("handed out", "unread", FixtureGenerator.PENDING_TEXT);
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
    String passphrase = getPassphraseOption(root);
    new TestNode(root.resolve("ford"))
        .run("relay", "install", root.resolve("operator/bundles/ford.bundle").toString());

    assertThat(runOperatorCommand("network", "health", directory, passphrase))
        .contains("Market", "Ford")
        .doesNotContain("unprovisioned");
    runOperatorCommand("network", "confirm", directory, passphrase);
    runOperatorCommand("network", "update", "--set=max_resends=3", directory, passphrase);

    try (FixtureNode relay = FixtureNode.openCopy(root, "relay")) {
      relay.node.updateNetwork(NetworkFile.decode(Files.readAllBytes(networkPath)));
      assertThat(relay.node.getNetwork().getInt(Setting.MAX_RESENDS)).isEqualTo(3);
    }
  }
}
