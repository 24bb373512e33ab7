package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;
import static org.driftpost.cli.operator.TestOperator.readEnrollment;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.cli.node.TestNode;
import org.driftpost.cli.node.TestNode.Result;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OperatorSecrets;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.Village;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import org.driftpost.operator.plan.RelayRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An old or partial copy of the operator's directory catches up, or signs only when told to. */
@Execution(ExecutionMode.CONCURRENT)
class DirectoryRestoreTest {
  private static final String MILL_ROW = "Mill,-3.345,36.8,150\n";

  private final Path root;
  private final TestOperator operator;

  DirectoryRestoreTest(@TempDir Path root) throws IOException {
    this.root = root;
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
  }

  @Test
  void oldStateKeepsALaterVillageAndItsCode() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    TestNode phone = operator.createPhone("phone", "Mill");
    List<Village> villages = operator.readNetwork().getVillages();

    Files.write(getStateFile(), backup);
    operator.run("network", "update", root.resolve("relays.csv").toString());
    Files.write(getStateFile(), backup);
    operator.enrollCourier("uplink", "Market", "--gateway");
    operator.run("network", "revoke", "Ford");

    assertThat(operator.readNetwork().getVillages()).isEqualTo(villages);
    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Mill");
  }

  @Test
  void oldStateIssuesAndKeepsTheReplacementOfARevokedCode() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Ford");
    TestNode earlier = operator.createPhone("earlier", "Ford");
    Files.write(getStateFile(), backup);
    TestNode later = operator.createPhone("later", "Ford");
    Files.write(getStateFile(), backup);
    TestNode local =
        TestNode.create(
            root, "local", "--network=" + operator.getNetworkPath(), "--position=-3.33,36.74");

    operator.enrollCourier("bus", "Market");
    operator.run("network", "revoke", "Market");

    for (TestNode phone : List.of(earlier, later, local)) {
      assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Ford");
    }
  }

  @Test
  void oldStateRecognizesALaterProvision() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    TestNode relay = operator.installRelay("ford");
    Files.write(getStateFile(), backup);

    assertRefused(operator.tryRun("relay", "provision", "Ford"), "already provisioned");
    operator.run("relay", "revoke", "Ford");

    assertThat(operator.installUpdate(relay)).isEqualTo("revoked Ford");
  }

  @Test
  void dryRunOfAnOldStateWritesNothing() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("bus", "Ford");
    Files.write(getStateFile(), backup);
    assertThat(operator.run("network", "revoke", "bus", "--dry-run")).contains("Network file 3");
    assertThat(getStateFile()).hasBinaryContent(backup);
  }

  @Test
  void mergeKeepsTheCodeOfAVillageThatWasRevokedBeforeAndAfterTheBackup() throws IOException {
    operator.run("network", "revoke", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Ford");
    TestNode phone = operator.createPhone("phone", "Ford");
    byte[] missed = operator.readNetwork().encode();
    restoreStateAlone(backup);
    operator.run("network", "confirm");
    operator.run("network", "update", "--set=max_resends=3");
    Files.write(operator.getNetworkPath(), missed);

    operator.run("network", "update", "--yes");

    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Ford");
  }

  @Test
  void backupThatWasCopiedOverEarlierOnesKeepsEveryStateUntilOneIsSelected() throws Exception {
    operator.run("relay", "provision", "--all");
    runShell("mkdir backup; cp -a net backup/");
    for (String village : List.of("Market", "Ford")) {
      operator.run("relay", "revoke", village);
      operator.run("relay", "provision", village);
      runShell("cp -a net backup/");
    }
    runShell("rm -r net; cp -a backup/net net");
    List<JsonNode> states = operator.getNode().runJson("store", "states");

    assertRefused(operator.tryRun("network", "health"), "--data-dir");

    assertThat(operator.getNode().runJson("store", "states"))
        .hasSizeGreaterThan(1)
        .isEqualTo(states);
    operator.getNode().run("store", "select", states.get(states.size() - 1).get("state").asText());
    operator.run("network", "confirm");

    assertThat(operator.readHealth().values()).containsExactly("waiting", "waiting");
    assertThat(operator.getNode().runJson("contact", "list")).hasSize(2);
  }

  @Test
  void dryRunWritesNothingToTheNode() throws Exception {
    runShell("cp -a net/node before");

    operator.run("network", "revoke", "Ford", "--dry-run");

    runShell("diff -r before net/node");
  }

  @Test
  void dryRunCreatesNoMissingNode() throws IOException {
    restoreStateAlone(Files.readAllBytes(getStateFile()));
    assertThat(operator.run("network", "revoke", "Ford", "--dry-run")).contains("Network file 2");
    assertThat(operator.getDirectory().resolve("node")).doesNotExist();
  }

  @Test
  void stateAloneRestoresTheDirectoryAsTheGuideSays() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    String code = operator.enrollCourier("bus", "Ford");
    TestNode courier = TestNode.create(root, "bus", "--enrollment", code, "--no-encrypt");
    Path laterFile = Files.copy(operator.getNetworkPath(), root.resolve("later.dpn"));
    restoreStateAlone(backup);

    assertThat(operator.tryRun("network", "health").err()).contains("created the missing node");
    operator.getNode().run("network", "install", laterFile.toString());
    assertThat(operator.tryRun("network", "health").err())
        .contains("caught up with network file 2");
    operator.run("network", "confirm");
    operator.run("network", "revoke", "bus");

    assertThat(operator.installUpdate(courier)).isEqualTo("revoked Ford");
    assertThat(readEnrollment(operator.getNode())).isEqualTo("enrolled Market");
  }

  @Test
  void revocationOfAnOldCopyIsRepeatedOnTopOfALaterFile() throws IOException {
    TestNode seized = operator.createPhone("seized", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    String code = operator.enrollCourier("bus", "Ford");
    TestNode courier = TestNode.create(root, "bus", "--enrollment", code, "--no-encrypt");
    operator.enrollCourier("truck", "Ford");
    Path laterFile = Files.copy(operator.getNetworkPath(), root.resolve("later.dpn"));
    restoreOldCopy(backup);
    operator.run("network", "revoke", "Ford");
    TestNode replacement = operator.createPhone("replacement", "Ford");
    operator.getNode().run("network", "install", laterFile.toString());

    assertRefused(operator.tryRun("network", "health"), "has signed network file 3");
    assertRefused(operator.tryRun("network", "revoke", "bus", "--yes"), "to merge");
    assertRefused(operator.tryRun("network", "enroll", "--all"), "to merge");
    assertRefused(operator.tryRun("network", "update"), "--yes");
    assertThat(operator.run("network", "update", "--yes")).contains("Network file 4");

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
    assertThat(operator.installUpdate(replacement)).isEqualTo("enrolled Ford");
    assertThat(operator.installUpdate(courier)).isEqualTo("enrolled Ford");
  }

  @Test
  void revocationOfAnOldCopyAppliesToTheReplacementOfACourier() throws IOException {
    operator.enrollCourier("bus", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "bus");
    String code = operator.enrollCourier("bus", "Ford");
    TestNode seized = TestNode.create(root, "seized", "--enrollment", code, "--no-encrypt");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "bus");

    assertThat(supplyFile(laterFile)).contains("the code of bus in file 4 is revoked");
    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
  }

  @Test
  void revocationOfAnOldCopyAppliesToTheReplacementOfARelay() throws IOException {
    operator.run("relay", "provision", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("relay", "revoke", "Ford");
    TestNode seized = operator.installRelay("ford");
    operator.enrollCourier("bus", "Ford");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("relay", "revoke", "Ford");

    assertThat(supplyFile(laterFile)).contains("Added the courier bus");
    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
  }

  @Test
  void revocationBeforeTheBackupIsNotRepeated() throws IOException {
    operator.enrollCourier("bus", "Ford");
    operator.run("relay", "provision", "Ford");
    operator.run("network", "revoke", "bus");
    operator.run("relay", "revoke", "Ford");
    operator.run("network", "revoke", "Market");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Market");
    TestNode relay = operator.installRelay("ford");
    String code = operator.enrollCourier("bus", "Ford");
    TestNode courier = TestNode.create(root, "bus", "--enrollment", code, "--no-encrypt");
    operator.enrollCourier("truck", "Ford");

    assertThat(supplyFile(restoreOldCopy(backup))).contains("caught up").doesNotContain("merge");
    operator.run("network", "revoke", "Market");

    assertThat(operator.installUpdate(courier)).isEqualTo("enrolled Ford");
    assertThat(operator.installUpdate(relay)).isEqualTo("enrolled Ford");
  }

  @Test
  void villageThatAnOldCopyAddsAgainKeepsItsCode() throws IOException {
    operator.run("network", "update", "--rotate-key");
    byte[] backup = Files.readAllBytes(getStateFile());
    String spreadsheet = operator.writeSpreadsheet(ROWS + MILL_ROW);
    operator.run("network", "update", spreadsheet);
    TestNode phone = operator.createPhone("phone", "Mill");
    operator.enrollCourier("bus", "Ford");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", spreadsheet);

    supplyFile(laterFile);
    operator.run("network", "revoke", "Ford");

    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Mill");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void missedFileIsMergedThoughItsSerialNumberIsNotHigher(int extraUpdateCount) throws IOException {
    TestNode ford = operator.createPhone("ford", "Ford");
    TestNode market = operator.createPhone("market", "Market");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Ford");
    byte[] missedFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "Market");
    for (int index = 0; index < extraUpdateCount; index++) {
      operator.enrollCourier("bus" + index, "Ford");
    }

    supplyFile(missedFile);

    assertThat(operator.installUpdate(ford)).isEqualTo("revoked Ford");
    assertThat(operator.installUpdate(market)).isEqualTo("revoked Market");
    int serialNumber = operator.readNetwork().getSerialNumber();
    supplyFile(missedFile);
    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(serialNumber);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ford", "bus"})
  void missedFileWithALowerSerialNumberKeepsTheCurrentReplacement(String holderName)
      throws IOException {
    operator.enrollCourier("bus", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    TestNode seized = replacePhone(holderName, "seized");
    byte[] missedFile = restoreOldCopy(backup);
    TestNode replacement = replacePhone(holderName, "replacement");
    operator.enrollCourier("truck", "Ford");

    supplyFile(missedFile);

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
    assertThat(operator.installUpdate(replacement)).isEqualTo("enrolled Ford");
    int serialNumber = operator.readNetwork().getSerialNumber();
    supplyFile(missedFile);
    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(serialNumber);
  }

  @Test
  void missedFileWithoutARevocationIsMerged() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("bus", "Ford");
    operator.run("network", "update", "--rotate-key");
    byte[] missedFile = restoreOldCopy(backup);
    for (String name : List.of("truck", "van", "boat")) {
      operator.enrollCourier(name, "Ford");
    }

    supplyFile(missedFile);

    assertThat(operator.readNetwork().getKeySchedule().getNewestNumber()).isPositive();
    int serialNumber = operator.readNetwork().getSerialNumber();
    supplyFile(missedFile);
    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(serialNumber);
    operator.run("network", "revoke", "bus");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void mergeNamesEachSettingThatItChanges(int extraUpdateCount) throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", "--set=night_hour_utc=4");
    operator.run("network", "update", "--set=night_hour_utc=5");
    byte[] missedFile = restoreOldCopy(backup);
    for (int index = 0; index <= extraUpdateCount; index++) {
      operator.run("network", "update", "--set=max_resends=" + (5 + index));
    }
    Files.write(operator.getNetworkPath(), missedFile);

    assertThat(operator.tryRun("network", "update").err())
        .containsPattern("compared with file \\d: Set max_resends from")
        .containsPattern("compared with file \\d: Set night_hour_utc from");

    supplyFile(missedFile, "--set=night_hour_utc=5", "--set=max_resends=9");
    assertThat(operator.readNetwork().get(Setting.NIGHT_HOUR_UTC)).isEqualTo(5);
    assertThat(operator.readNetwork().get(Setting.MAX_RESENDS)).isEqualTo(9);
    assertThat(supplyFile(missedFile)).doesNotContain("merge");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void mergeKeepsTheCodeAndRelayOfAVillageThatOneCopyHasAdded(int variant) throws IOException {
    operator.enrollCourier("bus", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    String rows = ROWS + MILL_ROW;
    operator.run("network", "update", operator.writeSpreadsheet(rows), "--office=Mill");
    TestNode phone = operator.createPhone("phone", "Mill");
    TestNode relay = operator.installRelay("mill");
    operator.enrollCourier("bus", "Mill");
    byte[] missedFile = restoreOldCopy(backup);
    operator.run("network", "update", "--set=night_hour_utc=4");
    // The missed file then has a higher, the same or a lower serial number.
    for (int index = 0; index < variant; index++) {
      operator.enrollCourier("truck" + index, "Market");
    }

    supplyFile(
        missedFile, operator.writeSpreadsheet(rows), "--office=Mill", "--set=night_hour_utc=4");
    operator.run("network", "update", "--rotate-key");

    OperatorState merged = readState();
    assertThat(merged.listRows()).extracting("name").contains("Mill");
    assertThat(merged.network().get(Setting.NIGHT_HOUR_UTC)).isEqualTo(4);
    assertThat(merged.office()).isEqualTo("Mill");
    assertThat(merged.findCourier("bus")).isPresent();
    assertThat(readEnrollment(operator.getNode())).isEqualTo("enrolled Mill");
    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Mill");
    assertThat(operator.installUpdate(relay)).isEqualTo("enrolled Mill");
    assertThat(supplyFile(missedFile)).doesNotContain("merge");
  }

  @Test
  void mergeOfDifferentRowsNeedsASpreadsheetWithTheVillagesOfBoth() throws IOException {
    TestNode seized = operator.createPhone("seized", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    String renamedRows = ROWS.replace("Ford", "Bridge");
    operator.run("network", "update", operator.writeSpreadsheet(renamedRows));
    operator.enrollCourier("bus", "Market");
    operator.enrollCourier("truck", "Market");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    TestNode phone = operator.createPhone("phone", "Mill");
    operator.run("network", "revoke", "Ford");
    Files.write(operator.getNetworkPath(), laterFile);

    assertRefused(
        operator.tryRun("network", "update", "--yes"), "renamed from Ford. Removed Mill.");
    assertRefused(
        operator.tryRun("network", "update", "--yes", operator.writeSpreadsheet(renamedRows)),
        "(Mill)");
    supplyFile(laterFile, operator.writeSpreadsheet(renamedRows + MILL_ROW));

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Bridge");
    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Mill");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeKeepsTheZonesOfTheCopyWhoseRowsItKeeps(boolean retiresZone) throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    signSettingUpdates(4);
    byte[] laterFile = restoreOldCopy(backup);
    String farm = "Farm,-3.42,36.68,150\n";
    String rows = ROWS + "Hill,-3.24,36.6,170\n";
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + farm));
    operator.run("network", "update", operator.writeSpreadsheet(rows + farm));
    List<Village> separateVillages = operator.readNetwork().getVillages();
    if (retiresZone) {
      String smallFarm = farm.replace("150", "10");
      operator.run("network", "update", operator.writeSpreadsheet(rows + smallFarm), "--yes");
    }
    List<Village> expectedVillages = operator.readNetwork().getVillages();

    assertThat(supplyFile(laterFile, root.resolve("relays.csv").toString()))
        .contains("merges")
        .doesNotContain("zone from");

    assertThat(operator.readNetwork().getVillages()).isEqualTo(expectedVillages);
    operator.run("network", "update", operator.writeSpreadsheet(rows + farm), "--yes");
    assertThat(operator.readNetwork().getVillages()).isEqualTo(separateVillages);
  }

  @Test
  void mergeKeepsTheKeysAndTheHomeOfACourierWhoseRouteHasChanged() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    signSettingUpdates(3);
    byte[] laterFile = restoreOldCopy(backup);
    TestNode courier = createCourierPhone("bus", "phone");
    operator.enrollCourier("bus", "Market");

    supplyFile(laterFile);

    assertThat(operator.installUpdate(courier)).isEqualTo("enrolled Market");
    courier.run("position", "set", "-3.37,36.68");
    assertThat(courier.runJson("status").get(0).findValuesAsText("code"))
        .doesNotContain("zone_key_missing");
  }

  @ParameterizedTest
  @CsvSource({"0, Market, Ford", "2, Ford, Market"})
  void correctedPositionDoesNotConflictWithARouteOrTheOffice(
      int extraUpdateCount, String expectedStop, String expectedOffice) throws IOException {
    TestNode bus = createCourierPhone("bus", "bus");
    byte[] backup = Files.readAllBytes(getStateFile());
    String rows = moveFord(ROWS).replace("36.68", "36.681");
    operator.run("network", "update", operator.writeSpreadsheet(rows), "--yes");
    List<RelayRow> correctedRows = readState().listRows();
    // The missed file then has the lower or the higher serial number.
    signSettingUpdates(extraUpdateCount);
    byte[] missedFile = restoreOldCopy(backup);
    operator.enrollCourier("bus", "Market");
    operator.run("network", "update", "--office=Ford");

    String output = supplyFile(missedFile, operator.writeSpreadsheet(rows));

    assertThat(readState().listRows()).isEqualTo(correctedRows);
    assertThat(readState().findCourier("bus").orElseThrow().stops()).containsExactly(expectedStop);
    assertThat(readState().office()).isEqualTo(expectedOffice);
    assertThat(operator.installUpdate(bus)).startsWith("enrolled");
    assertThat(output)
        .contains("bus: route " + expectedStop, "Your node moves to " + expectedOffice)
        .doesNotContain("is revoked");
  }

  @ParameterizedTest
  @CsvSource({"'', Ford", "'Pass,-3.2,36.6,150', Pass"})
  void mergeAccountsForAMissedUpdateWithoutASnapshot(String missedRow, String missedVillage)
      throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    String spreadsheet = operator.writeSpreadsheet(ROWS + missedRow);
    operator.run("network", "update", spreadsheet, "--set=night_hour_utc=4");
    TestNode missedPhone = operator.createPhone("missed", missedVillage);
    List<RelayRow> missedRows = readState().listRows();
    signWithoutSnapshot();
    operator.run("network", "update", spreadsheet, "--yes");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    TestNode millPhone = operator.createPhone("mill", "Mill");
    Files.write(operator.getNetworkPath(), laterFile);
    assertRefused(operator.tryRun("network", "update", "--yes"), "give the spreadsheet");
    assertRefused(
        operator.tryRun("network", "update", operator.writeSpreadsheet(ROWS + missedRow), "--yes"),
        "(Mill)");

    supplyFile(laterFile, operator.writeSpreadsheet(ROWS + MILL_ROW + missedRow));

    assertThat(readState().listRows()).hasSize(missedRows.size() + 1).containsAll(missedRows);
    assertThat(operator.readNetwork().get(Setting.NIGHT_HOUR_UTC)).isEqualTo(4);
    assertThat(operator.installUpdate(missedPhone)).isEqualTo("enrolled " + missedVillage);
    assertThat(operator.installUpdate(millPhone)).isEqualTo("enrolled Mill");
  }

  @Test
  void mergeNamesTheOfficeZoneIfTheMissedFileDoes() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", "--office=" + readState().office());
    int officeZone = operator.readNetwork().getOfficeZone();
    byte[] missedFile = restoreOldCopy(backup);
    signSettingUpdates(3);

    supplyFile(missedFile);

    assertThat(operator.readNetwork().getOfficeZone()).isNotNegative().isEqualTo(officeZone);
  }

  @Test
  void missedFileRestoresAVillageThatPrecedesItsHistory() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    String spreadsheet = operator.writeSpreadsheet(ROWS + MILL_ROW);
    operator.run("network", "update", spreadsheet);
    TestNode phone = operator.createPhone("phone", "Mill");
    signWithoutSnapshot();
    operator.run("network", "update", spreadsheet, "--yes");
    byte[] missedFile = restoreOldCopy(backup);
    signSettingUpdates(4);
    Files.write(operator.getNetworkPath(), missedFile);

    assertRefused(operator.tryRun("network", "update", "--yes"), "Added Mill");
    supplyFile(missedFile, spreadsheet);

    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Mill");
  }

  @Test
  void relayEditionOfAMergeSupersedesThatOfTheDiscardedRows() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    operator.enrollCourier("bus", "Ford");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(ROWS.replace("260", "270")));
    NetworkFile discardedEdition = operator.readNetwork().getRelayEdition(0);

    supplyFile(laterFile, operator.writeSpreadsheet(ROWS + MILL_ROW));

    assertThat(discardedEdition.isSupersededBy(operator.readNetwork().getRelayEdition(0))).isTrue();
  }

  @Test
  void villageThatOneCopyRenamesAndTheOtherMovesKeepsItsRelay() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", operator.writeSpreadsheet(moveFord(ROWS)), "--yes");
    operator.enrollCourier("bus", "Market");
    List<RelayRow> expectedRows = readState().listRows();
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(ROWS.replace("Ford", "Bridge")));
    operator.run("relay", "provision", "Bridge");

    supplyFile(laterFile, operator.writeSpreadsheet(moveFord(ROWS)));

    assertThat(readState().listRows()).isEqualTo(expectedRows);
    assertThat(readState().getRelay("Ford").hasProvision()).isTrue();
  }

  @Test
  void villageThatOneCopyMovesAndThenRenamesKeepsItsCode() throws IOException {
    TestNode phone = operator.createPhone("phone", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    for (String name : List.of("bus", "truck", "van")) {
      operator.enrollCourier(name, "Ford");
    }
    byte[] laterFile = restoreOldCopy(backup);
    for (String rows : List.of(moveFord(ROWS), moveFord(ROWS).replace("Ford", "Bridge"))) {
      operator.run("network", "update", operator.writeSpreadsheet(rows), "--yes");
    }

    supplyFile(laterFile, operator.writeSpreadsheet(moveFord(ROWS).replace("Ford", "Bridge")));

    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Bridge");
    assertThat(readState().findCourier("bus").orElseThrow().stops()).containsExactly("Bridge");
  }

  @Test
  void renamingToTheNameOfALaterCourierIsAConflict() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("Bridge", "Market");
    operator.enrollCourier("bus", "Market");
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(ROWS.replace("Ford", "Bridge")));

    Files.write(operator.getNetworkPath(), laterFile);

    assertRefused(
        operator.tryRun("network", "update", root.resolve("relays.csv").toString(), "--yes"),
        "a name that no courier has");
    supplyFile(laterFile, operator.writeSpreadsheet(ROWS));
    assertThat(readState().listRows()).extracting("name").contains("Ford");
  }

  @Test
  void mergeKeepsARenamingAndARemoval() throws IOException {
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    TestNode phone = operator.createPhone("phone", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    String spreadsheet = operator.writeSpreadsheet(ROWS.replace("Ford", "Bridge"));
    operator.run("network", "update", spreadsheet, "--remove-missing");
    byte[] missedFile = restoreOldCopy(backup);
    operator.enrollCourier("bus", "Ford");
    operator.enrollCourier("truck", "Market");

    supplyFile(missedFile, spreadsheet, "--remove-missing");
    operator.run("network", "update", "--rotate-key");

    OperatorState merged = readState();
    assertThat(merged.listRows()).extracting("name").doesNotContain("Mill", "Ford");
    assertThat(merged.findCourier("bus").orElseThrow().stops()).containsExactly("Bridge");
    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Bridge");
  }

  @Test
  void courierThatBothCopiesHaveEnrolledKeepsOneCodeAndTheOtherIsNamed() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    TestNode first = createCourierPhone("bus", "first");
    operator.enrollCourier("truck", "Ford");
    byte[] laterFile = restoreOldCopy(backup);
    TestNode second = createCourierPhone("bus", "second");

    assertThat(supplyFile(laterFile))
        .contains("the code of bus in file 2 is revoked", "Nodes switch keys");

    assertThat(operator.installUpdate(first)).isEqualTo("enrolled Ford");
    assertThat(operator.installUpdate(second)).isEqualTo("revoked Ford");
  }

  @Test
  void secondCodeOfACourierThatTheLaterFileHasRevokedIsDropped() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("bus", "Ford");
    replacePhone("bus", "replacement");
    byte[] laterFile = restoreOldCopy(backup);
    TestNode other = createCourierPhone("bus", "other");

    assertThat(supplyFile(laterFile)).contains("the code of bus in file 2 is revoked");
    assertThat(operator.installUpdate(other)).isEqualTo("revoked Ford");
  }

  @Test
  void catchUpAppliesARevocationToBothHoldersOfACourierName() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    TestNode first = createCourierPhone("bus", "first");
    operator.enrollCourier("truck", "Ford");
    byte[] enrolledState = Files.readAllBytes(getStateFile());
    byte[] enrolledFile = restoreOldCopy(backup);
    TestNode second = createCourierPhone("bus", "second");
    supplyFile(enrolledFile);
    byte[] mergedState = Files.readAllBytes(getStateFile());
    restoreOldCopy(enrolledState);
    operator.run("network", "revoke", "bus");
    operator.enrollCourier("van", "Ford");

    assertThat(supplyFile(restoreOldCopy(mergedState))).contains("Removed the courier bus.");

    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    assertThat(operator.installUpdate(first)).isEqualTo("revoked Ford");
    assertThat(operator.installUpdate(second)).isEqualTo("revoked Ford");
  }

  @Test
  void catchUpKeepsACourierThatWasEnrolledAfterASharedRevocation() throws IOException {
    operator.enrollCourier("bus", "Ford");
    operator.run("network", "revoke", "bus");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("truck", "Ford");
    operator.enrollCourier("van", "Ford");
    byte[] laterFile = restoreOldCopy(backup);
    TestNode replacement = createCourierPhone("bus", "replacement");

    supplyFile(laterFile);

    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    assertThat(operator.installUpdate(replacement)).isEqualTo("enrolled Ford");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revocationAppliesToACourierThatTheOtherCopyHasEnrolled(int extraUpdateCount)
      throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("bus", "Ford");
    operator.run("network", "revoke", "bus");
    byte[] missedFile = restoreOldCopy(backup);
    TestNode seized = createCourierPhone("bus", "seized");
    // The missed file then has a higher, the same or a lower serial number.
    for (int index = 0; index < extraUpdateCount; index++) {
      operator.enrollCourier("truck" + index, "Market");
    }

    assertThat(supplyFile(missedFile)).containsPattern("the code of bus in file . is revoked");

    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
  }

  @Test
  void catchUpKeepsTheReplacementOfACourierThatBothCopiesHaveRevoked() throws IOException {
    operator.enrollCourier("bus", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "bus");
    operator.enrollCourier("truck", "Ford");
    operator.enrollCourier("van", "Ford");
    byte[] laterFile = restoreOldCopy(backup);
    TestNode replacement = replacePhone("bus", "replacement");

    supplyFile(laterFile);

    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    assertThat(operator.installUpdate(replacement)).isEqualTo("enrolled Ford");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeRevokesTheCodeAndRelayOfAVillageThatItRemoves(boolean isMissedFile) throws IOException {
    String rows = ROWS.replace("140", "150");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    TestNode phone = operator.createPhone("phone", "Mill");
    TestNode relay = operator.installRelay("mill");
    operator.run("network", "update", "--set=night_hour_utc=4");
    int holderNumber = readState().getRelay("Mill").villageHolder();
    byte[] stateWithMill = Files.readAllBytes(getStateFile());
    byte[] fileWithMill = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(rows));
    operator.run("network", "update", "--set=night_hour_utc=5");
    operator.enrollCourier("bus", "Ford");

    assertThat(
            supplyFile(
                isMissedFile ? fileWithMill : restoreOldCopy(stateWithMill),
                operator.writeSpreadsheet(rows),
                "--remove-missing"))
        .contains("Removed Mill.", "the relay of Mill in file 3 is revoked");

    assertThat(operator.readNetwork().isRevoked(holderNumber)).isTrue();
    assertThat(operator.installUpdate(relay)).startsWith("revoked");
    assertThat(supplyFile(fileWithMill)).doesNotContain("merge");
    assertRefused(operator.tryRun("network", "revoke", "Mill"), "--rotate-key");
    operator.run("network", "update", operator.writeSpreadsheet(rows + MILL_ROW));
    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    assertThat(operator.installUpdate(phone)).startsWith("revoked");
    operator.run("relay", "provision", "Mill");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "4, false", "4, true"})
  void mergeKeepsTheRestoredCopysReplacementOfARelay(int extraUpdateCount, boolean isSigned)
      throws IOException {
    operator.run("relay", "provision", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    signSettingUpdates(1);
    operator.run("relay", "revoke", "Ford");
    operator.installRelay("ford");
    TestNode seized = new TestNode(Files.move(root.resolve("ford"), root.resolve("seized")));
    if (isSigned) {
      operator.enrollCourier("bus", "Ford");
    }
    byte[] missedFile = restoreOldCopy(backup);
    operator.run("relay", "revoke", "Ford");
    TestNode replacement = operator.installRelay("ford");
    // The missed file then has a higher or a lower serial number.
    signSettingUpdates(extraUpdateCount);

    supplyFile(missedFile);

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
    assertThat(operator.installUpdate(replacement)).isEqualTo("enrolled Ford");
    assertThat(supplyFile(missedFile)).doesNotContain("merge");
    operator.run("relay", "revoke", "Ford");
    assertThat(operator.installUpdate(replacement)).isEqualTo("revoked Ford");
  }

  @Test
  void oldStateRecognizesTheReplacementOfARelay() throws IOException {
    operator.run("relay", "provision", "Ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("relay", "revoke", "Ford");
    TestNode replacement = operator.installRelay("ford");
    Files.write(getStateFile(), backup);

    operator.run("relay", "revoke", "Ford");

    assertThat(operator.installUpdate(replacement)).isEqualTo("revoked Ford");
  }

  @Test
  void updateWithoutChangesAddsOnlyAMissingSnapshot() throws IOException {
    assertThat(operator.tryRun("network", "update").err()).contains("nothing to change");
    String state = Files.readString(getStateFile());
    Files.writeString(getStateFile(), state.replaceFirst("(\"version\" ?: ?)3", "$12"));

    assertThat(operator.run("network", "update")).contains("Network file 2");
    assertThat(operator.tryRun("network", "update").err()).contains("nothing to change");
  }

  @Test
  void catchUpKeepsACompletedKeySwitchThatPrecedesOneOfTheLaterFile() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.getNode().run("clock", "set", Instant.now().plusSeconds(600).toString());
    operator.run("network", "update", "--rotate-key", "--overlap=0s");
    operator.enrollCourier("bus", "Ford");
    operator.enrollCourier("truck", "Ford");
    KeySchedule missed = operator.readNetwork().getKeySchedule();
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "Ford", "--overlap=0s");
    operator.run("network", "revoke", "Market");
    Instant mergeTime = Instant.now().plusSeconds(1200);
    operator.getNode().run("clock", "set", mergeTime.toString());

    supplyFile(laterFile);

    KeySchedule merged = operator.readNetwork().getKeySchedule();
    assertThat(merged.getCurrentGeneration(mergeTime.getEpochSecond() + 600).number())
        .isGreaterThan(missed.getNewestNumber());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm -r net; cp -a backup net",
        "rsync -a --delete backup/ net",
        "rm -r net; mkdir net; cp backup/operator.json net",
        "rm -r net backup/.anchor-* backup/.restore-marker; cp -a backup net"
      })
  void restoredDirectoryIssuesNothingUntilItIsConfirmed(String restoreScript) throws Exception {
    runShell("cp -a net backup");
    operator.run("network", "revoke", "Ford");
    runShell(restoreScript);
    String code = "--out=" + root.resolve("bus.code");

    for (int attempt = 0; attempt < 2; attempt++) {
      assertRefused(operator.tryRun("network", "revoke", "Market", "--yes"), "'network confirm'");
      assertRefused(operator.tryRun("network", "update", "--rotate-key"), "'network confirm'");
      assertRefused(operator.tryRun("network", "enroll", "--all"), "'network confirm'");
      assertRefused(operator.tryRun("relay", "provision", "--all"), "'network confirm'");
      assertRefused(
          operator.tryRun("network", "enroll", "--courier=bus", code, "--route=Ford"),
          "'network confirm'");
    }
    assertThat(operator.readNetwork().getSerialNumber()).isOne();

    assertThat(operator.run("network", "confirm")).contains("Confirmed network file 1");
    operator.run("network", "revoke", "Market");
    operator.run("network", "update", "--rotate-key");
    operator.run("network", "enroll", "--all");
    operator.run("relay", "provision", "--all");
  }

  @Test
  void restoreThatSkipsHiddenFilesNeedsAConfirmationAndKeepsTheRevocation() throws Exception {
    TestNode seized = operator.createPhone("seized", "Ford");
    runShell("cp -a net backup");
    operator.run("network", "revoke", "Ford");
    runShell("rm -r net/*; cp -r backup/* net");

    for (int attempt = 0; attempt < 2; attempt++) {
      assertRefused(operator.tryRun("network", "update", "--rotate-key"), "'network confirm'");
    }
    operator.run("network", "confirm");
    operator.run("network", "update", "--rotate-key");

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
  }

  @Test
  void originalDirectoryWithoutAMarkerNeedsNoConfirmation() throws Exception {
    runShell("rm -r net/.anchor-* net/.restore-marker");

    operator.run("network", "revoke", "Ford");

    assertThat(operator.run("network", "confirm")).contains("needs no confirmation");
  }

  @Test
  void copyThatOutnumbersAMissedFileGetsItsRevocationBackFromAPhone() throws Exception {
    TestNode seized = operator.createPhone("seized", "Ford");
    TestNode phone = operator.createPhone("phone", "Market");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Ford");
    operator.installUpdate(phone);
    restoreOldCopy(backup);
    operator.enrollCourier("bus", "Market");
    operator.run("network", "update", "--rotate-key");

    try (Daemon office = operator.getNode().startDaemon();
        Daemon unused = phone.startDaemon(office)) {
      TestNode.waitUntil(
          "the missed file",
          () -> operator.tryRun("network", "health").err().contains("network file 2"));
    }
    operator.run("network", "update", "--yes");

    assertThat(operator.installUpdate(seized)).isEqualTo("revoked Ford");
    assertThat(operator.installUpdate(phone)).isEqualTo("enrolled Market");
    assertThat(operator.tryRun("network", "health").err()).isEmpty();
  }

  @Test
  void mergeReplacesKeysThatTheMissedFileGaveToARevokedVillage() throws IOException {
    operator.enrollCourier("bus", "Market");
    operator.run("network", "update", "--rotate-key");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "bus");
    KeyGeneration disclosed = operator.readNetwork().getKeySchedule().generations().get(1);
    byte[] missedFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "bus", "Ford");
    signSettingUpdates(1);

    supplyFile(missedFile);

    assertThat(operator.readNetwork().getKeySchedule().generations())
        .noneMatch(disclosed::hasSameKeys);
    assertThat(listKeyGenerationStarts()).endsWith(disclosed.startSeconds());
  }

  @Test
  void mergeSwitchesKeysAtOnceIfRelaysMayUseAHigherGeneration() throws Exception {
    operator.enrollCourier("bus", "Market");
    operator.enrollCourier("van", "Market");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "bus", "--overlap=0s");
    operator.run("network", "revoke", "van", "--overlap=0s");
    long missedStartSeconds = listKeyGenerationStarts().get(listKeyGenerationStarts().size() - 1);
    byte[] missedFile = restoreOldCopy(backup);
    TestNode.waitUntil("a later start", () -> Instant.now().getEpochSecond() > missedStartSeconds);
    operator.run("network", "revoke", "bus", "van", "--overlap=0s");
    signSettingUpdates(2);

    supplyFile(missedFile);

    KeySchedule schedule = operator.readNetwork().getKeySchedule();
    assertThat(schedule.getCurrentGeneration(Instant.now().getEpochSecond()).number()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeThatExcludesNoPhoneRotatesNoKeys(boolean hasSharedRotation) throws IOException {
    if (hasSharedRotation) {
      operator.run("network", "update", "--rotate-key", "--overlap=0s");
    }
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Ford");
    signSettingUpdates(1);
    List<Long> expectedStarts = listKeyGenerationStarts();
    byte[] laterFile = restoreOldCopy(backup);
    operator.enrollCourier("bus", "Market");

    assertThat(supplyFile(laterFile)).contains("merges").doesNotContain("switch keys");

    assertThat(listKeyGenerationStarts()).isEqualTo(expectedStarts);
  }

  @Test
  void missedFileWithARevokedCourierKeepsThePendingKeySwitch() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.enrollCourier("bus", "Ford");
    byte[] missedFile = restoreOldCopy(backup);
    operator.enrollCourier("bus", "Ford");
    operator.run("network", "revoke", "bus");
    List<Long> expectedStarts = listKeyGenerationStarts();

    supplyFile(missedFile);

    assertThat(listKeyGenerationStarts()).isEqualTo(expectedStarts);
    assertThat(supplyFile(missedFile)).doesNotContain("merge");
  }

  @Test
  void mergeRepeatsTheRotationThatFollowedARemoval() throws IOException {
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    TestNode phone = operator.createPhone("phone", "Mill");
    byte[] backup = Files.readAllBytes(getStateFile());
    for (int index = 0; index < 3; index++) {
      operator.run("network", "update", "--rotate-key");
    }
    int laterNumber = operator.readNetwork().getKeySchedule().getNewestNumber();
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "update", operator.writeSpreadsheet(ROWS), "--remove-missing");
    operator.run("network", "update", "--rotate-key");

    assertThat(supplyFile(laterFile, operator.writeSpreadsheet(ROWS), "--remove-missing"))
        .contains("Nodes switch keys at");

    assertThat(operator.readNetwork().getKeySchedule().getNewestNumber())
        .isGreaterThan(laterNumber);
    assertThat(operator.installUpdate(phone)).startsWith("revoked");
  }

  @Test
  void revocationOfAVillageThatTheLaterFileHasRemovedKeepsItsRotation() throws IOException {
    operator.run("network", "update", operator.writeSpreadsheet(ROWS + MILL_ROW));
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "update", "--rotate-key");
    operator.run("network", "update", "--rotate-key");
    operator.run("network", "update", operator.writeSpreadsheet(ROWS), "--remove-missing");
    int laterNumber = operator.readNetwork().getKeySchedule().getNewestNumber();
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "Mill");

    supplyFile(laterFile, operator.writeSpreadsheet(ROWS), "--remove-missing");

    assertThat(operator.readNetwork().getKeySchedule().getNewestNumber())
        .isGreaterThan(laterNumber);
  }

  @Test
  void completedKeySwitchPrecedesAPendingOneWithAHigherNumber() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    for (int index = 0; index < 3; index++) {
      operator.run("network", "update", "--rotate-key");
    }
    byte[] laterFile = restoreOldCopy(backup);
    operator.enrollCourier("bus", "Ford");
    operator.run("network", "revoke", "bus", "--overlap=0s");

    supplyFile(laterFile);

    long nextHourSeconds = Instant.now().plusSeconds(3600).getEpochSecond();
    KeySchedule merged = operator.readNetwork().getKeySchedule();
    assertThat(merged.getCurrentGeneration(nextHourSeconds).number()).isPositive();
    assertThat(supplyFile(laterFile)).doesNotContain("merge");
  }

  @Test
  void revokedVillageThatTheOtherCopyMovesAndRenamesKeepsItsRelay() throws IOException {
    TestNode relay = operator.installRelay("ford");
    byte[] backup = Files.readAllBytes(getStateFile());
    operator.run("network", "revoke", "Ford");
    TestNode replacement = operator.createPhone("replacement", "Ford");
    signSettingUpdates(2);
    byte[] laterFile = restoreOldCopy(backup);
    for (String rows : List.of(moveFord(ROWS), moveFord(ROWS).replace("Ford", "Bridge"))) {
      operator.run("network", "update", operator.writeSpreadsheet(rows), "--yes");
    }

    supplyFile(laterFile, operator.writeSpreadsheet(moveFord(ROWS).replace("Ford", "Bridge")));

    assertThat(operator.installUpdate(relay)).isEqualTo("enrolled Bridge");
    assertThat(operator.installUpdate(replacement)).isEqualTo("enrolled Bridge");
  }

  @Test
  void catchUpKeepsACompletedKeySwitchBeforeAPendingOne() throws IOException {
    OperatorState original = readState();
    byte[] backup = Files.readAllBytes(getStateFile());
    for (String name : List.of("bus", "truck", "van")) {
      operator.enrollCourier(name, "Ford");
    }
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "Ford", "--overlap=0s");
    operator.run("network", "revoke", "Market");
    KeySchedule before = operator.readNetwork().getKeySchedule();

    supplyFile(laterFile);

    KeySchedule after = operator.readNetwork().getKeySchedule();
    KeyGeneration current = after.getCurrentGeneration(Instant.now().getEpochSecond());
    assertThat(current.number()).isGreaterThan(before.getNewestNumber());
    // The pending switch is redundant, since the current keys exclude both revoked codes.
    assertThat(after.generations()).containsExactly(current);
    assertThat(listVillagesWithKeys(original, current)).isEmpty();
    assertThat(listVillagesWithKeys(readState(), current)).containsExactly("Market", "Ford");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "3, false", "3, true"})
  void mergeKeepsTheTimeOfAPendingKeySwitch(int extraUpdateCount, boolean isInMissedFile)
      throws IOException {
    OperatorState original = readState();
    byte[] backup = Files.readAllBytes(getStateFile());
    String[] revocation = {"network", "revoke", "Market", "--overlap=3d"};
    String[] otherUpdate = {"network", "update", "--set=night_hour_utc=9"};
    operator.run(isInMissedFile ? revocation : otherUpdate);
    // The missed file then has the lower or the higher serial number.
    signSettingUpdates(extraUpdateCount);
    List<Long> missedStarts = listKeyGenerationStarts();
    byte[] missedFile = restoreOldCopy(backup);
    signSettingUpdates(1);
    operator.run(isInMissedFile ? otherUpdate : revocation);
    List<Long> expectedStarts = isInMissedFile ? missedStarts : listKeyGenerationStarts();
    operator.getNode().run("clock", "set", Instant.now().plusSeconds(600).toString());

    assertThat(supplyFile(missedFile)).contains("merges network file");

    assertThat(listKeyGenerationStarts()).hasSize(2).isEqualTo(expectedStarts);
    KeyGeneration pending = operator.readNetwork().getKeySchedule().generations().get(1);
    assertThat(listVillagesWithKeys(original, pending)).containsExactly("Ford");
  }

  @Test
  void repeatedRotationReusesNoKeyGenerationOfTheOldCopy() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    for (String name : List.of("bus", "truck", "van")) {
      operator.enrollCourier(name, "Ford");
    }
    byte[] laterFile = restoreOldCopy(backup);
    operator.run("network", "revoke", "Ford");
    operator.run("network", "revoke", "Market");
    int usedNumber = operator.readNetwork().getKeySchedule().getNewestNumber();

    supplyFile(laterFile);

    assertThat(operator.readNetwork().getKeySchedule().getNewestNumber()).isGreaterThan(usedNumber);
  }

  @Test
  void laterFileWithoutASnapshotNeedsTheSpreadsheetAndAConfirmation() throws IOException {
    byte[] backup = Files.readAllBytes(getStateFile());
    String rows = ROWS + MILL_ROW;
    operator.run("network", "update", operator.writeSpreadsheet(rows));
    signWithoutSnapshot();
    NetworkFile later = operator.readNetwork();
    Files.write(getStateFile(), backup);

    assertRefused(operator.tryRun("network", "enroll", "--all"), "cannot catch up");
    assertRefused(operator.tryRun("relay", "provision", "--all"), "cannot catch up");
    assertRefused(operator.tryRun("network", "revoke", "Ford", "--yes"), "cannot catch up");
    assertRefused(operator.tryRun("network", "update", operator.writeSpreadsheet(ROWS)), "(Mill)");
    assertRefused(operator.tryRun("network", "update", operator.writeSpreadsheet(rows)), "--yes");
    operator.run("network", "update", operator.writeSpreadsheet(rows), "--yes");

    assertThat(operator.readNetwork().getVillages()).isEqualTo(later.getVillages());
  }

  @Test
  void restoredNodeMustHaveThePassphraseOfItsDirectory(@TempDir Path otherRoot) throws IOException {
    Path passphrase = Files.writeString(root.resolve("directory.txt"), "directory passphrase");
    String backupOption =
        "--passphrase-file=" + Files.writeString(root.resolve("backup.txt"), "other");
    TestOperator encrypted = new TestOperator(otherRoot);
    encrypted.createNetwork(ROWS, "--passphrase-file=" + passphrase);
    TestNode node = encrypted.getNode();
    Path backup = root.resolve("node.backup");
    try (NodeClient client =
        new NodeClient(
            DataDirectory.find(node.directory()), () -> Files.readAllBytes(passphrase))) {
      new Backup(client.execute(Route.EXPORT_BACKUP).binaryValue())
          .writeFile(backup, "other".getBytes(UTF_8));
    }
    PrivateFiles.deleteTree(node.directory());

    node.checkFailure(
        1, "--store-passphrase-file", "backup", "restore", backup.toString(), backupOption);
    node.run(
        "backup",
        "restore",
        backup.toString(),
        backupOption,
        "--store-passphrase-file=" + passphrase);

    encrypted.run("network", "revoke", "Ford", "--passphrase-file=" + passphrase);
  }

  /** Revokes the village Ford or a courier, and enrolls a phone with the new code. */
  private TestNode replacePhone(String holderName, String phoneName) throws IOException {
    operator.run("network", "revoke", holderName);
    return holderName.equals("Ford")
        ? operator.createPhone(phoneName, holderName)
        : createCourierPhone(holderName, phoneName);
  }

  private TestNode createCourierPhone(String courierName, String phoneName) throws IOException {
    String code = operator.enrollCourier(courierName, "Ford");
    return TestNode.create(root, phoneName, "--enrollment", code, "--no-encrypt");
  }

  /** Restores {@code backup} and confirms it wrongly. Returns the file that this discards. */
  private byte[] restoreOldCopy(byte[] backup) throws IOException {
    byte[] file = Files.readAllBytes(operator.getNetworkPath());
    restoreStateAlone(backup);
    operator.run("network", "confirm");
    return file;
  }

  /**
   * Copies {@code file} to network.dpn, and merges it with {@code updateArguments} if the next
   * command asks for that. Returns the output of both.
   */
  private String supplyFile(byte[] file, String... updateArguments) throws IOException {
    Files.write(operator.getNetworkPath(), file);
    String notices = operator.tryRun("network", "health").err();
    if (!notices.contains("run 'network update' to merge")) {
      return notices;
    }
    assertThat(operator.getNetworkPath())
        .as("signed without a confirmation")
        .hasBinaryContent(file);
    List<String> arguments = new ArrayList<>(List.of("network", "update", "--yes"));
    arguments.addAll(List.of(updateArguments));
    Result merge = operator.tryRun(arguments.toArray(String[]::new));
    assertThat(merge.exitStatus()).as(merge.err()).isZero();
    return notices + merge.out() + merge.err();
  }

  private void restoreStateAlone(byte[] backup) throws IOException {
    PrivateFiles.deleteTree(operator.getDirectory());
    Files.createDirectory(operator.getDirectory());
    Files.write(getStateFile(), backup);
  }

  /** Writes the next network.dpn as release 0.3.0 did, without the operator's records. */
  private void signWithoutSnapshot() throws IOException {
    OperatorState state = readState();
    NetworkFile file = NetworkBuilder.startUpdate(state.signingKey(), state.network()).build();
    Files.write(operator.getNetworkPath(), file.encode());
  }

  private void runShell(String script) throws Exception {
    ProcessBuilder shell = new ProcessBuilder("sh", "-ec", "sleep 0.02; " + script);
    int exitStatus = shell.directory(root.toFile()).start().waitFor();
    assumeTrue(exitStatus != 127 || "true".equals(System.getenv("CI")), "a tool is not installed");
    assertThat(exitStatus).as(script).isZero();
  }

  private void signSettingUpdates(int updateCount) {
    for (int index = 1; index <= updateCount; index++) {
      operator.run("network", "update", "--set=night_hour_utc=" + index);
    }
  }

  private List<Long> listKeyGenerationStarts() throws IOException {
    return operator.readNetwork().getKeySchedule().generations().stream()
        .map(KeyGeneration::startSeconds)
        .toList();
  }

  /** Returns the villages whose code in {@code state} opens the keys of {@code generation}. */
  private static List<String> listVillagesWithKeys(OperatorState state, KeyGeneration generation) {
    OperatorSecrets secrets = new OperatorSecrets(state.signingKey());
    List<String> names = new ArrayList<>();
    for (RelayEntry village : state.relays()) {
      KeyHolder holder = new KeyHolder(village.villageHolder(), KeyHolder.Kind.VILLAGE, List.of());
      if (generation.openRecord(holder.number(), secrets.deriveHolderKey(holder)) != null) {
        names.add(village.name());
      }
    }
    return names;
  }

  private static String moveFord(String rows) {
    return rows.replace("36.74", "36.742");
  }

  private OperatorState readState() throws IOException {
    return OperatorState.read(operator.getDirectory(), SecretSource.NONE);
  }

  private Path getStateFile() {
    return operator.getDirectory().resolve("operator.json");
  }
}
