package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.carry.Share;
import org.driftpost.core.encounter.wire.CompactCopies;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The compact format, the peers that get it, and the entries that an offer omits. */
class CompactOfferTest {
  private static final OfferFormat COMPACT = OfferFormat.COMPACT;
  private static final LinkProperties BLE = new LinkProperties(LinkKind.BLE, 490, 22_000);
  private static final int FAR_SITE = 5;

  private final Random random = new Random(1);
  private final TestNetwork network =
      new TestNetwork(TestNetwork.createBuilder(FAR_SITE + 1).build(), 1);
  private final List<byte[]> sentRecords = new ArrayList<>();
  private final TestDevice phone =
      network.addDevice(
          Role.PHONE,
          0,
          64_000_000,
          new NodeListener() {
            @Override
            public void onRecord(byte[] hash, boolean sent, byte[] buffer, int offset, int length) {
              if (sent) {
                sentRecords.add(Arrays.copyOfRange(buffer, offset, offset + length));
              }
            }
          });

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 300, Offer.MAX_ENTRY_COUNT})
  void everyShareAndAnswerReachesItsEntry(int count) {
    int[] values = random.ints(0, 1 << COMPACT.valueBits).distinct().limit(count).toArray();
    byte[] shares = new byte[count];
    IntStream.range(0, count).forEach(i -> shares[i] = (byte) values[i]);
    Offer.Encoded encoded = COMPACT.encodeOffer(new Offer(values, shares));

    Offer decoded = COMPACT.decodeOffer(getBody(encoded.record()));
    byte[] codes = new byte[count];
    IntStream.range(0, count).forEach(i -> codes[i] = (byte) (decoded.values()[i] & 3));
    byte[] answers = COMPACT.decodeAnswers(encoded, getBody(COMPACT.encodeAnswers(codes)));

    assertThat(decoded.values()).isEqualTo(IntStream.of(values).sorted().toArray());
    for (int i = 0; i < count; i++) {
      assertThat(decoded.shares()[i]).isEqualTo((byte) decoded.values()[i]);
      assertThat(answers[i]).isEqualTo((byte) (values[i] & 3));
    }
  }

  @Test
  void usualEntryAndItsAnswerTakeUnder21Bits() {
    int count = Offer.MAX_ENTRY_COUNT;
    byte[] shares = new byte[count];
    byte[] answers = new byte[count];
    for (int i = 0; i < count; i++) {
      float weight = (float) Math.pow(2, 2 * random.nextGaussian() - 5);
      Share share = new Share(weight, random.nextInt(10) < 7, false);
      shares[i] = COMPACT.encodeShare(share, (byte) random.nextInt());
      answers[i] = (byte) (random.nextInt(10) == 0 ? Offer.WANTED : Offer.HELD);
    }
    Offer offer = new Offer(random.ints(count, 0, 1 << COMPACT.valueBits).toArray(), shares);

    int length = COMPACT.encodeOffer(offer).record().length + COMPACT.encodeAnswers(answers).length;

    assertThat(length * Byte.SIZE).isLessThan(21 * count);
  }

  @ParameterizedTest
  @ValueSource(floats = {14, 1, 0.75f, 0.625f, 0.0546875f})
  void roundingKeepsTheMeanWeightAndTheFlags(float weight) {
    List<Share> shares =
        IntStream.range(0, 1 << Byte.SIZE)
            .mapToObj(
                i -> Share.decode(COMPACT.encodeShare(new Share(weight, true, false), (byte) i)))
            .toList();

    assertThat(shares).allMatch(share -> share.atRelay() && !share.urgent());
    assertThat(shares.stream().mapToDouble(Share::weight).average().orElseThrow())
        .isCloseTo(weight, withinPercentage(0.1));
  }

  /** Each column's range is from none to all of its bits, so the rows have many widths. */
  @Test
  void compactCopiesRestoreEveryByteAndAreNeverLonger() {
    int compactCount = 0;
    for (int run = 0; run < 300; run++) {
      int[] bounds = random.ints(4, 0, 9).map(bits -> 1 << bits).toArray();
      ByteBuffer record = ByteBuffer.allocate(40_000).put(RecordKind.COPIES);
      for (int i = random.nextInt(100); i >= 0; i--) {
        byte[] envelope =
            network.createEnvelope(random.nextInt(16), random.nextInt(bounds[0] * bounds[1]));
        envelope[10] = (byte) random.nextInt(bounds[2]);
        record.put((byte) (250 + random.nextInt(bounds[3]))).put((byte) random.nextInt(bounds[1]));
        record.put(envelope);
      }
      byte[] plain = Arrays.copyOf(record.array(), record.position());

      byte[] encoded = CompactCopies.encode(plain);

      if (encoded[0] == RecordKind.COMPACT_COPIES) {
        compactCount++;
        assertThat(encoded.length).isLessThan(plain.length);
        byte[] items = CompactCopies.decode(getBody(encoded)).buffer();
        assertThat(RecordKind.createRecord(RecordKind.COPIES, items)).isEqualTo(plain);
      }
    }
    assertThat(compactCount).isGreaterThan(200);
  }

  @Test
  void giverTakesBackTheSharesOfCompactCopiesThatTheLinkHasNotAcknowledged() {
    List<byte[]> held = storeCopies(phone, network.createEnvelopes(100, 0, network.getZone(0)));
    TestLink link = new TestLink(phone, network.addPhone(0), BLE);
    while (sentRecords.stream().noneMatch(record -> record[0] == RecordKind.COMPACT_COPIES)) {
      assertThat(link.step()).isTrue();
    }

    link.close();

    ScriptedPeer peer = network.createPeer(0, 0).ignoreOffers().visit(phone);
    assertThat(TestNetwork.getAddresses(held))
        .allMatch(address -> peer.getOfferedShare(address).weight() == 2);
  }

  @Test
  void senderLearnsTheRelayBitsOfHeldCopiesFromCompactAnswers() {
    List<byte[]> held = storeCopies(phone, network.createEnvelopes(600, 0, network.getZone(0)));
    TestDevice peer = network.addPhone(0);
    network
        .createPeer(0, 0)
        .ignoreOffers()
        .sendCopies(held, new Share(1e-9f, true, false))
        .visit(peer);

    meet(peer);

    Offer offer = network.createPeer(0, 0).ignoreOffers().visit(phone).offers.get(0);
    assertThat(sentRecords).anyMatch(record -> record[0] == RecordKind.COMPACT_OFFER);
    assertThat(IntStream.range(0, offer.shares().length))
        .allMatch(i -> Share.decode(offer.shares()[i]).atRelay());
  }

  @Test
  void residentGetsCompactOffersAfterTheFirstAndEveryCopyThatItLacks() {
    List<byte[]> held = storeCopies(phone, network.createEnvelopes(2000, 0, network.getZone(0)));
    TestDevice peer = network.addPhone(0);

    meet(peer);

    List<Byte> kinds = sentRecords.stream().map(record -> record[0]).toList();
    assertThat(kinds)
        .containsOnlyOnce(RecordKind.OFFER)
        .containsSubsequence(RecordKind.OFFER, RecordKind.COMPACT_OFFER)
        .contains(RecordKind.COMPACT_COPIES);
    // One value in 10,000 falsely matches a copy that has arrived.
    assertThat(peer.getCounts()).hasSizeBetween(held.size() - 3, held.size());
  }

  @Test
  void residentOfTheBaseRevisionGetsNoCompactRecord() {
    List<byte[]> held = storeCopies(phone, network.createEnvelopes(2000, 0, network.getZone(0)));

    ScriptedPeer peer = network.createPeer(0, 0).addRecord(createCompactOffer()).visit(phone);

    assertThat(peer.recordKinds)
        .doesNotContain(
            RecordKind.COMPACT_OFFER,
            RecordKind.COMPACT_ANSWER,
            RecordKind.EXTENDED_QUERY,
            RecordKind.COMPACT_COPIES);
    assertThat(peer.offeredEnvelopes).hasSameSizeAs(held);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAResidentLearnsTheRevision(boolean resident) {
    ScriptedPeer peer =
        network
            .createPeer(resident ? 0 : FAR_SITE, 0)
            .setRevision(Revision.EXTENDED)
            .ignoreOffers()
            .addRecord(createCompactOffer())
            .visit(phone);

    assertThat(peer.recordKinds.contains(RecordKind.COMPACT_ANSWER)).isEqualTo(resident);
    assertThat(peer.recordKinds.contains(RecordKind.EXTENDED_QUERY)).isEqualTo(resident);
    assertThat(sentRecords.stream().filter(record -> record[0] == RecordKind.CLAIM))
        .extracting(claim -> Revision.EXTENDED.negotiate(claim[1]))
        .containsExactly(resident ? Revision.EXTENDED : Revision.BASE);
  }

  @Test
  void copyThatThePeerHasOfferedIsNotOfferedBack() {
    List<byte[]> held = storeCopies(phone, network.createEnvelopes(1500, 0, network.getZone(0)));
    List<byte[]> common = held.subList(0, 1000);

    // The peer's offer arrives after the node's first, and before its answer to that.
    ScriptedPeer peer = network.createPeer(0, 0).probe(common).visit(phone);

    List<Integer> commonValues =
        TestNetwork.getAddresses(common).stream().map(peer::computeOfferValue).toList();
    assertThat(peer.offers.stream().skip(1).flatMap(offer -> IntStream.of(offer.values()).boxed()))
        .doesNotContainAnyElementsOf(commonValues);
    assertThat(peer.getOfferedAddresses())
        .containsAll(TestNetwork.getAddresses(held.subList(common.size(), held.size())));
  }

  private static byte[] createCompactOffer() {
    return COMPACT.encodeOffer(new Offer(new int[1], new byte[1])).record();
  }

  private List<byte[]> storeCopies(TestDevice device, List<byte[]> envelopes) {
    network.createPeer(0, 0).ignoreOffers().sendCopies(envelopes, 4).visit(device);
    sentRecords.clear();
    return envelopes;
  }

  private void meet(TestDevice peer) {
    new TestLink(phone, peer, BLE).runFor(60, true).close();
  }

  private static ByteBuffer getBody(byte[] record) {
    return ByteBuffer.wrap(record, 1, record.length - 1);
  }
}
