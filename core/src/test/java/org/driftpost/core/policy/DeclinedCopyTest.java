package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A loaded carrier meets a phone that wants its rare copy, and cannot store or receive it. */
class DeclinedCopyTest {
  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
  private final TestDevice carrier = network.addPhone(0);
  private final TestDevice bystander = network.addPhone(0);
  private final byte[] envelope = network.createEnvelope(6, network.getZone(1));

  @BeforeEach
  void fillCarrier() {
    // These bring the price to its full level, and are too light for any offer.
    network
        .createPeer(0, 0)
        .sendCopies(network.createEnvelopes(1000, 6, network.getZone(0)), 1e-7f)
        .sendCopies(List.of(envelope), 1)
        .visit(carrier);
  }

  @Test
  void phoneWithoutSpaceIsSentNoOrdinaryCopy() {
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(100, 6, 0), 0.25f).visit(carrier);
    bystander.storage.setLimitBytes(bystander.storage.getTotalBytes() + 2000);

    network.meet(carrier, bystander);

    assertThat(carrier.node.getCounters().get(Counter.TRANSIT_BYTES))
        .isLessThan(2L * envelope.length);
  }

  @Test
  void carrierKeepsTheWeightOfADeclinedCopy() {
    addCollidingCopies();
    for (int i = 0; i < 8; i++) {
      network.meet(carrier, bystander);
    }
    TestDevice traveller = network.addPhone(0);

    network.meet(carrier, traveller);

    assertThat(bystander.getCounts()).doesNotContainKey(Envelope.getAddress(envelope, 0));
    assertThat(traveller.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }

  @Test
  void carrierKeepsTheWeightOfACopyThatHasExpiredByThePeersClock() {
    SettableClock clock = new SettableClock(network.clock.getWallMillis() + 5 * 86_400_000L);
    TestDevice peer =
        new TestDevice(network.file, Role.PHONE, 8_000_000, clock, 2, NodeListener.NONE);
    peer.node.enroll(network.issueVillageCode(0));
    peer.moveTo(0);
    for (int i = 0; i < 16; i++) {
      network.meet(carrier, peer);
    }
    TestDevice traveller = network.addPhone(0);

    network.meet(carrier, traveller);

    assertThat(peer.getCounts()).isEmpty();
    assertThat(traveller.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }

  @Test
  void linkThatStaysUpRepeatsADeclinedCopyOnlyRarely() {
    addCollidingCopies();
    TestLink link = new TestLink(carrier, bystander, TestLink.WIFI).runFor(600, false);
    assertThat(carrier.node.getCounters().get(Counter.TRANSIT_BYTES))
        .isBetween((long) envelope.length, 2L * envelope.length);

    link.runFor(3 * 3600, false);

    assertThat(bystander.getCounts()).containsKey(Envelope.getAddress(envelope, 0));
  }

  @Test
  void acknowledgedCopiesTakeTheirWeight() {
    for (int attempt = 0; attempt < 16; attempt++) {
      network.meet(carrier, network.addPhone(0));
    }

    network.meet(carrier, bystander);

    assertThat(bystander.getCounts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "CA35: a second offer would identify the author",
      withExceptions = AssertionError.class)
  void authorWithoutAFixOffersADeclinedEnvelopeToTheNextPeer() {
    TestDevice author = network.addPhoneWithoutFix(0);
    network.connect(author, "author", network.addPhone(1), "contact");
    network.clock.advanceSeconds(48 * 3600);
    author.send("contact", "hello");
    bystander.moveTo(0);
    bystander.storage.setLimitBytes(bystander.storage.getTotalBytes() + 2000);
    TestDevice traveller = network.addPhone(0);

    network.meet(author, bystander);
    network.meet(author, traveller);

    assertThat(bystander.getCounts()).isEmpty();
    assertThat(traveller.getCounts()).isNotEmpty();
  }

  /** For an hour, the bystander declines the envelope because four others share its prefix. */
  private void addCollidingCopies() {
    network.createPeer(0, 0).sendCopies(createCollidingEnvelopes(0), 0.00001f).visit(bystander);
  }

  private List<byte[]> createCollidingEnvelopes(int zone) {
    long expirySeconds = network.clock.getWallMillis() / 1000 / 3600 * 3600 + 3600;
    return LongStream.rangeClosed(1, 4)
        .mapToObj(
            bits ->
                Envelope.create(6, Envelope.getAddress(envelope, 0) ^ bits, expirySeconds, zone))
        .toList();
  }
}
