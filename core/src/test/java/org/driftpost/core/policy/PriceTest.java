package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class PriceTest {
  /** Enough for the full price. */
  private static final int COPY_COUNT = 1000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);

  @Test
  void holderOfShortMessagesOffersLighterCopies() {
    assertThat(findLightestOfferedExponent(80)).isLessThan(findLightestOfferedExponent(200));
  }

  /** Returns the least n such that a phone offers its copies of the weight 2^n. */
  private int findLightestOfferedExponent(int envelopeBytes) {
    return IntStream.iterate(0, exponent -> exponent - 2)
            .limit(12)
            .filter(exponent -> !offersCopies(envelopeBytes, Math.scalb(1f, exponent)))
            .findFirst()
            .orElseThrow()
        + 2;
  }

  private boolean offersCopies(int envelopeBytes, float weight) {
    TestDevice phone = network.addPhone(0);
    int sizeClass = Envelope.selectSizeClass(envelopeBytes);
    network
        .createPeer(0, 0)
        .ignoreOffers()
        .sendCopies(network.createEnvelopes(COPY_COUNT, sizeClass, network.getZone(0)), weight)
        .visit(phone);
    return !network.createPeer(0, 0).visit(phone).offeredEnvelopes.isEmpty();
  }
}
