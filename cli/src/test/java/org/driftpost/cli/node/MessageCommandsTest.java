package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Order, cursors, deletion and resending, through commands and daemons. */
class MessageCommandsTest {
  @TempDir Path root;
  private TestNode a;
  private TestNode b;

  @BeforeEach
  void connectNodes() throws Exception {
    a = TestNode.create(root, "a");
    b = TestNode.create(root, "b");
    a.establishWith(b);
  }

  @Test
  void messagesShowInTheOrderOfWriting() throws Exception {
    List<String> texts = IntStream.rangeClosed(1, 8).mapToObj(String::valueOf).toList();
    texts.forEach(text -> a.run("send", "b", text));

    deliverMessages(8);

    assertThat(b.listField("text", "inbox")).isEqualTo(texts);
    assertThat(b.listField("text", "inbox", "--limit=3")).containsExactly("6", "7", "8");
    assertThat(b.listField("text", "conversation", "show", "a")).isEqualTo(texts);
    assertThat(b.listField("text", "receive")).isEqualTo(texts);
  }

  @Test
  void alarmToTheChosenRecipientsIsListedUntilItIsAcknowledged() throws Exception {
    a.checkFailure(1, "alarm recipients", "alarm", "raise", "help");
    assertThat(a.run("alarm", "recipients", "b")).isEqualTo("b");
    a.run("alarm", "raise", "help", "--position", "-0.0001,36.68");
    a.run("send", "b", "hurry", "--urgent");
    deliverMessages(2);

    assertThat(b.tryRun("receive"))
        .satisfies(
            result -> {
              assertThat(result.out())
                  .contains("a (ALARM at -0.000100,36.680000, not acknowledged): help")
                  .contains("a (urgent): hurry");
              assertThat(result.err()).contains("Alarms await an acknowledgment: 1");
            });
    b.run("message", "acknowledge", b.listField("id", "alarm", "list").get(0));

    assertThat(b.run("alarm", "list")).isEmpty();
    a.meetUntil(b, () -> a.run("alarm", "list").contains(", acknowledged)"));
    assertThat(a.run("alarm", "recipients", "--clear")).isEmpty();
  }

  @Test
  void alarmThatHasToWaitIsReportedBeforehandAndWhenItIsRaised() throws Exception {
    a.run("invite", "create", "c");

    assertThat(a.tryRun("alarm", "recipients", "b", "c").err())
        .contains("No alarm can leave now for: c")
        .doesNotContain("for: b");
    a.checkFailure(1, "c: the alarm waits", "alarm", "raise", "help");
    assertThat(a.listField("to", "outbox")).containsExactly("b", "c");
  }

  @Test
  void positionNeedsAnAlarmAndARepeatedKeySendsOneAlarm() throws Exception {
    a.checkFailure(2, "--position needs --alarm", "send", "b", "x", "--position=1,2");
    a.checkFailure(1, "from -90 to 90", "send", "b", "x", "--alarm", "--position=91,2");
    String ordinaryId = a.run("send", "b", "x", "--idempotency-key=k");

    String id = a.run("send", "b", "x", "--idempotency-key=k", "--alarm");

    assertThat(a.run("send", "b", "x", "--idempotency-key=k", "--alarm")).isEqualTo(id);
    assertThat(a.listField("id", "outbox")).containsExactly(ordinaryId, id);
  }

  @Test
  void missingMessageShowsAsAGapUntilItArrivesLate() throws Exception {
    a.run("send", "b", "first");
    deliverMessages(1);
    String id = a.run("send", "b", "second", "--ttl=1h");
    // It leaves with a carrier that never meets the recipient, and expires.
    a.meetUntil(
        TestNode.create(root, "carrier"),
        () -> a.listField("state", "outbox", "--id", id).contains("sent"));
    advanceClocks(Duration.ofHours(2));
    a.run("send", "b", "third");
    deliverMessages(2);
    assertThat(b.run("inbox")).containsSubsequence("first", "1 message is missing", "third");
    b.run("conversation", "mark-read", "a");

    assertThat(a.listField("id", "outbox", "--state", "unconfirmed")).containsExactly(id);
    a.run("message", "resend", id);
    deliverMessages(3);

    assertThat(b.run("inbox"))
        .containsSubsequence("first", "(late): second", "third")
        .doesNotContain("missing");
    assertThat(b.listField("text", "inbox", "--limit=1")).containsExactly("third");
    assertThat(b.listField("unread", "inbox")).containsExactly("false", "true", "false");
    assertThat(b.listField("unread_count", "conversation", "list")).containsExactly("1");
  }

  @Test
  void cursorSurvivesRestartsAndTheDeletionOfItsMessage() throws Exception {
    String id = a.run("send", "b", "one");
    deliverMessages(1);
    String cursor = b.listField("sequence_number", "inbox", "--after=0").get(0);
    b.run("message", "delete", id);
    a.run("send", "b", "two");

    deliverMessages(1);

    assertThat(b.listField("text", "inbox", "--after", cursor)).containsExactly("two");
  }

  @Test
  void deletedTextsAreGoneFromTheDisk() throws Exception {
    String id = a.run("send", "b", "first secret");
    a.run("send", "b", "second secret");
    deliverMessages(2);
    assertThat(b.hasTextOnDisk("first secret")).isTrue();

    b.run("message", "delete", id);
    assertThat(b.hasTextOnDisk("first secret")).isFalse();
    assertThat(b.listField("text", "inbox")).containsExactly("second secret");
    b.checkFailure(1, "no message", "message", "delete", id);

    b.run("contact", "remove", "a");
    b.run("message", "delete", "--contact", "a");
    assertThat(b.hasTextOnDisk("second secret")).isFalse();
    b.checkFailure(1, "no contact named 'a'", "message", "delete", "--contact", "a");
    b.checkFailure(2, "exactly one", "message", "delete");
    b.checkFailure(1, "16 hexadecimal digits", "message", "delete", "first");
  }

  @Test
  void messageToARemovedContactCannotBeResent() throws Exception {
    String id = a.run("send", "b", "mistake");
    a.run("message", "cancel", id);
    assertThat(a.listField("can_resend", "outbox")).containsExactly("true");

    a.run("contact", "remove", "b");

    assertThat(a.listField("can_resend", "outbox")).containsExactly("false");
    a.checkFailure(1, "was removed", "message", "resend", id);
  }

  @Test
  void listingByNameKeepsWorkingAfterARemovalAndADeletion() throws Exception {
    a.run("send", "b", "one");
    a.run("contact", "remove", "b");
    assertThat(a.listField("text", "outbox", "--contact=b")).containsExactly("one");

    a.run("message", "delete", "--contact=b");

    assertThat(a.listField("text", "outbox", "--contact=b")).isEmpty();
    assertThat(a.listField("text", "inbox", "--contact=b")).isEmpty();
  }

  @Test
  void listingRefusesAnUnknownNameButNotThatOfARemovedContact() throws Exception {
    assertThat(b.run("inbox", "--contact=a")).isEmpty();
    a.run("send", "b", "one");
    deliverMessages(1);
    b.run("contact", "rename", "a", "Ana");

    b.checkFailure(1, "no contact named 'a'", "inbox", "--contact=a");
    b.checkFailure(1, "no contact named 'Anna'", "outbox", "--contact=Anna");

    b.run("contact", "remove", "Ana");
    assertThat(b.run("inbox", "--contact=Ana")).endsWith("one");
    assertThat(b.run("outbox", "--contact=Ana")).isEmpty();
  }

  @Test
  void onlyAQueuedMessageCanBeCancelled() throws Exception {
    a.run("message", "cancel", a.run("send", "b", "mistake"));
    String id = a.run("send", "b", "correct");

    deliverMessages(1);

    assertThat(b.run("inbox")).endsWith("correct").doesNotContain("missing");
    assertThat(a.listField("text", "outbox", "--state=cancelled")).containsExactly("mistake");
    a.checkFailure(1, "left", "message", "cancel", id);
  }

  @Test
  void restoreIsReportedToTheSenderWhoResendsWithOneCommand() throws Exception {
    String key = "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "secret");
    String backup = root.resolve("backup").toString();
    b.run("backup", "export", backup, key);
    a.run("send", "b", "one");
    a.run("send", "b", "two");
    a.meetUntil(b, () -> a.listField("state", "outbox").stream().allMatch("delivered"::equals));
    b = new TestNode(root.resolve("restored"));
    b.run("backup", "restore", backup, key);

    a.meetUntil(b, () -> a.run("status").contains("2 of your messages are missing"));
    assertThat(b.run("status")).contains("is a copy");
    assertThat(a.run("message", "resend", "--all").lines()).hasSize(2);
    deliverMessages(2);

    assertThat(b.listField("text", "receive", "--include-possible-duplicates"))
        .containsExactly("one", "two");
    assertThat(a.run("status")).doesNotContain("are missing");
    assertThat(a.run("message", "resend", "--all")).isEmpty();
  }

  @Test
  void deliveredMessageThatARestoreLostIsMarked() throws Exception {
    String key = "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "secret");
    String backup = root.resolve("backup").toString();
    b.run("backup", "export", backup, key);
    a.run("send", "b", "one");
    deliverMessages(1);
    b = new TestNode(root.resolve("restored"));
    b.run("backup", "restore", backup, key);

    a.meetUntil(b, () -> a.run("status").contains("may have shown them earlier"));

    assertThat(a.run("outbox")).contains("to b (since lost in a restore)");
    assertThat(a.run("message", "recipients", a.listField("id", "outbox").get(0)))
        .contains("b  delivered (since lost in a restore)");
  }

  @Test
  void resendOfAllReportsEachResendAndSkipsAMessageWithoutRecipients() throws Exception {
    String key = "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "secret");
    String backup = root.resolve("backup").toString();
    a.establishWith(TestNode.create(root, "c"));
    a.run("group", "create", "team", "b");
    a.meetUntil(b, () -> b.listField("name", "contact", "list").contains("team"));
    b.run("contact", "accept", "team");
    b.run("backup", "export", backup, key);
    a.run("send", "b", "before");
    a.run("send", "team", "to the team");
    a.run("send", "b", "after");
    a.meetUntil(b, () -> a.listField("state", "outbox").stream().allMatch("delivered"::equals));
    b = new TestNode(root.resolve("restored"));
    b.run("backup", "restore", backup, key);
    a.meetUntil(b, () -> a.run("status").contains("3 of your messages are missing"));
    a.run("group", "set-members", "team", "c");

    assertThat(a.run("message", "resend", "--all").lines()).hasSize(2);
    assertThat(a.run("message", "resend", "--all")).isEmpty();

    assertThat(a.listField("resent", "outbox")).startsWith("true", "false", "true");
    deliverMessages(2);
    assertThat(b.listField("text", "inbox")).containsExactly("before", "after");
  }

  @Test
  void resendOfAllContinuesAfterAMessageWhoseResendIsRefused() throws Exception {
    String key = "--passphrase-file=" + Files.writeString(root.resolve("passphrase"), "secret");
    TestNode c = TestNode.create(root, "c");
    a.establishWith(c);
    List<TestNode> restoredNodes = new ArrayList<>();
    for (TestNode node : List.of(c, b)) {
      String backup = root.resolve(node.getName() + ".backup").toString();
      node.run("backup", "export", backup, key);
      a.run("send", node.getName(), "to " + node.getName());
      a.meetUntil(
          node, () -> a.listField("state", "outbox").stream().allMatch("delivered"::equals));
      TestNode restored = new TestNode(root.resolve(node.getName() + "-restored"));
      restored.run("backup", "restore", backup, key);
      restoredNodes.add(restored);
      a.meetUntil(
          restored, () -> a.run("status").contains(restoredNodes.size() + " of your messages"));
    }
    b = restoredNodes.get(1);
    a.run("contact", "remove", "c");
    a.checkFailure(1, "removed", "message", "resend", a.listField("id", "outbox").get(0));

    assertThat(a.run("message", "resend", "--all")).hasLineCount(1);
    assertThat(a.run("message", "resend", "--all")).isEmpty();

    assertThat(a.listField("resent", "outbox")).startsWith("false", "true");
    deliverMessages(1);
    assertThat(b.listField("text", "inbox")).containsExactly("to b");
  }

  @Test
  void zeroedEndOfTheLogIsReportedByTheNextCommandAndByLaterStatus() throws IOException {
    a.run("send", "b", "acknowledged");
    try (var logs = Files.newDirectoryStream(a.directory().resolve("store"), "*.log");
        RandomAccessFile log = new RandomAccessFile(logs.iterator().next().toFile(), "rw")) {
      log.seek(log.length() - 1024);
      log.write(new byte[1024]);
    }

    assertThat(a.tryRun("outbox").err()).contains("was damaged");
    assertThat(a.run("status")).contains("was damaged");
  }

  @Test
  void settingsAreCheckedAndPersist() throws IOException {
    a.checkFailure(1, "from 1 to 3650", "settings", "--retention-days=0");
    a.checkFailure(
        1, "from 1 to 86400", "settings", "--private-travel=on", "--wifi-seconds-per-day=0");
    assertThat(a.listField("private_travel", "settings")).containsExactly("false");
    a.run(
        "settings",
        "--retention-days=7",
        "--private-travel=on",
        "--flash-bytes-per-day=5000000000");
    a.run("settings", "--wifi-seconds-per-day=60");
    assertThat(a.run("settings"))
        .containsSubsequence("private-travel", "on\n", " 60\n", " 5000000000");
    assertThat(a.listField("retention_days", "settings")).containsExactly("7");
  }

  @Test
  void settingsAreListedOnAReadOnlyDisk() throws Exception {
    a.run("settings", "--retention-days=7");
    // As on a read-only disk, opening this file for writing fails.
    Path probedFile = a.directory().resolve("api-address");
    Files.deleteIfExists(probedFile);
    Files.createDirectory(probedFile);

    assertThat(a.listField("retention_days", "settings")).containsExactly("7");
    a.checkFailure(1, "read-only", "settings", "--retention-days=8");
  }

  private void advanceClocks(Duration lead) {
    String time = Instant.now().plus(lead).toString();
    a.run("clock", "set", time);
    b.run("clock", "set", time);
  }

  private void deliverMessages(int expectedInboxSize) throws Exception {
    a.meetUntil(b, () -> b.runJson("inbox").size() == expectedInboxSize);
  }
}
