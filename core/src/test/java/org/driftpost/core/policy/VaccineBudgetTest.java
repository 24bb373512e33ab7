package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class VaccineBudgetTest {
  /** About as many envelopes as a busy phone sees delivered in a day. */
  private static final int DAILY_COUNT = 10_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);

  @Test
  void phoneDoesNotStoreAnEnvelopeAgainThatWasDeliveredTwoDaysAgo() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, 32_000_000, NodeListener.NONE);
    List<byte[]> oldest = vaccinateEnvelopes(phone, DAILY_COUNT).subList(0, 500);
    vaccinateEnvelopes(phone, DAILY_COUNT);
    vaccinateEnvelopes(phone, DAILY_COUNT);

    ScriptedPeer peer = network.createPeer(0, 0).probe(oldest).sendCopies(oldest, 1).visit(phone);

    assertThat(peer.answers).hasSameSizeAs(oldest).containsOnly((int) Offer.VACCINATED);
    assertThat(phone.getCounts()).isEmpty();
  }

  @Test
  void vaccinesLeaveASmallPhoneMostOfItsCache() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, 1_000_000, NodeListener.NONE);
    TestDevice emptyPhone = network.addDevice(Role.PHONE, 0, 1_000_000, NodeListener.NONE);
    for (int i = 0; i < 10; i++) {
      vaccinateEnvelopes(phone, 2000);
    }
    List<byte[]> flood = network.createEnvelopes(6000, 10, network.getZone(0));

    for (TestDevice device : List.of(phone, emptyPhone)) {
      network.createPeer(0, 0).ignoreOffers().sendCopies(flood, 1).visit(device);
    }

    int emptyCount = emptyPhone.getCounts().size();
    assertThat(emptyCount).isLessThan(flood.size());
    assertThat(phone.getCounts().size()).isBetween(emptyCount * 85 / 100, emptyCount - 1);
  }

  /** Gives {@code phone} new envelopes and their vaccines, and lets a sweep age those. */
  private List<byte[]> vaccinateEnvelopes(TestDevice phone, int count) {
    List<byte[]> envelopes = network.createEnvelopes(count, 2, network.getZone(0));
    network
        .createPeer(0, 0)
        .ignoreOffers()
        .sendCopies(envelopes, 1)
        .sendVaccines(envelopes)
        .visit(phone);
    network.clock.advanceMillis(WeightAging.SWEEP_HOURS * 3_600_000L);
    phone.node.runDueTasks();
    return envelopes;
  }
}
