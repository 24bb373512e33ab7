package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.model.Counter;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** P4 for offers, and offers to peers whose answers do not show their stores. */
class SaltedOfferTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(50, 6, network.getZone(0));

  @Test
  void offersShareNoEntryWithAnUnchangedStoreAfterARestartOrFromAClone() {
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(phone);
    List<Integer> values = new ArrayList<>(readOfferValues(phone));
    values.addAll(readOfferValues(phone));
    phone.restart();
    values.addAll(readOfferValues(phone));
    values.addAll(readOfferValues(new TestDevice(phone, 5)));
    values.addAll(readOfferValues(new TestDevice(phone, 5)));

    assertThat(values)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(
            TestNetwork.getAddresses(envelopes).stream()
                .map(address -> (int) (address >>> (Long.SIZE - Offer.VALUE_BITS)))
                .toList());
  }

  /** An envelope under both labels is a candidate twice, mostly for different offers. */
  @Test
  void offersOfOneRoundShareNoEntry() {
    List<byte[]> held = network.createEnvelopes(400, 0, network.getZone(0));
    network.createPeer(0, 0).sendCopies(held, 4).visit(phone);
    phone.moveTo(1);
    phone.moveTo(0);
    network.createPeer(0, 0).ignoreOffers().sendCopies(held, 0.05f).visit(phone);

    List<Offer> offers = network.createPeer(0, 0).visit(phone).offers;

    assertThat(offers).hasSizeGreaterThan(1);
    assertThat(offers.stream().flatMap(offer -> Arrays.stream(offer.values()).boxed()))
        .hasSizeGreaterThanOrEqualTo(held.size())
        .doesNotHaveDuplicates();
  }

  @Test
  void passOverTheWholeStoreRepeatsNoEntryOfTheSampleAndSendsItsWantedCopies() {
    List<byte[]> held = network.createEnvelopes(10_000, 0, network.getZone(0));
    network.createPeer(0, 0).sendCopies(held, 0.5f).visit(phone);
    phone.restart();
    for (int round = 0; round < 20; round++) {
      network.createPeer(0, 0).ignoreOffers().visit(phone);
    }

    ScriptedPeer peer = network.createPeer(0, 0).visit(phone);

    assertThat(peer.offers.stream().flatMap(offer -> Arrays.stream(offer.values()).boxed()))
        .doesNotHaveDuplicates()
        .hasSize(
            (int)
                TestNetwork.getAddresses(held).stream()
                    .map(peer::computeOfferValue)
                    .distinct()
                    .count());
    assertThat(peer.offeredEnvelopes).hasSameSizeAs(held);
  }

  @ParameterizedTest
  @EnumSource(Revision.class)
  void queryFindsEveryCopyOfALargeStoreForAnyZone(Revision revision) {
    List<byte[]> held = network.createEnvelopes(30_000, 0, network.getZone(0));
    List<byte[]> otherZone = network.createEnvelopes(5, 0, network.getZone(1));
    network.createPeer(0, 0).sendCopies(held, 0.001f).sendCopies(otherZone, 0.001f).visit(phone);
    List<byte[]> expected = IntStream.range(0, 100).mapToObj(i -> held.get(300 * i)).toList();

    ScriptedPeer peer =
        network
            .createPeer(0, 0)
            .setRevision(revision)
            .query(expected)
            .query(otherZone)
            .visit(phone);

    assertThat(TestNetwork.getAddresses(peer.replies))
        .containsAll(TestNetwork.getAddresses(expected))
        .containsAll(TestNetwork.getAddresses(otherZone));
  }

  /** A forged envelope is held, and its address is still expected. */
  @Test
  void extendedQueryAndOffersOfOneRoundShareNoEntry() {
    byte[] forged = network.sealMessages(phone, 1, 1).get(0);
    forged[forged.length - 1] ^= 1;
    network.createPeer(0, 0).sendCopies(List.of(forged), 4).sendCopies(envelopes, 4).visit(phone);

    ScriptedPeer peer = network.createPeer(0, 0).setRevision(Revision.EXTENDED).visit(phone);

    assertThat(phone.getCounts()).hasSize(envelopes.size() + 1);
    assertThat(peer.isQueried(forged)).isTrue();
    assertThat(peer.offeredEnvelopes).hasSameSizeAs(envelopes);
    assertThat(peer.offers.get(0).values()).doesNotContain(peer.queries.get(0).values());
  }

  @Test
  void fullOfferHasOneLengthUnderThreeAndAHalfBytesAnEntryAndKeepsEachShare() {
    Set<Integer> lengths = new HashSet<>();
    for (int seed = 0; seed < 20; seed++) {
      int[] values = new Random(seed).ints(Offer.MAX_ENTRY_COUNT, 0, 1 << (7 + seed)).toArray();
      byte[] shares = new byte[values.length];
      IntStream.range(0, values.length).forEach(i -> shares[i] = (byte) values[i]);
      byte[] record = new Offer(values, shares).encode().record();

      Offer decoded = Offer.decode(ByteBuffer.wrap(record, 1, record.length - 1));

      assertThat(decoded.values()).isEqualTo(Arrays.stream(values).sorted().toArray());
      for (int i = 0; i < values.length; i++) {
        assertThat(decoded.shares()[i]).isEqualTo((byte) decoded.values()[i]);
      }
      lengths.add(record.length);
    }
    assertThat(lengths).singleElement().matches(length -> length < 3.5 * Offer.MAX_ENTRY_COUNT);
  }

  @Test
  void offersAreAnsweredFromTheStore() {
    network
        .createPeer(0, 0)
        .sendCopies(envelopes.subList(0, 2), 1)
        .sendVaccines(envelopes.subList(1, 2))
        .visit(phone);

    assertThat(network.createPeer(0, 0).probe(envelopes.subList(0, 3)).visit(phone).answers)
        .containsExactly(Offer.HELD, Offer.VACCINATED, Offer.WANTED);
  }

  @Test
  void peerThatWantsEveryEntryGetsEachCopyOnceOnALink() {
    TestDevice visitor = network.addPhone(5);
    network.createPeer(5, 5).sendCopies(envelopes, 4).visit(visitor);
    visitor.moveTo(0);

    new TestLink(visitor, phone, TestLink.WIFI).runFor(600, false);

    assertThat(phone.getCounts()).hasSize(envelopes.size());
    assertThat(visitor.node.getCounters().get(Counter.TRANSIT_BYTES))
        .isLessThan(2L * envelopes.size() * envelopes.get(0).length);
  }

  private List<Integer> readOfferValues(TestDevice device) {
    ScriptedPeer peer = network.createPeer(0, 0).visit(device);
    assertThat(peer.offeredEnvelopes).hasSameSizeAs(envelopes);
    return peer.offers.stream().flatMap(offer -> Arrays.stream(offer.values()).boxed()).toList();
  }
}
