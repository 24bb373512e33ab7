package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Four gateways, of which only some pairs have a link. The first has copies for the last. */
class GatewayHubTest {
  private static final int GATEWAY_COUNT = 4;
  private static final int LAST = GATEWAY_COUNT - 1;
  private static final int SITE_WITHOUT_GATEWAY = GATEWAY_COUNT;
  private static final LinkProperties CAPPED =
      new LinkProperties(LinkKind.GATEWAY, 4096, 125_000, 0.001);

  private int courierCount;
  private final TestNetwork network = new TestNetwork(createFile(), 1);
  private final List<TestDevice> gateways =
      IntStream.range(0, GATEWAY_COUNT).mapToObj(this::addGateway).toList();

  private LinkProperties properties = new LinkProperties(LinkKind.GATEWAY, 1200, 250_000, 1);

  @Test
  void hubForwardsBetweenTheGatewaysThatDialIt() {
    linkGateways(1, 2);
    linkGateways(1, LAST);
    List<Long> addresses = depositCopies();

    linkGateways(0, 1);
    linkGateways(1, 2);
    linkGateways(1, LAST);

    assertThat(gateways.get(LAST).getCounts()).containsOnlyKeys(addresses);
    assertThat(gateways.get(2).getCounts()).isEmpty();
  }

  @Test
  void copiesCrossTwoHubs() {
    linkGateways(2, LAST);
    linkGateways(1, 2);
    List<Long> addresses = depositCopies();

    for (int index = 0; index < LAST; index++) {
      linkGateways(index, index + 1);
    }

    assertThat(gateways.get(LAST).getCounts()).containsOnlyKeys(addresses);
  }

  /** A capped link pauses for up to an hour, and an uncapped one has a round each minute. */
  @ParameterizedTest
  @CsvSource({"0.001, 60, 120", "1, 3, 4"})
  void hubIsUsedOnlyOnceTheDirectLinkHasTimedOut(
      double dutyCycle, int pauseMinutes, int furtherMinutes) {
    properties = new LinkProperties(LinkKind.GATEWAY, 1200, 250_000, dutyCycle);
    linkGateways(0, LAST);
    network.clock.advanceSeconds(pauseMinutes * 60L);
    List<Long> addresses = depositCopies();
    linkGateways(1, LAST);
    linkGateways(0, 1);
    assertThat(gateways.get(1).getCounts()).isEmpty();

    network.clock.advanceSeconds(furtherMinutes * 60L);
    linkGateways(1, LAST);
    linkGateways(0, 1);

    assertThat(gateways.get(1).getCounts()).containsOnlyKeys(addresses);
  }

  /** A capped gateway cannot tell a failure from the hourly pause. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void cappedGatewayUsesTheHubWithinAnHourOfAFailure() {
    properties = CAPPED;
    linkGateways(0, LAST);
    network.clock.advanceSeconds(3600);
    List<Long> addresses = depositCopies();

    linkGateways(1, LAST);
    linkGateways(0, 1);

    assertThat(gateways.get(1).getCounts()).containsOnlyKeys(addresses);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void restartedHubKeepsItsBacklogUntilTheDestinationReturns(int spokeSite) {
    TestDevice hub = gateways.get(1);
    TestDevice spoke = addGateway(spokeSite);
    linkGateways(1, LAST);
    linkGateways(hub, spoke);
    List<Long> addresses = depositCopies();
    linkGateways(0, 1);
    hub.restart();
    hub.moveTo(1);

    linkGateways(hub, spoke);
    linkGateways(1, LAST);

    assertThat(spoke.getCounts()).isEmpty();
    assertThat(gateways.get(LAST).getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void gatewayInTheHubsZoneGetsOnlyWhatLeavesTheGatewaysThere() {
    TestDevice spoke = addGateway(1);
    linkGateways(1, LAST);
    depositCopies();
    List<byte[]> envelopes = network.createEnvelopes(5, 6, network.getZone(1));
    envelopes.addAll(network.createEnvelopes(5, 6, network.getZone(SITE_WITHOUT_GATEWAY)));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(gateways.get(0));
    linkGateways(0, 1);

    linkGateways(gateways.get(1), spoke);

    assertThat(spoke.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(envelopes));
  }

  @Test
  void copiesCrossSeveralGatewaysOfOneZone() {
    TestDevice innerHub = addGateway(0);
    TestDevice outerHub = addGateway(0);
    linkGateways(outerHub, gateways.get(LAST));
    linkGateways(innerHub, outerHub);
    List<Long> addresses = depositCopies();

    linkGateways(gateways.get(0), innerHub);
    linkGateways(innerHub, outerHub);
    linkGateways(outerHub, gateways.get(LAST));

    assertThat(gateways.get(LAST).getCounts()).containsOnlyKeys(addresses);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lightCopiesThatReachAHubAlsoLeaveIt(int hubSite) {
    properties = CAPPED;
    TestDevice hub = addGateway(hubSite);
    linkGateways(hub, gateways.get(LAST));
    List<byte[]> envelopes = network.createEnvelopes(1200, 6, network.getZone(LAST));
    network.createPeer(0, 0).sendCopies(envelopes, 0.04f).visit(gateways.get(0));

    for (int round = 0; round < 8; round++) {
      linkGateways(gateways.get(0), hub);
    }
    for (int round = 0; round < 8; round++) {
      linkGateways(hub, gateways.get(LAST));
    }

    assertThat(hub.getCounts()).hasSizeGreaterThan(1000);
    assertThat(gateways.get(LAST).getCounts()).hasSameSizeAs(hub.getCounts());
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void copiesForAGatewayThatNeverConnectsGoToTheGatewayBesideIt() {
    List<Long> addresses = depositCopies();

    for (int hour = 0; hour < 48; hour += 6) {
      network.clock.advanceSeconds(6 * 3600);
      linkGateways(0, LAST - 1);
    }

    assertThat(gateways.get(LAST - 1).getCounts()).containsOnlyKeys(addresses);
  }

  @Test
  void fullGatewayBesideAnAbsentOneGetsNoEndlessRetransmissions() {
    TestDevice fullGateway =
        enrollGateway(
            network.addDevice(Role.PHONE, LAST - 1, 1_000_000, NodeListener.NONE), LAST - 1);
    List<byte[]> envelopes = network.createEnvelopes(6000, 6, network.getZone(LAST));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(gateways.get(0));
    long roundBytes = 0;

    for (int hour = 0; hour < 30; hour++) {
      network.clock.advanceSeconds(3600);
      long previousBytes = fullGateway.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED);
      linkGateways(gateways.get(0), fullGateway);
      roundBytes = fullGateway.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED) - previousBytes;
    }

    assertThat(gateways.get(0).getCounts()).hasSameSizeAs(envelopes);
    assertThat(roundBytes).isLessThan(20_000);
  }

  private List<Long> depositCopies() {
    List<byte[]> envelopes = network.createEnvelopes(5, 6, network.getZone(LAST));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(gateways.get(0));
    return TestNetwork.getAddresses(envelopes);
  }

  private static NetworkFile createFile() {
    NetworkBuilder builder = TestNetwork.createBuilder(GATEWAY_COUNT);
    IntStream.range(0, GATEWAY_COUNT).forEach(builder::addGateway);
    builder.addRelay(new RelaySite("village", TestNetwork.getPosition(SITE_WITHOUT_GATEWAY), 200));
    builder.addRoute(1, SITE_WITHOUT_GATEWAY, 50);
    return builder.build();
  }

  private TestDevice addGateway(int site) {
    return enrollGateway(network.addPhone(site), site);
  }

  private TestDevice enrollGateway(TestDevice gateway, int site) {
    KeyAuthority authority = TestEnrollment.createAuthority(network.file);
    gateway.node.enroll(authority.issueCourierCode(++courierCount, network.getZone(site)));
    gateway.moveTo(site);
    return gateway;
  }

  private void linkGateways(int first, int second) {
    linkGateways(gateways.get(first), gateways.get(second));
  }

  private void linkGateways(TestDevice first, TestDevice second) {
    new TestLink(first, second, properties).runAndClose(Integer.MAX_VALUE);
  }
}
