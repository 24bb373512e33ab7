package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.carry.Share;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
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

/** What two phones exchange, in which order, and at what cost in bytes. */
class PhoneRoundTest {
  private static final LinkProperties BLE = new LinkProperties(LinkKind.BLE, 1000, 22_000);
  private static final int SIZE_CLASS = 8;
  private static final Share URGENT = new Share(1e-6f, false, true);

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(6).build(), 1);
  private final TestDevice first = addPhone();
  private final TestDevice second = addPhone();

  @Test
  void equalStoresExchangeOnlyASample() {
    List<byte[]> common = createEnvelopes(40_000);
    store(first, common, 0.02f);
    store(second, common, 0.02f);

    meet(60);

    assertThat(first.node.getCounters().get(Counter.OFFER_BYTES)).isLessThan(40_000L / 4);
  }

  /**
   * At this weight an offer pays while the peer lacks over 1 copy in 24, so about 12 held entries
   * in a row end a stratum. That is rare if the peer lacks 1 in 2, and usual at 1 in 500.
   */
  @Test
  void peerGetsTheHalfThatItLacksOfAStoreBeyondTheSample() {
    List<byte[]> lacked = storeWithDifference(5000, 5000);

    meet(60);

    assertThat(countHeld(second, lacked)).isGreaterThan(4750);
  }

  @Test
  void differenceThatCostsMoreToFindThanItIsWorthEndsTheOffers() {
    storeWithDifference(50_000, 100);

    meet(60);

    assertThat(first.node.getCounters().get(Counter.OFFER_BYTES)).isLessThan(50_000L / 4);
  }

  @Test
  void recipientFetchesInAnotherZoneWhatIsTooLightForAnOffer() {
    List<byte[]> sealed = network.sealMessages(first, 2, 3);
    store(second, createEnvelopes(2000), 1e-6f);
    store(second, sealed, 1e-6f);
    first.moveTo(1);
    second.moveTo(1);

    meet(10);

    assertThat(first.receiveTexts()).hasSize(6);
    assertThat(first.getCounts()).isEmpty();
  }

  @Test
  void phoneWithPrivateTravelQueriesNoAddressAndReadsAnAnnouncement() {
    List<byte[]> sealed = network.sealMessages(first, 1, 1);
    store(second, createEnvelopes(2000), 1e-6f);
    store(second, sealed, 1e-6f);
    first.node.setPrivateTravel(true);

    ScriptedPeer peer = network.createPeer(0, 0).visit(first);
    meet(10);

    assertThat(peer.isQueried(sealed.get(0))).isFalse();
    assertThat(first.receiveTexts()).hasSize(1);
    assertThat(first.node.getCounters().get(Counter.REQUEST_BYTES)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstListsHaveOneLength(boolean fast) {
    store(second, createEnvelopes(5000), 0.1f);
    network.sealMessages(second, 5, 1);
    List<List<Integer>> lengths = new ArrayList<>();
    for (TestDevice phone : List.of(first, second)) {
      ScriptedPeer peer =
          new ScriptedPeer(network, Role.PHONE, fast ? BLE : TestLink.RADIO).visit(phone);
      lengths.add(
          List.of(
              peer.queries.stream().mapToInt(query -> query.values().length).sum(),
              peer.pages.stream().mapToInt(page -> page.values().length).sum(),
              peer.offers.get(0).values().length));
    }

    assertThat(lengths.get(0)).isEqualTo(lengths.get(1));
  }

  @Test
  void urgentEnvelopeIsFloodedWhateverItsWeightAndDestination() {
    store(first, createEnvelopes(2000), 1e-6f);
    List<byte[]> urgent = network.createEnvelopes(10, SIZE_CLASS, network.getZone(5));
    network.createPeer(0, 0).sendCopies(urgent, URGENT).visit(first);
    first.restart();
    store(second, createEnvelopes(2000), 1e-6f);

    meet(10);

    assertThat(network.createPeer(0, 0).visit(second).getOfferedAddresses())
        .containsExactlyInAnyOrderElementsOf(TestNetwork.getAddresses(urgent));
  }

  @Test
  void floodingGetsAFifthOfALink() {
    List<byte[]> ordinary = createEnvelopes(6000);
    List<byte[]> urgent = createEnvelopes(6000);
    store(first, ordinary, 0.1f);
    network.createPeer(0, 0).sendCopies(urgent, URGENT).visit(first);

    meet(30);

    assertThat(countHeld(second, urgent)).isPositive();
    assertThat(4 * countHeld(second, urgent)).isLessThan(countHeld(second, ordinary) + 100);
  }

  @Test
  void envelopesThatShareAPrefixAreRefusedBeyondAFew() {
    List<byte[]> forged = new ArrayList<>();
    long expirySeconds = network.clock.getWallMillis() / 1000 + Envelope.MAX_TTL_SECONDS;
    for (int i = 0; i < 100; i++) {
      forged.add(Envelope.create(SIZE_CLASS, (7L << Integer.SIZE) + i, expirySeconds, 0));
    }

    store(first, forged, 1);

    assertThat(first.getCounts()).hasSize(4);
  }

  private TestDevice addPhone() {
    return network.addDevice(Role.PHONE, 0, 64_000_000, NodeListener.NONE);
  }

  private List<byte[]> createEnvelopes(int count) {
    return network.createEnvelopes(count, SIZE_CLASS, network.getZone(0));
  }

  private void store(TestDevice phone, List<byte[]> envelopes, float weight) {
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, weight).visit(phone);
  }

  /** Returns the envelopes that only {@code first} gets, evenly spread over its store. */
  private List<byte[]> storeWithDifference(int commonCount, int lackedCount) {
    List<byte[]> all = createEnvelopes(commonCount + lackedCount);
    store(first, all, 0.02f);
    // Each round ages some recent copies, and only older ones start a pass over the whole store.
    store(first, List.of(), 0);
    Collections.shuffle(all, new Random(1));
    store(second, all.subList(lackedCount, all.size()), 0.02f);
    return all.subList(0, lackedCount);
  }

  private void meet(int seconds) {
    new TestLink(first, second, BLE).runFor(seconds, true).close();
  }

  private static int countHeld(TestDevice phone, List<byte[]> envelopes) {
    return (int)
        TestNetwork.getAddresses(envelopes).stream().filter(phone.getCounts()::containsKey).count();
  }
}
