package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;
import static org.driftpost.cli.operator.TestOperator.readEnrollment;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A changed or removed row moves everything that depends on it. */
class ChangedRowTest {
  private final TestOperator operator;

  ChangedRowTest(@TempDir Path root) throws IOException {
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
  }

  @Test
  void nodeFollowsACorrectedOffice() throws IOException {
    String rows = "Market,-3.30,36.80,260\nFord,-3.33,36.74,140\n";
    operator.run("network", "update", operator.writeSpreadsheet(rows));
    assertThat(operator.getNode().listField("current_village", "status")).containsExactly("Market");
    assertThat(operator.getNode().runJson("status").get(0).path("warnings")).isEmpty();
  }

  @Test
  void removedOfficeIsReplacedByTheNearestVillageOrTheNamedOne() throws IOException {
    String spreadsheet = operator.writeSpreadsheet("Ridge,-3.0,36.9,120\nFord,-3.33,36.74,140\n");
    assertThat(operator.run("network", "update", spreadsheet, "--remove-missing"))
        .contains("Your node moves to Ford");
    assertThat(operator.getNode().listField("current_village", "status")).containsExactly("Ford");

    operator.run("network", "update", "--office=ridge");

    assertThat(operator.getNode().listField("current_village", "status")).containsExactly("Ridge");
    assertThat(readEnrollment(operator.getNode())).isEqualTo("enrolled Ridge");
  }

  @Test
  void relayEditionNamesTheOfficeZoneOnlyAfterAMove() throws IOException {
    operator.run("network", "update", "--set=max_resends=8");
    assertThat(operator.readNetwork().getOfficeZone()).isEqualTo(-1);

    for (String office : new String[] {"Ford", "Market"}) {
      operator.run("network", "update", "--office=" + office);
      operator.run("network", "update", "--set=max_resends=4");
      int expectedZone = operator.getNode().runJson("status").get(0).path("home_zone").asInt();
      assertThat(operator.readNetwork().getRelayEdition(0).getOfficeZone()).isEqualTo(expectedZone);
    }
  }

  @Test
  void certificateIsRevokedOnlyIfItsPositionIsInAnotherZone() throws IOException {
    operator.run("relay", "provision", "Ford");
    operator.run("network", "update", operator.writeSpreadsheet(ROWS.replace("36.74", "36.76")));
    assertThat(operator.readHealth()).containsEntry("Ford", "waiting");

    String spreadsheet = operator.writeSpreadsheet(ROWS.replace("36.74", "36.94"));
    assertRefused(operator.tryRun("network", "update", spreadsheet), "'relay provision Ford'");
    operator.run("network", "update", spreadsheet, "--yes");

    assertThat(operator.readHealth()).containsEntry("Ford", "unprovisioned");
    assertThat(operator.installRelay("ford").listField("current_village", "status"))
        .containsExactly("Ford");
  }

  @Test
  void correctionThatChangesARelaysBlockKeysNeedsConfirmation(@TempDir Path otherRoot)
      throws IOException {
    TestOperator other = new TestOperator(otherRoot);
    other.createNetwork(ROWS + "Hamlet,-3.51,36.71,60\n");
    other.run("relay", "provision", "--all");
    other.run("network", "update", other.writeSpreadsheet(ROWS + "Hamlet,-3.50,36.71,60\n"));
    String spreadsheet = other.writeSpreadsheet(ROWS + "Hamlet,-3.40,36.71,60\n");

    assertRefused(other.tryRun("network", "update", spreadsheet), "new position of Hamlet");

    assertThat(other.run("network", "update", spreadsheet, "--yes")).doesNotContain("zone from");
    other.run("network", "update", spreadsheet);
  }

  @Test
  void phonesOfAMovedVillageKeepItsNameAndGetItsNeighborsKeys(@TempDir Path otherRoot)
      throws IOException {
    TestOperator other = new TestOperator(otherRoot);
    String rows = "Market,-3.125,36.748,260\nFord,-3.291,36.619,110\n";
    other.createNetwork(rows + "Mill,-3.022,36.775,260\n");
    TestNode phone = other.createPhone("phone", "Mill");
    other.run("network", "update", other.writeSpreadsheet(rows + "Mill,-3.227,36.752,260\n"));
    other.run("network", "update", "--set=max_resends=8");

    assertThat(other.installUpdate(phone)).isEqualTo("enrolled Mill");
    phone.run("position", "set", "-3.291,36.619");
    assertThat(phone.runJson("status").get(0).findValuesAsText("code"))
        .doesNotContain("zone_key_missing");
  }

  @Test
  void removalListsTheCouriersThatItChanges() throws IOException {
    operator.enrollCourier("bus", "Ford");
    String spreadsheet = operator.writeSpreadsheet("Market,-3.37,36.68,260\n");
    assertThat(operator.run("network", "update", spreadsheet, "--remove-missing"))
        .contains("Removed the courier bus.");
  }

  @Test
  void phoneOfAVillageThatSplitsOffHasNotMoved() throws IOException {
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + "Mill,-3.32,36.78,20\n"));
    TestNode phone = operator.createPhone("phone", "Mill");
    phone.run("position", "set", "-3.32,36.78");
    operator.run(
        "network", "update", operator.writeSpreadsheet(ROWS + "Mill,-3.32,36.78,120\n"), "--yes");

    operator.installUpdate(phone);

    assertThat(phone.listField("home_zone", "status")).containsExactly("2");
    assertThat(phone.runJson("status").get(0).path("warnings")).isEmpty();
  }

  @Test
  void unchangedSpreadsheetChangesNoZone(@TempDir Path otherRoot) throws IOException {
    TestOperator other = new TestOperator(otherRoot);
    String rows = "Market,-3.163,36.720,260\nFord,-3.103,36.729,45\n";
    other.createNetwork(rows);
    String spreadsheet = other.writeSpreadsheet(rows + "Mill,-3.064,36.760,60\n");
    other.run("network", "update", spreadsheet, "--yes");
    assertThat(other.run("network", "update", spreadsheet, "--dry-run"))
        .doesNotContain("zone from");
  }
}
