package org.driftpost.cli.compatibility;

import static org.driftpost.cli.compatibility.FixtureGenerator.runOperatorCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Writes a village with messages at each stage of their way, for {@link PendingDataTest}. Ana has a
 * team and a list, ana and cal have invited each other twice, ben has blocked the team member eve,
 * and the network's keys change a day later.
 */
public final class PendingFixtureGenerator {
  /** Where a message's envelope is, apart from its author. The text starts with the stage. */
  static final List<String> STAGES = List.of("relay", "carrier", "queued");

  /** The channels' first key update is due by then. */
  private static final int IDLE_HOURS = 8 * 24;

  private static final List<String> PHONES =
      List.of("ana", "ben", "cal", "eve", "carrier", "uploader");

  private PendingFixtureGenerator() {}

  public static void main(String[] args) throws IOException {
    Path root = Files.createDirectory(Path.of(args[0]));
    createDirectories(root);
    try (FixtureNetwork network = new FixtureNetwork(root, System.currentTimeMillis())) {
      createContacts(network);
      installUpdate(root, network);
      network.advanceHours(IDLE_HOURS);
      sendMessages(network, "relay");
      network.visitNodes("uploader", "ana", "cal", "eve", "relay");
      sendMessages(network, "carrier");
      // One visit need not pass on every envelope.
      for (int hour = 0; hour < 3; hour++) {
        network.visitNodes("carrier", "ana", "eve", "cal");
        network.advanceHours(1);
      }
      sendMessages(network, "queued");
      for (String name : List.of("ana", "ben", "cal")) {
        network.exportBackup(name);
      }
      Files.writeString(root.resolve("wall-millis.txt"), network.getWallMillis() + "\n");
    }
    for (String name : List.of("uploader", "operator", "village.code", "relays.csv")) {
      PrivateFiles.deleteTree(root.resolve(name));
    }
    FixtureGenerator.deleteDisposableFiles(root);
  }

  private static void createDirectories(Path root) throws IOException {
    Files.writeString(root.resolve("passphrase.txt"), FixtureNode.PASSPHRASE + "\n");
    Path relays = Files.writeString(root.resolve("relays.csv"), FixtureGenerator.RELAYS);
    Path operator = root.resolve("operator");
    Path code = root.resolve("village.code");
    String directory = "--network-dir=" + operator;
    runOperatorCommand("network", "create", relays.toString(), "--out=" + operator, "--no-encrypt");
    runOperatorCommand("relay", "provision", "--all", directory);
    runOperatorCommand("network", "enroll", "Market", "--out=" + code, directory);
    new TestNode(root.resolve("relay"))
        .run("relay", "install", operator.resolve("bundles/market.bundle").toString());
    for (String name : PHONES) {
      String encryption =
          name.equals("ana") ? FixtureGenerator.getPassphraseOption(root) : "--no-encrypt";
      TestNode.create(root, name, "--enrollment=" + code, encryption);
    }
  }

  private static void createContacts(FixtureNetwork network) throws IOException {
    for (String name : List.of("ben", "cal", "eve", "cal-2")) {
      String uri = network.getMessenger("ana").createInvitation(name);
      String phone = name.replace("-2", "");
      network.getMessenger(phone).acceptInvitation(name.replace(phone, "ana"), uri);
      network.visitNodes("ana", phone, phone);
    }
    network.getMessenger("ana").createGroup("team", List.of("ben", "cal", "eve"), false);
    network.getMessenger("ana").createGroup("list", List.of("ben", "cal"), true);
    network.visitNodes("ana", "ben", "cal", "eve");
    for (String name : List.of("ben", "cal", "eve")) {
      for (String group : name.equals("eve") ? List.of("team") : List.of("team", "list")) {
        network.getMessenger(name).confirmContact(network.getNode(name).getContactId(group));
      }
    }
    for (int round = 0; round < 3; round++) {
      network.visitNodes("ana", "ben", "cal", "eve");
      network.visitNodes("ben", "cal", "eve");
      network.visitNodes("cal", "eve");
    }
    network.getMessenger("ben").removeContact("eve");
  }

  private static void installUpdate(Path root, FixtureNetwork network) throws IOException {
    Path operator = root.resolve("operator");
    String overlap = "--overlap=" + (IDLE_HOURS + 24) + "h";
    runOperatorCommand("network", "update", "--rotate-key", overlap, "--network-dir=" + operator);
    NetworkFile update = NetworkFile.decode(Files.readAllBytes(operator.resolve("network.dpn")));
    for (String name : PHONES) {
      network.getNode(name).node.updateNetwork(update);
    }
    network.visitNodes("uploader", "relay", "relay");
  }

  private static void sendMessages(FixtureNetwork network, String stage) throws IOException {
    for (String recipient : List.of("ben", "cal", "cal-2", "team", "list")) {
      network.getNode("ana").sendText(recipient, stage + ": ana to " + recipient);
    }
    for (String recipient : List.of("ana", "ana-2", "team")) {
      network.getNode("cal").sendText(recipient, stage + ": cal to " + recipient);
    }
    network.getNode("eve").sendText("ben", stage + ": eve to ben");
  }
}
