package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Leaks that docs/threat-model.md lists as open. */
class OpenLeakTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);
  private final TestDevice neighbor = network.addPhone(1);
  private final TestDevice traveller = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(200, 2, network.getZone(1));

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void bytesOfATunnelledLinkHideANewcomer() {
    TestDevice holder = network.addPhone(1);
    network.createPeer(1, 1).sendCopies(envelopes, 4).visit(holder);
    network.meet(neighbor, holder);
    traveller.moveTo(1);

    assertThat(countReceivedKilobytes(traveller, holder))
        .isEqualTo(countReceivedKilobytes(neighbor, holder));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void answersHidePrivateTravelFromAResident() {
    for (TestDevice phone : List.of(neighbor, traveller)) {
      int site = phone == neighbor ? 1 : 0;
      phone.node.setPrivateTravel(true);
      network.createPeer(site, site).sendCopies(envelopes, 4).visit(phone);
    }
    traveller.moveTo(1);

    assertThat(countWanted(traveller)).isEqualTo(countWanted(neighbor));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void queryHidesTheHomeZoneFromAResident() {
    network.sealMessages(traveller, 1, 1);
    network.sealMessages(neighbor, 1, 1);
    traveller.moveTo(1);

    assertThat(network.createPeer(1, 1).visit(traveller).queries.get(0).zones())
        .isEqualTo(network.createPeer(1, 1).visit(neighbor).queries.get(0).zones());
  }

  private long countReceivedKilobytes(TestDevice phone, TestDevice peer) {
    long bytesBefore = phone.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED);
    network.meet(phone, peer);
    return (phone.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED) - bytesBefore) / 1000;
  }

  private long countWanted(TestDevice phone) {
    List<Integer> answers = network.createPeer(1, 1).probe(envelopes).visit(phone).answers;
    return answers.stream().filter(answer -> answer == Offer.WANTED).count();
  }
}
