package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.TestStores;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.routing.RouteTable;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OfferQueueTest {
  private static final int COPY_COUNT = 2000;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final CopyStore copies;
  private final CopyIndex index;

  OfferQueueTest() {
    MemoryStorage disk = new MemoryStorage();
    RecordStore.create(disk, 10_000_000, 0, NodeListener.NONE).commit();
    copies = TestStores.load(network, disk, 0);
    index = copies.getCopies(Label.LOCAL);
    for (byte[] envelope : network.createEnvelopes(COPY_COUNT, 0, network.getZone(0))) {
      copies.addCached(Label.LOCAL, envelope, 0);
    }
  }

  /** At the price 0 each candidate is offered once, and the wanted ones leave as from a heap. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void queueEqualsPlainCollectionsWhileCandidatesAreAdded(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] levels = random.ints(COPY_COUNT, 1, 32).toArray();
    OfferQueue queue = new OfferQueue(copies, OfferQueue.Source.NONE, 0, 0);
    Set<Integer> candidateSlots = new HashSet<>();
    List<Integer> wantedSlots = new ArrayList<>();
    int nextSlot = 0;
    while (nextSlot < COPY_COUNT || !candidateSlots.isEmpty() || !wantedSlots.isEmpty()) {
      for (int i = random.nextInt(40); i > 0 && nextSlot < COPY_COUNT; i--, nextSlot++) {
        index.setBackoff(nextSlot, random.nextInt(4));
        queue.addCandidate(index, nextSlot, levels[nextSlot]);
        candidateSlots.add(nextSlot);
      }
      assertThat(queue.needsOffer(Integer.MAX_VALUE)).isEqualTo(!candidateSlots.isEmpty());
      for (int position : queue.pollOffered(random.nextInt(30), false).toArray()) {
        int slot = queue.getSelection().findSlot(position);
        assertThat(candidateSlots.remove(slot)).isTrue();
        if (random.nextBoolean()) {
          queue.handleWanted(position);
          wantedSlots.add(slot);
        }
      }
      wantedSlots.sort(Comparator.comparingInt(slot -> levels[slot]));
      for (int i = random.nextInt(12); i > 0 && !wantedSlots.isEmpty(); i--) {
        int position = queue.peekWanted();
        Integer slot = queue.getSelection().findSlot(position);
        assertThat(levels[slot]).isEqualTo(levels[wantedSlots.get(0)]);
        assertThat(wantedSlots.remove(slot)).isTrue();
        queue.handleSent(position, 100);
      }
      assertThat(queue.peekWanted() == OfferQueue.NONE).isEqualTo(wantedSlots.isEmpty());
    }
  }

  @Test
  void fullQueueReplacesItsWorstCandidates() {
    OfferQueue queue = new OfferQueue(copies, OfferQueue.Source.NONE, 0, 0);
    for (int i = 0; i < OfferQueue.MAX_SIZE; i++) {
      queue.addCandidate(index, i % 2, i % 2 == 0 ? 8 : 9);
    }

    queue.restrictAdmission(100, Integer.MAX_VALUE);
    for (int i = 0; i < 100; i++) {
      queue.addCandidate(index, 2, 3);
    }

    int[] countsBySlot = new int[3];
    for (int position : queue.pollOffered(2 * OfferQueue.MAX_SIZE, false).toArray()) {
      countsBySlot[queue.getSelection().findSlot(position)]++;
    }
    assertThat(countsBySlot)
        .containsExactly(OfferQueue.MAX_SIZE / 2, OfferQueue.MAX_SIZE / 2 - 100, 100);
    assertThat(queue.getSelection().getAddresses()).hasSize(OfferQueue.MAX_SIZE);
  }

  /** The queue has 1,000 candidates of the value 1 and 1,000 of 0.25, half of them lacked. */
  @ParameterizedTest
  @CsvSource({"3000, 3000, 0.03125", "1500, 3000, 0.5", "3000, 400, 2"})
  void admissionEndsAtThePriceOrAboveTheLevelThatFillsTheRound(
      int maxCandidateCount, int maxWantedCount, float minValue) {
    OfferQueue queue = new OfferQueue(copies, OfferQueue.Source.NONE, 0.01f, 0);
    OfferValuation values = createValuation();
    for (int slot = 0; slot < COPY_COUNT; slot++) {
      queue.addCandidate(index, slot, OfferQueue.getLevel(slot < 1000 ? 1 : 0.25f));
      index.setWeight(slot, Math.scalb(15f, -slot % 20));
    }
    int[] slots = IntStream.range(0, COPY_COUNT).toArray();
    long[] attributes = IntStream.of(slots).mapToLong(index::getAttributes).toArray();
    int[] expectedSlots =
        IntStream.of(slots).filter(i -> values.computeRank(attributes[i]) >= minValue).toArray();

    queue.restrictAdmission(OfferQueue.MAX_SIZE - maxCandidateCount, maxWantedCount);
    queue.addCandidates(index, slots, attributes, COPY_COUNT, values);

    Selection selection = queue.getSelection();
    assertThat(IntStream.range(COPY_COUNT, selection.getSize()).map(selection::findSlot).toArray())
        .isNotEmpty()
        .isEqualTo(expectedSlots);
  }

  private OfferValuation createValuation() {
    RouteTable routes = RouteTable.getShared(network.file.getZoneMap());
    Valuation valuation = new Valuation(routes, network.getZone(0), copies.getNowHour());
    return new OfferValuation(
        new WeightedForwarding(
            copies,
            Disclosure.UNRESTRICTED,
            valuation,
            new Utilities(valuation, Claim.RESIDENT),
            new LinkBudget(network.file, TestLink.WIFI, 0),
            Claim.RESIDENT,
            Claim.RESIDENT,
            new LongHashSet(),
            /* linkClasses= */ true,
            /* seed= */ 0));
  }
}
