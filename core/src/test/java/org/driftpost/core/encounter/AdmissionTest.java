package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int CAPACITY_BYTES = 400_000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);

  private void fillStore(TestDevice device, int site, int givenCount) {
    for (int visit = 0; visit < 12; visit++) {
      flood(device, site, givenCount);
    }
  }

  private int flood(TestDevice device, int site, int givenCount) {
    List<byte[]> envelopes = network.createEnvelopes(1500, 2, network.getZone(site));
    return new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .offer(envelopes, givenCount)
        .visit(device)
        .getStoredCount();
  }

  @Test
  void oneVisitCannotPushOutTheStore() {
    TestDevice box = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
    fillStore(box, 0, 0);
    Set<Long> before = box.getCounts().keySet();
    assertThat(flood(box, 0, 0)).isPositive();
    assertThat(box.getCounts().keySet().stream().filter(before::contains).count())
        .isGreaterThan(before.size() * 9L / 10);
    assertThat(box.storage.getPeakBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  @Test
  void fullStoreDeclinesRatherThanEvictTransitEnvelopes() {
    TestDevice box = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
    fillStore(box, 1, 1);
    assertThat(flood(box, 1, 1)).isZero();
    assertThat(box.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isZero();
  }

  @Test
  void ownerSendsAndReceivesWithAStoreFullOfStrangersEnvelopes() {
    TestDevice alice = network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
    TestDevice bob = network.addPhone(0);
    fillStore(alice, 1, 1);
    network.connect(alice, "alice", bob, "bob");
    for (int i = 0; i < 100; i++) {
      alice.send("bob", "x".repeat(200));
    }
    bob.send("alice", "reply");
    fillStore(alice, 1, 1);
    new TestLink(alice, bob, TestLink.WIFI).runFor(600, false).close();
    assertThat(bob.receiveTexts()).hasSize(100);
    assertThat(alice.receiveTexts()).containsExactly("reply");
  }

  @Test
  void envelopesAdmittedUnderAWrongClockDoNotFillTheStoreForEver() {
    TestDevice box = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
    long correctMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(correctMillis + 3650 * 86_400_000L);
    fillStore(box, 1, 1);
    assertThat(flood(box, 1, 1)).isZero();

    network.clock.setWallMillis(correctMillis + 3_600_000);
    box.node.confirmWallClock();

    assertThat(flood(box, 1, 1)).isPositive();
  }

  @Test
  void storedCountEqualsCarriedPlusRemoved() {
    TestDevice box = network.addDevice(Role.RELAY, 0, CAPACITY_BYTES, NodeListener.NONE);
    for (int day = 0; day < 5; day++) {
      fillStore(box, 0, day % 2);
      network.clock.advanceSeconds(2 * 24 * 3600);
    }
    Counters counters = box.node.getCounters();
    assertThat(counters.get(Counter.ENVELOPES_EXPIRED)).isPositive();
    assertThat(counters.get(Counter.ENVELOPES_STORED))
        .isEqualTo(
            box.getCounts().size()
                + counters.get(Counter.ENVELOPES_EXPIRED)
                + counters.get(Counter.ENVELOPES_EVICTED));
  }
}
