package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.encounter.relay.BlockContent;
import org.driftpost.core.encounter.relay.BlockFormat;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Leaks that docs/threat-model.md lists as open. */
class OpenLeakTest {
  private static final int FAR_SITE = 5;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(6).build(), 1);
  private final TestDevice neighbor = network.addPhone(1);
  private final TestDevice traveller = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(200, 6, network.getZone(1));

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void bytesOfATunnelledLinkHideANewcomer() {
    TestDevice holder = network.addPhone(1);
    network.createPeer(1, 1).sendCopies(envelopes, 4).visit(holder);
    network.meet(neighbor, holder);
    traveller.moveTo(1);

    assertThat(countReceivedKilobytes(traveller, holder))
        .isEqualTo(countReceivedKilobytes(neighbor, holder));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void answersHidePrivateTravelFromAResident() {
    for (TestDevice phone : List.of(neighbor, traveller)) {
      int site = phone == neighbor ? 1 : 0;
      phone.node.setPrivateTravel(true);
      network.createPeer(site, site).sendCopies(envelopes, 4).visit(phone);
    }
    traveller.moveTo(1);

    assertThat(countWanted(traveller)).isEqualTo(countWanted(neighbor));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void queryHidesTheHomeZoneFromAResidentThatKnowsAnEnvelope() {
    byte[] envelope = network.sealMessages(traveller, 1, 1).get(0);
    network.sealMessages(neighbor, 1, 1);
    traveller.moveTo(1);

    assertThat(network.createPeer(1, 1).visit(traveller).isQueried(envelope))
        .isEqualTo(network.createPeer(1, 1).visit(neighbor).isQueried(envelope));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void repeatedPageHidesTheBlockThatAPhoneNeeds() {
    TestDevice recipient = network.addPhone(0);
    byte[] page = createPage(network.sealMessages(recipient, 1, 1).get(0));

    Set<Short> repeated = requestPositions(recipient, page);
    repeated.retainAll(requestPositions(recipient, page));
    Set<Short> repeatedDecoys = requestPositions(traveller, page);
    repeatedDecoys.retainAll(requestPositions(traveller, page));

    assertThat(repeated).hasSameSizeAs(repeatedDecoys);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void frameLengthsHideTheSizeOfAStore() {
    TestDevice carrier = network.addPhone(1);
    network.createPeer(1, 1).sendCopies(envelopes, 4).visit(carrier);

    assertThat(countReceivedKilobytes(network.addPhone(1), carrier))
        .isEqualTo(countReceivedKilobytes(network.addPhone(1), neighbor));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void bytesOfATunnelledLinkHideTheTagsThatAStreamedBlockQueries() {
    TestDevice untagged = network.addPhone(0);
    TestDevice relay = network.addRelay(1);
    network.createPeer(0, 0).sendCopies(envelopes, 0.0001f).visit(traveller);
    network.createPeer(FAR_SITE, 1).sendCopies(envelopes, 1).visit(neighbor);
    network.clock.advanceSeconds(3600);
    network.meet(neighbor, relay);

    assertThat(countKilobytesAfterAStream(traveller, relay))
        .isEqualTo(countKilobytesAfterAStream(untagged, relay));
  }

  private long countKilobytesAfterAStream(TestDevice visitor, TestDevice relay) {
    TestDevice resident = network.addPhone(1);
    network.meet(resident, relay);
    visitor.moveTo(1);
    return countReceivedKilobytes(visitor, resident);
  }

  /** Returns a full page whose first block lists {@code envelope}. */
  private byte[] createPage(byte[] envelope) {
    ByteBuffer page =
        ByteBuffer.allocate(1 + BlockFormat.MAX_PAGE_ITEM_COUNT * BlockFormat.PAGE_ITEM_BYTES);
    page.put(RecordKind.INDEXES);
    for (int position = 0; page.hasRemaining(); position++) {
      BlockContent block = new BlockContent();
      block.addEnvelope(position == 0 ? envelope : envelopes.get(position), 0, false);
      byte[] upload = network.createCipher(0).seal(block, 1 + position);
      page.put((byte) 0).put(upload, 1, BlockFormat.INDEX_BYTES);
    }
    return page.array();
  }

  /** Sends {@code page} on a new slow link, and withholds the requested blocks. */
  private Set<Short> requestPositions(TestDevice phone, byte[] page) {
    ScriptedPeer relay = new ScriptedPeer(network, Role.RELAY, TestLink.RADIO).setSites(0, 0);
    return new HashSet<>(relay.addRecord(page).visit(phone).requestedPositions);
  }

  private long countReceivedKilobytes(TestDevice phone, TestDevice peer) {
    long bytesBefore = phone.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED);
    network.meet(phone, peer);
    return (phone.node.getCounters().get(Counter.FRAME_BYTES_RECEIVED) - bytesBefore) / 1000;
  }

  private long countWanted(TestDevice phone) {
    List<Integer> answers = network.createPeer(1, 1).probe(envelopes).visit(phone).answers;
    return answers.stream().filter(answer -> answer == Offer.WANTED).count();
  }
}
