package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.driftpost.cli.node.TestNode;
import org.driftpost.cli.node.TestNode.Result;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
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
  void nightHourFollowsTheLongitude() throws IOException {
    assertThat(operator.readNetwork().getInt(Setting.NIGHT_HOUR_UTC)).isZero();
  }

  @Test
  void boxNamesStayTextInTheMapAndInFileNames() throws IOException {
    String rows = ROWS + "<script>../a,-3.2,36.6,150\n<script>..a,-3.1,36.6,150\n";
    operator.run("network", "update", operator.writeSpreadsheet(rows));
    operator.run("relay", "provision", "--all");

    assertThat(Files.readString(operator.getDirectory().resolve("zones.html")))
        .contains("&lt;script&gt;../a")
        .doesNotContain("<script");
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
    assertThat(operator.getNode().runJson("contact", "list")).hasSize(1);
  }

  @Test
  void renamedBoxKeepsItsCertificate() throws IOException {
    operator.run("relay", "provision", "Ford");
    operator.run("network", "update", operator.writeSpreadsheet(ROWS.replace("Ford", "Bridge")));
    assertThat(operator.readHealth())
        .isEqualTo(Map.of("Market", "unprovisioned", "Bridge", "waiting"));
  }

  @Test
  void boxIsProvisionedAgainOnlyAfterItsRevocation() throws IOException {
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
  void boxWithoutReportBecomesSilent() throws IOException {
    operator.run("relay", "provision", "Ford");
    operator.getNode().run("clock", "set", Instant.now().plus(Duration.ofDays(5)).toString());
    assertThat(operator.readHealth()).containsEntry("Ford", "silent");
  }

  @Test
  void secondRotationWaitsForTheFirst() throws IOException {
    operator.run("network", "update", "--rotate-key", "--overlap=2d");
    assertThat(operator.readNetwork().getNetworkKeys(Instant.now().getEpochSecond())).hasSize(2);
    assertRefused(operator.tryRun("network", "update", "--rotate-key"), "last key rotation");
  }

  @Test
  void oldBackupOfTheStateDoesNotReuseSerialNumbers() throws IOException {
    String backup = Files.readString(stateFile);
    operator.run("network", "update", "--set=initial_copies=8");
    Files.writeString(stateFile, backup);

    operator.run("network", "update", "--set=max_resends=1");

    NetworkFile network = operator.readNetwork();
    assertThat(network.getSerialNumber()).isEqualTo(3);
    assertThat(network.getInt(Setting.INITIAL_COPIES)).isEqualTo(8);
  }

  @Test
  void updateCanBeInstalledByHand() throws IOException {
    TestNode box = operator.installBox("ford");
    operator.run("network", "update", "--set=initial_copies=8");
    box.run("network", "install", operator.getNetworkPath().toString());
    assertThat(box.listField("network_serial_number", "status")).containsExactly("2");
  }

  @Test
  void anotherKindOfFileInstallsNoBox() {
    TestNode box = new TestNode(operator.root().resolve("box"));
    assertRefused(box.tryRun("relay", "install", stateFile.toString()), "another kind of file");
    assertThat(box.directory()).doesNotExist();
  }

  private static void assertRefused(Result result, String expectedCause) {
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.err()).contains(expectedCause);
  }
}
