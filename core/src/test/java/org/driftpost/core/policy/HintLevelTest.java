package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.HintLevels;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.node.LoadedNode;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two holders of an envelope tell each other how near to its destination it has been. */
class HintLevelTest {
  private static final int DESTINATION_SITE = 4;

  private final Random random = new Random(1);
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes =
      network.createEnvelopes(900, 6, network.getZone(DESTINATION_SITE));

  @Test
  void everyLevelReachesItsEntryInBothDirections() {
    int[] values = random.ints(0, 1 << 20).distinct().limit(Offer.MAX_ENTRY_COUNT).toArray();
    Offer.Encoded offer =
        OfferFormat.COMPACT.encodeOffer(new Offer(values, new byte[values.length]));
    byte[] levels = computeLevels(values);

    byte[] offered = decode(HintLevels.encodeOffered(offer, levels)).expandOffered(values.length);

    assertThat(offered).isEqualTo(computeLevels(IntStream.of(values).sorted().toArray()));
    HintLevels answered =
        decode(HintLevels.encodeAnswered(offered, i -> (long) offer.order()[i] << 24));
    assertThat(answered.expandAnswered(offer, entry -> (long) entry << 24)).isEqualTo(levels);
  }

  @Test
  void levelBeyondTheOfferIsMalformed() {
    HintLevels levels = decode(HintLevels.encodeAnswered(new byte[] {0, 0, 1}, entry -> 0));
    Offer.Encoded offer = OfferFormat.COMPACT.encodeOffer(new Offer(new int[2], new byte[2]));

    assertThatThrownBy(() -> levels.expandAnswered(offer, entry -> 0))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> levels.expandOffered(2)).isInstanceOf(MalformedDataException.class);
  }

  /** About 20 of the offered values falsely match a copy of the receiver. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void falseMatchPassesNoLevelAndNoRelayBit(boolean senderHasLevels) {
    TestDevice sender = createHolder(6000, 16, senderHasLevels);
    TestDevice receiver = createHolder(60_000, 1e-9f, !senderHasLevels);
    CopyIndex index = getLocalCopies(senderHasLevels ? receiver : sender);
    long[] addresses = IntStream.range(0, index.getSize()).mapToLong(index::getAddress).toArray();

    network.meet(sender, receiver);

    assertThat(receiver.getCounts()).hasSizeBetween(65_900, 65_999);
    assertThat(LongStream.of(addresses).filter(address -> index.getHint(index.find(address)) == 0))
        .isEmpty();
    if (!senderHasLevels) {
      // One false relay bit in 16 passes its check.
      assertThat(
              LongStream.of(addresses)
                  .filter(address -> index.hasFlag(index.find(address), CopyIndex.AT_RELAY)))
          .hasSizeLessThan(4);
    }
  }

  @Test
  void senderOfAnOfferLearnsOfArrivalsAndOfNoOthers() {
    TestDevice holder = network.addPhone(0);
    storeCopies(phone, 16, 0);
    storeCopies(holder, 1e-6f, 450);

    network.meet(phone, holder);

    assertArrivalsAreKnown();
  }

  @ParameterizedTest
  @EnumSource(Revision.class)
  void onlyTheExtendedRevisionGetsLevels(Revision revision) {
    storeCopies(phone, 16, envelopes.size());

    ScriptedPeer peer = network.createPeer(0, 0).setRevision(revision).visit(phone);

    assertThat(peer.recordKinds.contains(RecordKind.OFFER_HINTS))
        .isEqualTo(revision == Revision.EXTENDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quarantinedCopyAnswersNoLevel(boolean quarantined) {
    storeCopies(phone, 16, envelopes.size());
    CopyIndex index = getLocalCopies(phone);
    for (int slot = 0; slot < index.getSize(); slot++) {
      index.setFlag(slot, CopyIndex.QUARANTINED, quarantined);
    }

    ScriptedPeer peer =
        network
            .createPeer(0, 0)
            .setRevision(Revision.EXTENDED)
            .setProbeFormat(OfferFormat.COMPACT)
            .probe(envelopes)
            .visit(phone);

    assertThat(peer.recordKinds).contains(RecordKind.COMPACT_ANSWER);
    assertThat(peer.recordKinds.contains(RecordKind.ANSWER_HINTS)).isEqualTo(!quarantined);
  }

  /** A round's first offer has no levels. */
  private void assertArrivalsAreKnown() {
    assertThat(listHints(envelopes.subList(0, 450)).filter(hint -> hint == 0))
        .hasSizeGreaterThan(150);
    assertThat(listHints(envelopes.subList(450, 900))).doesNotContain(0);
  }

  /**
   * Gives {@code device} all envelopes, of which the first {@code arrivedCount} have the hint 0.
   */
  private void storeCopies(TestDevice device, float weight, int arrivedCount) {
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, weight).visit(device);
    CopyIndex index = getLocalCopies(device);
    for (long address : TestNetwork.getAddresses(envelopes.subList(0, arrivedCount))) {
      index.setHint(index.find(address), 0);
    }
  }

  private TestDevice createHolder(int count, float weight, boolean arrived) {
    TestDevice device = network.addDevice(Role.PHONE, 0, 128_000_000, NodeListener.NONE);
    List<byte[]> held = network.createEnvelopes(count, 6, network.getZone(DESTINATION_SITE));
    network.createPeer(0, 0).ignoreOffers().sendCopies(held, weight).visit(device);
    for (int slot = 0; arrived && slot < count; slot++) {
      getLocalCopies(device).setHint(slot, 0);
      getLocalCopies(device).setFlag(slot, CopyIndex.AT_RELAY, true);
    }
    return device;
  }

  private IntStream listHints(List<byte[]> held) {
    CopyIndex index = getLocalCopies(phone);
    return TestNetwork.getAddresses(held).stream()
        .mapToInt(address -> index.getHint(index.find(address)));
  }

  private static CopyIndex getLocalCopies(TestDevice device) {
    return ((LoadedNode) PropertyOrFieldSupport.EXTRACTION.getValueOf("loaded", device.node))
        .copies.getCopies(Label.LOCAL);
  }

  private static byte[] computeLevels(int[] values) {
    byte[] levels = new byte[values.length];
    for (int i = 0; i < levels.length; i++) {
      levels[i] = (byte) (values[i] % (Forwarding.MAX_HINT_LEVEL + 1));
    }
    return levels;
  }

  private static HintLevels decode(byte @Nullable [] record) {
    return HintLevels.decode(ByteBuffer.wrap(Objects.requireNonNull(record)).position(1));
  }
}
