package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one short encounter must move. Times are virtual. */
class ThroughputTest {
  private static final int SECONDS = 10;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final TestDevice relay = network.addRelay(0);

  @ParameterizedTest
  @CsvSource({"1, 20000", "10, 20000", "50, 20000", "1, 250000", "50, 250000"})
  void phoneGetsAll50WaitingMessagesFromANearlyEmptyRelay(int senderCount, int bytesPerSecond) {
    List<byte[]> envelopes = network.sealMessages(phone, senderCount, 50 / senderCount);
    ScriptedUploader.upload(network, 0, relay, envelopes);

    new TestLink(phone, relay, new LinkProperties(LinkKind.WIFI, 1200, bytesPerSecond))
        .withLoss(0.05, network.random)
        .runFor(SECONDS, false);

    assertThat(phone.receiveTexts()).hasSize(50);
  }

  @Test
  void relayStreamFills90PercentOfAWifiLink() {
    ScriptedUploader.upload(
        network, 0, relay, network.createEnvelopes(12_000, 14, network.getZone(0)));

    new TestLink(phone, relay, TestLink.WIFI).runFor(SECONDS, false);

    assertThat(getLinkShare(relay, Counter.WRAPPED_BYTES)).isGreaterThan(0.9);
  }

  @Test
  void copiesBetweenPhonesFill90PercentOfAWifiLink() {
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(12_000, 14, network.getZone(0)), 1)
        .visit(phone);

    new TestLink(phone, network.addPhone(0), TestLink.WIFI).runFor(SECONDS, false);

    assertThat(getLinkShare(phone, Counter.TRANSIT_BYTES)).isGreaterThan(0.9);
  }

  private static double getLinkShare(TestDevice sender, Counter payload) {
    return (double) sender.node.getCounters().get(payload)
        / SECONDS
        / TestLink.WIFI.bytesPerSecond();
  }
}
