package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.carry.Share;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A source, a hub and a destination, each the gateway of its zone. A fourth gateway is off. */
class GatewayCustodyTest {
  private static final int SOURCE_SITE = 0;
  private static final int HUB_SITE = 1;
  private static final int DESTINATION_SITE = 2;
  private static final int OFFLINE_SITE = 3;
  private static final long STORAGE_BYTES = 8_000_000;
  private static final long SMALL_STORAGE_BYTES = 600_000;
  private static final LinkProperties LINK = new LinkProperties(LinkKind.GATEWAY, 4096, 125_000);

  private final TestNetwork network = new TestNetwork(createFile(), 1);
  private final KeyAuthority authority = TestEnrollment.createAuthority(network.file);
  private int holderCount;
  private TestDevice source = addGateway(SOURCE_SITE, STORAGE_BYTES);
  private final TestDevice hub = addGateway(HUB_SITE, STORAGE_BYTES);
  private final TestDevice destination = addGateway(DESTINATION_SITE, STORAGE_BYTES);

  @Test
  void hubWithALargeStoreForwardsANewCopyAfterManyRoundsOfOtherLinks() {
    depositCopies(hub, 30_000, HUB_SITE);
    runLink(hub, destination);
    List<Long> addresses = depositCopies(source, 100, DESTINATION_SITE);
    for (int round = 0; round < 24; round++) {
      runLink(source, hub);
    }

    runLink(hub, destination);

    assertThat(destination.getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void backlogCrossesAfterVisitorsHaveTakenItsWeightAndReachesThePhonesThere() {
    List<Long> addresses = depositCopies(source, 200, DESTINATION_SITE);
    for (int visit = 0; visit < 16; visit++) {
      network.meet(source, network.addPhone(SOURCE_SITE));
    }
    depositCopies(source, 1500, DESTINATION_SITE);
    TestDevice resident = network.addPhone(DESTINATION_SITE);

    runLink(source, destination);
    network.meet(destination, resident);

    assertThat(resident.getCounts().keySet()).containsAll(addresses);
  }

  @Test
  void backlogCrossesByDeadlineAfterTheUrgentCopies() {
    List<Long> oldAddresses = depositCopies(source, 400, DESTINATION_SITE);
    network.clock.advanceSeconds(5 * 3600);
    List<byte[]> newEnvelopes = createEnvelopes(2000, DESTINATION_SITE);
    List<byte[]> urgentEnvelopes = createEnvelopes(3, DESTINATION_SITE);
    network
        .createPeer(SOURCE_SITE, SOURCE_SITE)
        .sendCopies(newEnvelopes, 4)
        .sendCopies(urgentEnvelopes, new Share(1, false, true))
        .visit(source);

    TestLink link = new TestLink(source, destination, LINK);
    while (destination.getCounts().size() < 403 && link.step()) {}

    assertThat(destination.getCounts().keySet())
        .hasSizeLessThan(500)
        .containsAll(oldAddresses)
        .containsAll(TestNetwork.getAddresses(urgentEnvelopes));
  }

  @Test
  void hubThatLosesItsDiskGetsOnlyTheUnacknowledgedCopiesAgain() {
    TestDevice emptyHub = new TestDevice(hub, 7);
    runLink(hub, destination);
    List<Long> acknowledged = depositCopies(source, 50, DESTINATION_SITE);
    runLink(source, hub);
    runLink(hub, destination);
    List<Long> pending = depositCopies(source, 50, DESTINATION_SITE);
    runLink(source, hub);
    source.restart();

    runLink(emptyHub, destination);
    runLink(source, emptyHub);
    runLink(emptyHub, destination);

    assertThat(emptyHub.getCounts()).containsOnlyKeys(pending);
    assertThat(destination.getCounts().keySet()).containsAll(acknowledged).containsAll(pending);
  }

  @Test
  void runningGatewayRefillsAHubThatHasLostItsDisk() {
    TestDevice emptyHub = new TestDevice(hub, 7);
    runLink(hub, destination);
    List<Long> addresses = depositCopies(source, 50, DESTINATION_SITE);
    runLink(source, hub);

    runLink(emptyHub, destination);
    runLink(source, emptyHub);
    runLink(emptyHub, destination);

    assertThat(destination.getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void secondHubTakesOverTheCopiesOfOneThatHasFailed() {
    TestDevice secondHub = addGateway(HUB_SITE, STORAGE_BYTES);
    runLink(hub, destination);
    List<Long> addresses = depositCopies(source, 50, DESTINATION_SITE);
    runLink(source, hub);
    network.clock.advanceSeconds(60);

    runLink(secondHub, destination);
    runLink(source, secondHub);
    runLink(secondHub, destination);

    assertThat(destination.getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void acknowledgedCopySurvivesAPowerLossAtTheDestination() {
    List<Long> addresses = depositCopies(source, 50, DESTINATION_SITE);
    new TestLink(source, destination, LINK).runFor(10, true);

    destination.restartAfterPowerLoss();

    assertThat(destination.getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void everyGatewayOfTheDestinationZoneGetsTheCopy() {
    TestDevice secondDestination = addGateway(DESTINATION_SITE, STORAGE_BYTES);
    List<Long> addresses = depositCopies(hub, 50, DESTINATION_SITE);

    runLink(hub, destination);
    runLink(hub, secondDestination);

    assertThat(destination.getCounts()).containsOnlyKeys(addresses);
    assertThat(secondDestination.getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void redialDoesNotRepeatTheOffersOfCopiesThatWaitAtAHub() {
    runLink(hub, destination);
    depositCopies(source, 2000, DESTINATION_SITE);
    runLink(source, hub);
    long offerBytes = source.node.getCounters().get(Counter.OFFER_BYTES);

    runLink(source, hub);

    assertThat(offerBytes).isGreaterThan(2000 * Long.BYTES);
    assertThat(source.node.getCounters().get(Counter.OFFER_BYTES)).isEqualTo(offerBytes);
  }

  @Test
  void vaccineReturnsThroughAHubInPlaceOfTheAcknowledgment() {
    List<byte[]> envelopes = createEnvelopes(5, DESTINATION_SITE);
    network
        .createPeer(DESTINATION_SITE, DESTINATION_SITE)
        .sendCopies(envelopes, 1)
        .sendVaccines(envelopes)
        .visit(destination);
    network.createPeer(SOURCE_SITE, SOURCE_SITE).sendCopies(envelopes, 1).visit(source);
    runLink(hub, destination);

    runLink(source, hub);
    runLink(hub, destination);
    runLink(source, hub);

    assertThat(source.getCounts()).isEmpty();
  }

  @Test
  void fullGatewayEvictsNoCopyInItsCustody() {
    source = addGateway(SOURCE_SITE, SMALL_STORAGE_BYTES);
    List<byte[]> envelopes = createEnvelopes(500, DESTINATION_SITE);
    network.createPeer(SOURCE_SITE, SOURCE_SITE).sendCopies(envelopes, 0.001f).visit(source);
    depositCopies(source, 10_000, SOURCE_SITE);

    runLink(source, destination);

    assertThat(source.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isPositive();
    assertThat(destination.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @Test
  void queueOfAGatewayThatIsOffLeavesSpaceForOtherQueuesAndForThisZone() {
    source = addGateway(SOURCE_SITE, SMALL_STORAGE_BYTES);
    List<Long> offlineAddresses = depositCopies(source, 10_000, OFFLINE_SITE);
    List<Long> outbound = depositCopies(source, 200, DESTINATION_SITE);
    List<Long> inbound = depositCopies(destination, 200, SOURCE_SITE);

    runLink(source, destination);

    assertThat(destination.getCounts().keySet()).containsAll(outbound);
    assertThat(source.getCounts().keySet())
        .containsAll(inbound)
        .containsAll(offlineAddresses.subList(0, 1000))
        .hasSizeLessThan(offlineAddresses.size());
  }

  @Test
  void backlogLargerThanTheHubCrossesInParts() {
    TestDevice smallHub = addGateway(HUB_SITE, SMALL_STORAGE_BYTES);
    runLink(smallHub, destination);
    List<Long> addresses = depositCopies(source, 6000, DESTINATION_SITE);

    for (int hour = 0; hour < 6; hour++) {
      runLink(source, smallHub);
      runLink(smallHub, destination);
      network.clock.advanceSeconds(3600);
    }

    assertThat(destination.getCounts().keySet()).hasSameSizeAs(addresses);
  }

  private static NetworkFile createFile() {
    NetworkBuilder builder = TestNetwork.createBuilder(OFFLINE_SITE + 1);
    IntStream.rangeClosed(0, OFFLINE_SITE).forEach(builder::addGateway);
    return builder.build();
  }

  private TestDevice addGateway(int site, long storageBytes) {
    TestDevice gateway = network.addDevice(Role.PHONE, site, storageBytes, NodeListener.NONE);
    gateway.node.enroll(authority.issueCourierCode(++holderCount, network.getZone(site)));
    gateway.moveTo(site);
    return gateway;
  }

  private List<byte[]> createEnvelopes(int count, int destinationSite) {
    return network.createEnvelopes(count, 6, network.getZone(destinationSite));
  }

  private List<Long> depositCopies(TestDevice gateway, int count, int destinationSite) {
    int site = gateway == source ? SOURCE_SITE : gateway == hub ? HUB_SITE : DESTINATION_SITE;
    List<byte[]> envelopes = createEnvelopes(count, destinationSite);
    network.createPeer(site, site).ignoreOffers().sendCopies(envelopes, 1).visit(gateway);
    return TestNetwork.getAddresses(envelopes);
  }

  private static void runLink(TestDevice first, TestDevice second) {
    new TestLink(first, second, LINK).runAndClose(Integer.MAX_VALUE);
  }
}
