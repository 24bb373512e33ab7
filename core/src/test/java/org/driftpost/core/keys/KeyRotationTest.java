package org.driftpost.core.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.core.keys.TestEnrollment.SIGNING_KEY;
import static org.driftpost.core.keys.TestEnrollment.createAuthority;
import static org.driftpost.core.testing.TestNetwork.getPosition;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.encounter.relay.BlockCipher;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeyHolder.Kind;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rotations between real nodes, which may have missed any number of them. */
class KeyRotationTest {
  private static final int DAY_SECONDS = 24 * 3600;
  private static final KeyHolder VILLAGE = createHolder(1, Kind.VILLAGE, 0);

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final List<KeyHolder> holders = new ArrayList<>(List.of(VILLAGE));
  private NetworkFile file = network.file;
  private int messageCount;

  @Test
  void hundredRevocationsIn30DaysOn300VillagesLeaveASmallFileAndStrandNoDevice() {
    file = TestNetwork.createBuilder(300).build();
    IntStream.range(1, 300)
        .forEach(site -> holders.add(createHolder(1 + site, Kind.VILLAGE, site)));
    KeyHolder courier = createHolder(1000, Kind.COURIER, 0);
    holders.add(courier);
    List<TestDevice> absentDevices = new ArrayList<>();
    List<TestDevice> absentRelays = new ArrayList<>();
    TestDevice revoked = createDevice(holders.get(1));

    for (int index = 0; index < 100; index++) {
      if (index % 11 == 0) {
        absentDevices.add(createDevice(index % 2 == 0 ? VILLAGE : courier));
        absentRelays.add(createDevice(file, Role.RELAY));
      }
      KeyHolder old = holders.set(1 + index, createHolder(2000 + index, Kind.VILLAGE, 1 + index));
      publishRotation(startUpdate().revokeCertificate(old.number()), 14 * DAY_SECONDS);
      assertThat(file.getKeySchedule().generations()).hasSize(2);
      assertThat(file.getEncodedLength()).isLessThan(90_000);
      network.clock.advanceSeconds(30 * DAY_SECONDS / 100);
    }

    assertThat(file.getKeySchedule().getCurrentGeneration(getNowSeconds()).number())
        .as("frequent revocations do not postpone the switches")
        .isGreaterThan(90);
    network.clock.advanceSeconds(DAY_SECONDS);
    for (int index = 0; index < absentDevices.size(); index++) {
      TestDevice absent = absentDevices.get(index);
      TestDevice current = createDevice(VILLAGE);
      network.meet(absent, current);
      assertThat(absent.node.getNetwork()).isSameAs(file);
      network.meet(current, absentRelays.get(index));
      assertThat(tryDeliver(current, absent, absentRelays.get(index))).isTrue();
    }
    TestDevice current = createDevice(VILLAGE);
    network.meet(revoked, current);
    assertThat(revoked.node.getStatus().enrollment().state()).isEqualTo(State.REVOKED);
    assertThat(tryDeliver(current, revoked)).isFalse();
  }

  @Test
  void oldProofObtainsOnlyTheFile() {
    TestDevice revoked = createDevice(createHolder(9, Kind.VILLAGE, 0));
    TestDevice absent = createDevice(VILLAGE);
    publishRotation(startUpdate(), 0);
    TestDevice current = createDevice(VILLAGE);
    network.meet(absent, current);

    assertThat(tryDeliver(absent, revoked)).isFalse();
    assertThat(revoked.node.getNetwork()).isSameAs(file);
    assertThat(revoked.getCounts()).isEmpty();
    assertThat(tryDeliver(revoked, current)).isFalse();
    assertThat(tryDeliver(current, absent)).isTrue();
  }

  @Test
  void replacedZoneKeyDecryptsFor100HoursAfterLaterFilesOmitIt() {
    TestDevice phone = createDevice(VILLAGE);
    TestDevice relay = createDevice(file, Role.RELAY);
    String text = uploadMessage(createDevice(VILLAGE), phone, relay);
    for (int rotation = 0; rotation < 3; rotation++) {
      publishRotation(startUpdate(), 0);
      phone.node.updateNetwork(file);
      phone.restartAfterPowerLoss();
    }

    network.meet(phone, relay);
    network.meet(phone, relay);

    assertThat(file.getKeySchedule().generations()).map(KeyGeneration::number).containsExactly(3);
    assertThat(phone.receiveTexts()).containsExactly(text);
    Keyring keyring = TestEnrollment.loadKeyring(phone);
    long endSeconds =
        file.getKeySchedule().generations().get(0).startSeconds() + KeySchedule.UNWRAP_SECONDS;
    assertThat(keyring.getZoneKeys(0, endSeconds - 60))
        .map(ZoneKey::generation)
        .containsExactly(3, 2, 1, 0);
    assertThat(keyring.getZoneKeys(0, endSeconds)).map(ZoneKey::generation).containsExactly(3);
  }

  @Test
  void relayLinkThatOutlastsASwitchUsesTheNewKey() {
    publishRotation(startUpdate(), 600);
    TestDevice phone = createDevice(VILLAGE);
    RecordLog log = new RecordLog();
    TestDevice relay = new TestDevice(file, Role.RELAY, 8_000_000, network.clock, 1, log);
    relay.moveTo(0);
    TestLink link = new TestLink(phone, relay, TestLink.WIFI).runFor(700, false);
    log.clear();

    link.runFor(400, false);

    ZoneKey newKey = TestEnrollment.loadKeyring(phone).getZoneKeys(0, getNowSeconds()).get(0);
    assertThat(newKey.generation()).isOne();
    BlockCipher cipher =
        new BlockCipher(List.of(newKey), file.getZoneMap().findSite(getPosition(0)));
    assertThat(log.listBodies(RecordKind.UPLOAD))
        .isNotEmpty()
        .allMatch(upload -> cipher.openIndex(upload.array(), 1) != null);
  }

  @Test
  void phoneWhoseDateIsCorrectedSignsAgainOnTheSameRelayLink() {
    publishRotation(startUpdate(), DAY_SECONDS);
    SettableClock phoneClock = new SettableClock(network.clock.getWallMillis());
    TestDevice phone =
        new TestDevice(file, Role.PHONE, 8_000_000, phoneClock, 2, NodeListener.NONE);
    phone.node.enroll(createAuthority(file).issueCode(VILLAGE));
    phone.moveTo(0);
    RecordLog log = new RecordLog();
    TestDevice relay = new TestDevice(file, Role.RELAY, 8_000_000, network.clock, 1, log);
    relay.moveTo(0);
    network.clock.advanceSeconds(2 * DAY_SECONDS + 3600);
    TestLink link = new TestLink(phone, relay, TestLink.WIFI).runFor(10, false);
    assertThat(log.listKinds()).contains(RecordKind.VISIT).doesNotContain(RecordKind.UPLOAD);

    phoneClock.setWallMillis(network.clock.getWallMillis());
    link.runFor(100, false);

    assertThat(log.listKinds()).contains(RecordKind.UPLOAD);
    log.clear();
    link.runFor(200, false);
    assertThat(log.listKinds()).contains(RecordKind.HELLO).doesNotContain(RecordKind.VISIT);
  }

  @Test
  void phoneWhoseClockIsAheadDoesNotMakeARelayRefuseTheCurrentGeneration() {
    TestDevice relay = createDevice(file, Role.RELAY);
    publishRotation(startUpdate(), DAY_SECONDS);
    relay.node.updateNetwork(file.getRelayEdition(getNowSeconds() + DAY_SECONDS));
    relay.restartAfterPowerLoss();

    assertThat(tryDeliver(createDevice(VILLAGE), createDevice(VILLAGE), relay)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterEditionDoesNotKeepARelayFromAPendingGeneration(boolean relayHasRotation) {
    TestDevice relay = createDevice(file, Role.RELAY);
    TestDevice revoked = createDevice(createHolder(9, Kind.VILLAGE, 0));
    publishRotation(startUpdate(), DAY_SECONDS);
    if (relayHasRotation) {
      relay.node.updateNetwork(file);
    }
    NetworkFile later = startUpdate().set(Setting.MAX_RESENDS, 3).build();
    relay.node.updateNetwork(later.getRelayEdition(getNowSeconds()));
    network.clock.advanceSeconds(2 * DAY_SECONDS + 60);

    if (!relayHasRotation) {
      network.meet(createDevice(VILLAGE), relay);
    }
    relay.restartAfterPowerLoss();

    assertThat(relay.node.getStatus().enrollment().keyGeneration()).isOne();
    assertThat(tryDeliver(createDevice(VILLAGE), createDevice(VILLAGE), relay)).isTrue();
    assertThat(relay.node.getNetwork().getInt(Setting.MAX_RESENDS)).isEqualTo(3);

    file = later;
    network.meet(createDevice(VILLAGE), relay);
    int envelopeCount = relay.node.getStatus().envelopeCount();
    network.meet(revoked, relay);
    assertThat(relay.node.getStatus().envelopeCount()).isEqualTo(envelopeCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abandonedGenerationDoesNotExpireThatOfTheRelaysEdition(boolean relayHasRotation) {
    TestDevice relay = createDevice(file, Role.RELAY);
    publishRotation(startUpdate(), DAY_SECONDS);
    TestDevice outdated = createDevice(VILLAGE);
    if (relayHasRotation) {
      relay.node.updateNetwork(file);
    }
    file = network.file;
    file = startUpdate().build();
    file = startUpdate().set(Setting.MAX_RESENDS, 3).build();
    network.meet(createDevice(VILLAGE), relay);
    network.clock.advanceSeconds(2 * DAY_SECONDS + 60);

    network.meet(outdated, relay);

    assertThat(tryDeliver(createDevice(VILLAGE), createDevice(VILLAGE), relay)).isTrue();
  }

  @Test
  void phonesWithOneInstalledFileExchangeMessagesThoughOnlyOneHasAMissedRotation() {
    publishRotation(startUpdate(), DAY_SECONDS);
    TestDevice phone = createDevice(VILLAGE);
    file = network.file;
    file = startUpdate().build();
    file = startUpdate().build();
    phone.node.updateNetwork(file);
    network.clock.advanceSeconds(3 * DAY_SECONDS);

    assertThat(phone.node.getMissedNetwork()).isNotNull();
    assertThat(TestEnrollment.loadKeyring(phone).getWorkerKeys(getNowSeconds()))
        .containsExactlyElementsOf(
            TestEnrollment.loadKeyring(createDevice(VILLAGE)).getWorkerKeys(getNowSeconds()));
    assertThat(tryDeliver(phone, createDevice(VILLAGE))).isTrue();
  }

  @Test
  void missedFileDoesNotUndoARevocationOfTheInstalledFile() {
    KeyHolder courier = createHolder(9, Kind.COURIER, 0);
    holders.add(courier);
    publishRotation(startUpdate(), DAY_SECONDS);
    NetworkFile backup = file;
    publishRotation(startUpdate().revokeCertificate(20), DAY_SECONDS);
    publishRotation(startUpdate().revokeCertificate(21), DAY_SECONDS);
    TestDevice revoked = createDevice(courier);
    TestDevice phone = createDevice(VILLAGE);
    file = backup;
    holders.remove(courier);
    publishRotation(startUpdate().revokeCertificate(courier.number()), DAY_SECONDS);
    file = startUpdate().build();
    file = startUpdate().build();

    revoked.node.updateNetwork(file);
    phone.node.updateNetwork(file);
    network.clock.advanceSeconds(3 * DAY_SECONDS);

    assertThat(revoked.node.getStatus().enrollment().state()).isEqualTo(State.REVOKED);
    assertThat(tryDeliver(revoked, phone)).isFalse();
  }

  @Test
  void missedFileReturnsIfItGivesTheSameKeysToAHolderThatTheInstalledFileRevokes() {
    KeyHolder courier = createHolder(9, Kind.COURIER, 0);
    holders.add(courier);
    publishRotation(startUpdate(), DAY_SECONDS);
    NetworkFile backup = file;
    publishRotation(startUpdate().revokeCertificate(20), DAY_SECONDS);
    NetworkFile missed = file;
    TestDevice phone = createDevice(VILLAGE);
    file = backup;
    holders.remove(courier);
    publishRotation(
        startUpdate().revokeCertificate(20).revokeCertificate(courier.number()), DAY_SECONDS);

    phone.node.updateNetwork(startUpdate().build());

    assertThat(phone.node.getMissedNetwork()).isSameAs(missed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void relayGivesUpAHigherGenerationOfAnotherCopyForOneThatStartsLater(boolean mergeRotates) {
    publishRotation(startUpdate(), 0);
    publishRotation(startUpdate(), 0);
    NetworkFile lost = file;
    TestDevice relay = createDevice(file, Role.RELAY);
    network.clock.advanceSeconds(3 * DAY_SECONDS);
    file = network.file;
    file = startUpdate().build();
    file = startUpdate().build();
    publishRotation(startUpdate(), 0);
    if (mergeRotates) {
      publishRotation(startUpdate().setMergedFile(lost, holders), 14 * DAY_SECONDS);
    }

    relay.node.updateNetwork(file);

    assertThat(tryDeliver(createDevice(VILLAGE), createDevice(VILLAGE), relay)).isTrue();
  }

  /**
   * A phone that refused the installed file's keys would also refuse every peer without the missed
   * file.
   */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void laterFileOfARestoredDirectoryDoesNotReadmitARevokedCourier() {
    assertMissedRevocationHolds(startUpdate());
  }

  /** Each generation is known to a device that the other copy has revoked. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rotationOfARestoredDirectoryDoesNotReadmitARevokedCourier() {
    assertMissedRevocationHolds(startUpdate().addKeyGeneration(getNowSeconds() + 60));
  }

  private void assertMissedRevocationHolds(NetworkBuilder restoredUpdate) {
    KeyHolder courier = createHolder(9, Kind.COURIER, 0);
    TestDevice revoked = createDevice(courier);
    TestDevice relay = createDevice(file, Role.RELAY);
    NetworkFile restored = restoredUpdate.addKeyHolder(courier).set(Setting.MAX_RESENDS, 3).build();
    restored = NetworkBuilder.startUpdate(SIGNING_KEY, restored).build();
    publishRotation(startUpdate().revokeCertificate(courier.number()), 0);
    TestDevice phone = createDevice(VILLAGE);
    TestDevice uploader = createDevice(VILLAGE);
    network.clock.advanceSeconds(2 * DAY_SECONDS);

    for (TestDevice device : List.of(revoked, relay, phone, uploader)) {
      device.node.updateNetwork(restored);
    }

    assertThat(tryDeliver(phone, revoked)).isFalse();
    network.meet(uploader, relay);
    assertThat(tryDeliver(uploader, phone, relay)).isTrue();
  }

  @Test
  void linkThatOutlastsASwitchGivesTheRelayTheNewGeneration() {
    TestDevice relay = createDevice(file, Role.RELAY);
    publishRotation(startUpdate(), 100);

    new TestLink(createDevice(VILLAGE), relay, TestLink.WIFI).runFor(200, false);

    assertThat(relay.node.getNetwork().getKeySchedule().getNewestNumber()).isOne();
  }

  @Test
  void changedSettingReachesARelayAndNoPhoneInstallsItsEdition() {
    TestDevice relay = createDevice(file, Role.RELAY);
    TestDevice phone = createDevice(VILLAGE);
    publishRotation(
        startUpdate().set(Setting.PROTOCOL_VERSION, Link.PROTOCOL_VERSION + 1), DAY_SECONDS);
    TestDevice current = createDevice(VILLAGE);

    network.meet(current, relay);

    assertThat(relay.node.getNetwork().getInt(Setting.PROTOCOL_VERSION))
        .isEqualTo(Link.PROTOCOL_VERSION + 1);
    assertThatThrownBy(() -> phone.node.updateNetwork(relay.node.getNetwork()))
        .hasMessageContaining("relay's edition");
    assertThat(phone.node.getStatus().enrollment().softwareOutdated()).isFalse();
    network.meet(current, phone);
    assertThat(phone.node.getStatus().enrollment().softwareOutdated()).isTrue();

    network.clock.advanceSeconds(DAY_SECONDS);
    network.meet(phone, relay);
    assertThat(relay.node.getNetwork().getKeySchedule().getNewestNumber()).isEqualTo(1);
  }

  /** The codes hold generation 0; only generation 1; and generation 1 with three pending ones. */
  @Test
  void devicesOfRelease020CatchUpBeforeAndAfterTheFirstUpdate() throws IOException {
    EnrollmentCode first = readCode("first-village");
    EnrollmentCode rotated = readCode("rotated-village");
    EnrollmentCode pending = readCode("pending-village");
    file = pending.getNetwork();
    assertThat(file.getKeySchedule().generations()).hasSize(4);
    TestDevice phone = createDevice(rotated);
    TestDevice relay = createDevice(readCode("rotated-relay"));
    TestDevice current = createDevice(pending);
    network.meet(phone, current);
    network.meet(phone, relay);
    assertThat(List.of(phone.node.getNetwork(), relay.node.getNetwork())).containsOnly(file);
    network.clock.advanceSeconds(DAY_SECONDS);
    assertThat(tryDeliver(phone, current, relay)).isTrue();

    file = startUpdate().removeExpiredKeyGenerations(getNowSeconds()).build();
    assertThat(file.getKeySchedule().generations())
        .map(KeyGeneration::number)
        .containsExactly(2, 5);
    for (int rotation = 0; rotation < 3; rotation++) {
      network.clock.advanceSeconds(10 * DAY_SECONDS);
      publishRotation(startUpdate(), 0);
    }

    for (EnrollmentCode code : List.of(first, rotated, pending)) {
      phone = createDevice(code);
      current = createDevice(VILLAGE);
      network.meet(phone, current);
      network.meet(phone, relay);
      assertThat(tryDeliver(current, phone, relay)).isTrue();
    }
  }

  @Test
  void deviceThatMissedARotationOfDerivedKeysInRelease020CatchesUp() throws IOException {
    NetworkFile rotated = NetworkFile.decode(readResource("derived-rotated.dpn"));
    NetworkFile first =
        new NetworkBuilder(SIGNING_KEY, rotated.getNetworkKeys(0).get(0))
            .set(Setting.PRIVACY_DELAY_SECONDS, 0)
            .build();
    byte[] beacon = createDevice(first, Role.PHONE).node.createBeacon();

    assertThat(
            createDevice(rotated, Role.PHONE)
                .node
                .acceptEncounter(TestLink.WIFI, beacon, beacon.length))
        .isNotNull();
  }

  private NetworkBuilder startUpdate() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, file);
    holders.forEach(builder::addKeyHolder);
    return builder;
  }

  /** Signs the update with a rotation, as the operator's commands do. */
  private void publishRotation(NetworkBuilder builder, int overlapSeconds) {
    long now = getNowSeconds();
    file = builder.addKeyGeneration(now + overlapSeconds).removeExpiredKeyGenerations(now).build();
  }

  private boolean tryDeliver(TestDevice sender, TestDevice recipient) {
    String text = sendMessage(sender, recipient);
    network.meet(sender, recipient);
    return recipient.receiveTexts().contains(text);
  }

  private boolean tryDeliver(TestDevice uploader, TestDevice recipient, TestDevice relay) {
    String text = uploadMessage(uploader, recipient, relay);
    network.meet(recipient, relay);
    return recipient.receiveTexts().contains(text);
  }

  /** An author keeps a message from the relays of its destination, so another phone uploads it. */
  private String uploadMessage(TestDevice uploader, TestDevice recipient, TestDevice relay) {
    TestDevice author = createDevice(VILLAGE);
    String text = sendMessage(author, recipient);
    network.meet(author, uploader);
    network.meet(uploader, relay);
    return text;
  }

  private String sendMessage(TestDevice sender, TestDevice recipient) {
    String name = "contact" + messageCount++;
    network.connect(sender, name, recipient, name);
    sender.send(name, name);
    return name;
  }

  private TestDevice createDevice(KeyHolder holder) {
    return createDevice(createAuthority(file).issueCode(holder));
  }

  private TestDevice createDevice(EnrollmentCode code) {
    TestDevice device = createDevice(code.getNetwork(), code.getRole());
    device.node.enroll(code);
    return device;
  }

  private TestDevice createDevice(NetworkFile initialFile, Role role) {
    TestDevice device =
        new TestDevice(
            initialFile,
            role,
            8_000_000,
            network.clock,
            network.random.nextLong(),
            NodeListener.NONE);
    if (role == Role.RELAY) {
      device.node.setRelayCredential(
          RelayCredential.issue(SIGNING_KEY, 5000, getPosition(0), SIGNING_KEY));
    }
    device.moveTo(0);
    return device;
  }

  private long getNowSeconds() {
    return network.clock.getWallMillis() / 1000;
  }

  private static KeyHolder createHolder(int number, Kind kind, int site) {
    return new KeyHolder(number, kind, List.of(getPosition(site)));
  }

  private static EnrollmentCode readCode(String name) throws IOException {
    return EnrollmentCode.parse(new String(readResource(name + ".code"), US_ASCII));
  }

  /** Release 0.2.0 wrote these files, for the keys and the start time of {@link TestNetwork}. */
  private static byte[] readResource(String name) throws IOException {
    try (InputStream input = KeyRotationTest.class.getResourceAsStream("release-0.2.0/" + name)) {
      return input.readAllBytes();
    }
  }
}
