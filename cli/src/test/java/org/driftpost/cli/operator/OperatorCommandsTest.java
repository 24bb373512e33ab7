package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.cli.node.TestNode;
import org.driftpost.cli.node.TestNode.Result;
import org.driftpost.core.link.Link;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.Village;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorCommandsTest {
  private final TestOperator operator;
  private final Path stateFile;

  OperatorCommandsTest(@TempDir Path root) throws IOException {
    operator = new TestOperator(root);
    stateFile = operator.getDirectory().resolve("operator.json");
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
  }

  @Test
  void signingKeyIsPrivateAndNeverOverwritten() throws IOException {
    String state = Files.readString(stateFile);
    assertRefused(operator.createNetwork(ROWS), "already holds a network");
    assertThat(stateFile).hasContent(state);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(stateFile)))
        .isEqualTo("rw-------");
  }

  @Test
  void scriptedCreationSaysThatTheSigningKeyIsNotEncrypted(@TempDir Path root) throws IOException {
    assertThat(new TestOperator(root).createNetwork(ROWS).err()).contains("is not encrypted");
  }

  @Test
  void gatewayCreatedAsDocumentedOpensWithoutAPassphrase() throws IOException {
    String code = operator.root().resolve("uplink.code").toString();
    assertThat(
            operator.run(
                "network",
                "enroll",
                "--courier=uplink",
                "--gateway",
                "--out",
                code,
                "--route",
                "Market"))
        .contains("--no-encrypt");
    Matcher command =
        Pattern.compile("driftpost init --enrollment - (.*) < uplink.code")
            .matcher(Files.readString(Path.of("../docs/gateways.md")));
    assertThat(command.find()).isTrue();
    List<String> options = new ArrayList<>(List.of(command.group(1).split(" ")));
    options.add("--enrollment=" + code);

    TestNode gateway = TestNode.create(operator.root(), "uplink", options.toArray(String[]::new));

    JsonNode status = gateway.runJson("status").get(0);
    assertThat(status.path("encrypted").asBoolean(true)).isFalse();
    assertThat(status.path("warnings")).isEmpty();
    assertThat(status.at("/settings/carry_choice_needed").asBoolean(true)).isFalse();
  }

  @Test
  void phoneThatEnrollsInANewVillageHasNoWarning() throws IOException {
    TestNode phone = operator.createPhone("phone", "Market");
    phone.run("position", "set", "-3.33,36.74");
    phone.run("network", "join", operator.writeCode("Ford"));

    JsonNode status = phone.runJson("status").get(0);
    assertThat(status.path("warnings")).isEmpty();
  }

  @Test
  void carryQuestionIsOpenUntilEitherAnswerIsStored() throws IOException {
    TestNode phone = operator.createPhone("phone", "Market");
    assertThat(phone.listField("carry_choice_needed", "settings")).containsExactly("true");
    phone.run("settings", "--private-travel=off");
    assertThat(phone.listField("carry_choice_needed", "settings")).containsExactly("false");
    assertThat(phone.listField("private_travel", "settings")).containsExactly("false");
  }

  @Test
  void laterProtocolVersionIsAWarning() throws IOException {
    operator.run("network", "update", "--set=protocol_version=" + (Link.PROTOCOL_VERSION + 1));
    assertThat(operator.getNode().runJson("status").get(0).findValuesAsText("code"))
        .contains("software_outdated");
  }

  @Test
  void newNetworkNamesTheProtocolVersionOfItsRelease() throws IOException {
    assertThat(operator.readNetwork().getInt(Setting.PROTOCOL_VERSION))
        .isEqualTo(Link.PROTOCOL_VERSION);
  }

  @Test
  void gatewayGetsACapacityWhoseIndexFitsTheServicesHeap() throws IOException {
    String code = operator.enrollCourier("uplink", "Market", "--gateway");

    TestNode gateway =
        TestNode.create(operator.root(), "uplink", "--enrollment", code, "--no-encrypt");

    assertThat(gateway.runJson("status").get(0).findValue("capacity_bytes").asLong())
        .isEqualTo(32_000_000);
  }

  @Test
  void nightHourFollowsTheLongitude() throws IOException {
    assertThat(operator.readNetwork().getInt(Setting.NIGHT_HOUR_UTC)).isZero();
  }

  @Test
  void relayNamesStayTextInTheMapAndInFileNames() throws IOException {
    String rows = ROWS + "<script>../a,-3.2,36.6,150\n<script>..a,-3.1,36.6,150\n";
    operator.run("network", "update", operator.writeSpreadsheet(rows));
    operator.run("relay", "provision", "--all");

    assertThat(Files.readString(operator.getDirectory().resolve("zones.html")))
        .contains("&lt;script&gt;../a")
        .containsOnlyOnce("<script");
    assertThat(operator.getDirectory().resolve("bundles").toFile().list())
        .containsExactlyInAnyOrder(
            "market.bundle", "ford.bundle", "script-a.bundle", "script-a_2.bundle");
  }

  @Test
  void missingRowIsRefusedUnlessItsRemovalIsRequested() throws IOException {
    operator.run("relay", "provision", "--all");
    String spreadsheet = operator.writeSpreadsheet("Market,-3.37,36.68,260\n");
    assertRefused(operator.tryRun("network", "update", spreadsheet), "(Ford)");
    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(1);

    operator.run("network", "update", spreadsheet, "--remove-missing");

    assertThat(operator.readNetwork().getZoneMap().isRetired(1)).isTrue();
    assertThat(operator.getNode().run("status")).contains(", 1 zones");
    assertThat(operator.getNode().runJson("contact", "list")).hasSize(1);
  }

  @Test
  void renamedRelayKeepsItsCertificate() throws IOException {
    operator.run("relay", "provision", "Ford");
    operator.run("network", "update", operator.writeSpreadsheet(ROWS.replace("Ford", "Bridge")));
    assertThat(operator.readHealth())
        .isEqualTo(Map.of("Market", "unprovisioned", "Bridge", "waiting"));
  }

  @Test
  void relayIsProvisionedAgainOnlyAfterItsRevocation() throws IOException {
    operator.run("relay", "provision", "Ford");
    String contactName = operator.getNode().listField("name", "contact", "list").get(0);
    assertRefused(operator.tryRun("relay", "provision", "ford"), "relay revoke");

    operator.run("relay", "revoke", "ford");
    operator.run("relay", "provision", "ford");

    int certificateNumber = Integer.parseInt(contactName.substring("box ".length()));
    assertThat(operator.readNetwork().isRevoked(certificateNumber)).isTrue();
    assertThat(operator.getNode().listField("name", "contact", "list"))
        .hasSize(1)
        .doesNotContain(contactName);
  }

  @Test
  void healthShowsTheKeyGenerationColumnAndTheCurrentGeneration() throws IOException {
    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    operator.run("network", "update", "--rotate-key", "--overlap=1d");

    Result health = operator.tryRun("network", "health");

    String totals = "The current key generation (gen) is 1.";
    assertThat(health.out() + health.err()).containsPattern("zone +gen").contains(totals);
    assertThat(Files.readString(operator.getDirectory().resolve("health.html"))).contains(totals);
  }

  @Test
  void relayWithoutReportBecomesSilent() throws IOException {
    operator.run("relay", "provision", "Ford");
    operator.run("network", "health");
    operator.getNode().run("clock", "set", Instant.now().plus(Duration.ofDays(5)).toString());
    assertThat(operator.tryRun("network", "health").exitStatus()).isEqualTo(1);
    assertThat(Files.readString(operator.getDirectory().resolve("health.html")))
        .contains("class='site silent'");
    assertThat(operator.readHealth()).containsEntry("Ford", "silent");
  }

  @Test
  void rotationOfDerivedKeysSaysThatItExcludesNoDevice() throws IOException {
    assertRefused(
        operator.tryRun("network", "update", "--set=privacy_delay_seconds=0"), "who writes");
    operator.run("network", "update", "--set=privacy_delay_seconds=0", "--yes");
    Result rotation = operator.tryRun("network", "update", "--rotate-key");
    assertThat(rotation.exitStatus()).isZero();
    assertThat(rotation.err()).contains("excludes no device");
  }

  @Test
  void revocationsWithinOneOverlapShareTheFirstSwitch() throws IOException {
    String switchLine =
        operator
            .tryRun("network", "revoke", "Ford", "--overlap=2d")
            .out()
            .lines()
            .filter(line -> line.startsWith("Nodes switch"))
            .findFirst()
            .orElseThrow();
    int firstLength = operator.readNetwork().getEncodedLength();
    for (int index = 1; index < 8; index++) {
      assertThat(operator.tryRun("network", "revoke", "Ford").out()).contains(switchLine);
    }
    assertThat(operator.readNetwork().getKeySchedule().generations()).hasSize(2);
    // Each of the 7 later updates adds a revoked number, its rotation's number, and its ID in the
    // history.
    assertThat(operator.readNetwork().getEncodedLength())
        .isLessThan(firstLength + 8 * 10 + 7 * (5 + 12));
  }

  @Test
  void mergeIsShownAndConfirmedAndASplitRestoresTheZoneIds() throws IOException {
    Random random = new Random(1);
    StringBuilder rows = new StringBuilder(ROWS);
    for (int index = 0; index < 200; index++) {
      rows.append("v" + index + "," + (random.nextDouble() - 4) + "," + (36 + random.nextDouble()));
      rows.append("," + (20 + random.nextInt(240)) + "\n");
    }
    operator.run("network", "update", operator.writeSpreadsheet(rows.toString()));
    NetworkFile original = operator.readNetwork();
    String merge = "--set=min_zone_population=1000";

    Result preview = operator.tryRun("network", "update", merge, "--dry-run");
    assertThat(preview.exitStatus()).isZero();
    assertThat(preview.out()).contains("min_zone_population from 100 to 1000", ": zone from ");
    assertThat(preview.err()).contains(original.getZoneMap().getZoneCount() + " zones become");
    assertRefused(operator.tryRun("network", "update", merge), "--yes");
    assertThat(operator.readNetwork()).isSameAs(original);

    operator.run("network", "update", merge, "--yes");
    assertThat(operator.readNetwork().getZoneMap().getActiveZoneCount()).isLessThan(30);
    operator.run("network", "update", "--set=min_zone_population=100", "--yes");
    List<Village> villages = operator.readNetwork().getVillages();
    assertThat(villages).isEqualTo(original.getVillages());
  }

  @Test
  void wrongWorkersColumnNeedsConfirmationAndCanBeUndone() throws IOException {
    String wrong = operator.writeSpreadsheet("Market,-3.37,36.68,2\nFord,-3.33,36.74,1\n");
    assertRefused(operator.tryRun("network", "update", wrong), "2 zones become 1");
    operator.run("network", "update", wrong, "--yes");

    operator.run("network", "update", operator.writeSpreadsheet(ROWS), "--yes");

    assertThat(operator.readNetwork().getVillages()).map(Village::zone).containsExactly(0, 1);
  }

  @Test
  void everyBadRowIsPrinted() throws IOException {
    Result result =
        operator.tryRun("network", "update", operator.writeSpreadsheet("A,x,0,1\nB,0,y,1"));
    assertRefused(result, "line 2: latitude");
    assertRefused(result, "line 3: longitude");
  }

  @Test
  void oldBackupOfTheStateDoesNotReuseSerialNumbers() throws IOException {
    String backup = Files.readString(stateFile);
    operator.run("network", "update", "--set=max_resends=8");
    Files.writeString(stateFile, backup);

    operator.run("network", "update", "--set=night_hour_utc=1");

    NetworkFile network = operator.readNetwork();
    assertThat(network.getSerialNumber()).isEqualTo(3);
    assertThat(network.getInt(Setting.MAX_RESENDS)).isEqualTo(8);
  }

  @Test
  void updateCanBeInstalledByHand() throws IOException {
    TestNode relay = operator.installRelay("ford");
    operator.run("network", "update", "--set=max_resends=8");
    relay.run("network", "install", operator.getNetworkPath().toString());
    assertThat(relay.listField("network_serial_number", "status")).containsExactly("2");
  }

  @Test
  void anotherKindOfFileInstallsNoRelay() {
    TestNode relay = new TestNode(operator.root().resolve("relay"));
    assertRefused(relay.tryRun("relay", "install", stateFile.toString()), "another kind of file");
    assertThat(relay.directory()).doesNotExist();
  }

  @Test
  void healthPageHasTheDateOfTheNode() throws IOException {
    String time = Instant.now().plus(Duration.ofDays(40)).toString();
    operator.getNode().run("clock", "set", time);
    operator.run("network", "health");
    assertThat(operator.getDirectory().resolve("health.html"))
        .content()
        .contains("Relay health at " + time.substring(0, 7));
  }

  @Test
  void positionBeforeAnEnrollmentIsRefusedWithItsCause() {
    String code = operator.getNode().run("network", "invite");
    TestNode.create(operator.root(), "phone", "--enrollment", code, "--no-encrypt")
        .checkFailure(1, "until its enrollment is complete", "position", "set", "-3.37,36.68");
  }

  @Test
  @SuppressWarnings("try") // The daemon only has to run.
  void runningRelayWritesADueReportWithinSeconds() throws Exception {
    TestNode relay = operator.installRelay("ford");
    try (DaemonProcess daemon = relay.startProcess()) {
      TestNode.waitUntil("the first report", () -> relay.runJson("outbox").size() == 1);
      relay.run("clock", "set", Instant.now().plus(Duration.ofDays(2)).toString());
      TestNode.waitUntil("the second report", () -> relay.runJson("outbox").size() == 2);
    }
  }
}
