package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A phone with more copies than one round examines. */
class LargeStoreTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice carrier =
      network.addDevice(Role.PHONE, 0, 40_000_000, NodeListener.NONE);

  @Test
  void newestCopiesAreOfferedAfterManyRoundsThatDidNotTakeThem() {
    depositCopies(30_000, 0.00001f);
    List<Long> addresses = depositCopies(20, 1);
    runIdleRounds();

    assertThat(network.createPeer(0, 0).visit(carrier).getOfferedAddresses())
        .containsAll(addresses);
  }

  @Test
  void samplesReachTheLightCopiesInTheLastSlots() {
    depositCopies(16_000, 0.00001f);
    List<Long> addresses = depositCopies(20, 0.25f);
    runIdleRounds();
    TestDevice resident = network.addPhone(0);

    for (int visit = 0; visit < 12; visit++) {
      network.meet(carrier, resident);
    }

    assertThat(resident.getCounts().keySet()).containsAll(addresses);
  }

  /** A sample of 2,048 slots has about 100 of the lacked copies, and the others are beside them. */
  @Test
  void peerGetsTheCopiesThatArrivedWithASampledOne() {
    TestDevice resident = network.addDevice(Role.PHONE, 0, 40_000_000, NodeListener.NONE);
    depositCopies(10_000, 0.5f, carrier, resident);
    List<Long> addresses = depositCopies(1000, 0.5f);
    depositCopies(10_000, 0.5f, carrier, resident);
    runIdleRounds();

    network.meet(carrier, resident);

    // A few entries of the compact offers match a held copy by chance.
    assertThat(addresses).filteredOn(resident.getCounts()::containsKey).hasSizeGreaterThan(980);
  }

  /** Most blocks have none of the heavier copies in the sample, or no wanted one. */
  @Test
  void peerThatWantsManyCopiesGetsThoseOfEveryBlock() {
    List<Long> addresses = new ArrayList<>();
    for (int block = 0; block < 20; block++) {
      addresses.addAll(depositCopies(1, 0.25f));
      depositCopies(1024, 0.00001f);
    }
    addresses.addAll(depositCopies(1000, 1));
    runIdleRounds();

    assertThat(network.createPeer(0, 0).visit(carrier).getOfferedAddresses())
        .containsAll(addresses);
  }

  @Test
  void queriesReachTheCopiesInTheMiddleOfTheStore() {
    depositCopies(30_000, 0.00001f);
    List<byte[]> envelopes = network.createEnvelopes(5, 0, network.getZone(0));
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, 0.00001f).visit(carrier);
    depositCopies(30_000, 0.00001f);

    int replyCount = 0;
    for (int visit = 0; visit < 12; visit++) {
      replyCount += network.createPeer(0, 0).query(envelopes).visit(carrier).replies.size();
    }

    assertThat(replyCount).isGreaterThanOrEqualTo(envelopes.size());
  }

  private void runIdleRounds() {
    for (int round = 0; round < 40; round++) {
      network.createPeer(0, 0).ignoreOffers().visit(carrier);
    }
  }

  private List<Long> depositCopies(int count, float weight) {
    return depositCopies(count, weight, carrier);
  }

  private List<Long> depositCopies(int count, float weight, TestDevice... devices) {
    List<byte[]> envelopes = network.createEnvelopes(count, 0, network.getZone(0));
    for (TestDevice device : devices) {
      network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, weight).visit(device);
    }
    return TestNetwork.getAddresses(envelopes);
  }
}
