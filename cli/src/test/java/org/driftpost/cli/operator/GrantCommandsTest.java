package org.driftpost.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;
import static org.driftpost.cli.operator.TestOperator.readEnrollment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OperatorRecord;
import org.driftpost.host.api.Json;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.operator.directory.GrantIssuer;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.directory.RelayEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The revocation of a village without a visit, as the operator guide has it. */
class GrantCommandsTest {
  private final Path root;
  private final TestOperator operator;
  private final TestNode office;
  private final String devices;
  private final String grants;

  GrantCommandsTest(@TempDir Path root) throws IOException {
    this.root = root;
    devices = root.resolve("devices.csv").toString();
    grants = root.resolve("grants.csv").toString();
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
    office = operator.createPhone("office", "Market");
    office.run("position", "set", "-3.37,36.68");
    operator.run("network", "add-office", "North", office.run("staff", "key"));
    operator.installUpdate(office);
  }

  private void syncStaff(String rows) throws IOException {
    Path sheet = Files.writeString(root.resolve("staff.csv"), "id,name,village\n" + rows);
    office.run("staff", "sync", sheet.toString(), "--yes", "--cards=" + root.resolve("cards"));
  }

  private TestNode connectWorker(String id, String village) throws Exception {
    TestNode phone = operator.createPhone("phone" + id, village);
    phone.run("position", "set", "-3.37,36.68");
    String card =
        Files.readAllLines(root.resolve("cards/cards.csv")).stream()
            .filter(line -> line.startsWith(id + ","))
            .findFirst()
            .orElseThrow()
            .split(",", -1)[3];
    phone.run("invite", "accept", card);
    office.meetUntil(phone, () -> findState(id).equals("current"));
    return phone;
  }

  private String findState(String id) throws IOException {
    return office.runJson("staff", "devices").stream()
        .filter(device -> device.path("id").asText().equals(id))
        .map(device -> device.path("state").asText())
        .findFirst()
        .orElse("");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void villageWhoseRevocationNamesNoHolderGetsGrants(boolean hasRotatedBefore) throws IOException {
    if (hasRotatedBefore) {
      operator.run("network", "update", "--rotate-key", "--overlap=0s");
    }
    int oldHolder = readState().getRelay("Ford").villageHolder();
    int otherHolder = readState().getRelay("Market").villageHolder();
    operator.run("network", "revoke", "Ford");

    GrantIssuer issuer = new GrantIssuer(removeVillageHolders(readState()), Instant.now());

    assertThat(issuer.findVillage(oldHolder)).extracting(RelayEntry::name).isEqualTo("Ford");
    assertThat(issuer.findVillage(otherHolder)).isNull();
  }

  private OperatorState readState() throws IOException {
    return OperatorState.read(operator.getDirectory(), SecretSource.NONE);
  }

  /** Returns {@code state} with its revocations as release 0.4.0 recorded them. */
  private static OperatorState removeVillageHolders(OperatorState state) throws IOException {
    byte[] key = state.signingKey();
    byte[] record = OperatorRecord.openRecord(key, state.network());
    JsonNode snapshot =
        Json.getMapper().readTree(new InflaterInputStream(new ByteArrayInputStream(record)));
    snapshot.path("revocations").forEach(each -> ((ObjectNode) each).remove("village_holders"));
    byte[] json = Json.getMapper().writeValueAsBytes(snapshot);
    byte[] changed = new DeflaterInputStream(new ByteArrayInputStream(json)).readAllBytes();
    NetworkFile file = OperatorRecord.attachRecord(key, state.network(), changed);
    return new OperatorState(key, file, state.office(), state.relays(), state.couriers());
  }

  @Test
  void remainingPhoneGetsTheNewKeyFromItsOfficeAlsoAfterTwoRevocations() throws Exception {
    // The sheet's village does not decide: Sita's phone has Ford's code.
    syncStaff("1,Sita,Market\n2,Ram,Ford\n");
    TestNode sita = connectWorker("1", "Ford");
    TestNode ram = connectWorker("2", "Ford");
    syncStaff("1,Sita,Market\n");
    assertThat(office.run("staff", "devices", "--out=" + devices)).contains("Wrote 1 keys");
    assertRefused(operator.tryRun("network", "grant", devices, "--out=" + grants), "comes first");
    operator.run("network", "revoke", "Ford");
    operator.run("network", "revoke", "Ford");
    operator.installUpdate(office);
    assertThat(office.run("staff", "devices")).contains("Needs a grant: Sita (id 1");

    assertThat(operator.run("network", "grant", devices, "--out=" + grants))
        .contains("Ford: 1 phones");
    assertThat(office.run("staff", "forward", grants)).contains("Forwarding 1 of the 1");

    assertThat(findState("1")).isEqualTo("forwarded");
    office.meetUntil(
        sita, () -> findState("1").equals("current") && sita.run("status").contains("version 4"));
    assertThat(readEnrollment(sita)).isEqualTo("enrolled Ford");
    assertThat(operator.installUpdate(ram)).isEqualTo("revoked Ford");
    assertThat(office.run("staff", "forward", grants)).contains("Forwarding 0 of the 1");
  }

  @Test
  void wrongFilesAndLateGrantsAreRefused() throws Exception {
    syncStaff("1,Sita,Ford\n");
    connectWorker("1", "Ford");
    office.checkFailure(
        1, "another kind", "staff", "devices", "--out=" + root.resolve("staff.csv"));
    office.run("staff", "devices", "--out=" + devices);
    operator.run("network", "revoke", "Ford");
    operator.run("network", "grant", devices, "--out=" + grants);
    office.checkFailure(1, "grant", "staff", "forward", devices);
    String text = Files.readString(Path.of(grants));
    Files.writeString(Path.of(grants), text.replaceFirst("(,b64:.{40}).{8}", "$1AAAAAAAA"));
    office.checkFailure(1, "damaged", "staff", "forward", grants);

    operator.getNode().run("clock", "set", Instant.now().plus(Duration.ofDays(15)).toString());

    assertRefused(
        operator.tryRun("network", "grant", devices, "--out=" + grants), "enroll in person");
  }
}
