package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.driftpost.core.carry.Share;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Counter;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Which copies cross, in which order, and that none is lost at either gateway. */
class CustodyTest extends GatewayFixture {
  private static final long SMALL_STORAGE_BYTES = 600_000;

  @Test
  void gatewaysCarryAMessageAndItsReceiptBetweenFarZones() {
    TestDevice sender = network.addPhone(SOURCE_SITE);
    TestDevice recipient = network.addPhone(DESTINATION_SITE);
    network.connect(sender, "sender", recipient, "recipient");
    connectBoth();
    long id = sender.send("recipient", "hello");

    network.meet(sender, source.device);
    runFor(1);
    network.meet(destination.device, recipient);
    assertThat(recipient.receiveTexts()).containsExactly("hello");

    for (int round = 0; round < 8; round++) {
      runFor(3 * HOUR_SECONDS);
      network.meet(recipient, destination.device);
      runFor(1);
      network.meet(source.device, sender);
    }
    assertThat(sender.node.getMessenger().findSentMessage(id).state())
        .isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void messageBetweenTheGatewaysThemselvesIsDelivered() {
    network.connect(source.device, "source", destination.device, "destination");
    connectBoth();
    source.device.send("destination", "hello");

    runFor(1);

    assertThat(destination.device.receiveTexts()).containsExactly("hello");
  }

  @Test
  void eachCopyGoesOnlyToTheGatewayNearestToItsZone() {
    Host middle = addGateway(2, STORAGE_BYTES);
    connectBoth();
    connect(middle, hub);
    depositCopies(source, 5, SOURCE_SITE);
    depositCopies(source, 5, 1);
    List<Long> middleAddresses = depositCopies(source, 5, 2);
    List<Long> farAddresses = depositCopies(source, 5, DESTINATION_SITE);

    runFor(1);

    assertThat(middle.listAddresses()).containsExactlyInAnyOrderElementsOf(middleAddresses);
    assertThat(destination.listAddresses()).containsExactlyInAnyOrderElementsOf(farAddresses);
    assertThat(hub.listAddresses()).isEmpty();
    assertThat(source.getGauge("gateway_pending_copies")).isZero();
  }

  @Test
  void gatewayWithALargeStoreSendsEveryNewCopy() {
    depositCopies(source, 30_000, SOURCE_SITE);
    connectBoth();
    runFor(HOUR_SECONDS);

    assertArrival(destination, depositCopies(source, 100, DESTINATION_SITE), 1);
  }

  @Test
  void backlogCrossesAfterVisitorsHaveTakenItsWeightAndReachesThePhonesThere() {
    List<Long> addresses = depositCopies(source, 200, DESTINATION_SITE);
    for (int visit = 0; visit < 16; visit++) {
      network.meet(source.device, network.addPhone(SOURCE_SITE));
    }
    depositCopies(source, 1500, DESTINATION_SITE);
    TestDevice resident = network.addPhone(DESTINATION_SITE);

    connectBoth();
    runFor(5);
    network.meet(destination.device, resident);

    assertThat(resident.getCounts().keySet()).containsAll(addresses);
  }

  @Test
  void backlogCrossesByDeadlineAfterTheUrgentCopies() {
    List<Long> addresses = new ArrayList<>(depositCopies(source, 400, DESTINATION_SITE));
    network.clock.advanceSeconds(5 * HOUR_SECONDS);
    List<byte[]> urgentEnvelopes = createEnvelopes(3, DESTINATION_SITE);
    network
        .createPeer(SOURCE_SITE, SOURCE_SITE)
        .sendCopies(createEnvelopes(2000, 2), 4)
        .sendCopies(createEnvelopes(2000, DESTINATION_SITE), 4)
        .sendCopies(urgentEnvelopes, new Share(1, false, true))
        .visit(source.device);
    addresses.addAll(TestNetwork.getAddresses(urgentEnvelopes));
    Stream stream = connectBoth();
    stream.bytesPerSecond = 10_000;

    assertArrival(destination, addresses, 60);

    assertThat(destination.listAddresses()).hasSizeLessThan(450);
    assertThat(stream.byteCount).isLessThan(600L * urgentEnvelopes.get(0).length);
  }

  @Test
  void acknowledgedCopySurvivesAPowerLossAtTheDestination() {
    List<Long> addresses = depositCopies(source, 50, DESTINATION_SITE);
    connectBoth();
    runFor(1);

    destination.device.restartAfterPowerLoss();

    assertThat(source.getGauge("gateway_pending_copies")).isZero();
    assertThat(destination.listAddresses()).containsExactlyInAnyOrderElementsOf(addresses);
  }

  @Test
  void destinationWithAnEmptyDiskGetsTheAcknowledgedCopiesAgain() {
    List<Long> addresses = depositCopies(source, 50, DESTINATION_SITE);
    connectBoth();
    runFor(1);
    destination.start();
    hosts.remove(destination);

    destination = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    connect(destination, hub);

    assertArrival(destination, addresses, 1);
  }

  @Test
  void peerThatKeepsReportingAnEmptyDiskGetsItsBacklogOnlyAFewTimesAnHour() {
    List<byte[]> envelopes = createEnvelopes(200, DESTINATION_SITE);
    depositCopies(source, envelopes);
    Stream stream = connect(source, hub);

    for (int restart = 0; restart < 10; restart++) {
      hosts.remove(destination.start());
      destination = addGateway(DESTINATION_SITE, STORAGE_BYTES);
      connect(destination, hub);
      runFor(60);
    }

    assertThat(stream.dialerBytes.size()).isLessThan(7 * 200 * envelopes.get(0).length);
    assertArrival(destination, TestNetwork.getAddresses(envelopes), HOUR_SECONDS);
  }

  @Test
  void newGatewaysWithBacklogsForEachOtherSendEachCopyOnce() {
    List<byte[]> envelopes = createEnvelopes(2000, DESTINATION_SITE);
    depositCopies(source, envelopes);
    depositCopies(destination, 2000, SOURCE_SITE);

    Stream stream = connectBoth();
    runFor(60);

    assertThat(stream.dialerBytes.size()).isLessThan(2600 * envelopes.get(0).length);
  }

  @Test
  void restartOfEitherGatewayRepeatsNoAcknowledgedCopy() {
    depositCopies(source, 500, DESTINATION_SITE);
    connectBoth();
    runFor(1);
    for (Host host : List.of(source, destination)) {
      host.device.restart();
      host.start();
    }

    Stream stream = connectBoth();
    runFor(60);

    assertThat(stream.byteCount).isLessThan(2000);
  }

  @Test
  void copiesOfAnOpenVisitSurviveAPowerLossAtTheSource() {
    TestDevice visitor = network.addPhone(SOURCE_SITE);
    List<byte[]> envelopes = createEnvelopes(50, DESTINATION_SITE);
    network.createPeer(SOURCE_SITE, SOURCE_SITE).sendCopies(envelopes, 4).visit(visitor);
    new TestLink(visitor, source.device, TestLink.WIFI).runFor(10, true);

    source.device.restartAfterPowerLoss();
    source.start();
    network.clock.advanceSeconds(24 * HOUR_SECONDS);
    connectBoth();

    assertArrival(destination, TestNetwork.getAddresses(envelopes), 1);
  }

  @Test
  void cacheCopiesCrossAfterACrashHasLostTheirLabels() throws IOException {
    List<Long> addresses = depositCopies(source, 200, DESTINATION_SITE);
    for (String name : source.device.storage.listFiles()) {
      if (name.startsWith(SharedStorage.CACHE_PREFIX + "state")) {
        source.device.storage.delete(name);
      }
    }

    source.device.restartAfterProcessKill();
    source.start();
    connectBoth();

    assertArrival(destination, addresses, 1);
  }

  @Test
  void travellingGatewayServesItsHomeZoneEvenWithoutAFix() {
    List<Long> outbound = depositCopies(source, 5, DESTINATION_SITE);
    source.device.setFix(1);
    source.device.node.setMoving(true);
    network.clock.advanceSeconds(HOUR_SECONDS);
    List<Long> inbound = depositCopies(destination, 5, SOURCE_SITE);

    connectBoth();

    assertArrival(destination, outbound, 1);
    assertArrival(source, inbound, 1);
  }

  @Test
  void vaccineReturnsInPlaceOfTheAcknowledgment() {
    List<byte[]> envelopes = createEnvelopes(5, DESTINATION_SITE);
    network
        .createPeer(DESTINATION_SITE, DESTINATION_SITE)
        .sendCopies(envelopes, 1)
        .sendVaccines(envelopes)
        .visit(destination.device);
    depositCopies(source, envelopes);

    connectBoth();
    runFor(1);

    assertThat(source.listAddresses()).isEmpty();
  }

  @Test
  void everyGatewayOfTheExitGetsTheCopyThoughOneIsOffAtFirst() {
    NetworkFile update = startUpdate().addGatewayKey(createHolder(50, DESTINATION_SITE)).build();
    EnrollmentCode code =
        TestEnrollment.createAuthority(update).issueCode(createHolder(50, DESTINATION_SITE));
    Host sibling = addGateway(DESTINATION_SITE, STORAGE_BYTES, code);
    hub.device.node.updateNetwork(update);
    connectBoth();
    runFor(1);
    List<Long> addresses = new ArrayList<>(depositCopies(source, 50, DESTINATION_SITE));
    addresses.addAll(depositCopies(destination, 50, DESTINATION_SITE));
    assertArrival(destination, addresses, 1);

    connect(sibling, hub);

    assertArrival(sibling, addresses, 1);
  }

  @Test
  void copiesForAGatewayThatStaysOffAlsoGoToTheNextNearest() {
    Host neighbor = addGateway(4, STORAGE_BYTES);
    connect(source, hub);
    connect(neighbor, hub);
    List<Long> addresses = new ArrayList<>(depositCopies(source, 5, DESTINATION_SITE));
    runFor(5 * HOUR_SECONDS);
    assertThat(neighbor.listAddresses()).isEmpty();

    assertArrival(neighbor, addresses, 2 * HOUR_SECONDS);
    addresses.addAll(depositCopies(source, 5, DESTINATION_SITE));
    assertArrival(neighbor, addresses, 1);

    connect(destination, hub);
    assertArrival(destination, addresses, 1);
    runFor(1);
    assertArrival(destination, depositCopies(source, 5, DESTINATION_SITE), 1);
    assertThat(neighbor.listAddresses()).hasSameSizeAs(addresses);
  }

  @Test
  void gatewayThatWasOfflineForADayTakesNoPeerForOff() {
    Host neighbor = addGateway(4, STORAGE_BYTES);
    connect(neighbor, hub);
    Stream stream = connect(source, hub);
    depositCopies(source, 100, DESTINATION_SITE);
    runFor(1);
    stream.close();
    connect(destination, hub);
    runFor(24 * HOUR_SECONDS);

    stream = connect(source, hub);
    runFor(60);

    assertThat(neighbor.listAddresses()).isEmpty();
    assertThat(stream.dialerBytes.size()).isLessThan(1000);
    assertThat(source.getGauge("gateway_pending_copies")).isZero();
  }

  @Test
  void fullGatewayEvictsNoCopyInItsCustody() {
    source = addGateway(SOURCE_SITE, SMALL_STORAGE_BYTES);
    List<byte[]> envelopes = createEnvelopes(500, DESTINATION_SITE);
    network.createPeer(SOURCE_SITE, SOURCE_SITE).sendCopies(envelopes, 0.001f).visit(source.device);
    depositCopies(source, 10_000, SOURCE_SITE);

    connectBoth();

    assertThat(source.device.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isPositive();
    assertArrival(destination, TestNetwork.getAddresses(envelopes), 1);
  }

  @Test
  void queueOfAGatewayThatIsOffLeavesSpaceForOtherQueuesAndForThisZone() {
    source = addGateway(SOURCE_SITE, SMALL_STORAGE_BYTES);
    List<Long> offlineAddresses = depositCopies(source, 10_000, 2);
    List<Long> outbound = depositCopies(source, 200, DESTINATION_SITE);
    List<Long> inbound = depositCopies(destination, 200, SOURCE_SITE);

    connectBoth();

    assertArrival(destination, outbound, 5);
    assertArrival(source, inbound, 5);
    assertThat(source.listAddresses())
        .containsAll(offlineAddresses.subList(0, 1000))
        .hasSizeLessThan(offlineAddresses.size());
  }

  @Test
  void burstLargerThanTheDestinationWaitsUntilPhonesHaveTakenItsFirstPart() {
    destination = addGateway(DESTINATION_SITE, SMALL_STORAGE_BYTES);
    List<Long> addresses = depositCopies(source, 6000, DESTINATION_SITE);
    connectBoth();
    Set<Long> carried = new HashSet<>();

    for (int visit = 0; visit < 40 && carried.size() < addresses.size(); visit++) {
      runFor(600);
      TestDevice visitor = network.addPhone(DESTINATION_SITE);
      network.meet(destination.device, visitor);
      carried.addAll(visitor.getCounts().keySet());
    }

    assertThat(carried).hasSameSizeAs(addresses);
  }

  @Test
  void fullDestinationCostsItsSenderLittleAndStillTakesAnotherGatewaysCopies() {
    destination = addGateway(DESTINATION_SITE, SMALL_STORAGE_BYTES);
    depositCopies(source, 6000, DESTINATION_SITE);
    Stream stream = connectBoth();
    runFor(HOUR_SECONDS);
    long byteCount = stream.byteCount;
    runFor(HOUR_SECONDS);
    assertThat(stream.byteCount - byteCount).isLessThan(10_000);
    assertThat(source.getGauge("gateway_pending_copies")).isPositive();

    Host other = addGateway(2, STORAGE_BYTES);
    connect(other, hub);

    assertArrival(destination, depositCopies(other, 200, DESTINATION_SITE), 1);
  }

  @Test
  void copyThatTheDestinationRejectsBlocksNoOtherAndIsRepeatedAfterAnHour() {
    byte[] envelope = createEnvelopes(1, DESTINATION_SITE).get(0);
    List<byte[]> colliding = new ArrayList<>();
    for (int i = 1; i <= 2000; i++) {
      long expirySeconds = network.clock.getWallMillis() / 1000 + HOUR_SECONDS;
      colliding.add(
          Envelope.create(
              0, Envelope.getAddress(envelope, 0) ^ i, expirySeconds, DESTINATION_SITE));
    }
    depositCopies(destination, colliding);
    List<Long> rejected = depositCopies(source, List.of(envelope));
    connectBoth();
    assertArrival(destination, depositCopies(source, 100, DESTINATION_SITE), 1);
    assertThat(destination.listAddresses()).doesNotContainAnyElementsOf(rejected);

    assertArrival(destination, rejected, 4 * HOUR_SECONDS);
  }

  @Test
  void encounterBetweenGatewaysOfTwoZonesIsATunnel() {
    depositCopies(source, 5, DESTINATION_SITE);

    network.meet(source.device, destination.device);

    assertThat(destination.listAddresses()).isEmpty();
  }
}
