package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cells of the disclosure table for links to phones. {@link RelayLinkTest} has the rest. */
class DisclosureTest {
  private static final int HOME_SITE = 0;
  private static final int FAR_SITE = 5;
  private static final int HOUR_SECONDS = 3600;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(HOME_SITE);
  private final byte[] envelope = network.createEnvelope(6, network.getZone(HOME_SITE));

  @ParameterizedTest
  @CsvSource({
    "LOCAL, RELAY, false",
    "LOCAL, WORKER, false",
    "LOCAL, RESIDENT, true",
    "PRIVATE, RELAY, false",
    "PRIVATE, WORKER, false",
    "PRIVATE, RESIDENT, true"
  })
  void copyIsVisibleByLabelAndLinkClass(Label label, LinkClass linkClass, boolean visible) {
    createPeer(LinkClass.RESIDENT).sendCopies(List.of(envelope), 1).visit(phone);
    applyLabel(label);

    ScriptedPeer peer = createPeer(linkClass).probe(List.of(envelope)).visit(phone);

    assertThat(phone.getCounts()).hasSize(1);
    assertThat(peer.isAnnounced(envelope)).isEqualTo(visible);
    assertThat(peer.answers.contains(Offer.HELD)).isEqualTo(visible);
    // A peer that has offered the envelope is not offered it back.
    assertThat(peer.offeredEnvelopes).isEmpty();
    assertThat(createPeer(linkClass).visit(phone).offeredEnvelopes).hasSize(visible ? 1 : 0);
    assertThat(createPeer(linkClass).query(List.of(envelope)).visit(phone).replies)
        .hasSize(visible ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "LOCAL, WORKER, false",
    "LOCAL, RESIDENT, true",
    "PRIVATE, WORKER, false",
    "PRIVATE, RESIDENT, true"
  })
  void vaccineIsLabelledLikeACopy(Label label, LinkClass linkClass, boolean visible) {
    createPeer(LinkClass.RESIDENT)
        .sendCopies(List.of(envelope), 1)
        .sendVaccines(List.of(envelope))
        .visit(phone);
    applyLabel(label);

    ScriptedPeer peer = createPeer(linkClass).probe(List.of(envelope)).visit(phone);

    assertThat(peer.answers).containsExactly(visible ? Offer.VACCINATED : Offer.WANTED);
    assertThat(peer.vaccines).hasSize(visible ? 1 : 0);
  }

  @Test
  void peerWithoutTheWorkerKeyGetsOnlyAHelloAndWritesNothing() {
    ScriptedPeer peer =
        createPeer(LinkClass.RELAY)
            .sendCopies(List.of(envelope), 1)
            .offer(List.of(envelope), 4)
            .visit(phone);

    assertThat(peer.recordKinds)
        .filteredOn(kind -> kind < RecordKind.FIRST_EXTENSION)
        .containsOnly(RecordKind.HELLO, RecordKind.END);
    assertThat(phone.getCounts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"WORKER", "RESIDENT"})
  void phoneLinksGetAClaimAndDirectSlots(LinkClass linkClass) {
    assertThat(createPeer(linkClass).visit(phone).recordKinds)
        .contains(RecordKind.CLAIM, RecordKind.DIRECT);
  }

  @Test
  void contactsDeliverDirectlyOnAWorkerLink() {
    TestDevice visitor = network.addPhone(FAR_SITE);
    network.connect(phone, "host", visitor, "visitor");
    visitor.send("host", "to the host");
    phone.send("visitor", "to the visitor");
    visitor.moveTo(HOME_SITE);

    network.meet(phone, visitor);

    assertThat(phone.receiveTexts()).containsExactly("to the host");
    assertThat(visitor.receiveTexts()).containsExactly("to the visitor");
  }

  @Test
  void recipientGivesItsVaccineOnlyToAResidentAndAfterADelay() {
    List<byte[]> sealed = sealMessageToPhone();
    createPeer(LinkClass.WORKER).sendCopies(sealed, 1).visit(phone);
    assertThat(phone.receiveTexts()).containsExactly("hello");
    assertThat(createPeer(LinkClass.RESIDENT).probe(sealed).visit(phone).vaccines).isEmpty();

    network.clock.advanceSeconds(2 * HOUR_SECONDS);

    ScriptedPeer worker = createPeer(LinkClass.WORKER).probe(sealed).visit(phone);
    assertThat(worker.vaccines).isEmpty();
    assertThat(worker.answers).as("the answer of any other carrier").containsExactly(Offer.WANTED);
    assertThat(createPeer(LinkClass.RESIDENT).probe(sealed).visit(phone).vaccines).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, RESIDENT, true", "0, WORKER, false", "1, RESIDENT, true"})
  void requestsAndQueriesAreRealOnlyOnAResidentLink(int site, LinkClass linkClass, boolean real) {
    byte[] envelope = sealMessageToPhone().get(0);
    phone.moveTo(site);

    ScriptedPeer peer =
        network.createPeer(linkClass == LinkClass.RESIDENT ? site : FAR_SITE, site).visit(phone);

    assertThat(phone.node.getCounters().get(Counter.ADDRESS_TESTS) > 0).isEqualTo(real);
    assertThat(real || peer.requests.isEmpty()).isTrue();
    assertThat(peer.isQueried(envelope)).isEqualTo(real);
  }

  @Test
  void peerWithoutTheZoneKeyGetsAConstantClaim() {
    TestDevice traveller = network.addPhone(1);
    traveller.setFix(HOME_SITE);

    assertThat(createPeer(LinkClass.RESIDENT).visit(traveller).claims)
        .isNotEqualTo(createPeer(LinkClass.RESIDENT).visit(phone).claims);
    assertThat(createPeer(LinkClass.WORKER).visit(traveller).claims)
        .hasSize(1)
        .isEqualTo(createPeer(LinkClass.WORKER).visit(phone).claims);
  }

  @Test
  void phoneWithPrivateTravelClaimsNoHeading() {
    TestDevice traveller = network.addPhone(1);
    traveller.setFix(HOME_SITE);
    assertThat(createPeer(LinkClass.RESIDENT).visit(traveller).claims.get(0).headings())
        .isNotEmpty();

    traveller.node.setPrivateTravel(true);

    assertThat(createPeer(LinkClass.RESIDENT).visit(traveller).claims.get(0).headings()).isEmpty();
  }

  @Test
  void ownEnvelopeGoesToAWorkerLinkOnlyAfter12DaytimeHoursWithoutAResident() {
    network.connect(phone, "phone", network.addPhone(1), "contact");
    createPeer(LinkClass.RESIDENT).visit(phone);
    createPeer(LinkClass.RESIDENT).sendCopies(List.of(envelope), 1).visit(phone);
    phone.send("contact", "hello");
    applyLabel(Label.PRIVATE);

    // From midnight, and the night ends at 06:00.
    network.clock.advanceSeconds((6 + 11) * HOUR_SECONDS);
    assertThat(createPeer(LinkClass.WORKER).visit(phone).offeredEnvelopes).isEmpty();
    network.clock.advanceSeconds(HOUR_SECONDS);

    assertThat(createPeer(LinkClass.WORKER).visit(phone).getOfferedAddresses())
        .isNotEmpty()
        .doesNotContain(Envelope.getAddress(envelope, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void isolatedAuthorShowsAnEnvelopeToWorkerLinksInOneStayOnly(boolean withFix) {
    network.connect(phone, "phone", network.addPhone(1), "contact");
    if (!withFix) {
      phone.setFix(HOME_SITE);
    }
    network.clock.advanceSeconds(24 * HOUR_SECONDS);
    phone.send("contact", "hello");
    List<Long> addresses = createPeer(LinkClass.WORKER).visit(phone).getOfferedAddresses();
    assertThat(addresses).isNotEmpty();

    assertThat(createPeer(LinkClass.WORKER).visit(phone).getOfferedAddresses())
        .hasSameElementsAs(withFix ? addresses : List.of());
    phone.moveTo(1);
    assertThat(network.createPeer(FAR_SITE, 1).visit(phone).getOfferedAddresses())
        .doesNotContainAnyElementsOf(addresses);
  }

  @Test
  void ownEnvelopeThatARelayStreamsBackStaysHiddenFromAWorkerLink() {
    network.connect(phone, "phone", network.addPhone(1), "contact");
    phone.send("contact", "hello");
    List<byte[]> sealed = createPeer(LinkClass.RESIDENT).visit(phone).offeredEnvelopes;
    TestDevice relay = network.addRelay(HOME_SITE);
    ScriptedUploader.upload(network, HOME_SITE, relay, sealed);
    network.meet(phone, relay);

    ScriptedPeer worker = createPeer(LinkClass.WORKER).probe(sealed).visit(phone);

    assertThat(worker.answers).containsExactly(Offer.WANTED);
    assertThat(worker.offeredEnvelopes).isEmpty();
  }

  @Test
  void workerLinkHandsOverCacheCopiesAndKeepsItsCounts() {
    ScriptedPeer worker = createPeer(LinkClass.WORKER).offer(List.of(envelope), 4).visit(phone);

    assertThat(worker.getStoredCount()).isZero();
    assertThat(phone.getCounts()).isEqualTo(Map.of(Envelope.getAddress(envelope, 0), 0));
    network.clock.advanceSeconds(HOUR_SECONDS);
    assertThat(createPeer(LinkClass.RESIDENT).visit(phone).offeredEnvelopes).hasSize(1);
  }

  /** Otherwise a peer with two links could send a copy on one, and see whether it was new. */
  @ParameterizedTest
  @CsvSource({"WORKER, false", "RESIDENT, true"})
  void newCopyAdvancesTheNextRoundOnlyOnAResidentLink(LinkClass linkClass, boolean advanced) {
    TestDevice neighbor = network.addPhone(linkClass == LinkClass.WORKER ? FAR_SITE : HOME_SITE);
    neighbor.moveTo(HOME_SITE);
    TestLink link = new TestLink(phone, neighbor, TestLink.WIFI).runFor(130, false);
    createPeer(LinkClass.WORKER).sendCopies(List.of(envelope), 1).visit(phone);
    long controlBytes = phone.node.getCounters().get(Counter.CONTROL_BYTES);

    link.runFor(10, false);

    assertThat(phone.node.getCounters().get(Counter.CONTROL_BYTES) > controlBytes)
        .isEqualTo(advanced);
  }

  @Test
  void drainedLimitDelaysNoRoundOfAPhoneWithoutAFix() {
    phone.setFix(HOME_SITE);
    network.clock.advanceSeconds(HOUR_SECONDS);
    useAirtime(400_000);
    TestLink link = new TestLink(phone, network.addPhone(3), TestLink.WIFI).runFor(1, false);
    long controlBytes = phone.node.getCounters().get(Counter.CONTROL_BYTES);

    link.runFor(10, false);

    assertThat(phone.node.getCounters().get(Counter.CONTROL_BYTES)).isGreaterThan(controlBytes);
  }

  /** The owner's limit is the same in every zone, so a pause at it would identify the phone. */
  @ParameterizedTest
  @CsvSource({"2000, true", "400000, false"})
  void workerLinkPausesAtTheDefaultLimitAndNotAtTheOwners(int recordCount, boolean continues) {
    phone.node.setUsageLimits(new UsageLimits(60, 1, 1_000_000));
    useAirtime(recordCount);
    TestDevice visitor = network.addPhone(FAR_SITE);
    visitor.moveTo(HOME_SITE);
    TestLink link = new TestLink(phone, visitor, TestLink.WIFI).runFor(1, false);
    long controlBytes = phone.node.getCounters().get(Counter.CONTROL_BYTES);

    link.runFor(10, false);

    assertThat(phone.node.getCounters().get(Counter.CONTROL_BYTES) > controlBytes)
        .isEqualTo(continues);
  }

  private void useAirtime(int recordCount) {
    ScriptedPeer observer = createPeer(LinkClass.WORKER);
    byte[] unknownRecord = RecordKind.createRecord(50, new byte[250]);
    for (int i = 0; i < recordCount; i++) {
      observer.addRecord(unknownRecord);
    }
    observer.visit(phone);
  }

  private List<byte[]> sealMessageToPhone() {
    TestDevice sender = network.addPhone(HOME_SITE);
    network.connect(sender, "sender", phone, "phone");
    sender.send("phone", "hello");
    return createPeer(LinkClass.RESIDENT).visit(sender).offeredEnvelopes;
  }

  private void applyLabel(Label label) {
    if (label == Label.PRIVATE) {
      phone.moveTo(1);
      phone.moveTo(HOME_SITE);
    }
  }

  private ScriptedPeer createPeer(LinkClass linkClass) {
    ScriptedPeer peer =
        network.createPeer(linkClass == LinkClass.WORKER ? FAR_SITE : HOME_SITE, HOME_SITE);
    return linkClass == LinkClass.RELAY ? peer.removeKeys() : peer;
  }
}
