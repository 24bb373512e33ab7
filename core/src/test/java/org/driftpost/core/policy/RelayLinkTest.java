package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.encounter.relay.BlockContent;
import org.driftpost.core.encounter.relay.BlockFormat;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a blind relay gets from a phone. */
@Execution(ExecutionMode.CONCURRENT)
class RelayLinkTest {
  private static final int HOUR_SECONDS = 3600;

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(6).build(), 1);
  private final RecordLog log = new RecordLog();
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(20, 6, network.getZone(2));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void localAndPrivateCopiesArriveInBlocksAndNothingElseDoes(int site) {
    giveCopies(phone, 0);
    phone.moveTo(site);

    assertThat(visitRelay(phone, site, TestLink.WIFI))
        .containsExactlyInAnyOrderElementsOf(envelopes);
    assertThat(log.listKinds())
        .filteredOn(kind -> kind < RecordKind.FIRST_EXTENSION)
        .containsOnly(RecordKind.HELLO, RecordKind.VISIT, RecordKind.UPLOAD, RecordKind.END);
    assertThat(collectSubstrings(listUploads()))
        .doesNotContainAnyElementsOf(collectSubstrings(envelopes));
  }

  @Test
  void twoUploadsOfTheSameCopiesShareNothing() {
    giveCopies(phone, 0);
    visitRelay(new TestDevice(phone, 1), 0, TestLink.RADIO);
    Set<Long> substrings = collectSubstrings(listUploads());

    assertThat(visitRelay(phone, 0, TestLink.RADIO)).hasSize(20);
    assertThat(substrings.removeAll(collectSubstrings(listUploads()))).isFalse();
  }

  @Test
  void anotherSiteOfTheZoneHasAnotherKey() {
    Position otherSite = new Position(0, 4000);
    NetworkFile file =
        TestNetwork.createUnbundledBuilder(0)
            .addRelay(new RelaySite("first", TestNetwork.getPosition(0), 200), 0)
            .addRelay(new RelaySite("second", otherSite, 200), 0)
            .addRelay(new RelaySite("third", TestNetwork.getPosition(1), 200), 1)
            .build();
    TestNetwork twoSites = new TestNetwork(file, 1);
    TestDevice carrier = twoSites.addPhone(0);
    twoSites.createPeer(0, 0).sendCopies(twoSites.createEnvelopes(20, 6, 0), 4).visit(carrier);
    twoSites.meet(carrier, twoSites.addDevice(Role.RELAY, 0, 1_000_000, log));
    assertThat(log.listUploadedEnvelopes(twoSites.createCipher(0))).hasSize(20);
    log.clear();

    carrier.node.setPosition(otherSite);
    twoSites.meet(carrier, twoSites.addDevice(Role.RELAY, 0, 1_000_000, log));

    assertThat(listUploads()).isNotEmpty();
    assertThat(log.listUploadedEnvelopes(twoSites.createCipher(0))).isEmpty();
  }

  @Test
  void phoneWithoutTheZoneKeyUploadsNothing() {
    giveCopies(phone, 0);
    phone.moveTo(4);

    visitRelay(phone, 4, TestLink.WIFI);

    assertThat(log.listKinds()).doesNotContain(RecordKind.VISIT, RecordKind.UPLOAD);
    assertThat(phone.node.getStatus().zoneKeyMissing()).isTrue();
  }

  @Test
  void relayIgnoresUploadsWithoutTheZoneKeysSignature() {
    TestDevice relay = network.addRelay(0);

    new ScriptedUploader(network, 0, envelopes.iterator()).removeSignature().uploadAndClose(relay);
    ScriptedUploader.upload(network, 4, relay, envelopes);
    assertThat(relay.node.getStatus().envelopeCount()).isZero();

    ScriptedUploader.upload(network, 0, relay, envelopes);
    assertThat(relay.node.getStatus().envelopeCount()).isPositive();
  }

  @Test
  void copiesThatTheIndexesListComeLastAndGetNoEntry() {
    giveCopies(phone, 0);
    TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, log);
    ScriptedUploader.upload(network, 0, relay, envelopes.subList(0, 15));
    log.clear();

    network.meet(phone, relay);

    List<byte[]> indexed = log.listIndexedEnvelopes(network.createCipher(0));
    assertThat(indexed).containsExactlyInAnyOrderElementsOf(envelopes.subList(15, 20));
    assertThat(log.listUploadedEnvelopes(network.createCipher(0)))
        .startsWith(indexed.toArray(new byte[0][]))
        .containsExactlyInAnyOrderElementsOf(envelopes);
  }

  @Test
  void secondVisitUploadsOtherCopiesThoughThePagesEndBeforeTheFirstUpload() {
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(500, 6, 0), 4).visit(phone);
    TestDevice relay = network.addDevice(Role.RELAY, 0, 32_000_000, log);
    new TestLink(phone, relay, TestLink.RADIO).runFor(60, false).close();
    List<byte[]> firstEnvelopes = log.listUploadedEnvelopes(network.createCipher(0));
    ScriptedUploader.upload(network, 0, relay, network.createEnvelopes(140_000, 6, 0));
    log.clear();

    new TestLink(phone, relay, TestLink.RADIO).runFor(60, false).close();

    assertThat(log.listUploadedEnvelopes(network.createCipher(0)))
        .hasSameSizeAs(firstEnvelopes)
        .doesNotContainAnyElementsOf(firstEnvelopes);
  }

  @Test
  void vaccineReachesTheNextPhoneThroughTheLog() {
    TestDevice relay = network.addRelay(0);
    TestDevice neighbor = network.addPhone(0);
    TestDevice newcomer = network.addPhone(0);
    giveCopies(phone, 0);
    giveCopies(neighbor, 0);
    network.meet(phone, relay);
    network.createPeer(0, 0).sendVaccines(envelopes.subList(0, 5)).visit(phone);

    List.of(phone, neighbor, newcomer).forEach(device -> network.meet(device, relay));

    List<Long> expected = TestNetwork.getAddresses(envelopes.subList(5, 20));
    assertThat(neighbor.getCounts()).containsOnlyKeys(expected);
    assertThat(newcomer.getCounts()).containsOnlyKeys(expected);
  }

  @Test
  void streamDoesNotBringBackAnEnvelopeThatWasVaccinatedInAnEarlierStay() {
    TestDevice relay = network.addRelay(1);
    ScriptedUploader.upload(network, 1, relay, envelopes);
    giveCopies(phone, 0);
    network.createPeer(0, 0).sendVaccines(envelopes.subList(0, 5)).visit(phone);
    phone.moveTo(1);

    network.meet(phone, relay);

    assertThat(phone.getCounts())
        .containsOnlyKeys(TestNetwork.getAddresses(envelopes.subList(5, 20)));
  }

  @Test
  void streamGivesNoNewWeightToACopyFromAnEarlierStay() {
    TestDevice relay = network.addRelay(0);
    ScriptedUploader.upload(network, 0, relay, envelopes);
    float weight = 0.01f;
    phone.moveTo(1);
    network.createPeer(1, 1).ignoreOffers().sendCopies(envelopes, weight).visit(phone);
    // A move away from the destination renews no weight.
    phone.moveTo(0);

    network.meet(phone, relay);

    ScriptedPeer peer = network.createPeer(0, 0).ignoreOffers().visit(phone);
    assertThat(TestNetwork.getAddresses(envelopes))
        .map(peer::getOfferedShare)
        .allMatch(share -> share.atRelay() && share.weight() < weight);
  }

  @Test
  void logSurvivesAKill() {
    TestDevice relay = network.addRelay(0);
    ScriptedUploader.upload(network, 0, relay, network.sealMessages(phone, 5, 2));

    relay.restartAfterProcessKill();
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(10);
  }

  @Test
  void authorUploadsAgainOnceItsBlockIsDropped() {
    network.connect(phone, "phone", network.addPhone(1), "friend");
    phone.send("friend", "hello");
    TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, log);
    network.meet(phone, relay);
    byte[] envelope = log.listIndexedEnvelopes(network.createCipher(0)).get(0);
    log.clear();
    network.meet(phone, relay);
    assertThat(log.listIndexedEnvelopes(network.createCipher(0))).doesNotContain(envelope);

    for (int hour = 0; hour < 10; hour++) {
      network.clock.advanceSeconds(HOUR_SECONDS);
      ScriptedUploader.upload(network, 0, relay, network.createEnvelopes(500, 14, 0));
    }
    log.clear();
    network.meet(phone, relay);

    assertThat(log.listIndexedEnvelopes(network.createCipher(0))).contains(envelope);
  }

  @Test
  void ownUrgentMessageLeadsAnUploadAndStaysUrgent() {
    network.createPeer(0, 0).sendCopies(network.createEnvelopes(500, 6, 0), 4).visit(phone);
    network.connect(phone, "phone", network.addPhone(1), "friend");
    phone.node.getMessenger().send("friend", IncompressibleText.createBytes(200), 3600, null, true);

    visitRelay(phone, 0, TestLink.RADIO);

    byte[] content =
        network.createCipher(0).openBlock(listUploads().get(0), 1 + BlockFormat.INDEX_BYTES);
    List<Boolean> flags = new ArrayList<>();
    BlockContent.forEachItem(content, (offset, weight, urgent) -> flags.add(urgent), offset -> {});
    assertThat(flags).startsWith(true, false);
  }

  @Test
  void linkThatStaysUpForSixHoursUploadsLittleAndStreamsNothingTwice() {
    TestDevice relay = network.addDevice(Role.RELAY, 0, 8_000_000, log);
    ScriptedUploader.upload(network, 0, relay, envelopes);
    TestLink link = new TestLink(phone, relay, TestLink.WIFI).runFor(60, false);
    long streamedBytes = relay.node.getCounters().get(Counter.WRAPPED_BYTES);
    log.clear();

    link.runFor(6 * HOUR_SECONDS, false);

    assertThat(listUploads().size() * BlockFormat.BLOCK_BYTES).isBetween(100_000, 160_000);
    assertThat(relay.node.getCounters().get(Counter.WRAPPED_BYTES)).isEqualTo(streamedBytes);
  }

  @Test
  void authorKeepsAnEnvelopeForThisZoneFromTheRelayUntil12HoursWithoutAPhone() {
    network.connect(phone, "phone", network.addPhone(0), "neighbor");
    network.createPeer(0, 0).visit(phone);
    phone.send("neighbor", "hello");

    network.clock.advanceSeconds(11 * HOUR_SECONDS);
    assertThat(visitRelay(phone, 0, TestLink.WIFI)).isEmpty();
    network.clock.advanceSeconds(HOUR_SECONDS);

    assertThat(visitRelay(phone, 0, TestLink.WIFI)).isNotEmpty();
  }

  @Test
  void authorThatMeetsOnlyPhonesWithoutTheZoneKeyCountsAsIsolated() {
    network.connect(phone, "phone", network.addPhone(0), "neighbor");
    phone.send("neighbor", "hello");

    for (int hour = 0; hour < 13; hour++) {
      network.clock.advanceSeconds(HOUR_SECONDS);
      network.createPeer(4, 0).visit(phone);
    }

    assertThat(visitRelay(phone, 0, TestLink.WIFI)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3000, 0, true", "500, 0, false", "3000, 3000, false"})
  void authorAtTheRelayUploadsIfItsOnlyNeighborStaysAwayFromIt(
      int neighborMetres, int authorMetres, boolean uploaded) {
    network.connect(phone, "phone", network.addPhone(0), "recipient");
    phone.send("recipient", "hello");
    TestDevice neighbor = network.addPhone(0);
    setStatedPosition(neighbor, neighborMetres);
    setStatedPosition(phone, authorMetres);

    for (int hour = 0; hour < 60; hour++) {
      network.clock.advanceSeconds(HOUR_SECONDS);
      neighbor.node.runDueTasks();
      network.meet(phone, neighbor);
    }
    phone.restart();
    setStatedPosition(phone, authorMetres);

    assertThat(!visitRelay(phone, 0, TestLink.WIFI).isEmpty()).isEqualTo(uploaded);
  }

  @Test
  void restartOfAStationaryNeighborIsNoVisitToTheRelay() {
    network.connect(phone, "phone", network.addPhone(0), "recipient");
    phone.send("recipient", "hello");
    TestDevice neighbor = network.addPhone(0);
    setStatedPosition(neighbor, 3000);
    setStatedPosition(phone, 0);

    for (int hour = 0; hour < 60; hour++) {
      network.clock.advanceSeconds(HOUR_SECONDS);
      if (hour % 12 == 0) {
        neighbor.restart();
      }
      neighbor.node.runDueTasks();
      network.meet(phone, neighbor);
    }

    assertThat(visitRelay(phone, 0, TestLink.WIFI)).isNotEmpty();
  }

  /** Links cannot be the evidence: a relay that refused the neighbors would force the upload. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void authorUploadsIfItsOnlyNeighborIsNearTheRelayAndNeverLinksWithIt() {
    network.connect(phone, "phone", network.addPhone(0), "recipient");
    phone.send("recipient", "hello");
    TestDevice neighbor = network.addPhone(0);

    for (int hour = 0; hour < 48; hour++) {
      network.clock.advanceSeconds(HOUR_SECONDS);
      network.meet(phone, neighbor);
    }

    assertThat(visitRelay(phone, 0, TestLink.WIFI)).isNotEmpty();
  }

  @Test
  void phoneRequestsOnlyOnASlowLinkAndDelaysItsOwnVaccine() {
    TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, log);
    ScriptedUploader.upload(network, 0, relay, network.sealMessages(phone, 1, 1));

    network.meet(new TestDevice(phone, 1), relay);
    assertThat(log.listKinds()).doesNotContain(RecordKind.BLOCK_REQUEST);
    new TestLink(phone, relay, TestLink.RADIO).runAndClose(10_000);
    assertThat(log.listKinds()).contains(RecordKind.BLOCK_REQUEST);
    assertThat(phone.receiveTexts()).hasSize(1);
    network.meet(phone, relay);
    assertThat(log.listUploadedVaccines(network.createCipher(0))).isEmpty();

    network.clock.advanceSeconds(2 * HOUR_SECONDS);
    network.meet(phone, relay);
    assertThat(log.listUploadedVaccines(network.createCipher(0))).hasSize(1);
  }

  private void giveCopies(TestDevice device, int site) {
    network.createPeer(site, site).sendCopies(envelopes, 4).visit(device);
  }

  /** Returns what {@code device} uploads to a new relay at {@code site}. */
  private static void setStatedPosition(TestDevice device, int siteDistanceMetres) {
    device.node.setPosition(new Position(siteDistanceMetres, 0));
    device.node.setStationary(true);
  }

  private List<byte[]> visitRelay(TestDevice device, int site, LinkProperties link) {
    log.clear();
    new TestLink(device, network.addDevice(Role.RELAY, site, 1_000_000, log), link)
        .runAndClose(10_000);
    return log.listUploadedEnvelopes(network.createCipher(site));
  }

  private List<byte[]> listUploads() {
    return log.listBodies(RecordKind.UPLOAD).stream().map(ByteBuffer::array).toList();
  }

  private static Set<Long> collectSubstrings(List<byte[]> items) {
    Set<Long> substrings = new HashSet<>();
    for (byte[] item : items) {
      for (int start = 1; start + Long.BYTES <= item.length; start++) {
        substrings.add(ByteBuffer.wrap(item).getLong(start));
      }
    }
    return substrings;
  }
}
