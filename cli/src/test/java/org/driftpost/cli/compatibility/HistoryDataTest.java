package org.driftpost.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.compatibility.FixtureGenerator.runOperatorCommand;
import static org.driftpost.cli.compatibility.HistoryFixtureGenerator.PHONES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.network.NetworkFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Contacts, groups and messages of release 0.4.0 keep their states, and go on working. If this
 * fails, fix the code, never the fixture; {@link HistoryFixtureGenerator} describes it.
 */
class HistoryDataTest {
  private static final Map<String, List<String>> PENDING_ROUTES_BY_RECIPIENT =
      Map.of(
          "ana", List.of("ben to team", "ben to news", "cal to ana"),
          "ben", List.of("ana to ben", "ana to team", "ana to list"),
          "cal", List.of("ana to cal", "ana to team", "ana to list", "ben to team"),
          "dan-2", List.of("ana to dan", "ana to team", "ben to team"),
          "hal", List.of("ana to hal"));

  private static final Map<String, String> OTHER_PENDING_TEXT_BY_RECIPIENT =
      Map.of(
          "ben", "pending resend",
          "cal", "partly delivered",
          "dan-2", "partly delivered",
          "fay", "before the answer");

  private final Path root;
  private final FixtureNetwork network;
  private final List<String> phones = new ArrayList<>(PHONES);

  HistoryDataTest(@TempDir Path root) throws IOException {
    this.root = root;
    FixtureNode.copyRelease(Path.of("src/test/history-data/0.4.0"), root);
    network = new FixtureNetwork(root, FixtureNode.readOpeningMillis(root));
  }

  @AfterEach
  void closeNodes() throws IOException {
    network.close();
  }

  @Test
  void phonesListWhatTheReleaseListed() throws IOException {
    for (String name : PHONES) {
      // The second opening reads what the first one wrote.
      for (int opening = 0; opening < 2; opening++) {
        try (FixtureNode phone = FixtureNode.openCopy(root, name)) {
          assertThat(omitRedefinedFields(MessengerListing.listLines(phone.node.getMessenger())))
              .as(name)
              .containsExactlyElementsOf(
                  omitRedefinedFields(Files.readAllLines(root.resolve(name + ".txt"))));
          assertThat(phone.node.getStatus().undecodableRecordCount()).isZero();
        }
      }
    }
  }

  @Test
  void eachPendingMessageArrivesOnceAndNoOtherDoes() throws IOException {
    Map<String, List<String>> expectedByName = new HashMap<>();
    for (String name : PHONES) {
      expectedByName.put(name, listInboxWithPendingTexts(name));
    }
    runEncounters();

    for (String name : PHONES) {
      assertThat(network.getNode(name).listInboxTexts())
          .as(name)
          .containsExactlyInAnyOrderElementsOf(expectedByName.get(name));
    }
    assertThat(listPendingTexts("ana"))
        .containsExactly("waits for the new phone", "waits for the invitation");
    assertThat(listPendingTexts("ben"))
        .containsExactly("waits for the offer", "waits for the report");
    assertThat(listPendingTexts("cal")).isEmpty();
  }

  @Test
  void receiveHandsOutOnlyWhatTheReleaseHadNot() throws IOException {
    assertThat(network.getNode("ben").receiveTexts())
        .contains("urgent", "to the team", "to the list")
        .doesNotContain("handed out and read", "deleted");
    assertThat(network.getNode("ana").receiveTexts())
        .contains("unread", "from the news")
        .doesNotContain("read", "before the merge");
  }

  @Test
  void idempotencyKeysReturnTheStoredIds() throws IOException {
    Messenger messenger = network.getMessenger("ana");
    List<SentMessage> outbox = messenger.listOutbox(null, 100);
    for (String text : List.of("handed out and read", "to the team", "queued: ana to list")) {
      SentMessage stored = findSentMessage("ana", text);
      assertThat(network.getNode("ana").sendText(stored.to(), text)).isEqualTo(stored.id());
    }
    assertThat(messenger.listOutbox(null, 100)).hasSameSizeAs(outbox);
  }

  @Test
  void finishedMessagesCanBeResentAndArriveOnce() throws IOException {
    List<String> texts =
        List.of("cancelled", "expired", "cancelled in the team", "cancelled in the list");
    for (String text : texts) {
      network.getMessenger("ana").resendMessage(findSentMessage("ana", text).id());
    }
    network.getMessenger("ana").resendMessage(findSentMessage("ana", "lost in the restore").id());
    runEncounters();

    assertThat(network.getNode("ben").listInboxTexts()).containsAll(texts).doesNotHaveDuplicates();
    assertThat(network.getNode("cal").listInboxTexts()).containsOnlyOnce("lost in the restore");
    assertThat(findContact("ben", "ana").missingCount()).isZero();
  }

  @Test
  void openInvitationsConnectAndTheirMessagesFollow() throws IOException {
    for (String file : List.of("invitation", "replacement")) {
      EnrollmentCode code = EnrollmentCode.parse(Files.readString(root.resolve("village.code")));
      FixtureNode.create(root, file, code).close();
      network
          .getMessenger(file)
          .acceptInvitation("ana", Files.readString(root.resolve(file + ".txt")));
      phones.add(file);
    }
    runEncounters();

    assertThat(network.getNode("invitation").listInboxTexts())
        .containsExactly("waits for the invitation");
    assertThat(network.getNode("replacement").listInboxTexts())
        .containsExactly("waits for the new phone");
  }

  @Test
  void offerIntroductionAndTeamInvitationCanBeAccepted() throws IOException {
    network.getMessenger("ben").confirmContact(findContact("ben", "dan").id());
    network.getMessenger("ben").confirmContact(findContact("ben", "ida").id());
    network.getMessenger("cal").confirmContact(findContact("cal", "second team").id());
    network.getNode("ben").sendText("ida", "introduced");
    network.getNode("ben").sendText("second team", "accepted");
    runEncounters();

    assertThat(network.getNode("dan-2").listInboxTexts()).containsOnlyOnce("waits for the offer");
    assertThat(network.getNode("ida").listInboxTexts()).containsExactly("introduced");
    assertThat(network.getNode("cal").listInboxTexts()).containsOnlyOnce("accepted");
    assertThat(findContact("ben", "gus").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void blocksAndEndedMembershipsHold() throws IOException {
    network.getNode("kim").sendText("ana", "blocked");
    network.getNode("ana").sendText("team", "new in the team");
    network.getNode("ana").sendText("list", "new in the list");
    runEncounters();

    assertThat(network.getNode("ana").listInboxTexts()).doesNotContain("blocked");
    assertThat(network.getNode("cal").listInboxTexts())
        .containsOnlyOnce("new in the team", "new in the list");
    for (String name : List.of("joe", "kim")) {
      assertThat(network.getNode(name).listInboxTexts())
          .doesNotContain("new in the team", "new in the list");
    }
    assertThat(network.getMessenger("ana").listBlockedContacts()).hasSize(2);
  }

  @Test
  void backupRestoresContactsBlocksAndMessages() throws IOException {
    List<String> expected = listIdentities(network.getMessenger("ana"));
    network.restoreBackup("ana");

    assertThat(listIdentities(network.getMessenger("ana"))).isEqualTo(expected);
  }

  @Test
  void gatewayStaysEnrolledAndAcceptsTheOperatorsUpdate() throws IOException {
    Node gateway = network.getNode("gateway").node;
    assertThat(gateway.getStatus().enrollment().state()).isEqualTo(EnrollmentStatus.State.ENROLLED);
    assertThat(gateway.getStatus().enrollment().courier()).isTrue();
    int serialNumber = gateway.getStatus().networkSerialNumber();

    Path operator = root.resolve("operator");
    runOperatorCommand("network", "confirm", "--network-dir=" + operator);
    runOperatorCommand("network", "update", "--set=max_resends=3", "--network-dir=" + operator);
    gateway.updateNetwork(NetworkFile.decode(Files.readAllBytes(operator.resolve("network.dpn"))));

    assertThat(gateway.getStatus().networkSerialNumber()).isGreaterThan(serialNumber);
  }

  /**
   * Since release 0.4.0, a send that was resent shows the deliveries of the whole message, a
   * cancelled message does not count members that have gone, and a contact that has an offer shows
   * the state of the device that its owner has confirmed. Both ends of an accepted introduction are
   * connecting.
   */
  private static List<String> omitRedefinedFields(List<String> lines) {
    List<String> kept = new ArrayList<>(lines);
    for (String line : lines) {
      String[] fields = line.split(", ", -1);
      if (fields[0].equals("[outbox") && fields[9].equals("true")) {
        kept.removeIf(other -> other.startsWith("[recipient, " + fields[2]));
        Arrays.fill(fields, 12, 16, "");
      } else if (fields[0].equals("[outbox") && fields[7].equals("CANCELLED")) {
        fields[11] = "";
      } else if (fields[0].equals("[contact")
          && fields[4].equals("INVITED")
          && !fields[6].equals("null")) {
        fields[4] = "CONNECTING";
      } else if (line.contains("REPLACEMENT_OFFERED")) {
        fields[4] = "";
        fields[11] = "";
      }
      kept.replaceAll(other -> other.equals(line) ? String.join(", ", fields) : other);
    }
    return kept;
  }

  private void runEncounters() throws IOException {
    for (int round = 0; round < 4; round++) {
      for (String first : phones) {
        network.visitNodes(first, "gateway");
        for (String second : phones.subList(phones.indexOf(first) + 1, phones.size())) {
          network.visitNodes(first, second);
        }
      }
      network.advanceHours(1);
    }
  }

  private List<String> listInboxWithPendingTexts(String name) throws IOException {
    List<String> texts = new ArrayList<>(network.getNode(name).listInboxTexts());
    for (String route : PENDING_ROUTES_BY_RECIPIENT.getOrDefault(name, List.of())) {
      texts.addAll(List.of("sent: " + route, "queued: " + route));
    }
    if (OTHER_PENDING_TEXT_BY_RECIPIENT.containsKey(name)) {
      texts.add(OTHER_PENDING_TEXT_BY_RECIPIENT.get(name));
    }
    return texts.stream().distinct().toList();
  }

  private List<String> listPendingTexts(String name) throws IOException {
    return network.getMessenger(name).listOutbox(null, 100).stream()
        .filter(
            message ->
                message.state() == SentMessage.State.QUEUED
                    || message.state() == SentMessage.State.SENT)
        .map(message -> new String(message.text(), UTF_8))
        .toList();
  }

  private SentMessage findSentMessage(String name, String idempotencyKey) throws IOException {
    return Objects.requireNonNull(network.getMessenger(name).findSentMessage(idempotencyKey));
  }

  private Contact findContact(String name, String contactName) throws IOException {
    return Objects.requireNonNull(network.getMessenger(name).findContact(contactName));
  }

  private static List<String> listIdentities(Messenger messenger) {
    List<String> lines = new ArrayList<>();
    messenger.listContacts().forEach(contact -> lines.add(contact.id() + contact.name()));
    messenger.listBlockedContacts().forEach(contact -> lines.add("blocked " + contact.id()));
    messenger.listInbox(null, 100).forEach(message -> lines.add("inbox " + message.id()));
    messenger.listOutbox(null, 100).forEach(message -> lines.add("outbox " + message.id()));
    return lines;
  }
}
