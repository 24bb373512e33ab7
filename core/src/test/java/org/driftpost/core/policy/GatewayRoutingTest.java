package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two gateways at the ends of a row of eight zones, between which nobody travels. */
class GatewayRoutingTest {
  private static final int FAR_SITE = 7;
  private static final LinkProperties REMOTE =
      new LinkProperties(LinkKind.GATEWAY, 1200, 250_000, 1);

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createBuilder(8).addGateway(0).addGateway(FAR_SITE).build(), 1);
  private final TestDevice sender = network.addPhone(0);
  private final TestDevice recipient = network.addPhone(FAR_SITE);
  private final TestDevice nearGateway = addGateway(0);
  private final TestDevice farGateway = addGateway(FAR_SITE);

  @Test
  void gatewaysCarryAMessageAndItsReceiptBetweenFarZones() {
    network.connect(sender, "sender", recipient, "recipient");
    linkGateways(REMOTE);
    long id = sender.send("recipient", "hello");

    network.meet(sender, nearGateway);
    linkGateways(REMOTE);
    network.meet(farGateway, recipient);
    assertThat(recipient.receiveTexts()).containsExactly("hello");

    for (int round = 0; round < 8; round++) {
      network.clock.advanceSeconds(3 * 3600);
      network.meet(recipient, farGateway);
      linkGateways(REMOTE);
      network.meet(nearGateway, sender);
    }
    assertThat(sender.node.getMessenger().findSentMessage(id).state())
        .isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void messageWrittenOnAGatewayCrossesItsLink() {
    network.connect(nearGateway, "gateway", recipient, "recipient");
    network.meet(sender, nearGateway);
    nearGateway.send("recipient", "hello");

    linkGateways(REMOTE);
    network.meet(farGateway, recipient);

    assertThat(recipient.receiveTexts()).containsExactly("hello");
  }

  @Test
  void copiesOfAnEarlierStayCrossAGatewayLink() {
    List<byte[]> envelopes = network.createEnvelopes(5, 6, network.getZone(FAR_SITE));
    nearGateway.moveTo(1);
    network.createPeer(1, 1).sendCopies(envelopes, 1).visit(nearGateway);
    nearGateway.moveTo(0);

    linkGateways(REMOTE);

    assertThat(farGateway.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageOutlastsAKillOfAGatewayWhoseLinkIsDown(boolean duringTheDeposit) {
    network.connect(sender, "sender", recipient, "recipient");
    linkGateways(REMOTE);
    sender.send("recipient", "hello");
    TestLink deposit = new TestLink(sender, nearGateway, TestLink.WIFI).runFor(10, true);
    if (!duringTheDeposit) {
      deposit.close();
    }

    nearGateway.restartAfterProcessKill();
    network.clock.advanceSeconds(24 * 3600);
    linkGateways(REMOTE);
    network.meet(farGateway, recipient);

    assertThat(recipient.receiveTexts()).containsExactly("hello");
  }

  @Test
  void cacheCopiesCrossAfterACrashHasLostTheirLabels() throws IOException {
    nearGateway.node.setStationary(true);
    List<byte[]> envelopes = network.createEnvelopes(200, 6, network.getZone(FAR_SITE));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(nearGateway);
    for (String name : nearGateway.storage.listFiles()) {
      if (name.startsWith(SharedStorage.CACHE_PREFIX + "state")) {
        nearGateway.storage.delete(name);
      }
    }

    nearGateway.restartAfterProcessKill();
    linkGateways(REMOTE);

    assertThat(farGateway.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @Test
  void gatewayWhoseFixHasLapsedSendsWhatItHolds() {
    nearGateway.setFix(0);
    List<byte[]> envelopes = network.createEnvelopes(5, 6, network.getZone(FAR_SITE));
    nearGateway.node.setMoving(true);
    network.clock.advanceSeconds(3600);
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(nearGateway);

    linkGateways(REMOTE);

    assertThat(farGateway.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @ParameterizedTest
  @CsvSource({"1000000", "2000000", "20000000"})
  void emptyRoundsTakeLittleOfADailyCapAndDelayNoMessage(int capBytes) {
    network.connect(nearGateway, "gateway", recipient, "recipient");
    LinkProperties capped =
        new LinkProperties(LinkKind.GATEWAY, 4096, 125_000, capBytes / 86_400.0 / 125_000);
    TestLink link = new TestLink(nearGateway, farGateway, capped).runFor(60, false);
    nearGateway.send("recipient", "hello");
    link.runFor(10, false);
    assertThat(farGateway.getCounts()).hasSize(1);

    link.runFor(86_400, false);

    assertThat(nearGateway.node.getStatus().encounterCount()).isOne();
    assertThat(countFrameBytes(nearGateway)).isLessThan(capBytes / 5);
  }

  @Test
  void backlogCrossesACappedLinkWithoutWaitingForIdleRounds() {
    List<byte[]> envelopes = network.createEnvelopes(3000, 14, network.getZone(FAR_SITE));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(nearGateway);
    LinkProperties capped = new LinkProperties(LinkKind.GATEWAY, 4096, 125_000, 0.0001);

    new TestLink(nearGateway, farGateway, capped).runFor(60, false);

    assertThat(farGateway.getCounts()).hasSameSizeAs(envelopes);
  }

  @Test
  void copyOutlastsLinksThatBreakWhileItIsInFlight() {
    List<byte[]> envelopes = network.createEnvelopes(1, 6, network.getZone(FAR_SITE));
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(1000, 6, network.getZone(0)), 0.00001f)
        .sendCopies(envelopes, 1)
        .visit(nearGateway);
    for (int attempt = 0; attempt < 16; attempt++) {
      network.clock.advanceSeconds(60);
      Encounter encounter = nearGateway.node.startEncounter(REMOTE);
      TestLink link =
          new TestLink(network.clock, REMOTE, encounter, farGateway.node.startEncounter(REMOTE));
      while (farGateway.getCounts().isEmpty() && link.step()) {}
      // The kill discards the unwritten copy, as the loss of its frame would.
      farGateway.restartAfterProcessKill();
      encounter.close();
    }

    linkGateways(REMOTE);

    assertThat(farGateway.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @Test
  void backlogCrossesLinksThatEachBreakAfter12Kilobytes() {
    assertBacklogCrosses(12_000);
  }

  /** A link that breaks before its first frame of copies is whole carries nothing. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void backlogCrossesLinksThatEachBreakAfter6Kilobytes() {
    assertBacklogCrosses(6_000);
  }

  private void assertBacklogCrosses(int linkBytes) {
    List<byte[]> envelopes = network.createEnvelopes(400, 15, network.getZone(FAR_SITE));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(nearGateway);
    LinkProperties properties = new LinkProperties(LinkKind.GATEWAY, 4096, 125_000);

    for (int attempt = 0; attempt < 120; attempt++) {
      long limitBytes = countFrameBytes(farGateway) + linkBytes - properties.mtuBytes();
      TestLink link = new TestLink(nearGateway, farGateway, properties);
      while (countFrameBytes(farGateway) <= limitBytes && link.step()) {}
      link.close();
      network.clock.advanceSeconds(60);
    }

    assertThat(farGateway.getCounts()).hasSameSizeAs(envelopes);
  }

  @Test
  void hubKeepsMoreGatewayLinksThanOtherEncounters() {
    int linkCount = Node.MAX_ENCOUNTER_COUNT + 2;
    for (int i = 0; i < linkCount; i++) {
      new TestLink(nearGateway, addGateway(FAR_SITE), REMOTE).runFor(1, false);
    }

    assertThat(nearGateway.node.getStatus().encounterCount()).isEqualTo(linkCount);
  }

  @Test
  void gatewayLinkOutlastsOneFrameAt2400BitsPerSecond() {
    Encounter encounter =
        nearGateway.node.startEncounter(new LinkProperties(LinkKind.GATEWAY, 4096, 125_000));

    network.clock.advanceSeconds(2 * 4096 * 8 / 2400);
    encounter.handleTimeout();

    assertThat(encounter.isClosed()).isFalse();
  }

  @Test
  void gatewayLinkCarriesOnlyWhatItBringsNearer() {
    List<byte[]> nearby = network.createEnvelopes(5, 6, network.getZone(1));
    List<byte[]> distant = network.createEnvelopes(5, 6, network.getZone(FAR_SITE - 1));
    network.createPeer(0, 0).sendCopies(nearby, 1).sendCopies(distant, 1).visit(nearGateway);

    linkGateways(REMOTE);

    assertThat(farGateway.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(distant));
  }

  @Test
  void linkThatTheHostHasNotAuthenticatedIsATunnel() {
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(5, 6, network.getZone(FAR_SITE)), 1)
        .visit(nearGateway);

    linkGateways(TestLink.WIFI);

    assertThat(farGateway.getCounts()).isEmpty();
  }

  private static long countFrameBytes(TestDevice gateway) {
    Counters counters = gateway.node.getCounters();
    return counters.get(Counter.FRAME_BYTES_SENT) + counters.get(Counter.FRAME_BYTES_RECEIVED);
  }

  private TestDevice addGateway(int site) {
    TestDevice gateway =
        TestEnrollment.enrollCourier(network.addPhone(site), network.getZone(site));
    gateway.moveTo(site);
    return gateway;
  }

  private void linkGateways(LinkProperties link) {
    new TestLink(nearGateway, farGateway, link).runAndClose(Integer.MAX_VALUE);
  }
}
