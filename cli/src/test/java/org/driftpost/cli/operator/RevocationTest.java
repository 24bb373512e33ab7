package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;
import static org.driftpost.cli.operator.TestOperator.readEnrollment;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.daemon.Daemon;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A revocation excludes the holder that the operator means, and reaches the phones. */
class RevocationTest {
  private final Path root;
  private final TestOperator operator;

  RevocationTest(@TempDir Path root) throws IOException {
    this.root = root;
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
  }

  @Test
  void renamedVillageKeepsItsHolderWhenANewRowTakesItsName() throws IOException {
    TestNode seized = operator.createPhone("seized", "Ford");
    String spreadsheet =
        operator.writeSpreadsheet(
            "Market,-3.37,36.68,260\nOld Ford,-3.331,36.74,140\nFord,-3.29,36.64,120\n");
    assertRefused(operator.tryRun("network", "update", spreadsheet), "now belong to Old Ford");
    operator.run("network", "update", spreadsheet, "--yes");

    operator.run("network", "revoke", "Old Ford");

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Old Ford");
  }

  @Test
  void swappedNamesKeepTheirHoldersAndSiteIds() throws IOException {
    TestNode seized = operator.createPhone("seized", "Ford");
    List<Integer> siteIds = listSiteIds();
    String rows = "Ford,-3.37,36.68,260\nMarket,-3.33,36.74,140\n";
    operator.run("network", "update", operator.writeSpreadsheet(rows), "--yes");

    operator.run("network", "revoke", "Market");

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Market");
    assertThat(listSiteIds()).isEqualTo(siteIds);
  }

  @Test
  void rowWithACouriersNameIsRefused() throws IOException {
    operator.enrollCourier("mill", "Ford");
    String spreadsheet = operator.writeSpreadsheet(ROWS + "Mill,-3.345,36.8,150\n");
    assertRefused(operator.tryRun("network", "update", spreadsheet), "no courier has");
  }

  @Test
  void zoneIdIsRefusedUnlessItHasOneVillage() throws IOException {
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + "Mill,-3.32,36.78,20\n"));
    assertRefused(operator.tryRun("network", "revoke", "1"), "(Ford; Mill)");
    assertThat(operator.run("network", "revoke", "0")).contains("Revoked Market.");
  }

  @Test
  void updateWithADateBeyondTheSwitchKeepsTheOverlap() throws IOException {
    operator.run("network", "revoke", "Ford");
    operator.getNode().run("clock", "set", Instant.now().plus(Duration.ofDays(30)).toString());

    operator.run("network", "update", "--set=max_resends=3");
    operator.run("network", "revoke", "Market");

    KeySchedule schedule = operator.readNetwork().getKeySchedule();
    assertThat(schedule.getCurrentGeneration(Instant.now().getEpochSecond()).number()).isZero();
  }

  @Test
  void updateIsRefusedWhileTheClockIsUntrusted() throws IOException {
    OperatorState state = OperatorState.read(operator.getDirectory(), SecretSource.NONE);
    TestDevice device = new TestNetwork(state.network(), state.signingKey(), 1).addPhone(0);
    device.clock.setWallMillis(device.clock.getWallMillis() - Duration.ofDays(30).toMillis());

    try (NetworkDirectory directory =
        new NetworkDirectory(
            operator.getDirectory(),
            SecretSource.NONE,
            new MemoryOperatorNode(device),
            line -> {})) {
      directory.synchronize(false);
      assertThatThrownBy(() -> directory.startUpdate(false)).hasMessageContaining("clock set");
    }
  }

  @Test
  void gatewayStaysOneWhenItsRouteChangesUntilThatIsEnded() throws IOException {
    operator.enrollCourier("uplink", "Ford", "--gateway");

    operator.enrollCourier("uplink", "Market");
    assertThat(operator.readNetwork().getGatewayKeys().gateways()).hasSize(1);

    operator.enrollCourier("uplink", "Market", "--no-gateway");
    assertThat(operator.readNetwork().getGatewayKeys().gateways()).isEmpty();
  }

  @Test
  void keySwitchFollowsTheClockOfTheNode() throws IOException {
    Instant time = Instant.now().plus(Duration.ofDays(20));
    operator.getNode().run("clock", "set", time.toString());
    operator.run("network", "revoke", "Ford");
    assertThat(operator.readNetwork().getKeySchedule().generations().get(1).startSeconds())
        .isGreaterThanOrEqualTo(time.plus(Duration.ofDays(14)).getEpochSecond() - 1);
  }

  @Test
  @SuppressWarnings("try") // The daemons only have to run.
  void phoneWithACodeTakesTheUpdateThatSwitchesPrivacyOn(@TempDir Path trialRoot) throws Exception {
    TestOperator trial = new TestOperator(trialRoot);
    trial.createNetwork(ROWS, "--set=privacy_delay_seconds=0");
    TestNode phone = trial.createPhone("phone", "Market");
    trial.run("network", "update", "--set=privacy_delay_seconds=14400", "--yes");

    try (Daemon office = trial.getNode().startDaemon();
        Daemon phoneDaemon = phone.startDaemon(office)) {
      TestNode.waitUntil("the update", () -> readEnrollment(phone).equals("enrolled Market"));
    }
  }

  @Test
  @SuppressWarnings("try") // The daemons only have to run.
  void oneTimeCodeOfTheOperatorsNodeSurvivesAnUpdate() throws Exception {
    String code = operator.getNode().run("network", "invite");
    TestNode phone = TestNode.create(root, "phone", "--enrollment", code, "--no-encrypt");
    operator.enrollCourier("bus", "Ford");

    try (Daemon office = operator.getNode().startDaemon();
        Daemon phoneDaemon = phone.startDaemon(office)) {
      TestNode.waitUntil("the enrollment", () -> readEnrollment(phone).equals("enrolled Market"));
    }
  }

  @Test
  @SuppressWarnings("try") // The daemons only have to run.
  void revokedPhoneRedeemsNoOneTimeCode() throws Exception {
    TestNode issuer = operator.createPhone("issuer", "Ford");
    TestNode claimant = operator.createPhone("claimant", "Market");
    claimant.run("network", "join", issuer.run("network", "invite"));
    operator.run("network", "revoke", "Ford");
    operator.installUpdate(issuer);

    try (Daemon issuerDaemon = issuer.startDaemon();
        Daemon claimantDaemon = claimant.startDaemon(issuerDaemon)) {
      TestNode.waitUntil("the reply", () -> !readEnrollment(claimant).startsWith("pending"));
    }
    assertThat(readEnrollment(claimant)).isEqualTo("enrolled Market");
  }

  @Test
  void oneTimeCodeBeyondTheLimitIsRefused() {
    for (int index = 0; index < 64; index++) {
      operator.getNode().run("network", "invite");
    }
    operator.getNode().checkFailure(1, "64 open one-time codes", "network", "invite");
  }

  private List<Integer> listSiteIds() throws IOException {
    NetworkFile network = operator.readNetwork();
    return network.getVillages().stream()
        .map(village -> network.getZoneMap().findStableSiteId(village.position()))
        .toList();
  }
}
