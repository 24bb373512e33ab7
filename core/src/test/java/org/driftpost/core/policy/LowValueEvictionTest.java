package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class LowValueEvictionTest {
  private static final float LOW_WEIGHT = 1e-6f;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(3).build(), 1);
  private final TestDevice phone = network.addPhone(0);

  @Test
  void largeStoreKeepsOnlyTheCopiesThatALinkWouldCarry() {
    List<byte[]> heavy = storeCopies(100, 0.1f);
    storeCopies(9000, LOW_WEIGHT);
    assertThat(phone.getCounts()).hasSize(9100);

    runSweep();

    assertThat(phone.getCounts()).containsOnlyKeys(TestNetwork.getAddresses(heavy));
  }

  @Test
  void smallStoreKeepsEveryCopy() {
    storeCopies(8000, LOW_WEIGHT);

    runSweep();

    assertThat(phone.getCounts()).hasSize(8000);
  }

  @Test
  void dateThatIsTooLateEvictsNothing() {
    storeCopies(9000, 0.1f);
    network.clock.setWallMillis(network.clock.getWallMillis() + 5 * 86_400_000L);

    runSweep();

    assertThat(phone.getCounts()).hasSize(9000);
  }

  private List<byte[]> storeCopies(int count, float weight) {
    List<byte[]> envelopes = network.createEnvelopes(count, 2, network.getZone(2));
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, weight).visit(phone);
    return envelopes;
  }

  private void runSweep() {
    network.clock.advanceMillis(WeightAging.SWEEP_HOURS * 3_600_000L);
    phone.node.runDueTasks();
  }
}
