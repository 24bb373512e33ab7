package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four gateways, of which only some pairs have a link. The first has copies for the last. */
class GatewayHubTest {
  private static final int GATEWAY_COUNT = 4;
  private static final int LAST = GATEWAY_COUNT - 1;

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

  private List<Long> depositCopies() {
    List<byte[]> envelopes = network.createEnvelopes(5, 2, network.getZone(LAST));
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(gateways.get(0));
    return TestNetwork.getAddresses(envelopes);
  }

  private static NetworkFile createFile() {
    NetworkBuilder builder = TestNetwork.createBuilder(GATEWAY_COUNT);
    IntStream.range(0, GATEWAY_COUNT).forEach(builder::addGateway);
    return builder.build();
  }

  private TestDevice addGateway(int site) {
    TestDevice gateway =
        TestEnrollment.enrollCourier(network.addPhone(site), network.getZone(site));
    gateway.moveTo(site);
    return gateway;
  }

  private void linkGateways(int first, int second) {
    new TestLink(gateways.get(first), gateways.get(second), properties)
        .runAndClose(Integer.MAX_VALUE);
  }
}
