package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Share;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway keeps what it has acknowledged, or gets it again. */
class AcknowledgmentTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementOfAnExitGetsItsCopiesFromAnOriginThatWasOffline(boolean restartsFirst) {
    List<Long> addresses = transferCopies();
    hosts.remove(destination);
    NetworkBuilder update = startUpdate().revokeCertificate(DESTINATION_SITE);
    IntStream.range(20, 120)
        .forEach(number -> update.addGatewayKey(createHolder(1000 + number, 2)));
    Host replacement = enrollGateway(update, DESTINATION_SITE);
    if (restartsFirst) {
      replacement.device.restart();
    }
    connect(replacement.start(), hub);
    runFor(300);

    connect(source, hub);

    assertArrival(replacement, addresses, 5);
  }

  @Test
  void nextNearestGatewayGetsTheCopiesOfAnExitThatIsRevokedWhileTheOriginIsStopped() {
    Host neighbor = addGateway(4, STORAGE_BYTES);
    connect(neighbor, hub);
    List<Long> addresses = transferCopies();

    source.gateway.close();
    source.device.restart();
    source.device.node.updateNetwork(startUpdate().revokeCertificate(DESTINATION_SITE).build());
    connect(source.start(), hub);
    connect(neighbor, hub);

    assertArrival(neighbor, addresses, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossIsAnnouncedAgainIfTheHubDropsOrLosesTheAnnouncement(boolean dropped) throws IOException {
    List<Long> addresses = transferCopies();
    hosts.remove(destination);
    destination = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    hub.queues.setLimitBytes(dropped ? 0 : Long.MAX_VALUE);
    connect(destination, hub);
    runFor(5);
    for (String name : hub.queues.listFiles()) {
      hub.queues.delete(name);
    }

    connect(source, hub);

    assertArrival(destination, addresses, dropped ? 5 : 600);
  }

  @Test
  void gatewayThatLosesItsDiskGetsTheCopiesOfTheOtherOneInItsZone() {
    Host sibling = enrollGateway(startUpdate(), DESTINATION_SITE);
    connect(sibling, hub);
    connect(destination, hub);
    runFor(1);
    List<Long> addresses = depositCopies(sibling, 20, DESTINATION_SITE);
    assertArrival(destination, addresses, 1);
    runFor(1);

    hosts.remove(destination.start());
    destination = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    connect(destination, hub);

    assertArrival(destination, addresses, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullExitEvictsNoArrivalAfterACrash(boolean powerLoss) {
    destination = addGateway(DESTINATION_SITE, 600_000);
    depositCopies(source, 6000, DESTINATION_SITE);
    connectBoth();
    runFor(10);
    Set<Long> arrivals = destination.listAddresses();

    if (powerLoss) {
      destination.device.restartAfterPowerLoss();
    } else {
      destination.device.restartAfterProcessKill();
    }
    connect(destination.start(), hub);
    runFor(600);

    assertThat(destination.device.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isZero();
    TestDevice resident = network.addPhone(DESTINATION_SITE);
    network.meet(destination.device, resident);
    assertThat(destination.listAddresses().containsAll(arrivals)).isTrue();
    assertThat(resident.getCounts().keySet()).containsAnyElementsOf(arrivals);
  }

  @Test
  void urgentCopyKeepsItsMarkAcrossPowerLossesAtBothGateways() {
    network
        .createPeer(SOURCE_SITE, SOURCE_SITE)
        .sendCopies(createEnvelopes(1, DESTINATION_SITE), new Share(1, false, true))
        .visit(source.device);
    runFor(1);
    source.device.restartAfterPowerLoss();
    source.start();
    connectBoth();
    runFor(1);

    destination.device.restartAfterPowerLoss();

    CopyIndex copies = destination.start().gateway.node.copies().getCopies(Label.LOCAL);
    assertThat(copies.getUrgentBytes()).isPositive();
  }

  @Test
  void exitFromAnOldImageGetsTheCopiesWhoseAcknowledgmentsTheOriginSavedLast() {
    connectBoth();
    runFor(1);
    TestDevice image = new TestDevice(destination.device, 7);
    source.gateway.close();
    List<Long> addresses = transferCopies();
    // The origin saves its copies' flags, and is killed before its next periodic save.
    source.device.restart();

    hosts.remove(destination);
    destination = new Host(image, DESTINATION_SITE);
    source.start();
    connectBoth();

    assertArrival(destination, addresses, 5);
  }

  @Test
  void privateTravelErasesAllButTheCopiesInCustody() {
    source.device.node.setPrivateTravel(true);
    List<Long> addresses = depositCopies(source, 20, DESTINATION_SITE);
    depositCopies(source, 20, SOURCE_SITE);

    source.device.moveTo(1);

    assertThat(source.listAddresses()).containsExactlyInAnyOrderElementsOf(addresses);
    connectBoth();
    assertArrival(destination, addresses, 1);
  }

  @Test
  void countedCopyInCustodySurvivesAPowerLossAfterItsDemotion() {
    List<byte[]> envelopes = createEnvelopes(1, DESTINATION_SITE);
    List<Long> addresses = TestNetwork.getAddresses(envelopes);
    source.gateway.node.copies().addAuthored(envelopes.get(0), 1);
    source.gateway.node.committer().commit();

    source.gateway.node.copies().demote(Label.PRIVATE, addresses.get(0), RemovalReason.EVICTED);
    source.gateway.node.committer().commit();
    source.device.restartAfterPowerLoss();

    assertThat(source.listAddresses()).containsAll(addresses);
  }

  private Host enrollGateway(NetworkBuilder update, int site) {
    NetworkFile file = update.addGatewayKey(createHolder(50, site)).build();
    return addGateway(
        site,
        STORAGE_BYTES,
        TestEnrollment.createAuthority(file).issueCode(createHolder(50, site)));
  }

  /** Leaves every gateway disconnected. */
  private List<Long> transferCopies() {
    List<Long> addresses = depositCopies(source, 20, DESTINATION_SITE);
    connectBoth();
    assertArrival(destination, addresses, 5);
    runFor(1);
    assertThat(source.getGauge("gateway_pending_copies")).isZero();
    disconnectAll();
    return addresses;
  }
}
