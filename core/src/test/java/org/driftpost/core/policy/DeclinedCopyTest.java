package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A loaded carrier meets a phone that wants its rare copy, and cannot store it. */
class DeclinedCopyTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice carrier = network.addPhone(0);
  private final TestDevice bystander = network.addPhone(0);
  private final byte[] envelope = network.createEnvelope(2, network.getZone(1));

  @BeforeEach
  void fillCarrier() {
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(1000, 2, network.getZone(0)), 0.00001f)
        .sendCopies(List.of(envelope), 1)
        .visit(carrier);
  }

  @Test
  void phoneWithoutSpaceIsSentNoOrdinaryCopy() {
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(100, 2, 0), 0.25f).visit(carrier);
    bystander.storage.setLimitBytes(bystander.storage.getTotalBytes() + 2000);

    network.meet(carrier, bystander);

    assertThat(carrier.node.getCounters().get(Counter.TRANSIT_BYTES))
        .isLessThan(2L * envelope.length);
  }

  @Test
  void carrierKeepsTheWeightOfADeclinedCopy() {
    addCollidingCopies();
    for (int i = 0; i < 8; i++) {
      network.meet(carrier, bystander);
    }
    TestDevice traveller = network.addPhone(0);

    network.meet(carrier, traveller);

    assertThat(bystander.getCounts()).doesNotContainKey(Envelope.getAddress(envelope, 0));
    assertThat(traveller.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }

  @Test
  void linkThatStaysUpRepeatsADeclinedCopyOnlyRarely() {
    addCollidingCopies();
    TestLink link = new TestLink(carrier, bystander, TestLink.WIFI).runFor(600, false);
    assertThat(carrier.node.getCounters().get(Counter.TRANSIT_BYTES))
        .isBetween((long) envelope.length, 2L * envelope.length);

    link.runFor(3 * 3600, false);

    assertThat(bystander.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }

  /** For an hour, the bystander declines the envelope because four others share its prefix. */
  private void addCollidingCopies() {
    long expirySeconds = network.clock.getWallMillis() / 1000 / 3600 * 3600 + 3600;
    List<byte[]> envelopes =
        LongStream.rangeClosed(1, 4)
            .mapToObj(
                bits ->
                    Envelope.create(2, Envelope.getAddress(envelope, 0) ^ bits, expirySeconds, 0))
            .toList();
    network.createPeer(0, 0).sendCopies(envelopes, 0.00001f).visit(bystander);
  }
}
