package org.driftpost.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.cli.compatibility.FixtureGenerator.runOperatorCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Writes phones with contacts, groups and messages in every state, a gateway and the operator's
 * directory, for {@link HistoryDataTest}. Each phone has one role towards ana:
 *
 * <ul>
 *   <li>ben: has messages in every state, an offer of dan's new phone, a report of gus's, an open
 *       introduction to ida, and a list of his own
 *   <li>cal: has restored a backup, and has not accepted the second team
 *   <li>dan, dan-2: a team member's replaced phone, and the new one
 *   <li>eve: blocked, with her history
 *   <li>fay: has invited ana, and has not answered
 *   <li>gus: is being replaced
 *   <li>hal: invited twice, and merged
 *   <li>ida: has accepted the introduction to ben
 *   <li>joe: has left the team and the list
 *   <li>kim: removed from the team, and blocked without a history
 * </ul>
 */
public final class HistoryFixtureGenerator {
  /** The phones that the fixture keeps. */
  static final List<String> PHONES =
      List.of("ana", "ben", "cal", "dan-2", "fay", "hal", "ida", "joe", "kim");

  private static final List<String> DISCARDED_PHONES = List.of("dan", "eve", "gus");

  private final Path root;
  private final FixtureNetwork network;
  private final FixtureNode ana;
  private final Messenger messenger;

  private HistoryFixtureGenerator(Path root, FixtureNetwork network) throws IOException {
    this.root = root;
    this.network = network;
    ana = network.getNode("ana");
    messenger = network.getMessenger("ana");
  }

  public static void main(String[] args) throws Exception {
    Path root = Files.createDirectory(Path.of(args[0]));
    createDirectories(root);
    try (FixtureNetwork network = new FixtureNetwork(root, System.currentTimeMillis())) {
      HistoryFixtureGenerator generator = new HistoryFixtureGenerator(root, network);
      generator.createContactsAndGroups();
      generator.restoreCal();
      generator.sendFinishedMessages();
      generator.endMemberships();
      generator.replaceDevices();
      generator.sendPendingMessages();
      generator.openInvitations();
      network.exportBackup("ana");
      Files.writeString(root.resolve("wall-millis.txt"), network.getWallMillis() + "\n");
    }
    for (String name : PHONES) {
      try (FixtureNode phone = FixtureNode.openCopy(root, name)) {
        Files.write(
            root.resolve(name + ".txt"), MessengerListing.listLines(phone.node.getMessenger()));
      }
    }
    for (String name : DISCARDED_PHONES) {
      PrivateFiles.deleteTree(root.resolve(name));
    }
    Files.delete(root.resolve("cal.backup"));
    FixtureGenerator.deleteDisposableFiles(root);
  }

  private static void createDirectories(Path root) throws Exception {
    Files.writeString(root.resolve("passphrase.txt"), FixtureNode.PASSPHRASE + "\n");
    Path relays = Files.writeString(root.resolve("relays.csv"), FixtureGenerator.RELAYS);
    Path operator = root.resolve("operator");
    Path gatewayCode = root.resolve("gateway.code");
    Path villageCode = root.resolve("village.code");
    String directory = "--network-dir=" + operator;
    runOperatorCommand("network", "create", relays.toString(), "--out=" + operator, "--no-encrypt");
    runOperatorCommand(
        "network",
        "enroll",
        "--courier=uplink",
        "--gateway",
        "--route=Market",
        "--out=" + gatewayCode,
        directory);
    runOperatorCommand("network", "enroll", "Market", "--out=" + villageCode, directory);
    runGateway(
        root, TestNode.create(root, "gateway", "--enrollment=" + gatewayCode, "--no-encrypt"));
    List<String> phones = new ArrayList<>(PHONES);
    phones.addAll(DISCARDED_PHONES);
    for (String name : phones) {
      TestNode.create(root, name, "--enrollment=" + villageCode, "--no-encrypt");
    }
  }

  /** Runs the daemon until it has stored its usage. */
  private static void runGateway(Path root, TestNode gateway) throws Exception {
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    try (DaemonProcess unused =
        gateway.startProcess(
            "--gateway-listen=127.0.0.1:0",
            "--gateway-daily-megabytes=200",
            "--gateway-key-file=" + Files.write(root.resolve("gateway.key"), key))) {
      TestNode.waitUntil(
          "gateway-usage",
          () ->
              gateway.tryRun("status").exitStatus() == 0
                  && Files.exists(gateway.directory().resolve("gateway-usage")));
    }
    Files.deleteIfExists(gateway.getLogFile());
  }

  private void createContactsAndGroups() throws IOException {
    for (String name : List.of("ben", "cal", "dan", "eve", "gus", "hal", "ida", "joe", "kim")) {
      connectPhones("ana", name);
    }
    connectPhones("ben", "dan");
    connectPhones("ben", "gus");
    messenger.createGroup("team", List.of("ben", "cal", "dan", "joe", "kim"), false);
    messenger.createGroup("list", List.of("ben", "cal", "joe"), true);
    network.getMessenger("ben").createGroup("news", List.of("ana"), true);
    visitAllPairs("ana", "ben", "cal", "dan", "joe", "kim");
    confirmContact("team", "ben", "cal", "dan", "joe", "kim");
    confirmContact("list", "ben", "cal", "joe");
    confirmContact("news", "ana");
    visitAllPairs("ana", "ben", "cal", "dan", "joe", "kim");

    sendText("hal", "ana", "before the merge");
    network.visitNodes("ana", "hal");
    String uri = messenger.createInvitation("hal-2");
    ana.sendText("hal-2", "to the second invitation");
    network.getMessenger("hal").acceptInvitation("ana-2", uri);
    visitAllPairs("ana", "hal");
  }

  private void restoreCal() throws IOException {
    network.exportBackup("cal");
    network.advanceHours(1);
    ana.sendText("cal", "lost in the restore");
    sendText("cal", "ana", "before the restore");
    visitAllPairs("ana", "cal");
    network.restoreBackup("cal");
    visitAllPairs("ana", "ben", "cal", "dan", "joe", "kim");
    sendText("cal", "ana", "after the restore");
    visitAllPairs("ana", "cal");
  }

  private void sendFinishedMessages() throws IOException {
    ana.sendText("ben", "handed out and read");
    long deletedId = ana.sendText("ben", "deleted");
    sendText("ben", "ana", "read");
    sendText("eve", "ana", "before the block");
    sendText("kim", "ana", "deleted with its conversation");
    network.visitNodes("ana", "ben", "eve", "kim");
    FixtureNode ben = network.getNode("ben");
    ben.receiveTexts();
    ana.receiveTexts();
    network.getMessenger("ben").markRead(ben.getContactId("ana"), null);
    network.getMessenger("ben").deleteMessage(deletedId);
    messenger.markRead(ana.getContactId("ben"), null);
    messenger.deleteMessage(deletedId);

    messenger.cancelMessage(ana.sendText("ben", "cancelled"));
    messenger.cancelMessage(ana.sendText("team", "cancelled in the team"));
    messenger.cancelMessage(ana.sendText("list", "cancelled in the list"));
    long resentId = sendExpiringText("ben", "resent");
    sendExpiringText("ben", "expired");
    long resentTeamId = sendExpiringText("team", "resent in the team");
    network.visitNodes("ana", "cal");
    network.advanceHours(2);
    ana.node.runDueTasks();
    messenger.resendMessage(resentId);
    messenger.resendMessage(resentTeamId);
    messenger.send("ben", "urgent".getBytes(UTF_8), Envelope.MAX_TTL_SECONDS, null, true);
    ana.sendText("team", "to the team");
    ana.sendText("list", "to the list");
    sendText("ben", "ana", "unread");
    sendText("ben", "news", "from the news");
    sendText("ben", "dan", "to the first phone");
    sendText("dan", "team", "from the first phone");
    sendText("joe", "team", "before the leave");
    visitAllPairs("ana", "ben", "cal", "dan", "joe", "kim");
  }

  private void endMemberships() throws IOException {
    FixtureNode joe = network.getNode("joe");
    network.getMessenger("joe").leaveGroup(joe.getContactId("team"));
    network.getMessenger("joe").leaveGroup(joe.getContactId("list"));
    network.visitNodes("ana", "joe");
    messenger.setGroupMembers(ana.getContactId("team"), List.of("ben", "cal", "dan"));
    messenger.createGroup("second team", List.of("ben", "cal"), false);
    messenger.introduceContacts("ben", "ida");
    visitAllPairs("ana", "ben", "cal", "dan", "ida", "joe", "kim");
    confirmContact("second team", "ben");
    confirmContact("ben", "ida");
    long kimId = ana.getContactId("kim");
    messenger.removeContact("kim");
    messenger.deleteConversation(kimId);
    messenger.removeContact("eve");
  }

  private void replaceDevices() throws IOException {
    network.getMessenger("dan-2").acceptInvitation("ana", messenger.replaceContact("dan"));
    visitAllPairs("ana", "dan-2");
    confirmContact("team", "dan-2");
    Files.writeString(root.resolve("replacement.txt"), messenger.replaceContact("gus"));
    messenger.reportReplacement(ana.getContactId("gus"), ana.getContactId("ben"));
    messenger.reportReplacement(ana.getContactId("gus"), ana.getContactId("cal"));
    visitAllPairs("ana", "ben", "cal", "dan-2");
    sendText("dan-2", "team", "from the second phone");
    visitAllPairs("ana", "ben", "cal", "dan-2");
    messenger.reportReplacement(ana.getContactId("gus"), ana.getContactId("hal-2"));
  }

  /** The gateway takes copies of the first stage. Only ben gets one message to the team. */
  private void sendPendingMessages() throws IOException {
    ana.sendText("team", "partly delivered");
    network.visitNodes("ana", "ben", "ben");
    long expiredId = sendExpiringText("ben", "pending resend");
    network.advanceHours(2);
    ana.node.runDueTasks();
    for (String stage : List.of("sent", "queued")) {
      for (String recipient : List.of("ben", "cal", "dan", "hal", "team", "list")) {
        ana.sendText(recipient, stage + ": ana to " + recipient);
      }
      sendText("ben", "team", stage + ": ben to team");
      sendText("ben", "news", stage + ": ben to news");
      sendText("cal", "ana", stage + ": cal to ana");
      for (int hour = 0; stage.equals("sent") && hour < 3; hour++) {
        network.visitNodes("gateway", "cal");
        network.advanceHours(1);
      }
      if (stage.equals("sent")) {
        network.visitNodes("gateway", "ben", "ana");
      }
    }
    messenger.resendMessage(expiredId);
    ana.sendText("gus", "waits for the new phone");
    sendText("ben", "dan", "waits for the offer");
    sendText("ben", "gus", "waits for the report");
  }

  private void openInvitations() throws IOException {
    Files.writeString(root.resolve("invitation.txt"), messenger.createInvitation("invited"));
    ana.sendText("invited", "waits for the invitation");
    messenger.acceptInvitation("fay", network.getMessenger("fay").createInvitation("ana"));
    ana.sendText("fay", "before the answer");
    messenger.setDraft(ana.getContactId("ben"), "draft".getBytes(UTF_8));
    messenger.setDraft(ana.getContactId("team"), "team draft".getBytes(UTF_8));
    messenger.setRetentionDays(60);
  }

  private void connectPhones(String inviter, String phone) throws IOException {
    String uri = network.getMessenger(inviter).createInvitation(phone);
    network.getMessenger(phone).acceptInvitation(inviter, uri);
    network.visitNodes(inviter, phone, phone);
  }

  private void confirmContact(String contactName, String... phones) throws IOException {
    for (String phone : phones) {
      Messenger owner = network.getMessenger(phone);
      owner.confirmContact(Objects.requireNonNull(owner.findContact(contactName), phone).id());
    }
  }

  private void visitAllPairs(String... phones) throws IOException {
    for (int round = 0; round < 3; round++) {
      for (int first = 0; first < phones.length; first++) {
        for (int second = first + 1; second < phones.length; second++) {
          network.visitNodes(phones[first], phones[second]);
        }
      }
    }
  }

  private void sendText(String author, String recipient, String text) throws IOException {
    network.getNode(author).sendText(recipient, text);
  }

  private long sendExpiringText(String recipient, String text) {
    return messenger.send(recipient, text.getBytes(UTF_8), 3600, text);
  }
}
