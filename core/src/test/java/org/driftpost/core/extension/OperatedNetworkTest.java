package org.driftpost.core.extension;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.network.NetworkFixtures.SIGNING_KEY;
import static org.driftpost.core.network.NetworkFixtures.createBuilder;
import static org.driftpost.core.network.NetworkFixtures.createKey;
import static org.driftpost.core.network.NetworkFixtures.createPairedBuilder;
import static org.driftpost.core.network.NetworkFixtures.createRandomSites;
import static org.driftpost.core.network.NetworkFixtures.createSite;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelayCredential;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Updates and a relay's own messages, between real nodes with the default settings. */
class OperatedNetworkTest {
  private static final int DAY_SECONDS = 24 * 3600;
  private static final List<RelaySite> SITES =
      List.of(createSite(0, 0, 200), createSite(10_000, 0, 200));

  private final TestNetwork network = new TestNetwork(createBuilder(SITES).build(), SIGNING_KEY, 1);

  @Test
  void updateOf300RelaysSpreadsThroughShortLossyEncountersAndSurvivesPowerLoss() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network.file);
    SITES.forEach(site -> builder.addRelay(site, SITES.indexOf(site)));
    createRandomSites(298, 200_000, 1).forEach(builder::addRelay);
    NetworkFile update = builder.build();
    TestDevice phone = network.addPhone(0);
    TestDevice source = network.addPhone(0);
    source.node.updateNetwork(update);

    int encounterCount = 0;
    for (; phone.node.getNetwork().getSerialNumber() == 1; encounterCount++) {
      assertThat(encounterCount).isLessThan(30);
      new TestLink(phone, source, new LinkProperties(LinkKind.RADIO, 254, 680))
          .withLoss(0.05, network.random)
          .runFor(10, true)
          .close();
    }
    phone.restartAfterPowerLoss();

    assertThat(encounterCount).isGreaterThan(1);
    assertThat(phone.node.getNetwork()).isSameAs(update);
  }

  @Test
  void updatePassesWhereTheTwoFilesGiveDifferentZones() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network.file);
    SITES.forEach(site -> builder.addRelay(site, 1));
    NetworkFile merged = builder.build();
    TestDevice source = network.addPhone(0);
    TestDevice phone = network.addPhone(0);
    source.node.updateNetwork(merged);
    assertThat(source.node.getStatus().currentZone())
        .isNotEqualTo(phone.node.getStatus().currentZone());

    network.meet(source, phone);

    assertThat(phone.node.getNetwork()).isSameAs(merged);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "1, false"})
  void fixFollowsAnUpdateThatSplitsOrMergesItsZone(int zoneAfterUpdate, boolean restarts) {
    TestNetwork paired = new TestNetwork(createPairedBuilder(4).build(), SIGNING_KEY, 1);
    TestDevice phone = paired.addPhone(1);
    phone.setFix(1);
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, paired.file);
    int[] zones = {zoneAfterUpdate == 1 ? 1 : 0, zoneAfterUpdate, 1, 1};
    for (int site = 0; site < zones.length; site++) {
      builder.addRelay(createSite(site * 10_000, 0, 200), zones[site]);
    }
    NetworkFile update = builder.addRelay(createSite(90_000, 0, 200)).build();

    phone.node.updateNetwork(update);
    if (restarts) {
      phone.restart();
    }

    assertThat(phone.node.getStatus().currentZone()).isEqualTo(zoneAfterUpdate);
    assertThat(phone.node.getStatus().positionNeeded()).isFalse();
    paired.clock.advanceSeconds(31 * 60);
    assertThat(phone.node.getStatus().positionNeeded()).isTrue();
  }

  @Test
  void updateForWhichTheDiskWasFullIsInstalledWithoutAnotherLink() {
    TestDevice sender = addUpdatedPhone();
    TestDevice receiver = network.addPhone(0);
    receiver.storage.setLimitBytes(receiver.storage.getTotalBytes() + 20_000);
    receiver.restart();
    TestLink link = new TestLink(sender, receiver, TestLink.WIFI).runFor(5, false);
    assertThat(receiver.node.getNetwork().getSerialNumber()).isOne();

    receiver.storage.setLimitBytes(Long.MAX_VALUE);
    link.runFor(60, false);
    receiver.node.applyNetworkUpdate();

    assertThat(receiver.node.getNetwork().getSerialNumber()).isEqualTo(2);
  }

  @Test
  void phoneWithoutAFixWithholdsOnlyAnUpdateThatChangesTheEditionAndRevokesNothing() {
    TestDevice sender = network.addPhoneWithoutFix(0);
    TestDevice receiver = network.addPhone(0);
    NetworkFile plain = NetworkBuilder.startUpdate(SIGNING_KEY, network.file).build();
    NetworkFile withSetting =
        NetworkBuilder.startUpdate(SIGNING_KEY, plain).set(Setting.MAX_RESENDS, 3).build();
    NetworkFile revoking =
        NetworkBuilder.startUpdate(SIGNING_KEY, withSetting).revokeCertificate(7).build();

    sender.node.updateNetwork(plain);
    network.meet(sender, receiver);
    assertThat(receiver.node.getNetwork()).isSameAs(plain);

    sender.node.updateNetwork(withSetting);
    network.meet(sender, receiver);
    assertThat(receiver.node.getNetwork()).isSameAs(plain);

    sender.node.updateNetwork(revoking);
    network.meet(sender, receiver);
    assertThat(receiver.node.getNetwork()).isSameAs(revoking);
  }

  @Test
  void senderOfAnUpdateSoonDetectsThatTheReceiverHasClosed() {
    TestDevice sender = addUpdatedPhone();
    TestDevice receiver = network.addPhone(0);
    TestLink link = new TestLink(sender, receiver, TestLink.WIFI).runFor(1, true);
    receiver.node.applyNetworkUpdate();
    assertThat(receiver.node.getNetwork().getSerialNumber()).isEqualTo(2);

    link.runFor(2, false);

    assertThat(sender.node.getStatus().encounterCount()).isZero();
  }

  @Test
  void senderOfAnUpdateKeepsALinkThatTheReceiverAnswers() {
    TestDevice sender = addUpdatedPhone();

    new TestLink(sender, network.addPhone(0), TestLink.WIFI).runFor(30, false);

    assertThat(sender.node.getStatus().encounterCount()).isOne();
  }

  @Test
  void listeningSenderOfAnUpdateKeepsItsLinkDuringAShortOutage() {
    TestDevice sender = addUpdatedPhone();
    Encounter dialer = network.addPhone(0).node.startEncounter(TestLink.WIFI);
    byte[] frame = new byte[TestLink.WIFI.mtuBytes()];
    int length = dialer.pollTransmit(frame);
    Encounter listener =
        Objects.requireNonNull(sender.node.acceptEncounter(TestLink.WIFI, frame, length));
    new TestLink(network.clock, TestLink.WIFI, dialer, listener).runFor(1, true);

    network.clock.advanceSeconds(2);
    listener.handleTimeout();

    assertThat(listener.isClosed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void firstVisitorOfARelayCarriesTheLatestReportAndItsHandshake(int dayCount) {
    TestDevice operator = network.addPhone(0);
    TestDevice relay = addReportingRelay(operator, 1);
    TestDevice courier = network.addPhone(0);
    for (int day = 1; day <= dayCount; day++) {
      byte[] report = ("report " + day).getBytes(UTF_8);
      relay.node.getMessenger().send("operator", report, Envelope.MAX_TTL_SECONDS, null);
      for (int step = 0; step < (day < dayCount ? 4 : 1); step++) {
        network.clock.advanceSeconds(DAY_SECONDS / 4);
        relay.node.runDueTasks();
      }
    }
    courier.node.setPosition(TestNetwork.getPosition(1));
    network.meet(courier, relay);
    network.clock.advanceSeconds(DAY_SECONDS / 8);
    courier.node.setPosition(TestNetwork.getPosition(0));
    for (int visit = 0; visit < 2; visit++) {
      network.meet(courier, operator);
      network.clock.advanceSeconds(DAY_SECONDS / 8);
    }

    assertThat(operator.receiveTexts()).contains("report " + dayCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void neighborWithoutAFixLeavesTheLatestReportToACourier(int reportCount) {
    TestDevice operator = network.addPhone(0);
    TestDevice relay = addReportingRelay(operator, 1);
    TestDevice neighbor = network.addPhoneWithoutFix(1);
    for (int number = 1; number <= reportCount; number++) {
      byte[] report = ("report " + number).getBytes(UTF_8);
      relay.node.getMessenger().send("operator", report, Envelope.MAX_TTL_SECONDS, null);
      for (int visit = 0; visit < 36; visit++) {
        network.clock.advanceSeconds(600);
        relay.node.runDueTasks();
        network.meet(neighbor, relay);
      }
    }

    TestDevice courier = network.addPhone(1);
    network.meet(courier, relay);
    courier.moveTo(0);
    network.meet(courier, operator);
    network.meet(courier, operator);

    assertThat(operator.receiveTexts()).contains("report " + reportCount);
  }

  @Test
  void relayStopsSendingAReportOnceManyEnrolledVisitorsHaveIt() {
    TestDevice relay = addReportingRelay(network.addPhone(0), 1);
    relay.send("operator", "report");
    TestDevice neighbor = network.addPhone(1);
    for (int visit = 0; visit < 30; visit++) {
      network.meet(neighbor, relay);
    }
    TestDevice visitor = network.addPhone(1);

    network.meet(visitor, relay);

    assertThat(visitor.getCounts()).isEmpty();
  }

  /** The query names only the handshake, and a second query would identify the recipient. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void quarantinedFirstReportArrivesInOneRound() {
    TestDevice operator = network.addPhone(0);
    TestDevice relay = addReportingRelay(operator, 0);
    relay.send("operator", "report");
    TestDevice courier = network.addPhone(0);
    network.meet(courier, relay);

    new TestLink(courier, operator, new LinkProperties(LinkKind.BLE, 490, 22_000))
        .runAndClose(Integer.MAX_VALUE);

    assertThat(operator.receiveTexts()).containsExactly("report");
  }

  @Test
  void closeFrameTellsAnotherDialerThatAnInstallationHasClosedItsLink() {
    TestDevice receiver = network.addPhone(0);
    TestDevice dialer = network.addPhone(0);
    Encounter dialerSide = dialer.node.startEncounter(TestLink.WIFI);
    Encounter receiverSide = receiver.node.startEncounter(TestLink.WIFI);
    new TestLink(network.clock, TestLink.WIFI, dialerSide, receiverSide).runFor(1, true);
    network.meet(addUpdatedPhone(), receiver);
    receiver.node.applyNetworkUpdate();
    assertThat(dialer.node.getStatus().encounterCount()).isOne();

    byte[] frame = receiverSide.getCloseFrame();
    assertThat(frame).isNotNull();
    dialerSide.handleFrame(frame, frame.length);

    assertThat(dialer.node.getStatus().encounterCount()).isZero();
  }

  private TestDevice addReportingRelay(TestDevice operator, int site) {
    TestDevice relay = network.addRelay(site);
    String invitation = operator.node.getMessenger().createInvitation("relay");
    relay.node.getMessenger().acceptInvitation("operator", invitation);
    return relay;
  }

  private TestDevice addUpdatedPhone() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network.file);
    SITES.forEach(site -> builder.addRelay(site, SITES.indexOf(site)));
    TestDevice phone = network.addPhone(0);
    phone.node.updateNetwork(builder.build());
    return phone;
  }

  @Test
  void restartedRelayKnowsItsZoneButNeverMovesAPhone() {
    TestDevice relay = createUnplacedDevice(Role.RELAY);
    relay.node.setRelayCredential(
        RelayCredential.issue(SIGNING_KEY, 1, TestNetwork.getPosition(1), createKey(3)));
    relay.restartAfterPowerLoss();
    TestDevice phone = createUnplacedDevice(Role.PHONE);

    network.meet(phone, relay);

    assertThat(relay.node.getStatus().currentZone()).isEqualTo(network.getZone(1));
    assertThat(phone.node.getStatus().currentZone()).isEqualTo(-1);
  }

  /** A relay receives nothing, so its handshake is never answered and no report has a receipt. */
  @ParameterizedTest
  @CsvSource({"45, false", "0, true"})
  void relayReachesTheOperatorForMonths(int outageDayCount, boolean operatorRestores) {
    TestDevice operator = network.addPhone(0);
    TestDevice relay = network.addRelay(1);
    String invitation = operator.node.getMessenger().createInvitation("relay");
    network.clock.advanceSeconds(60 * DAY_SECONDS);
    relay.node.getMessenger().acceptInvitation("operator", invitation);

    List<String> expected = new ArrayList<>();
    List<String> received = new ArrayList<>();
    for (int day = 0; day < 90; day++) {
      relay.send("operator", "report " + day);
      if (day >= 20 && day < 20 + outageDayCount) {
        network.clock.advanceSeconds(DAY_SECONDS);
        operator.node.runDueTasks();
        continue;
      }
      if (day == 20 && operatorRestores) {
        operator.node.handleRestore();
      } else {
        expected.add("report " + day);
      }
      TestDevice courier = network.addPhone(0);
      network.clock.advanceSeconds(DAY_SECONDS / 4);
      courier.node.setPosition(TestNetwork.getPosition(1));
      network.meet(courier, relay);
      network.clock.advanceSeconds(DAY_SECONDS / 4);
      courier.node.setPosition(TestNetwork.getPosition(0));
      for (int visit = 0; visit < 2; visit++) {
        network.meet(courier, operator);
        network.clock.advanceSeconds(DAY_SECONDS / 4);
      }
      // A relay never learns of a restore, so its later reports open with the keys of the backup.
      operator
          .node
          .getMessenger()
          .receive(Integer.MAX_VALUE, operatorRestores)
          .forEach(message -> received.add(new String(message.text(), UTF_8)));
    }

    assertThat(received).containsAll(expected.subList(0, expected.size() - 2));
  }

  @Test
  void phoneWithoutTheUpdateSendsToNewZone() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network.file);
    SITES.forEach(site -> builder.addRelay(site, SITES.indexOf(site)));
    TestDevice villager = network.addPhone(0);
    villager.node.updateNetwork(builder.addRelay(createSite(20_000, 0, 200)).build());
    long untilSeconds = network.clock.getWallMillis() / 1000 + DAY_SECONDS;
    TestDevice courier = network.addPhone(0);
    TestDevice sender = network.addPhone(0);
    byte[] secret = createKey(4);
    sender.node.getMessenger().importChannel("villager", secret, true, 2);
    villager.node.getMessenger().importChannel("sender", secret, false, 0);
    sender.send("villager", "hello");
    network.meet(sender, courier);
    network.meet(villager, courier);
    network.meet(courier, sender);
    courier.node.setTrip(2, untilSeconds);
    network.meet(courier, sender);

    List<Integer> carriedZones = new ArrayList<>();
    courier.node.forEachEnvelope((address, zone, count) -> carriedZones.add(zone));
    assertThat(carriedZones).contains(2);
  }

  private TestDevice createUnplacedDevice(Role role) {
    return new TestDevice(
        network.file, role, 1_000_000, network.clock, network.random.nextLong(), NodeListener.NONE);
  }
}
