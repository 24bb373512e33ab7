package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4 for offers, and offers to peers whose answers do not show their stores. */
class SaltedOfferTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(50, 2, network.getZone(0));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void offersShareNoEntryWithAnUnchangedStoreAfterARestartOrFromAClone(boolean peerSalts) {
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(phone);
    List<Integer> values = new ArrayList<>(readOfferValues(phone, peerSalts));
    values.addAll(readOfferValues(phone, peerSalts));
    phone.restart();
    values.addAll(readOfferValues(phone, peerSalts));
    values.addAll(readOfferValues(new TestDevice(phone, 5), peerSalts));
    values.addAll(readOfferValues(new TestDevice(phone, 5), peerSalts));

    assertThat(values)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(
            TestNetwork.getAddresses(envelopes).stream().map(CopyIndex::getPrefix).toList());
  }

  /** A round that turns from a sample to the whole store offers its wanted copies again. */
  @Test
  void offersOfOneRoundShareNoEntry() {
    TestDevice holder = network.addDevice(Role.PHONE, 0, 20_000_000, NodeListener.NONE);
    List<byte[]> held = network.createEnvelopes(9000, 0, network.getZone(0));
    network.createPeer(0, 0).sendCopies(held, 4).visit(holder);
    holder.restart();

    List<Offer> offers = network.createPeer(0, 0).visit(holder).offers;

    int[] values = offers.stream().flatMapToInt(offer -> Arrays.stream(offer.values())).toArray();
    assertThat(values.length).isGreaterThan(held.size() * 9 / 10);
    assertThat(IntStream.of(values).distinct().count()).isEqualTo(values.length);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void offersOfBothFormatsAreAnsweredFromTheStore(boolean peerSalts) {
    network
        .createPeer(0, 0)
        .sendCopies(envelopes.subList(0, 2), 1)
        .sendVaccines(envelopes.subList(1, 2))
        .visit(phone);

    assertThat(createResident(peerSalts).probe(envelopes.subList(0, 3)).visit(phone).answers)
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

  private List<Integer> readOfferValues(TestDevice device, boolean peerSalts) {
    ScriptedPeer peer = createResident(peerSalts).visit(device);
    assertThat(peer.offeredEnvelopes).hasSameSizeAs(envelopes);
    return peer.offers.stream().flatMap(offer -> Arrays.stream(offer.values()).boxed()).toList();
  }

  private ScriptedPeer createResident(boolean salts) {
    ScriptedPeer peer = network.createPeer(0, 0);
    return salts ? peer : peer.useUnsaltedOffers();
  }
}
