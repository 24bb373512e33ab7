package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeCommandsTest {
  @TempDir Path root;

  @Test
  void missingDirectoryIsAnErrorAndIsNotCreated() {
    TestNode node = new TestNode(root.resolve("absent"));
    node.checkFailure(1, "does not exist", "status");
    node.checkFailure(1, "does not exist", "run");
    assertThat(node.directory()).doesNotExist();
  }

  @Test
  void secondInitAndSecondDaemonAreRefused() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    node.checkFailure(1, "already holds a node", "init");
    try (Daemon unused = node.startDaemon()) {
      node.checkFailure(1, "locked by another daemon", "run");
    }
    assertThat(node.listField("name", "contact", "list")).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendRefusesWithTheSameErrorsWithAndWithoutDaemon(boolean running) throws IOException {
    TestNode node = TestNode.create(root, "a", "--storage-bytes", "64000");
    node.connectTo(TestNode.create(root, "b"));
    try (Daemon unused = running ? node.startDaemon() : null) {
      node.checkFailure(1, "231 bytes", "send", "b", "x".repeat(231));
      node.checkFailure(1, "232 bytes", "send", "b", "😀".repeat(228));
      node.checkFailure(1, "blank", "send", "b", " \u00a0");
      node.checkFailure(1, "no contact named 'c'", "send", "c", "x");
      node.checkFailure(1, "14d", "send", "b", "x", "--ttl", "14d1s");
      node.checkFailure(2, "not a duration", "send", "b", "x", "--ttl", "soon");
      node.checkFailure(1, "must not be empty", "send", "b", "x", "--idempotency-key", "");
      node.checkFailure(2, "quotes", "send", "b", "two", "words");

      assertThat(node.run("status")).doesNotContain("outbox is nearly full");
      int acceptedCount = 0;
      while (node.tryRun("send", "b", "x".repeat(230)).exitStatus() == 0) {
        assertThat(++acceptedCount).isLessThan(64_000 / 230);
      }
      node.checkFailure(1, "full", "send", "b", "x".repeat(230));
      assertThat(node.runJson("outbox")).isNotEmpty().hasSize(acceptedCount);
      assertThat(node.run("status")).contains("outbox is nearly full");
    }
  }

  @Test
  void textStaysTextInTerminalAndRoundTripsInJson() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b & c/?");
    String text = "@file \033[2J\u009b31m\r\nfake line \u202e\\n";
    node.run("send", "b & c/?", text);

    try (Daemon unused = node.startDaemon()) {
      assertThat(node.run("outbox")).contains("@file \\u001b[2J").matches("[ -~]+");
      assertThat(node.run("outbox", "--json")).matches("[ -~]+");
      assertThat(node.listField("text", "outbox", "--contact", "b & c/?")).containsExactly(text);
    }
  }

  @Test
  void sendToSeveralStoresEachValidMessageAndReportsTheOthers() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    node.run("invite", "create", "c");
    Path names = Files.writeString(root.resolve("team.csv"), "name\nc\nstranger\nb\n");
    for (int attempt = 0; attempt < 2; attempt++) {
      node.checkFailure(
          1, "stranger", "send", "--to=b", "--to-file=" + names, "--idempotency-key=k", "hello");
    }
    assertThat(node.listField("to", "outbox")).containsExactly("b", "c");
  }

  @Test
  void bulkInvitationsRoundTripThroughSpreadsheets() throws IOException {
    TestNode dispatcher = TestNode.create(root, "dispatcher");
    Path names =
        Files.writeString(
            root.resolve("names.csv"),
            "\uFEFFTeam list\r\n\r\nVillage; NAME \r\nx;\"Müller; A\"\r\n;\r\ny;=1+1\r\n");
    Path invitations = root.resolve("invitations.csv");
    dispatcher.run("invite", "export", names.toString(), "--out", invitations.toString());
    assertThat(Files.readString(invitations))
        .contains("name,uri,Village,contact_id\r\n")
        .containsPattern("\n'=1\\+1,driftpost:.*,y");
    dispatcher.checkFailure(1, "exists", "invite", "export", "" + names, "--out=" + invitations);

    TestNode other = TestNode.create(root, "other");
    InvitationFiles.separateDevices(invitations);
    other.run("invite", "import", invitations.toString());
    assertThat(other.listField("name", "contact", "list")).containsExactly("=1+1", "Müller; A");

    Files.writeString(names, "name\nnew\nnew\n");
    other.checkFailure(1, "line 3", "send", "--to-file", "" + names, "text");
    Files.writeString(names, "name\nOkello, P.\n");
    other.checkFailure(1, "line 2", "invite", "export", "" + names, "--out=" + root.resolve("x"));
    assertThat(other.runJson("contact", "list")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Workers,\nContact:,Roisin\n,\nSupervisor,Name\nRam,Asha\n",
        "Name:,Role:\nAsha,Worker\n",
        "Name:,Phone\nAsha,9841000001\n",
        "Name,Role\nAsha,Worker\n",
        "Worker,Role\nAsha,Contact\n",
        "Worker,Contact\nAsha,9841000001\n",
        "Contact,Full name\n9841000001,Asha\n"
      })
  void titleOrPhoneColumnIsNotTakenForTheNames(String table) throws IOException {
    TestNode node = TestNode.create(root, "a");
    Path names = Files.writeString(root.resolve("names.csv"), table);

    node.run("invite", "export", names.toString(), "--out=" + root.resolve("invitations.csv"));

    assertThat(node.listField("name", "contact", "list")).containsExactly("Asha");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Contact,Roisin\nSupervisor,Name\nRam,Asha\n",
        "Contact,Roisin\nSupervisor,Worker\nRam,Asha\n",
        "Name,Roisin\nSupervisor,Name\nRam,Asha\n",
        "Name:,Roisin\nSupervisor,Worker\nRam,Asha\n",
        "Name:,Role\nAsha,Worker\nBina,Driver\n"
      })
  void tableWithTwoPossibleHeadersIsRefused(String table) throws IOException {
    Path names = Files.writeString(root.resolve("names.csv"), table);

    TestNode.create(root, "a").checkFailure(1, "lines 1 and 2", "send", "--to-file=" + names, "x");
  }

  @Test
  void importNamesTheContactThatAnInvitationReconnects() throws Exception {
    TestNode a = TestNode.create(root, "a");
    TestNode b = TestNode.create(root, "b");
    a.connectTo(b);
    a.meetUntil(b, () -> a.listField("state", "contact", "list").contains("established"));
    String uri = b.run("invite", "create", "again").strip();
    Path file = Files.writeString(root.resolve("collected.csv"), "name,uri\nBimal," + uri + "\n");

    assertThat(a.run("invite", "import", file.toString()))
        .contains("is your contact b, which becomes Bimal");
  }

  @Test
  void exportNumbersWorkersWithOneNameAndKeepsTheirOtherColumnsAsText() throws IOException {
    TestNode node = TestNode.create(root, "a");
    Path names =
        Files.writeString(
            root.resolve("names.csv"), "name,village,uri\nAna,Ford,old\nAna,=Mill,old\n");
    Path output = root.resolve("invitations.csv");

    node.run("invite", "export", names.toString(), "--out", output.toString());

    assertThat(
            Files.readString(output)
                .replaceAll("driftpost:[^,]*", "URI")
                .replaceAll("id:[0-9a-f]{16}", "ID")
                .lines())
        .containsExactly(
            "\uFEFFname,uri,village,contact_id", "Ana,URI,Ford,ID", "Ana (2),URI,'=Mill,ID");
    assertThat(node.listField("name", "contact", "list")).containsExactly("Ana", "Ana (2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"???", "??? ????", "Nguy?n"})
  void nameThatASpreadsheetCouldNotEncodeCreatesNoContact(String name) throws IOException {
    TestNode node = TestNode.create(root, "a");
    Path file = Files.writeString(root.resolve("names.csv"), "name,uri\nRam,x\n" + name + ",y\n");

    node.checkFailure(1, "CSV UTF-8", "invite", "export", "" + file, "--out=" + root.resolve("x"));
    node.checkFailure(1, "line 3", "invite", "import", "" + file);
    assertThat(node.runJson("contact", "list")).isEmpty();
  }

  @Test
  void textOfTwoHundredDevanagariLettersArrivesIntact() throws IOException {
    TestNode a = TestNode.create(root, "a");
    TestNode b = TestNode.create(root, "b");
    a.connectTo(b);
    String text = "स्वास्थ्यचौकीमाखोपआउँछ".repeat(10);
    a.run("send", "b", text);
    try (Daemon daemon = a.startDaemon();
        Daemon unused = b.startDaemon(daemon)) {
      assertThat(b.run("receive", "--wait", "2m")).isEqualTo("a: " + text);
    }
  }

  @Test
  void wipeThroughTheApiNeedsConfirmationAndLeavesNoFile() throws Exception {
    TestNode node = TestNode.create(root, "a");
    try (DaemonProcess daemon = node.startProcess()) {
      assertThatThrownBy(() -> daemon.execute(Route.WIPE_NODE, Json.createObject()))
          .hasMessageContaining("'confirm'");
      ProcessHandle process = ProcessHandle.of(daemon.getProcessId()).orElseThrow();
      daemon.execute(Route.WIPE_NODE, Json.createObject().put("confirm", true));
      TestNode.waitUntil("the daemon's exit", () -> !process.isAlive());
    }
    assertThat(node.directory()).isEmptyDirectory();
  }

  @Test
  void positionAndTripAreCheckedAndPositionPersists() throws IOException {
    TestNode node =
        TestNode.create(
            root, "a", "--network", TestNode.writeNetwork(root), "--position", "-0.1,0");
    JsonNode home = node.runJson("status").get(0).path("home_zone");
    node.run("position", "set", "-0.1,1");
    JsonNode status = node.runJson("status").get(0);
    assertThat(status.path("home_zone")).isEqualTo(home);
    assertThat(status.path("current_zone").asInt()).isEqualTo(1 - home.asInt());

    node.checkFailure(1, "latitude", "position", "set", "91,0");
    node.checkFailure(2, "LAT,LON", "position", "set", "1,5,2,5");
    assertThat(node.run("trip", "set", "1", "--until", "2d")).contains("zone 1");
    node.checkFailure(1, "from 0 to 1", "trip", "set", "2", "--until", "2d");
    node.checkFailure(1, "in the past", "trip", "set", "1", "--until", "2020-01-01");
    node.checkFailure(2, "not a time", "trip", "set", "1", "--until", "01/02/2030");
    node.checkFailure(1, "similar names: east", "trip", "set", "Easton", "--until", "2d");
    assertThat(node.run("trip", "set", " ÉAST", "--until", "2d")).contains("(east)");
    assertThat(node.run("status"))
        .contains("east (home west)")
        .containsPattern("trip: +zone \\d \\(east\\) until");
    node.run("trip", "clear");
    assertThat(node.run("status")).doesNotContain("trip:", "recent position");

    assertThat(node.runJson("settings").get(0).path("stationary").asText()).isEqualTo("true");
    node.run("position", "set", "-0.1,1", "--moving");
    assertThat(node.runJson("settings").get(0).path("stationary").asText()).isEqualTo("false");
    // The stay outlasts the command's process, until the fix is 30 minutes old.
    assertThat(node.run("status")).doesNotContain("recent position");
  }

  @Test
  void implausibleClockStopsSendingUntilItIsCorrected() throws IOException {
    Instant start = Instant.now();
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    node.run("clock", "set", "2025-01-02T03:00+03:00");
    node.checkFailure(1, "implausible", "clock", "set", "1999-01-01T00:00Z");
    node.run("send", "b", "x");

    node.resetClockToEpoch();
    node.checkFailure(1, "clock", "send", "b", "y");
    assertThat(node.run("status")).contains("untrusted");
    // A reboot ends the override.
    Files.writeString(node.directory().resolve("clock-override"), "1 another-boot 0");
    node.run("send", "b", "y");
    List<String> times = node.listField("created", "outbox");
    assertThat(times.get(0)).startsWith("2025-01-02T00:");
    assertThat(Instant.parse(times.get(1))).isBetween(start.minusSeconds(1), Instant.now());
  }

  @Test
  void correctionOfAMistypedFutureDateKeepsTheOutbox() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.connectTo(TestNode.create(root, "b"));
    node.run("send", "b", "kept");
    node.run("clock", "set", "2060-01-01T00:00Z");
    // Stating a trip also runs the node's due tasks, which erase what has expired.
    assertThat(node.run("trip", "set", "0", "--until", "3d")).contains("2060-01-04T00:");
    node.run("clock", "set");
    assertThat(node.listField("state", "outbox")).containsExactly("queued");
  }

  @Test
  void firstCommandOnACopyWarnsOfTheRestore() throws IOException {
    Path original = TestNode.create(root, "a").directory();
    TestNode node = new TestNode(root.resolve("copy"));
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(path, node.directory().resolve(original.relativize(path)));
      }
    }
    node.checkFailure(1, "is a copy", "send", "nobody", "x");
    assertThat(node.tryRun("outbox").err()).isEmpty();
  }

  @Test
  void textThatStartsLikeAShortOptionIsAUsageError() throws IOException {
    TestNode node = TestNode.create(root, "a");
    node.run("invite", "create", "b");
    node.checkFailure(2, "-hello", "send", "b", "-hello");
    node.checkFailure(2, "-Very cold", "send", "b", "-Very cold");
    TestNode.execute("send", "--data-dir=" + node.directory(), "b", "--", "-hello");
    assertThat(node.listField("text", "outbox")).containsExactly("-hello");
  }

  @Test
  void configurationErrorsNameTheKeyAndTheCommandLineWins() throws IOException {
    TestNode node = TestNode.create(root, "a");
    checkConfiguration(node, "lisen = \"127.0.0.1:0\"", "unknown key 'lisen'");
    checkConfiguration(node, "listen = 5", "key 'listen': '5' is not HOST:PORT");
    checkConfiguration(node, "peer = [\"127.0.0.1:1\", \"x\"]", "key 'peer'");
    checkConfiguration(node, "api = [\"127.0.0.1:1\"]", "key 'api' must be HOST:PORT");
    checkConfiguration(node, "\nlisten = ", "line 2");
    // The file's data_dir does not exist, so this error shows that --data-dir took precedence.
    checkConfiguration(node, "data_dir = \"absent\"\napi = \"0.0.0.0:0\"", "not a loopback");
    assertThat(TestNode.execute("run", "--config=" + root.resolve("node.toml")).err())
        .contains(root.resolve("absent") + " does not exist");
  }

  @Test
  void usageErrorFromTheConfigurationNamesTheWholeCommand() throws IOException {
    Path file = Files.writeString(root.resolve("node.toml"), "discovery_port = 99999");
    TestNode.create(root, "a").checkFailure(2, "'driftpost run --help'", "run", "--config=" + file);
  }

  @Test
  void exportWithoutThePassphraseLeavesNoOutputFile() throws IOException {
    Path passphrase = Files.writeString(root.resolve("passphrase"), "cool box");
    Path names = Files.writeString(root.resolve("names.csv"), "name\nRam");
    Path output = root.resolve("invitations.csv");
    TestNode.create(root, "a", "--passphrase-file=" + passphrase)
        .checkFailure(
            1, "a passphrase is needed", "invite", "export", names.toString(), "--out=" + output);
    assertThat(output).doesNotExist();
  }

  @Test
  void directoryInPlaceOfAFileIsNamed() {
    TestNode node = new TestNode(root.resolve("a"));
    String expectedError = root + " is a directory";
    node.checkFailure(1, expectedError, "init", "--key-file=" + root);
    node.checkFailure(1, expectedError, "run", "--config=" + root);
    node.checkFailure(1, expectedError, "relay", "install", root.toString());
  }

  private void checkConfiguration(TestNode node, String toml, String expectedError)
      throws IOException {
    Path file = Files.writeString(root.resolve("node.toml"), toml);
    node.checkFailure(1, expectedError, "run", "--config=" + file);
  }
}
