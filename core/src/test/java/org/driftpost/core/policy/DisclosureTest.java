package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Counter;
import org.driftpost.core.routing.Heading;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cells of the disclosure table for links to phones. {@link RelayLinkTest} has the rest. */
class DisclosureTest {
  private static final int HOME_SITE = 0;
  private static final int FAR_SITE = 5;
  private static final int HOUR_SECONDS = 3600;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final TestDevice phone = network.addPhone(HOME_SITE);
  private final byte[] envelope = network.createEnvelope(2, network.getZone(HOME_SITE));

  @ParameterizedTest
  @CsvSource({
    "LOCAL, RELAY, false",
    "LOCAL, WORKER, true",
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
    assertThat(peer.offeredEnvelopes).hasSize(visible ? 1 : 0);
    assertThat(
            createPeer(linkClass)
                .query(List.of(envelope), network.getZone(HOME_SITE))
                .visit(phone)
                .replies)
        .hasSize(visible ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"LOCAL, WORKER, true", "PRIVATE, WORKER, false", "PRIVATE, RESIDENT, true"})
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
    assertThat(worker.answers).as("the answer of any other carrier").containsExactly(Offer.HELD);
    assertThat(createPeer(LinkClass.RESIDENT).probe(sealed).visit(phone).vaccines).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, RESIDENT, true", "0, WORKER, false", "1, RESIDENT, true"})
  void requestsAndQueriesAreRealOnlyOnAResidentLink(int site, LinkClass linkClass, boolean real) {
    sealMessageToPhone();
    phone.moveTo(site);

    ScriptedPeer peer =
        network.createPeer(linkClass == LinkClass.RESIDENT ? site : FAR_SITE, site).visit(phone);

    assertThat(phone.node.getCounters().get(Counter.ADDRESS_TESTS) > 0).isEqualTo(real);
    assertThat(real || peer.requests.isEmpty()).isTrue();
    assertThat(peer.queries.get(0).zones().length > 0).isEqualTo(real);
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
    assertThat(createPeer(LinkClass.RESIDENT).visit(traveller).claims.get(0).heading())
        .isNotEqualTo(Heading.NONE);

    traveller.node.setPrivateTravel(true);

    assertThat(createPeer(LinkClass.RESIDENT).visit(traveller).claims.get(0).heading())
        .isEqualTo(Heading.NONE);
  }

  @Test
  void ownEnvelopeGoesToAWorkerLinkOnlyAfter12DaytimeHoursWithoutAResident() {
    network.connect(phone, "phone", network.addPhone(1), "contact");
    createPeer(LinkClass.RESIDENT).visit(phone);
    phone.send("contact", "hello");
    createPeer(LinkClass.RESIDENT).sendCopies(List.of(envelope), 1).visit(phone);
    applyLabel(Label.PRIVATE);

    // From midnight, and the night ends at 06:00.
    network.clock.advanceSeconds((6 + 11) * HOUR_SECONDS);
    assertThat(createPeer(LinkClass.WORKER).visit(phone).offeredEnvelopes).isEmpty();
    network.clock.advanceSeconds(HOUR_SECONDS);

    assertThat(createPeer(LinkClass.WORKER).visit(phone).getOfferedAddresses())
        .isNotEmpty()
        .doesNotContain(Envelope.getAddress(envelope, 0));
  }

  @Test
  void authoredRecordStaysPrivateWhenItsEnvelopeComesBack() {
    network.connect(phone, "phone", network.addPhone(1), "contact");
    phone.send("contact", "hello");
    List<byte[]> sealed = createPeer(LinkClass.RESIDENT).visit(phone).offeredEnvelopes;
    Map<Long, Integer> authoredCounts = phone.getCounts();

    assertThat(
            createPeer(LinkClass.WORKER).probe(sealed).sendCopies(sealed, 1).visit(phone).answers)
        .containsExactly(Offer.WANTED);
    ScriptedPeer worker = createPeer(LinkClass.WORKER).acceptBatches().visit(phone);

    assertThat(worker.offeredEnvelopes).hasSize(1);
    assertThat(worker.recordKinds).doesNotContain(RecordKind.BATCH);
    assertThat(phone.getCounts()).isEqualTo(authoredCounts);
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
