package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.carry.Share;
import org.driftpost.core.gateway.GatewayConnection.Failure;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that can cross does not wait for others, or for a timer. */
class GatewayStallTest extends GatewayFixture {
  private static final long SMALL_STORAGE_BYTES = 600_000;

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "restart", "fullQueue"})
  void urgentCopyOvertakesTheBacklogAtTheHub(String event) {
    hub.queueBytes = event.equals("fullQueue") ? 500_000 : hub.queueBytes;
    depositCopies(source, 2000, DESTINATION_SITE);
    connect(source, hub.start());
    runFor(600);
    List<Long> urgent = depositUrgentCopy();
    runFor(1);
    if (event.equals("restart")) {
      hub.start();
    }

    connect(destination, hub).bytesPerSecond = 300;

    assertArrival(destination, urgent, 5);
  }

  @Test
  void urgentCopyPassesAFullExit() {
    fillDestination();

    assertArrival(destination, depositUrgentCopy(), 1);
  }

  @Test
  void messageForTheInboxOfAFullExitPassesTheRefusedCopies() {
    fillDestination();

    source.device.send("destination", "hello");
    runFor(1);

    assertThat(destination.device.receiveTexts()).containsExactly("hello");
  }

  @Test
  void messagesForTheExitItselfDoNotFillIt() {
    addSmallDestination();
    connectBoth();
    List<String> texts = new ArrayList<>();

    for (int batch = 0; batch < 50; batch++) {
      for (int i = 0; i < 20; i++) {
        source.device.send(
            "destination",
            batch + ":" + i + " " + Long.toHexString(network.random.nextLong()).repeat(10));
      }
      runFor(1);
      texts.addAll(destination.device.receiveTexts());
    }

    assertThat(texts).hasSize(1000);
    assertThat(source.getGauge("gateway_pending_copies")).isZero();
    assertArrival(destination, depositCopies(source, 200, DESTINATION_SITE), 2);
  }

  @Test
  void returningGatewayGetsThePacketsOfOneThatWasEnrolledMeanwhile() {
    NetworkBuilder update = startUpdate().addGatewayKey(createHolder(50, 3));
    IntStream.range(1000, 1200).forEach(number -> update.addGatewayKey(createHolder(number, 2)));
    Host added =
        addGateway(
            3,
            STORAGE_BYTES,
            TestEnrollment.createAuthority(update.build()).issueCode(createHolder(50, 3)));
    List<Long> addresses = depositCopies(added, 20, DESTINATION_SITE);
    Stream stream = connect(added, hub);
    runFor(60);
    stream.close();

    connect(destination, hub);

    assertArrival(destination, addresses, 1);
  }

  @Test
  void gatewayThatReturnsToAHubWithAFullDiskGetsItsCopiesAtOnce() {
    connectBoth();
    runFor(5);
    disconnectAll();
    hub.queues.setLimitBytes(0);
    connect(source, hub);
    List<Long> addresses = depositCopies(source, 100, DESTINATION_SITE);
    runFor(HOUR_SECONDS);

    connect(destination, hub);

    assertArrival(destination, addresses, 2);
  }

  @Test
  void deadExitIsBypassedThoughItsEarlierPacketsArriveLate() {
    Host neighbor = addGateway(4, STORAGE_BYTES);
    depositCopies(destination, 200, SOURCE_SITE);
    connect(destination, hub);
    runFor(1);
    disconnectAll();
    List<Long> addresses = depositCopies(source, 3, DESTINATION_SITE);

    connect(neighbor, hub);
    connect(source, hub).bytesPerSecond = 5000;

    assertArrival(neighbor, addresses, 7 * HOUR_SECONDS);
  }

  @Test
  void deadExitIsBypassedThoughTheOriginRestartsEveryTwoHours() {
    Host neighbor = addGateway(4, STORAGE_BYTES);
    connect(neighbor, hub);
    List<Long> addresses = depositCopies(source, 3, DESTINATION_SITE);

    for (int restart = 0; restart < 4; restart++) {
      assertThat(neighbor.listAddresses()).isEmpty();
      source.device.restartAfterProcessKill();
      connect(source.start(), hub);
      runFor(2 * HOUR_SECONDS);
    }

    assertThat(neighbor.listAddresses()).containsAll(addresses);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesThatAreAboutToExpireGoLastOnlyInABacklogAboveTheDailyCap(boolean aboveCap) {
    source.settings = new Gateway.Settings(null, new byte[32], aboveCap ? 100_000 : 1_000_000);
    List<Long> late = depositCopies(source.start(), 200, DESTINATION_SITE);
    network.clock.advanceSeconds(66 * HOUR_SECONDS);
    depositCopies(source, 2000, DESTINATION_SITE);

    connectBoth().maxByteCount = 15_000;
    runFor(5);

    assertThat(destination.listAddresses())
        .isNotEmpty()
        .allMatch(address -> late.contains(address) != aboveCap);
  }

  @Test
  void hubWithAFullDiskObeysAndPassesARevocation() {
    Host other = addGateway(2, STORAGE_BYTES);
    connect(other, hub);
    connectBoth();
    runFor(1);
    hub.device.storage.setLimitBytes(0);

    other.device.node.updateNetwork(startUpdate().revokeCertificate(SOURCE_SITE).build());
    runFor(5);

    assertThat(destination.device.node.getNetwork().getSerialNumber()).isEqualTo(2);
    Stream stream = connect(source, hub);
    runFor(1);
    assertThat(stream.ends.get(0).getFailure()).isEqualTo(Failure.REFUSED);
    hub.device.storage.setLimitBytes(Long.MAX_VALUE);
    runFor(61);
    assertThat(hub.device.node.getNetwork().getSerialNumber()).isEqualTo(2);
  }

  private void addSmallDestination() {
    destination = addGateway(DESTINATION_SITE, SMALL_STORAGE_BYTES);
    network.connect(source.device, "source", destination.device, "destination");
  }

  private void fillDestination() {
    addSmallDestination();
    depositCopies(source, 6000, DESTINATION_SITE);
    connectBoth();
    runFor(HOUR_SECONDS);
    assertThat(source.getGauge("gateway_pending_copies")).isPositive();
  }

  private List<Long> depositUrgentCopy() {
    List<byte[]> envelopes = createEnvelopes(1, DESTINATION_SITE);
    network
        .createPeer(SOURCE_SITE, SOURCE_SITE)
        .ignoreOffers()
        .sendCopies(envelopes, new Share(1, false, true))
        .visit(source.device);
    return TestNetwork.getAddresses(envelopes);
  }
}
