package org.driftpost.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.node.InProcessLink.runEncounter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.cli.node.TestNode;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Writes this release's stored data to a new directory, for {@link StoredDataTest}. Run it once per
 * release; src/test/stored-data/README.md has the command.
 */
public final class FixtureGenerator {
  static final List<String> NODE_NAMES = List.of("plain-phone", "encrypted-phone", "relay");

  /** The text of the message that has not arrived. Released fixtures hold it. */
  static final String PENDING_TEXT = "in the relay box";

  static final String RELAYS =
      """
      name,latitude,longitude,workers
      Market,-3.37,36.68,260
      Ford,-3.33,36.74,140
      """;

  private FixtureGenerator() {}

  public static void main(String[] args) throws IOException {
    Path root = Files.createDirectory(Path.of(args[0]));
    createDirectories(root);
    long wallMillis = System.currentTimeMillis();
    Files.writeString(root.resolve("wall-millis.txt"), wallMillis + "\n");
    try (FixtureNode plain = new FixtureNode(root.resolve("plain-phone"), wallMillis);
        FixtureNode encrypted = new FixtureNode(root.resolve("encrypted-phone"), wallMillis);
        FixtureNode carrier = new FixtureNode(root.resolve("carrier"), wallMillis);
        FixtureNode inviter = new FixtureNode(root.resolve("inviter"), wallMillis);
        FixtureNode relay = new FixtureNode(root.resolve("relay"), wallMillis)) {
      for (FixtureNode phone : List.of(plain, encrypted, carrier)) {
        StatedPosition.setPosition(phone.node, -3.37, 36.68);
      }
      createGroups(plain, carrier);
      exchangeMessages(plain, encrypted, carrier, relay);
      plain
          .node
          .getMessenger()
          .acceptInvitation("connecting", inviter.node.getMessenger().createInvitation("other"));
      plain.sendText("connecting", "queued");
      Files.writeString(
          root.resolve("invitation.txt"), plain.node.getMessenger().createInvitation("invited"));
      Files.writeString(root.resolve("one-time.code"), plain.node.createOneTimeCode().toText());
    }
    for (String name : NODE_NAMES) {
      try (FixtureNode node = new FixtureNode(root.resolve(name), wallMillis)) {
        Files.write(root.resolve(name + ".txt"), node.describeContent());
      }
    }
    new TestNode(root.resolve("encrypted-phone"))
        .run(
            "backup", "export", root.resolve("phone.backup").toString(), getPassphraseOption(root));
    PrivateFiles.deleteTree(root.resolve("carrier"));
    PrivateFiles.deleteTree(root.resolve("inviter"));
    deleteDisposableFiles(root);
  }

  static String getPassphraseOption(Path root) {
    return "--passphrase-file=" + root.resolve("passphrase.txt");
  }

  static String runOperatorCommand(String... arguments) {
    TestNode.Result result = TestNode.execute(arguments);
    assertThat(result.exitStatus()).as(result.err()).isZero();
    return result.out();
  }

  private static void createDirectories(Path root) throws IOException {
    Files.writeString(root.resolve("passphrase.txt"), FixtureNode.PASSPHRASE + "\n");
    Path operator = root.resolve("operator");
    Path relays = Files.writeString(root.resolve("relays.csv"), RELAYS);
    String passphrase = getPassphraseOption(root);
    String directory = "--network-dir=" + operator;
    runOperatorCommand(
        "network",
        "create",
        relays.toString(),
        "--out=" + operator,
        "--set=max_resends=1",
        passphrase);
    runOperatorCommand("relay", "provision", "--all", directory, passphrase);
    runOperatorCommand(
        "network",
        "enroll",
        "--courier=bus",
        "--route",
        "Market",
        "Ford",
        "--out=" + root.resolve("courier.code"),
        directory,
        passphrase);
    Path code = root.resolve("village.code");
    runOperatorCommand("network", "enroll", "Market", "--out=" + code, directory, passphrase);
    new TestNode(root.resolve("relay"))
        .run("relay", "install", operator.resolve("bundles/market.bundle").toString());
    String enrollment = "--enrollment=" + code;
    TestNode.create(root, "plain-phone", enrollment, "--no-encrypt");
    TestNode.create(root, "carrier", enrollment, "--no-encrypt");
    TestNode.create(root, "inviter", enrollment, "--no-encrypt");
    TestNode.create(root, "encrypted-phone", enrollment, passphrase);
  }

  /** Leaves contacts and messages in every state, and one message waiting at the relay. */
  private static void exchangeMessages(
      FixtureNode plain, FixtureNode encrypted, FixtureNode carrier, FixtureNode relay) {
    encrypted
        .node
        .getMessenger()
        .acceptInvitation("plain", plain.node.getMessenger().createInvitation("encrypted"));
    encrypted.sendText("plain", "handed out");
    runEncounter(plain.node, encrypted.node);
    assertThat(plain.receiveTexts()).containsExactly("handed out");
    encrypted.sendText("plain", "unread");
    plain.sendText("encrypted", "gr\u00fc\u00dfe " + "x".repeat(222));
    runEncounter(plain.node, encrypted.node);
    runEncounter(plain.node, relay.node);

    encrypted.sendText("plain", PENDING_TEXT);
    runEncounter(encrypted.node, carrier.node);
    runEncounter(carrier.node, relay.node);

    plain.node.getMessenger().setDraft(plain.getContactId("encrypted"), "draft".getBytes(UTF_8));
  }

  /** Gives {@code plain} a team of its own and a list of {@code carrier}. */
  private static void createGroups(FixtureNode plain, FixtureNode carrier) {
    carrier
        .node
        .getMessenger()
        .acceptInvitation("plain", plain.node.getMessenger().createInvitation("member"));
    runEncounter(plain.node, carrier.node);
    plain.node.getMessenger().createGroup("team", List.of("member"), false);
    carrier.node.getMessenger().createGroup("list", List.of("plain"), true);
    runEncounter(plain.node, carrier.node);
    carrier.node.getMessenger().confirmContact(carrier.getContactId("team"));
    plain.node.getMessenger().confirmContact(plain.getContactId("list"));
    runEncounter(plain.node, carrier.node);
    plain.sendText("team", "to the team");
    carrier.sendText("team", "from the team");
    carrier.sendText("list", "announcement");
    runEncounter(plain.node, carrier.node);
    assertThat(plain.receiveTexts()).containsExactlyInAnyOrder("from the team", "announcement");
  }

  /** A restore marker is valid in no copy, and the node recreates the other files. */
  static void deleteDisposableFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        if (String.valueOf(file.getFileName())
            .matches(
                "reserve|lock|api-.*|metrics-token|zones\\.html|\\.anchor-.*|\\.restore-marker|\\.watermark-.*")) {
          Files.delete(file);
        }
      }
    }
  }
}
