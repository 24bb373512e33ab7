package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private static final int CAPACITY_BYTES = 400_000;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);

  private void fillStore(TestDevice device, int site, int givenCount) {
    for (int visit = 0; visit < 12; visit++) {
      flood(device, site, givenCount);
    }
  }

  private int flood(TestDevice device, int site, int givenCount) {
    List<byte[]> envelopes = network.createEnvelopes(1500, 6, network.getZone(site));
    return new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .offer(envelopes, givenCount)
        .visit(device)
        .getStoredCount();
  }

  @Test
  void cacheCopiesNeverEvictCountedOnes() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
    assertThat(flood(phone, 0, 1)).isPositive();
    Map<Long, Integer> counted = phone.getCounts();
    counted.values().removeIf(count -> count == 0);
    fillStore(phone, 0, 0);
    assertThat(phone.node.getCounters().get(Counter.ENVELOPES_EVICTED)).isPositive();
    assertThat(phone.getCounts()).containsAllEntriesOf(counted);
    assertThat(phone.storage.getPeakBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"ZONED, 0", "ZONED, 1", "BASELINE, 1"})
  void carryLimitBoundsTheCopiesOfALargeStoreAlsoAfterARestart(Design design, int givenCount) {
    TestNetwork limited =
        new TestNetwork(TestNetwork.createUnbundledBuilder(2).setDesign(design).build(), 1);
    TestDevice phone = limited.addDevice(Role.PHONE, 0, 1_000_000_000, NodeListener.NONE);
    phone.node.limitCarriedBytes(CAPACITY_BYTES);
    phone.restart();

    for (int visit = 0; visit < 12; visit++) {
      new ScriptedPeer(limited, Role.PHONE, TestLink.WIFI)
          .offer(limited.createEnvelopes(1500, 6, limited.getZone(0)), givenCount)
          .visit(phone);
    }

    int envelopeBytes = limited.createEnvelopes(1, 6, 0).get(0).length;
    assertThat(phone.getCounts().size() * envelopeBytes)
        .isBetween(CAPACITY_BYTES / 4, CAPACITY_BYTES);
  }

  @Test
  void copyThatArrivesOnAFullDiskDoesNotEvictTheSmallCacheOfALargeStore() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, 1_000_000_000, NodeListener.NONE);
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(20_000, 6, 0), 1).visit(phone);
    phone.storage.setLimitBytes(phone.storage.getTotalBytes());

    network.createPeer(0, 0).sendCopies(network.createEnvelopes(1, 6, 0), 1).visit(phone);

    assertThat(phone.getCounts().size()).isGreaterThan(10_000);
  }

  @Test
  void copyThatArrivesOnAFullDiskDoesNotEvictTheCache() {
    TestDevice phone = network.addPhone(0);
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(20_000, 6, 0), 1).visit(phone);
    phone.storage.setLimitBytes(phone.storage.getTotalBytes());

    network.createPeer(0, 0).sendCopies(network.createEnvelopes(1, 6, 0), 1).visit(phone);

    assertThat(phone.getCounts().size()).isGreaterThan(15_000);
  }

  @Test
  void ownerSendsAndReceivesWithAStoreFullOfStrangersEnvelopes() {
    TestDevice alice = network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
    TestDevice bob = network.addPhone(0);
    fillStore(alice, 1, 1);
    network.connect(alice, "alice", bob, "bob");
    for (int i = 0; i < 100; i++) {
      alice.send("bob", IncompressibleText.createString(200));
    }
    bob.send("alice", "reply");
    fillStore(alice, 1, 1);
    new TestLink(alice, bob, TestLink.WIFI).runFor(600, false).close();
    assertThat(bob.receiveTexts()).hasSize(100);
    assertThat(alice.receiveTexts()).containsExactly("reply");
  }

  @Test
  void envelopesAdmittedUnderAWrongClockDoNotFillTheStoreForEver() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
    long correctMillis = network.clock.getWallMillis();
    network.clock.setWallMillis(correctMillis + 3650 * 86_400_000L);
    fillStore(phone, 1, 1);
    assertThat(flood(phone, 1, 1)).isZero();

    network.clock.setWallMillis(correctMillis + 3_600_000);
    phone.node.confirmWallClock();

    assertThat(flood(phone, 1, 1)).isPositive();
  }

  @Test
  void storedCountEqualsCarriedPlusRemoved() {
    TestDevice phone = network.addDevice(Role.PHONE, 0, CAPACITY_BYTES, NodeListener.NONE);
    for (int day = 0; day < 5; day++) {
      fillStore(phone, 0, day % 2);
      network.clock.advanceSeconds(2 * 24 * 3600);
    }
    Counters counters = phone.node.getCounters();
    assertThat(counters.get(Counter.ENVELOPES_EXPIRED)).isPositive();
    assertThat(counters.get(Counter.ENVELOPES_STORED))
        .isEqualTo(
            phone.getCounts().size()
                + counters.get(Counter.ENVELOPES_EXPIRED)
                + counters.get(Counter.ENVELOPES_EVICTED));
  }
}
