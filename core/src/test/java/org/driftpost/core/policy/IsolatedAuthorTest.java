package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.carry.Share;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The offers of an isolated author to a peer without the zone key, which may repeat in any zone.
 */
class IsolatedAuthorTest {
  private static final int FAR_SITE = 5;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice author = network.addPhone(0);

  @BeforeEach
  void sendMessage() {
    network.connect(author, "author", network.addPhone(1), "contact");
    network.clock.advanceSeconds(24 * 3600);
    author.send("contact", "hello");
  }

  @Test
  void realEntriesHaveTheShareOfPadding() {
    ScriptedPeer observer = network.createPeer(FAR_SITE, 0).visit(author);

    assertThat(observer.offeredEnvelopes).isNotEmpty();
    assertThat(observer.offers.get(0).shares()).containsOnly(Share.NONE.encode(network.random));
  }

  @Test
  void heldAnswersTakeNoWeight() {
    for (int i = 0; i < 10; i++) {
      network.createPeer(FAR_SITE, 0).answerOffers(Offer.HELD).visit(author);
    }

    ScriptedPeer resident = network.createPeer(0, 0).visit(author);

    assertThat(resident.getOfferedShare(resident.getOfferedAddresses().get(0)).weight())
        .isGreaterThan(1);
  }
}
