package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class HandoffTest {
  private static final int START_COUNT = 16;

  private static TestNetwork createNetwork(double adjustmentProbability, long seed) {
    return new TestNetwork(
        TestNetwork.createBuilder(1)
            .setDesign(Design.BASELINE)
            .set(Setting.ADJUSTMENT_PROBABILITY, adjustmentProbability)
            .build(),
        seed);
  }

  /** Returns a phone with exactly {@code count} copies of {@code envelope}. */
  private static TestDevice createHolder(TestNetwork network, byte[] envelope, int count) {
    TestDevice holder = network.addPhone(0);
    // Custody of a single copy is never adjusted.
    new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .offer(Collections.nCopies(count, envelope), 1)
        .visit(holder);
    assertThat(sumCounts(holder)).isEqualTo(count);
    return holder;
  }

  private static int sumCounts(TestDevice... devices) {
    return Arrays.stream(devices)
        .flatMap(device -> device.getCounts().values().stream())
        .mapToInt(count -> count)
        .sum();
  }

  @Test
  void copyWhoseCountIsAdjustedToZeroStaysInTheCache() {
    TestNetwork network =
        new TestNetwork(
            TestNetwork.createUnbundledBuilder(2).set(Setting.ADJUSTMENT_PROBABILITY, 1).build(),
            1);
    TestDevice author = network.addPhone(0);
    TestDevice carrier = network.addPhone(0);
    network.connect(author, "author", network.addPhone(0), "recipient");
    for (int i = 0; i < 40; i++) {
      author.send("recipient", "message " + i);
    }

    network.meet(author, carrier);

    assertThat(carrier.node.getCounters().get(Counter.ENVELOPES_ADJUSTED_TO_ZERO)).isPositive();
    assertThat(carrier.getCounts()).containsOnlyKeys(author.getCounts().keySet());
  }

  @Test
  void cutAtEveryFrameStaysWithinTheBoundAndALaterEncounterCompletes() {
    boolean finished = false;
    for (int frameLimit = 0; !finished; frameLimit++) {
      TestNetwork network = createNetwork(1, frameLimit);
      TestDevice giver = createHolder(network, network.createEnvelope(6, 0), START_COUNT);
      TestDevice receiver = network.addPhone(0);
      finished = new TestLink(giver, receiver, TestLink.RADIO).runAndClose(frameLimit) < frameLimit;
      giver.restartAfterPowerLoss();
      receiver.restartAfterPowerLoss();
      assertThat(sumCounts(giver, receiver))
          .as("cut after %d frames", frameLimit)
          .isBetween(START_COUNT - 4, START_COUNT + 4);
      network.meet(giver, receiver);
      assertThat(sumCounts(receiver)).isPositive();
    }
  }

  @Test
  void concurrentHandoffsDoNotOfferTheSameCopies() {
    TestNetwork network = createNetwork(0, 1);
    TestDevice giver = createHolder(network, network.createEnvelope(6, 0), 4);
    TestDevice first = network.addPhone(0);
    TestDevice second = network.addPhone(0);
    TestLink firstLink = new TestLink(giver, first, TestLink.RADIO);
    TestLink secondLink = new TestLink(giver, second, TestLink.RADIO);
    boolean running = true;
    while (running) {
      running = firstLink.step();
      running |= secondLink.step();
    }
    assertThat(List.of(sumCounts(giver), sumCounts(first), sumCounts(second)))
        .containsExactlyInAnyOrder(1, 2, 1);
  }

  @Test
  void declinedCopiesStayWithTheGiverAndAreForwardedUnchanged() {
    TestNetwork network = createNetwork(0, 1);
    byte[] envelope = network.createEnvelope(4, 0);
    TestDevice giver = createHolder(network, envelope, START_COUNT);
    ScriptedPeer decliner = new ScriptedPeer(network, Role.PHONE, TestLink.WIFI).visit(giver);
    assertThat(decliner.offeredEnvelopes).containsExactly(envelope);
    assertThat(sumCounts(giver)).isEqualTo(START_COUNT);
  }

  @Test
  void adjustmentsHaveMeanZeroAndStayWithinTheBound() {
    TestNetwork network = createNetwork(1, 1);
    TestDevice receiver = network.addPhone(0);
    new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .offer(network.createEnvelopes(4000, 0, 0), 8)
        .visit(receiver);
    assertThat(new HashSet<>(receiver.getCounts().values()))
        .containsExactlyInAnyOrder(4, 5, 6, 7, 9, 10, 11, 12);
    // The adjustment has a standard deviation of 2.7, so the mean of 4,000 has 0.043.
    assertThat(sumCounts(receiver) / 4000.0).isBetween(7.8, 8.2);
  }

  @Test
  void countsOfOneEnvelopeAddUpToTheCapButAForgeryAtItsAddressIsDeclined() {
    TestNetwork network = createNetwork(0, 1);
    byte[] envelope = network.createEnvelope(0, 0);
    byte[] forgery = envelope.clone();
    forgery[forgery.length - 1] ^= 1;
    TestDevice receiver = network.addPhone(0);
    new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
        .offer(List.of(envelope, envelope, forgery), 200)
        .visit(receiver);
    assertThat(receiver.node.getStatus().envelopeCount()).isEqualTo(1);
    assertThat(sumCounts(receiver)).isEqualTo(HandoffLedger.MAX_GIVEN_COUNT);
  }
}
