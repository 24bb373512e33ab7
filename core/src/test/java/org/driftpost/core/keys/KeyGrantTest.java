package org.driftpost.core.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.keys.TestEnrollment.SIGNING_KEY;

import java.util.List;
import org.driftpost.core.channel.api.KeyGrants.GrantState;
import org.driftpost.core.channel.api.KeyGrants.SealedGrant;
import org.driftpost.core.channel.api.KeyGrants.StaffDevice;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys;
import org.driftpost.core.network.OperatorSecrets;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The village at site 0 is revoked. Its office is in the same zone, with a courier's code. */
class KeyGrantTest {
  private static final int OVERLAP_SECONDS = 14 * 86_400;
  private static final KeyHolder OFFICE_HOLDER =
      new KeyHolder(1, KeyHolder.Kind.COURIER, List.of(TestNetwork.getPosition(0)));

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final int firstHolder = network.file.getZoneMap().findSite(TestNetwork.getPosition(0));
  private final TestDevice office = TestEnrollment.enrollCourier(network.addPhone(0), 0);
  private final TestDevice sita = network.addPhone(0);
  private final TestDevice ram = network.addPhone(0);
  private final TestDevice dismissed = network.addPhone(0);
  private NetworkFile file = network.file;

  @BeforeEach
  void connectStaff() {
    OfficeKeys.OfficeEntry entry = new OfficeKeys.OfficeEntry("Office", getKey(office), false);
    file = NetworkBuilder.startUpdate(SIGNING_KEY, file).putOffice(entry).build();
    List.of(office, sita, ram, dismissed).forEach(device -> device.node.updateNetwork(file));
    addWorker("sita", sita);
    addWorker("ram", ram);
    addWorker("dismissed", dismissed);
    getOffice().removeStaff(List.of("dismissed"));
  }

  private Office getOffice() {
    return office.node.getMessenger().getOffice();
  }

  private static byte[] getKey(TestDevice device) {
    return device.node.getMessenger().getOffice().getPublicKey();
  }

  private void addWorker(String id, TestDevice phone) {
    getOffice().putStaff(List.of(new StaffEntry(id, id, "Ridge", "", "", List.of())));
    getOffice().finishSync();
    getOffice().listStaff().stream()
        .filter(worker -> worker.entry().id().equals(id))
        .forEach(worker -> phone.node.getMessenger().acceptInvitation("", worker.card()));
    exchangeAll(office, phone);
  }

  /** Enough for a file, a reload, a notice and its answer. */
  private void exchangeAll(TestDevice first, TestDevice second) {
    for (int round = 0; round < 4; round++) {
      network.meet(first, second);
      network.clock.advanceSeconds(60);
    }
  }

  private static KeyHolder createVillage(int number) {
    return new KeyHolder(number, KeyHolder.Kind.VILLAGE, List.of(TestNetwork.getPosition(0)));
  }

  private void revokeVillage(int oldHolder, int newHolder) {
    long nowSeconds = network.clock.getWallMillis() / 1000;
    file =
        NetworkBuilder.startUpdate(SIGNING_KEY, file)
            .revokeCertificate(oldHolder)
            .addKeyHolder(createVillage(newHolder))
            .addKeyHolder(OFFICE_HOLDER)
            .addKeyGeneration(nowSeconds + OVERLAP_SECONDS)
            .removeExpiredKeyGenerations(nowSeconds)
            .build();
  }

  private SealedGrant sealGrant(byte[] deviceKey, int oldHolder, int newHolder) {
    return new SealedGrant(
        deviceKey,
        KeyGrant.seal(
            SIGNING_KEY, file.getZoneMap(), oldHolder, createVillage(newHolder), deviceKey));
  }

  private int grantAll(int newHolder) {
    return getOffice()
        .forwardGrants(
            getOffice().listDevices().stream()
                .map(device -> sealGrant(device.deviceKey(), device.holderNumber(), newHolder))
                .toList());
  }

  private StaffDevice getListing(String id) {
    return getOffice().listDevices().stream()
        .filter(device -> device.entry().id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  private static State getState(TestDevice phone) {
    return phone.node.getStatus().enrollment().state();
  }

  /** Returns whether {@code carrier} takes a message from {@code sender} to {@code recipient}. */
  private boolean carriesMessage(TestDevice sender, TestDevice carrier, TestDevice recipient) {
    String text = "at " + network.clock.getWallMillis();
    sender.send("Office", text);
    exchangeAll(sender, carrier);
    exchangeAll(carrier, recipient);
    return recipient.receiveTexts().contains(text);
  }

  private void passKeySwitch() {
    for (int day = 0; day < 16; day++) {
      network.clock.advanceSeconds(86_400);
      List.of(office, sita, ram, dismissed).forEach(device -> device.node.runDueTasks());
    }
  }

  @Test
  void remainingPhonesGoOnAfterTheSwitchAndTheRemovedOneCarriesAndEnrollsNothing() {
    assertThat(carriesMessage(sita, dismissed, office)).isTrue();
    revokeVillage(firstHolder, 100);
    office.node.updateNetwork(file);
    assertThat(getOffice().listDevices())
        .map(StaffDevice::state)
        .containsOnly(GrantState.NEEDS_GRANT)
        .hasSize(2);

    assertThat(grantAll(100)).isEqualTo(2);
    office.restartAfterPowerLoss();
    List.of(sita, ram, dismissed).forEach(phone -> exchangeAll(office, phone));
    sita.restartAfterPowerLoss();
    passKeySwitch();

    assertThat(getOffice().listDevices()).map(StaffDevice::state).containsOnly(GrantState.CURRENT);
    assertThat(getState(sita)).isEqualTo(State.ENROLLED);
    assertThat(getState(dismissed)).isEqualTo(State.REVOKED);
    assertThat(carriesMessage(sita, dismissed, office)).isFalse();
    assertThat(dismissed.getCounts()).isEmpty();
    assertThat(carriesMessage(sita, ram, office)).isTrue();
    assertThatThrownBy(dismissed.node::createOneTimeCode).hasMessageContaining("valid enrollment");
    TestDevice newcomer = createUnenrolledPhone(sita.node.createOneTimeCode());
    exchangeAll(newcomer, sita);
    assertThat(getState(newcomer)).isEqualTo(State.ENROLLED);
  }

  @Test
  void grantThatPrecedesTheUpdateTravelsThroughACarrierAndKeepsTheCurrentKeys() {
    revokeVillage(firstHolder, 100);
    grantAll(100);

    exchangeAll(office, dismissed);
    exchangeAll(dismissed, sita);
    exchangeAll(dismissed, office);

    assertThat(getListing("sita").holderNumber()).isEqualTo(100);
    assertThat(getListing("ram").state()).isEqualTo(GrantState.FORWARDED);
    assertThat(carriesMessage(ram, sita, office)).isTrue();
    sita.node.updateNetwork(file);
    assertThat(getState(sita)).isEqualTo(State.ENROLLED);
  }

  @Test
  void grantThatOvertakesANewZoneStillGivesItsKey() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, file);
    for (int site = 0; site < 3; site++) {
      builder.addRelay(new RelaySite("site" + site, TestNetwork.getPosition(site), 200), site);
      builder.addRoute(0, site, 50);
    }
    file = builder.addKeyHolder(createVillage(firstHolder)).build();
    revokeVillage(firstHolder, 100);
    grantAll(100);
    exchangeAll(office, sita);

    sita.node.updateNetwork(file);
    sita.moveTo(2);

    assertThat(sita.node.getStatus().zoneKeyMissing()).isFalse();
  }

  @Test
  void secondRevocationReachesAPhoneThatMissedTheFirstGrant() {
    revokeVillage(firstHolder, 100);
    grantAll(100);
    exchangeAll(office, sita);
    revokeVillage(100, 200);
    office.node.updateNetwork(file);

    assertThat(grantAll(200)).isEqualTo(2);
    // Ram's first grant has left in no encounter, so the second replaces it.
    List.of(sita, ram).forEach(phone -> exchangeAll(office, phone));

    assertThat(getOffice().listDevices()).map(StaffDevice::holderNumber).containsExactly(200, 200);
    assertThat(List.of(getState(sita), getState(ram))).containsOnly(State.ENROLLED);
  }

  @Test
  void openOneTimeCodeDoesNotGiveTheNewKey() {
    TestDevice stranger = createUnenrolledPhone(sita.node.createOneTimeCode());
    revokeVillage(firstHolder, 100);
    grantAll(100);
    exchangeAll(office, sita);

    exchangeAll(stranger, sita);

    assertThat(getState(stranger)).isEqualTo(State.PENDING);
  }

  @Test
  void phoneRestoredFromBeforeTheGrantGetsItAgain() {
    TestDevice restored = new TestDevice(sita, 99);
    revokeVillage(firstHolder, 100);
    office.node.updateNetwork(file);
    grantAll(100);
    exchangeAll(office, sita);

    restored.node.handleRestore();
    exchangeAll(office, restored);
    exchangeAll(office, restored);

    assertThat(getState(restored)).isEqualTo(State.ENROLLED);
    assertThat(restored.node.getNetwork()).isSameAs(file);
  }

  @Test
  void officeForwardsNothingToARemovedWorkerAndListsNothingAfterARestore() {
    revokeVillage(firstHolder, 100);
    office.node.updateNetwork(file);
    assertThat(getOffice().forwardGrants(List.of(sealGrant(getKey(dismissed), firstHolder, 100))))
        .isZero();
    grantAll(100);
    getOffice().removeStaff(List.of("ram"));

    exchangeAll(office, ram);

    assertThat(getState(ram)).isEqualTo(State.REVOKED);
    office.node.handleRestore();
    assertThatThrownBy(getOffice()::listDevices).hasMessageContaining("staff sync");
  }

  @Test
  void restoredOfficeSendsAStoredGrantOnlyAfterItsSync() {
    revokeVillage(firstHolder, 100);
    office.node.updateNetwork(file);
    grantAll(100);
    office.node.handleRestore();

    exchangeAll(office, ram);
    assertThat(getState(ram)).isEqualTo(State.REVOKED);

    getOffice().removeStaff(List.of("ram"));
    getOffice().finishSync();
    exchangeAll(office, ram);
    exchangeAll(office, sita);
    assertThat(getState(ram)).isEqualTo(State.REVOKED);
    assertThat(getState(sita)).isEqualTo(State.ENROLLED);
  }

  @Test
  void openingNeedsTheDeviceKeyTheOldVillageKeyAndTheSignature() {
    SeededRandom random = new SeededRandom(7);
    byte[] privateKey = random.nextBytes(32);
    OperatorSecrets secrets = new OperatorSecrets(SIGNING_KEY);
    byte[] oldKey = secrets.deriveHolderKey(createVillage(5));
    byte[] sealed = sealGrant(X25519.generatePublicKey(privateKey), 5, 100).sealed();
    byte[] signer = file.getSignerKey();

    assertThat(KeyGrant.open(sealed, signer, oldKey, privateKey).holderKey())
        .isEqualTo(secrets.deriveHolderKey(createVillage(100)));
    assertThat(KeyGrant.open(sealed, signer, oldKey, random.nextBytes(32))).isNull();
    assertThat(KeyGrant.open(sealed, signer, secrets.deriveHolderKey(createVillage(6)), privateKey))
        .isNull();
    for (int index = 0; index < sealed.length; index++) {
      byte[] altered = sealed.clone();
      altered[index] ^= 1;
      assertThat(KeyGrant.open(altered, signer, oldKey, privateKey)).isNull();
    }
  }

  private TestDevice createUnenrolledPhone(EnrollmentCode code) {
    TestDevice phone =
        new TestDevice(
            code.getNetwork(),
            Role.PHONE,
            8_000_000,
            network.clock,
            network.random.nextLong(),
            NodeListener.NONE);
    phone.node.enroll(code);
    return phone;
  }
}
