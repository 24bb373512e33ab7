package org.driftpost.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.compatibility.PendingFixtureGenerator.STAGES;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each message that a release left on its way arrives once through a carrier. If this fails, fix
 * the code, never the fixture; {@link PendingFixtureGenerator} describes it.
 */
@ParameterizedClass
@ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0"})
@Execution(ExecutionMode.CONCURRENT)
class PendingDataTest {
  private static final Map<String, List<String>> ROUTES_BY_RECIPIENT =
      Map.of(
          "ana", List.of("cal to ana", "cal to ana-2", "cal to team"),
          "ben", List.of("ana to ben", "ana to team", "ana to list", "cal to team"),
          "cal", List.of("ana to cal", "ana to cal-2", "ana to team", "ana to list"),
          "eve", List.of("ana to team", "cal to team"));

  /** Two of these end after the change of the network's keys, and before the messages expire. */
  private static final int PHASE_HOURS = 30;

  private final String release;
  private final FixtureNetwork network;

  PendingDataTest(String release, @TempDir Path root) throws IOException {
    this.release = release;
    FixtureNode.copyRelease(Path.of("src/test/pending-data", release), root);
    network = new FixtureNetwork(root, FixtureNode.readOpeningMillis(root));
  }

  @AfterEach
  void closeNodes() throws IOException {
    network.close();
  }

  @Test
  void carriedEnvelopesBeforeRelease050AreDroppedAndTheirAuthorsSealThemAgain() throws IOException {
    for (String name : List.of("relay", "carrier")) {
      assertThat(network.getNode(name).node.getStatus().envelopeCount() > 0)
          .as(name)
          .isEqualTo(release.equals("0.5.0"));
    }
    network.visitNodes("ben", "ana", "cal", "ana", "cal");

    assertThat(network.getNode("ben").receiveTexts())
        .containsExactlyInAnyOrderElementsOf(listExpected("ben"));
  }

  @Test
  void eachMessageArrivesOnceAndTheBlockHolds() throws IOException {
    int keyNumber = network.getNode("ben").node.getStatus().enrollment().keyGeneration();
    runCarrier();

    assertAllArrivedOnce();
    assertThat(network.getNode("ben").node.getStatus().enrollment().keyGeneration())
        .isGreaterThan(keyNumber);
    for (String author : List.of("ana", "cal")) {
      assertThat(network.getMessenger(author).listOutbox(null, 100))
          .extracting(SentMessage::state)
          .containsOnly(SentMessage.State.DELIVERED);
    }
    assertThat(network.getMessenger("ben").listBlockedContacts())
        .extracting(Contact::name)
        .containsExactly("eve");

    network.getNode("ben").sendText("team", "new");
    runCarrier();
    assertThat(listInbox("cal")).containsOnlyOnce("new");
    assertThat(listInbox("eve")).doesNotContain("new");
  }

  /** What was queued in a backup waits for its author to send it again. */
  @ParameterizedTest
  @CsvSource({"ana, false", "ana, true", "ben, false", "cal, false", "cal, true"})
  void eachMessageArrivesOnceAfterARestoreOfTheOldBackup(String name, boolean othersHaveFetched)
      throws IOException {
    for (String other : othersHaveFetched ? List.of("ben", "eve") : List.<String>of()) {
      network.visitNodes(other, name, name);
    }
    network.restoreBackup(name);
    network.advanceHours(1);
    runCarrier();
    for (String author : List.of("ana", "cal")) {
      Messenger messenger = network.getMessenger(author);
      for (SentMessage message : messenger.listOutbox(null, 100)) {
        if (message.canResend()) {
          messenger.resendMessage(message.id());
        }
      }
    }
    runCarrier();

    assertAllArrivedOnce();
  }

  private void runCarrier() throws IOException {
    for (int hour = 0; hour < PHASE_HOURS; hour += 2) {
      network.visitNodes("carrier", "ana", "relay", "ben", "cal", "eve");
      network.visitNodes("relay", "ana", "ben", "cal", "eve");
      network.advanceHours(2);
    }
  }

  private void assertAllArrivedOnce() throws IOException {
    for (String name : List.of("ana", "ben", "cal", "eve")) {
      assertThat(listInbox(name)).as(name).isEqualTo(listExpected(name));
    }
  }

  private static List<String> listExpected(String name) {
    return STAGES.stream()
        .flatMap(stage -> ROUTES_BY_RECIPIENT.get(name).stream().map(route -> stage + ": " + route))
        .sorted()
        .toList();
  }

  private List<String> listInbox(String name) throws IOException {
    return network.getNode(name).listInboxTexts();
  }
}
