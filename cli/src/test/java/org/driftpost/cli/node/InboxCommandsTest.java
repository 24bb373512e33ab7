package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Possible duplicates, named cursors and the inbox's capacity, as a program sees them. */
class InboxCommandsTest {
  private static final String INCLUDE = "--include-possible-duplicates";

  @TempDir Path root;
  private TestNode office;
  private TestNode ram;

  @BeforeEach
  void connectNodes() throws Exception {
    office = TestNode.create(root, "office", "--storage-bytes=200000");
    ram = TestNode.create(root, "ram");
    ram.establishWith(office);
  }

  @Test
  void possibleDuplicateIsCountedAndHandedOutOnlyOnRequest() throws Exception {
    String backup = exportBackup(office);
    String id = ram.run("send", "office", "stock");
    ram.meetUntil(office, () -> ram.run("outbox").contains("delivered"));
    assertThat(office.run("receive")).isEqualTo("ram: stock");
    TestNode restored = restoreBackup(backup);
    ram.meetUntil(restored, () -> ram.run("outbox").contains("lost in a restore"));
    ram.run("message", "resend", "--all");
    ram.meetUntil(restored, () -> !restored.run("inbox").isEmpty());

    TestNode.Result omitted = restored.tryRun("receive");

    assertThat(omitted.out()).isEmpty();
    assertThat(omitted.err()).contains("1 messages may have been received");
    assertThat(getInboxStatus(restored).path("possible_duplicate_count").asInt()).isEqualTo(1);
    assertThat(restored.run("inbox", "--after=0")).isEmpty();
    assertThat(restored.listField("first_id", "inbox", "--after=0", INCLUDE)).containsExactly(id);
    assertThat(restored.run("receive", INCLUDE)).isEqualTo("ram (possible duplicate): stock");
    assertThat(restored.run("receive", INCLUDE)).isEmpty();
    assertThat(restored.run("status")).doesNotContain("may have been received");
  }

  @Test
  void messagesThatWereQueuedInABackupAreResentOnRequest() throws Exception {
    ram.run("send", "office", "first");
    ram.run("send", "office", "second");
    TestNode restored = restoreBackup(exportBackup(ram));

    assertThat(restored.listField("state", "outbox")).containsExactly("unconfirmed", "unconfirmed");
    assertThat(restored.run("message", "resend", "--all")).isEmpty();
    assertThat(restored.run("message", "resend", "--all", "--include-unconfirmed")).hasLineCount(2);
    restored.meetUntil(office, () -> office.listField("text", "inbox").size() == 2);
  }

  @Test
  void warningNamesTheCursorThatKeepsTheInboxFull() throws Exception {
    office.run("cursor", "set", "export", "0");
    sendLongMessages(200);
    ram.meetUntil(office, () -> office.run("status").contains("The inbox is"));
    office.run("receive");
    assertThat(office.run("status")).contains("the cursor 'export'");

    List<String> numbers = office.listField("sequence_number", "inbox", "--after=0");
    String last = numbers.get(numbers.size() - 1);
    office.run("cursor", "set", "export", last);

    assertThat(office.run("cursor", "list")).isEqualTo("export  " + last);
    assertThat(office.run("status")).doesNotContain("The inbox is");
    office.run("cursor", "delete", "export");
    office.checkFailure(1, "export", "cursor", "delete", "export");
  }

  @Test
  void largerStoreEndsTheWarningAndAdmitsTheWaitingMessages() throws Exception {
    sendLongMessages(400);
    ram.meetUntil(office, () -> getInboxStatus(office).path("used_percent").asInt() >= 70);
    office.checkFailure(1, "200000", "settings", "--storage-bytes=100000");

    try (Daemon unused = office.startDaemon()) {
      assertThat(office.run("settings", "--storage-bytes=2000000")).contains("2000000");
    }

    ram.meetUntil(office, () -> office.listField("id", "inbox").size() == 400);
    assertThat(office.run("status")).contains("of 2000000 bytes").doesNotContain("The inbox is");
  }

  @Test
  void messageLivesForUpToFourteenDays() throws IOException {
    ram.run("send", "office", "report", "--ttl=14d");

    JsonNode sent = ram.runJson("outbox").get(0);
    assertThat(Instant.parse(sent.path("created").asText()).plus(Duration.ofDays(14)))
        .isEqualTo(sent.path("expires").asText());
  }

  private void sendLongMessages(int count) {
    for (int index = 0; index < count; index++) {
      ram.run("send", "office", index + "x".repeat(220));
    }
  }

  private static JsonNode getInboxStatus(TestNode node) throws IOException {
    return node.runJson("status").get(0).path("inbox");
  }

  private String exportBackup(TestNode node) throws IOException {
    String backup = root.resolve("backup").toString();
    node.run("backup", "export", backup, createPassphraseOption());
    return backup;
  }

  private TestNode restoreBackup(String backup) throws IOException {
    TestNode restored = new TestNode(root.resolve("restored"));
    restored.run("backup", "restore", backup, createPassphraseOption());
    return restored;
  }

  private String createPassphraseOption() throws IOException {
    return "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "cool box");
  }
}
