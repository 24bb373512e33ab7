package org.driftpost.core.carry;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that is killed, and never closed, goes on forwarding its cache. */
class KillTest {
  private static final int COPY_COUNT = 2000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice phone = network.addPhone(0);

  @BeforeEach
  void giveCopies() {
    giveCopies(COPY_COUNT);
  }

  @Test
  void killAfterMaintenanceEqualsACleanRestart() {
    runMaintenance();
    TestDevice killed = new TestDevice(phone, 1);
    phone.node.close();
    TestDevice restarted = new TestDevice(phone, 1);
    network.clock.advanceSeconds(24 * 3600);

    assertThat(listOffers(killed)).isNotEmpty().isEqualTo(listOffers(restarted));
  }

  @Test
  void copiesWhoseStateIsLostAreStillOffered() throws IOException {
    phone.node.close();
    int expectedCount = listOffers(new TestDevice(phone, 1)).size();
    for (String name : phone.storage.listFiles()) {
      if (name.startsWith(SharedStorage.CACHE_PREFIX + "state")) {
        phone.storage.delete(name);
      }
    }

    assertThat(listOffers(new TestDevice(phone, 1))).hasSizeGreaterThan(expectedCount / 2);
  }

  @Test
  void saveWritesOnlyWhatHasChanged() {
    runMaintenance();
    runMaintenance();
    long writtenBytes = phone.storage.getWrittenBytes();

    runMaintenance();

    assertThat(phone.storage.getWrittenBytes() - writtenBytes).isBetween(1L, 200L);
  }

  @Test
  void changedWeightsAreSavedOnceAnHour() {
    network.clock.advanceSeconds(3600 - network.clock.getWallMillis() / 1000 % 3600);
    runMaintenance();
    network.createPeer(0, 0).answerOffers(Offer.HELD).visit(phone);
    long writtenBytes = phone.storage.getWrittenBytes();
    runMaintenance();
    assertThat(phone.storage.getWrittenBytes() - writtenBytes).isLessThan(200);

    network.clock.advanceSeconds(3600);
    runMaintenance();

    TestDevice killed = new TestDevice(phone, 1);
    phone.node.close();
    assertThat(listShares(killed)).isEqualTo(listShares(new TestDevice(phone, 1)));
  }

  /** Returns the halved weights that the device offers. */
  private List<Float> listShares(TestDevice device) {
    return network.createPeer(0, 0).visit(device).offers.stream()
        .flatMap(
            offer ->
                IntStream.range(0, offer.shares().length)
                    .mapToObj(i -> Share.decode(offer.shares()[i]).weight()))
        .sorted()
        .toList();
  }

  private void giveCopies(int count) {
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(count, 6, network.getZone(0)), 0.25f)
        .visit(phone);
  }

  private void runMaintenance() {
    network.clock.advanceSeconds(5 * 60);
    phone.node.runDueTasks();
  }

  private List<Long> listOffers(TestDevice device) {
    network.random.setSeed(2);
    return network.createPeer(0, 0).visit(device).getOfferedAddresses();
  }
}
