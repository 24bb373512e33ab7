package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.assertRefused;
import static org.driftpost.cli.operator.TestOperator.readEnrollment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnrollmentCommandsTest {
  private final Path root;
  private final TestOperator operator;

  EnrollmentCommandsTest(@TempDir Path root) throws IOException {
    this.root = root;
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(TestOperator.ROWS).exitStatus()).isZero();
  }

  @Test
  void initWithACodeEncryptsUnlessToldNotTo() throws IOException {
    String code = operator.writeCode("1");
    TestNode phone = new TestNode(root.resolve("phone"));
    phone.checkFailure(1, "--no-encrypt", "init", "--enrollment", code);
    assertThat(phone.directory()).doesNotExist();

    assertThat(phone.run("init", "--enrollment", code, writePassphraseOption()))
        .contains("encrypted", "Enrolled in Ford.");
    phone.checkFailure(1, "passphrase", "status");
    assertThat(readEnrollment(operator.createPhone("plain", "Ford"))).isEqualTo("enrolled Ford");
    assertThat(readEnrollment(operator.getNode())).isEqualTo("enrolled Market");
  }

  @Test
  void relayIsInstalledWithANetworkFileNearTheSizeLimit() throws IOException {
    OperatorState state = OperatorState.read(operator.getDirectory(), SecretSource.NONE);
    NetworkFile large =
        NetworkBuilder.startUpdate(state.signingKey(), state.network())
            .addRelay(new RelaySite("x".repeat(4_000_000), new Position(0, 0), 100), 0)
            .build();
    NetworkDirectory.writeState(
        operator.getDirectory(),
        new OperatorState(
            state.signingKey(), large, state.office(), state.relays(), state.couriers()),
        null);

    assertThat(readEnrollment(operator.installRelay("ford"))).startsWith("enrolled");
  }

  @Test
  void initWithANetworkFileTakesItsCodeFromTheOperatorsDirectoryOnly() throws IOException {
    String position = "--position=-3.331,36.741";
    TestNode phone =
        TestNode.create(root, "phone", "--network=" + operator.getNetworkPath(), position);
    assertThat(readEnrollment(phone)).isEqualTo("enrolled Ford");

    Path copy = Files.copy(operator.getNetworkPath(), root.resolve("network.dpn"));
    new TestNode(root.resolve("other"))
        .checkFailure(1, "--enrollment", "init", "--network=" + copy, position);
  }

  @Test
  @SuppressWarnings("try") // The daemons only have to run.
  void enrolledPhoneEnrollsAnotherWithAOneTimeCode() throws Exception {
    TestNode issuer = operator.createPhone("issuer", "Ford");
    String code = issuer.run("network", "invite");
    TestNode phone = TestNode.create(root, "phone", "--enrollment", code, "--no-encrypt");
    assertThat(readEnrollment(phone)).startsWith("pending");

    try (Daemon issuerDaemon = issuer.startDaemon();
        Daemon phoneDaemon = phone.startDaemon(issuerDaemon)) {
      TestNode.waitUntil("the enrollment", () -> readEnrollment(phone).equals("enrolled Ford"));
    }
  }

  @Test
  void revokedCodesGetNoNewKeysAndAllOthersDo() throws IOException {
    String leakedCode =
        Files.move(Path.of(operator.writeCode("Market")), root.resolve("leaked")).toString();
    TestNode seized = operator.createPhone("seized", "Market");
    TestNode phone = operator.createPhone("phone", "Ford");
    TestNode stolen = operator.installRelay("market");
    TestNode relay = operator.installRelay("ford");

    operator.run("network", "revoke", "market");
    operator.run("relay", "revoke", "market", "--rotate-key");

    for (TestNode node : new TestNode[] {seized, phone, stolen, relay}) {
      node.run("network", "install", operator.getNetworkPath().toString());
    }
    assertThat(readEnrollment(seized)).isEqualTo("revoked Market");
    assertThat(readEnrollment(stolen)).isEqualTo("revoked Market");
    assertThat(readEnrollment(phone)).isEqualTo("enrolled Ford");
    assertThat(readEnrollment(relay)).isEqualTo("enrolled Ford");
    assertThat(readEnrollment(operator.getNode())).isEqualTo("enrolled Market");
    phone.checkFailure(1, "revoked", "network", "join", leakedCode);
    seized.checkFailure(1, "valid enrollment code", "network", "invite");
    assertThat(seized.run("network", "join", operator.writeCode("Market"))).contains("Market");
    assertThat(readEnrollment(seized)).isEqualTo("enrolled Market");
  }

  @Test
  void oldBackupOfTheStateGivesARevokedCodeNoKeys() throws IOException {
    TestNode seized = operator.createPhone("seized", "Ford");
    Path stateFile = operator.getDirectory().resolve("operator.json");
    String backup = Files.readString(stateFile);
    operator.run("network", "revoke", "Ford");
    Files.writeString(stateFile, backup);

    operator.run("network", "update", "--rotate-key");

    seized.run("network", "install", operator.getNetworkPath().toString());
    assertThat(readEnrollment(seized)).isEqualTo("revoked Ford");
  }

  @Test
  void gatewayIsACourierWhoseZoneTheFileMarksUntilItIsRevoked() throws IOException {
    String code = root.resolve("uplink.code").toString();
    operator.run(
        "network", "enroll", "--courier=uplink", "--gateway", "--out", code, "--route", "Ford");
    TestNode gateway = TestNode.create(root, "uplink", "--enrollment", code, "--no-encrypt");

    assertThat(gateway.runJson("status").get(0).at("/enrollment/courier").asBoolean()).isTrue();
    assertThat(operator.readNetwork().getZoneMap().getGatewayZones()).containsExactly(1);
    operator.run("network", "revoke", "uplink");
    assertThat(operator.readNetwork().getZoneMap().getGatewayZones()).isEmpty();
  }

  @Test
  void relayTakesNoVillageCodeAndACodeReplacesNoOtherFile() throws IOException {
    operator
        .installRelay("ford")
        .checkFailure(1, "for a phone", "network", "join", operator.writeCode("Ford"));
    String stateFile = operator.getDirectory().resolve("operator.json").toString();
    assertRefused(
        operator.tryRun("network", "enroll", "Ford", "--out", stateFile), "not an enrollment code");
  }

  @Test
  void passphraseProtectsTheSigningKeyAndTheOperatorsNode() throws IOException {
    TestOperator encrypted = new TestOperator(Files.createDirectory(root.resolve("encrypted")));
    String passphrase = writePassphraseOption();
    encrypted.createNetwork(TestOperator.ROWS, passphrase);

    assertRefused(encrypted.tryRun("network", "enroll", "--all"), "passphrase");
    encrypted.run("relay", "provision", "Ford", passphrase);
    assertThat(Files.readString(encrypted.getDirectory().resolve("operator.json")))
        .doesNotContain("signing_key", "Market");
    encrypted.getNode().checkFailure(1, "passphrase", "status");
  }

  private String writePassphraseOption() throws IOException {
    return "--passphrase-file="
        + Files.writeString(root.resolve("passphrase"), "four random words");
  }
}
