package org.driftpost.host.ble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Role;
import org.driftpost.host.ble.BleRadio.ScanReport;
import org.driftpost.host.ble.BleTestBed.Device;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BleTransportTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final int CROWD_SIZE = 50;

  private BleTestBed bed;
  private Device sender;
  private Device recipient;

  @BeforeEach
  void createDevices(@TempDir Path directory) throws IOException {
    bed = new BleTestBed(directory, 1);
    sender = bed.addDevice(Role.PHONE, 0);
    recipient = bed.addDevice(Role.PHONE, 0);
  }

  @AfterEach
  void closeDevices() throws IOException {
    bed.close();
  }

  @Test
  void twoPhonesDeliverOnOneChannelAndThenReleaseIt() {
    sender.sendTo(recipient, 40);

    assertThat(bed.runUntil(() -> recipient.deliveredCount == 40, MINUTE_MILLIS)).isTrue();
    assertThat(List.of(sender.radio.dialCount, recipient.radio.dialCount)).containsOnlyOnce(0);
    assertThat(bed.runUntil(() -> bed.air.connections.isEmpty(), 20_000)).isTrue();
  }

  @Test
  void failedConnectsAreRetriedWithBackoff() {
    bed.air.connectFailureShare = 1;
    sender.sendTo(recipient, 1);
    bed.runFor(2 * MINUTE_MILLIS);
    assertThat(sender.radio.dialCount + recipient.radio.dialCount).isBetween(3, 6);
    assertThat(recipient.deliveredCount).isZero();

    bed.air.connectFailureShare = 0;
    assertThat(bed.runUntil(() -> recipient.deliveredCount == 1, 3 * MINUTE_MILLIS)).isTrue();
  }

  @Test
  void phoneThatCannotAdvertiseDialsEveryPeer() throws IOException {
    sender.radio.canAdvertise = false;
    for (int i = 0; i < 5; i++) {
      bed.addDevice(i == 0 ? Role.RELAY : Role.PHONE, 0);
    }
    List<Device> phones = List.of(recipient, bed.devices.get(3), bed.devices.get(4));
    phones.forEach(phone -> sender.sendTo(phone, 1));

    bed.runFor(3 * MINUTE_MILLIS);

    assertThat(phones).allMatch(phone -> phone.deliveredCount == 1);
    assertThat(sender.radio.dialCount).isGreaterThanOrEqualTo(6);
  }

  @Test
  void relayDialsPhoneWithoutWaitingForItsScan() throws IOException {
    sender.radio.moveTo(1);
    bed.air.connectFailureShare = 0;
    Device relay = bed.addDevice(Role.RELAY, 1);

    assertThat(bed.runUntil(() -> relay.getEncounterCount() == 1, 3500)).isTrue();
    assertThat(sender.radio.dialCount).isZero();
  }

  @Test
  void relayPassesMessageBetweenVisitorsOfTwentySeconds() throws IOException {
    sender.sendTo(recipient, 1);
    bed.runFor(2 * MINUTE_MILLIS);
    recipient.radio.moveTo(1);
    bed.runFor(MINUTE_MILLIS);
    sender.node.getMessenger().send("device1", new byte[1], 3600, null);
    bed.addDevice(Role.RELAY, 2);

    for (Device visitor : List.of(sender, recipient)) {
      assertThat(recipient.deliveredCount).isOne();
      visitor.radio.moveTo(2);
      bed.runFor(20_000);
      visitor.radio.moveTo(3 + bed.devices.indexOf(visitor));
    }

    assertThat(recipient.deliveredCount).isEqualTo(2);
  }

  @Test
  void relayResetsControllerThatHasStoppedConnecting() throws IOException {
    sender.radio.moveTo(1);
    Device relay = bed.addDevice(Role.RELAY, 1);
    relay.radio.stuck = true;

    assertThat(bed.runUntil(() -> relay.getEncounterCount() == 1, 2 * MINUTE_MILLIS)).isTrue();
  }

  @Test
  void transferThatIsCutByRangeEndsAndResumesAtNextEncounter() {
    sender.sendTo(recipient, 200);
    assertThat(bed.runUntil(() -> recipient.deliveredCount > 0, MINUTE_MILLIS)).isTrue();
    recipient.radio.moveTo(1);
    bed.runFor(MINUTE_MILLIS);
    assertThat(recipient.deliveredCount).isLessThan(200);
    assertThat(bed.devices).allMatch(device -> device.node.getStatus().encounterCount() == 0);

    recipient.radio.moveTo(0);
    bed.runFor(5 * MINUTE_MILLIS);
    assertThat(recipient.deliveredCount).isEqualTo(200);
  }

  @Test
  void radioThatIsOffIsRetriedRarelyAndStartsWhenSwitchedOn() {
    sender.radio.powered = false;
    sender.sendTo(recipient, 1);
    bed.runFor(60 * MINUTE_MILLIS);
    assertThat(recipient.deliveredCount).isZero();
    assertThat(sender.radio.restartCount).isBetween(10, 16);

    sender.radio.powered = true;
    sender.transport.resetBackoff();
    sender.radio.wakeUp.run();
    assertThat(bed.runUntil(() -> recipient.deliveredCount == 1, MINUTE_MILLIS)).isTrue();
  }

  @Test
  void tokenAndAddressChangeTogetherEvenIfHostSleeps() {
    recipient.radio.moveTo(1);
    bed.runFor(30 * MINUTE_MILLIS);
    sender.asleep = true;
    bed.runFor(30 * MINUTE_MILLIS);

    assertThat(sender.radio.transmitted).hasSizeGreaterThanOrEqualTo(5);
    assertThat(sender.radio.transmitted).extracting(ScanReport::address).doesNotHaveDuplicates();
    assertThat(sender.radio.transmitted)
        .extracting(ScanReport::advertisement)
        .doesNotHaveDuplicates();
  }

  @Test
  void silentAndMalformedPeersLoseTheirChannels() {
    recipient.radio.moveTo(1);
    SimulatedRadio peer = bed.air.addRelayRadio(0, () -> {});
    peer.canAdvertise = false;
    peer.restart(0, 0);
    bed.air.connectFailureShare = 0;
    bed.runFor(1000);
    ScanReport report = peer.pollScanReport();

    peer.setDialing(true);
    BleChannel silent = peer.connect(report);
    assertThat(bed.runUntil(silent::isWritable, 3000)).isTrue();
    BleChannel malformed = peer.connect(report);
    assertThat(bed.runUntil(malformed::isWritable, 3000)).isTrue();
    malformed.write(new byte[] {-1, -1});
    bed.runFor(200);
    assertThat(malformed.getState()).isEqualTo(BleChannel.State.CLOSED);
    assertThat(silent.getState()).isEqualTo(BleChannel.State.OPEN);

    bed.runFor(BleSession.SETUP_TIMEOUT_MILLIS);
    assertThat(silent.getState()).isEqualTo(BleChannel.State.CLOSED);
  }

  @Test
  void newPhoneInCrowdDialsItsNearbyColleagueFirst() throws IOException {
    sender.radio.moveTo(1);
    recipient.radio.moveTo(1);
    bed.air.connectFailureShare = 0;
    for (int i = 0; i < 20; i++) {
      bed.addEnrolledPhone(0);
    }
    Device colleague = bed.addEnrolledPhone(0);
    colleague.radio.rssiDbm = -40;
    bed.runFor(2 * MINUTE_MILLIS);

    Device newPhone = bed.addDevice(colleague.node.createOneTimeCode());

    assertThat(
            bed.runUntil(
                () -> newPhone.node.getStatus().enrollment().state() == State.ENROLLED, 30_000))
        .isTrue();
  }

  @Test
  void fiftyPhonesInRangeAllDeliverWithinTheirDialBudget() throws IOException {
    while (bed.devices.size() < CROWD_SIZE) {
      bed.addDevice(Role.PHONE, 0);
    }
    for (int i = 0; i < CROWD_SIZE; i++) {
      bed.devices.get(i).sendTo(bed.devices.get((i + 1) % CROWD_SIZE), 1);
    }

    assertThat(
            bed.runUntil(
                () -> bed.devices.stream().allMatch(device -> device.deliveredCount == 1),
                60 * MINUTE_MILLIS))
        .isTrue();

    long elapsedMillis = bed.air.getMonotonicMillis();
    for (Device device : bed.devices) {
      assertThat((long) device.radio.dialCount)
          .isLessThanOrEqualTo(
              (long) device.radio.restartCount * DialPolicy.DIAL_BURST_COUNT
                  + elapsedMillis / DialPolicy.DIAL_INTERVAL_MILLIS);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "10, false", "1, true", "10, true"})
  void restingPhoneIsAwakeUnderThreePercent(int phoneCount, boolean hasRelay) throws IOException {
    bed.devices.forEach(device -> device.radio.moveTo(9));
    if (hasRelay) {
      bed.addFilledRelay(0);
    }

    assertThat(bed.measureAwakeShare(phoneCount, false)).isStrictlyBetween(0.0, 0.03);
  }

  @Test
  void restingPhonesStillDeliverAndOneThatBecomesActiveDialsAtOnce() {
    bed.air.connectFailureShare = 0;
    bed.devices.forEach(device -> device.setActive(false));
    sender.sendTo(recipient, 1);
    assertThat(bed.runUntil(() -> recipient.deliveredCount == 1, 30 * MINUTE_MILLIS)).isTrue();
    assertThat(bed.runUntil(() -> bed.air.connections.isEmpty(), MINUTE_MILLIS)).isTrue();

    sender.setActive(true);

    assertThat(bed.runUntil(() -> sender.getEncounterCount() == 1, 10_000)).isTrue();
  }

  /** The team's phones have no battery exemption, so each connection ends their advertisement. */
  @Test
  void relayReachesPassingTeamOfTen() throws IOException {
    assertThat(bed.measureReachedShare(10, 10, 30_000)).isGreaterThanOrEqualTo(0.9);
  }

  @Test
  void relayConfigurationHasTheSimulatedSupervisionTimeout() {
    assertThat(Path.of("../docs/examples/bluetooth.conf"))
        .content()
        .containsPattern(
            "\\[LE][^\\[]*\\nConnectionSupervisionTimeout = "
                + SimulatedConnection.SUPERVISION_TIMEOUT_MILLIS / 10
                + "\\n");
  }

  @Test
  void exemptPhoneChangesTokenByItsTimer() {
    sender.radio.batteryExempt = true;
    bed.runFor(60 * MINUTE_MILLIS);

    assertThat(sender.radio.transmitted)
        .hasSizeGreaterThanOrEqualTo(10)
        .extracting(ScanReport::advertisement)
        .doesNotHaveDuplicates();
  }
}
