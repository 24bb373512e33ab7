package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
  void fillCarrierAndDisk() {
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(1000, 2, network.getZone(0)), 0.00001f)
        .sendCopies(List.of(envelope), 1)
        .visit(carrier);
    bystander.storage.setLimitBytes(bystander.storage.getTotalBytes() + 2000);
  }

  @Test
  void carrierKeepsTheWeightOfADeclinedCopy() {
    for (int i = 0; i < 8; i++) {
      network.meet(carrier, bystander);
    }
    TestDevice traveller = network.addPhone(0);

    network.meet(carrier, traveller);

    assertThat(bystander.getCounts()).isEmpty();
    assertThat(traveller.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }

  @Test
  void linkThatStaysUpRepeatsADeclinedCopyOnlyRarely() {
    TestLink link = new TestLink(carrier, bystander, TestLink.WIFI).runFor(600, false);
    assertThat(carrier.node.getCounters().get(Counter.TRANSIT_BYTES))
        .isBetween((long) envelope.length, 2L * envelope.length);

    bystander.storage.setLimitBytes(Long.MAX_VALUE);
    link.runFor(3600, false);

    assertThat(bystander.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }
}
