package org.driftpost.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.driftpost.cli.compatibility.FixtureGenerator.runOperatorCommand;
import static org.driftpost.cli.node.InProcessLink.runEncounter;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Route;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorNode;
import org.driftpost.operator.directory.OperatorState;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Performs the steps of CHANGELOG.md on the stored network of release 0.1.0. The devices run at the
 * time of the fixture, so they get the node calls of the commands.
 */
class UpgradeTest {
  private final Path root;
  private final String directoryOption;

  UpgradeTest(@TempDir Path root) throws IOException {
    this.root = root;
    directoryOption = "--network-dir=" + root.resolve("operator");
    FixtureNode.copyRelease(Path.of("src/test/stored-data/0.1.0"), root);
  }

  @Test
  void enrollmentKeepsContactsAndMessagesAndDeliversAPendingSend() throws IOException {
    runOperatorCommand("network", "confirm", directoryOption);
    runOperatorCommand("network", "enroll", "--all", directoryOption);
    try (FixtureNode first = FixtureNode.openCopy(root, "plain-phone");
        FixtureNode second = FixtureNode.openCopy(root, "encrypted-phone")) {
      List<String> firstContent = listUserContent(first);
      List<String> secondContent = listUserContent(second);
      assertThat(first.receiveTexts()).containsExactly("unread");

      first.node.enroll(readCode("market.code"));
      second.node.enroll(EnrollmentCode.parse(first.node.createOneTimeCode().toText()));
      assertThat(listUserContent(first)).isEqualTo(firstContent);
      assertThat(listUserContent(second)).isEqualTo(secondContent);
      runEncounter(first.node, second.node);
      for (FixtureNode device : List.of(first, second)) {
        assertThat(device.node.getStatus().enrollment().state()).isEqualTo(State.ENROLLED);
        assertThat(device.node.getStatus().homeZone()).isZero();
      }
      StatedPosition.setPosition(first.node, -3.37, 36.68);
      StatedPosition.setPosition(second.node, -3.37, 36.68);

      // The sender seals its pending message again, in the current envelope format.
      runEncounter(first.node, second.node);
      assertThat(first.receiveTexts()).containsExactly(FixtureGenerator.PENDING_TEXT);
      second.sendText("plain", "unread");
      second.sendText("plain", "new");
      runEncounter(first.node, second.node);
      assertThat(first.receiveTexts())
          .as("the repeated idempotency key sends nothing")
          .containsExactly("new");
    }
  }

  @Test
  void rotationReachesAnOldRelayWithoutACode() throws IOException {
    runOperatorCommand("network", "confirm", directoryOption);
    runOperatorCommand("network", "update", "--rotate-key", "--overlap=1h", directoryOption);

    try (FixtureNode relay = FixtureNode.openCopy(root, "relay")) {
      NetworkFile update =
          NetworkFile.decode(Files.readAllBytes(root.resolve("operator/network.dpn")));
      relay.node.updateNetwork(update.getRelayEdition(Long.MAX_VALUE));
      assertThat(relay.node.getNetwork().getKeySchedule().getNewestNumber()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ENROLL_NODE", "SET_POSITION"})
  void repeatedCommandEnrollsTheOperatorsNodeAfterAFailure(Route failingRoute) throws IOException {
    runOperatorCommand("network", "confirm", directoryOption);
    TestNode node = new TestNode(root.resolve("operator/node"));
    NodeClient client = new NodeClient(DataDirectory.find(node.directory()), SecretSource.NONE);
    OperatorNode failingNode =
        new OperatorNode() {
          @Override
          public JsonNode execute(Route route, ObjectNode parameters) throws IOException {
            if (route == failingRoute) {
              throw new IOException("injected failure");
            }
            return client.execute(route, parameters);
          }

          @Override
          public void close() throws IOException {
            client.close();
          }
        };
    OperatorNode.Opener opener =
        new OperatorNode.Opener() {
          @Override
          public OperatorNode openNode(OperatorState state, byte @Nullable [] secret) {
            return failingNode;
          }

          @Override
          public void changeSecret(byte[] oldSecret, byte[] newSecret) {
            throw new AssertionError("the directory is not encrypted");
          }
        };
    try (NetworkDirectory directory =
        new NetworkDirectory(root.resolve("operator"), SecretSource.NONE, opener, notice -> {})) {
      assertThatIOException().isThrownBy(directory::upgradeIfNeeded);
    }

    runOperatorCommand("network", "enroll", "--all", directoryOption);

    assertThat(node.run("status"))
        .contains("version 2", "enrolled in Market")
        .doesNotContain("position set");
  }

  private EnrollmentCode readCode(String name) throws IOException {
    return EnrollmentCode.parse(Files.readString(root.resolve("operator/codes").resolve(name)));
  }

  private static List<String> listUserContent(FixtureNode device) {
    List<String> lines =
        device.describeContent().stream()
            .filter(l -> l.matches(".(contact|inbox|outbox),.*"))
            .toList();
    assertThat(lines).isNotEmpty();
    return lines;
  }
}
