package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** K105: the shares in an offer show a resident to which zone the phone's owner writes. */
class AuthorLeakTest {
  private static final int FIRST_SITE = 1;
  private static final int SECOND_SITE = 2;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);

  /** Both phones hold one envelope for each zone, and differ only in which one they wrote. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void heaviestShareHidesTheZoneToWhichAPhoneWrites() {
    assertThat(readHeaviestZone(createHolder(FIRST_SITE, SECOND_SITE)))
        .isEqualTo(readHeaviestZone(createHolder(SECOND_SITE, FIRST_SITE)));
  }

  /** The control: an expected failure above must not come from a missing envelope. */
  @Test
  void holderOffersItsOwnEnvelopeAndTheCarriedOne() {
    ScriptedPeer peer = network.createPeer(0, 0).visit(createHolder(FIRST_SITE, SECOND_SITE));

    assertThat(peer.offeredEnvelopes.stream().map(envelope -> Envelope.getZone(envelope, 0)))
        .containsOnly(network.getZone(FIRST_SITE), network.getZone(SECOND_SITE));
  }

  private TestDevice createHolder(int authoredSite, int carriedSite) {
    TestDevice holder = network.addPhone(0);
    TestDevice neighbor = network.addPhone(0);
    for (TestDevice phone : List.of(holder, neighbor)) {
      int site = phone == holder ? authoredSite : carriedSite;
      network.connect(phone, "author", network.addPhone(site), "recipient");
    }
    neighbor.send("recipient", "hello");
    network.meet(neighbor, holder);
    holder.send("recipient", "hello");
    return holder;
  }

  private int readHeaviestZone(TestDevice holder) {
    ScriptedPeer peer = network.createPeer(0, 0).visit(holder);
    Comparator<byte[]> byShare =
        Comparator.comparingDouble(
            envelope -> peer.getOfferedShare(Envelope.getAddress(envelope, 0)).weight());
    return Envelope.getZone(peer.offeredEnvelopes.stream().max(byShare).orElseThrow(), 0);
  }
}
