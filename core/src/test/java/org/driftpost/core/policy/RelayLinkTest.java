package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.SiteCipher;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.VisitClaim;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a blind relay gets from a phone. */
class RelayLinkTest {
  private static final int HOUR_SECONDS = 3600;

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final RecordLog log = new RecordLog();
  private final TestDevice phone = network.addPhone(0);
  private final List<byte[]> envelopes = network.createEnvelopes(20, 2, network.getZone(2));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void localAndPrivateCopiesArriveWrappedAndNothingElseDoes(int site) {
    giveCopies(phone, 0);
    phone.moveTo(site);

    List<byte[]> items = visitRelay(phone, site, TestLink.WIFI);

    SiteCipher cipher = network.createCipher(site);
    assertThat(items.stream().map(item -> cipher.unwrap(item, 0)))
        .containsExactlyInAnyOrderElementsOf(envelopes);
    assertThat(log.listKinds())
        .filteredOn(kind -> kind < RecordKind.FIRST_EXTENSION)
        .containsOnly(
            RecordKind.HELLO, RecordKind.VISIT_CLAIM, RecordKind.WRAPPED_ITEMS, RecordKind.END);
    assertThat(collectSubstrings(items)).doesNotContainAnyElementsOf(collectSubstrings(envelopes));
  }

  @Test
  void wrappingIsEqualForAllPhonesAtOneSiteAndSharesNothingWithAnother() {
    TestDevice neighbor = network.addPhone(0);
    TestDevice traveller = network.addPhone(0);
    List.of(phone, neighbor, traveller).forEach(device -> giveCopies(device, 0));
    traveller.moveTo(1);

    List<byte[]> items = visitRelay(phone, 0, TestLink.WIFI);

    assertThat(listTags(visitRelay(neighbor, 0, TestLink.WIFI)))
        .hasSize(20)
        .isEqualTo(listTags(items));
    assertThat(collectSubstrings(visitRelay(traveller, 1, TestLink.WIFI)))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(collectSubstrings(items));
  }

  @Test
  void twoSitesOfOneZoneGetDifferentCiphertexts() {
    Position otherSite = new Position(0, 4000);
    NetworkFile file =
        TestNetwork.createBuilder(0)
            .addRelay(new RelaySite("first", TestNetwork.getPosition(0), 200), 0)
            .addRelay(new RelaySite("second", otherSite, 200), 0)
            .build();
    TestNetwork oneZone = new TestNetwork(file, 1);
    TestDevice carrier = oneZone.addPhone(0);
    oneZone.createPeer(0, 0).sendCopies(oneZone.createEnvelopes(20, 2, 0), 4).visit(carrier);
    oneZone.meet(carrier, oneZone.addDevice(Role.RELAY, 0, 1_000_000, log));
    List<byte[]> items = log.listWrappedItems();
    log.clear();

    carrier.node.setPosition(otherSite);
    oneZone.meet(carrier, oneZone.addDevice(Role.RELAY, 0, 1_000_000, log));

    assertThat(items).hasSize(20);
    assertThat(collectSubstrings(log.listWrappedItems()))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(collectSubstrings(items));
  }

  @Test
  void phoneWithAStaleFixDownloadsButUploadsNothing() {
    giveCopies(phone, 0);
    TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, log);
    ScriptedUploader.upload(network, 0, relay, network.createEnvelopes(5, 2, network.getZone(0)));
    log.clear();
    phone.setFix(0);
    network.clock.advanceSeconds(6 * 60);

    network.meet(phone, relay);
    assertThat(log.listWrappedItems()).isEmpty();
    assertThat(phone.getCounts()).hasSize(25);

    phone.setFix(0);
    network.meet(phone, relay);
    assertThat(log.listWrappedItems()).hasSize(20);
  }

  @Test
  void fastLinksAtOneSiteShareTheDailyUploadLimit() {
    int limit = 15;
    TestNetwork limited =
        new TestNetwork(TestNetwork.createBuilder(6).set(Setting.DAILY_UPLOADS, limit).build(), 1);
    TestDevice carrier = limited.addPhone(0);
    limited
        .createPeer(0, 0)
        .sendCopies(limited.createEnvelopes(20, 2, limited.getZone(2)), 4)
        .visit(carrier);

    // Each new relay lists nothing, as one that lies would.
    limited.meet(carrier, limited.addDevice(Role.RELAY, 0, 1_000_000, log));
    limited.meet(carrier, limited.addDevice(Role.RELAY, 0, 1_000_000, log));
    assertThat(log.listWrappedItems()).hasSize(limit);

    log.clear();
    carrier.moveTo(1);
    limited.meet(carrier, limited.addDevice(Role.RELAY, 1, 1_000_000, log));
    assertThat(log.listWrappedItems()).hasSize(limit);
  }

  @Test
  void phoneWithoutTheZoneKeyUploadsNothing() {
    giveCopies(phone, 0);
    phone.moveTo(4);

    assertThat(visitRelay(phone, 4, TestLink.WIFI)).isEmpty();
    assertThat(phone.node.getStatus().zoneKeyMissing()).isTrue();
  }

  @Test
  void relayIgnoresUploadsWithoutTheZoneKeysSignature() {
    TestDevice relay = network.addRelay(0);

    new ScriptedUploader(network, 0, envelopes.iterator())
        .removeSignature()
        .connect(relay)
        .runAndClose(10_000);
    ScriptedUploader.upload(network, 4, relay, envelopes);
    assertThat(relay.getCounts()).isEmpty();

    ScriptedUploader.upload(network, 0, relay, envelopes);
    assertThat(relay.getCounts()).hasSize(20);
  }

  @Test
  void relayThatNamesAnotherZoneNeitherMovesThePhoneNorChangesItsWrapping() {
    giveCopies(phone, 0);

    List<byte[]> items = visitRelay(phone, 1, TestLink.RADIO);

    SiteCipher cipher = network.createCipher(0);
    assertThat(items).isNotEmpty().allMatch(item -> cipher.unwrap(item, 0) != null);
    assertThat(phone.node.getStatus().currentZone()).isEqualTo(network.getZone(0));
  }

  @Test
  void cursorDoesNotOutliveTheStay() {
    visitRelay(phone, 0, TestLink.WIFI);
    visitRelay(phone, 0, TestLink.WIFI);
    assertThat(readCursor()).isNotEqualTo(RelayCache.NO_CURSOR);

    phone.moveTo(1);
    phone.moveTo(0);
    visitRelay(phone, 0, TestLink.WIFI);

    assertThat(readCursor()).isEqualTo(RelayCache.NO_CURSOR);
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
  void phoneRequestsOnlyOnASlowLinkAndNeverGivesItsOwnVaccine() {
    TestDevice sender = network.addPhone(1);
    network.connect(sender, "sender", phone, "phone");
    sender.send("phone", "hello");
    TestDevice relay = network.addDevice(Role.RELAY, 0, 1_000_000, log);
    sender.moveTo(0);
    network.clock.advanceSeconds(12 * HOUR_SECONDS);
    network.meet(sender, relay);

    network.meet(new TestDevice(phone, 1), relay);
    assertThat(log.listKinds()).doesNotContain(RecordKind.REQUEST);
    new TestLink(phone, relay, TestLink.RADIO).runAndClose(10_000);
    assertThat(log.listKinds()).contains(RecordKind.REQUEST);
    assertThat(phone.receiveTexts()).containsExactly("hello");

    network.clock.advanceSeconds(2 * HOUR_SECONDS);
    network.meet(phone, relay);
    assertThat(log.listWrappedItems()).noneMatch(item -> CacheItem.isVaccine(item[0]));
  }

  private void giveCopies(TestDevice device, int site) {
    network.createPeer(site, site).sendCopies(envelopes, 4).visit(device);
  }

  /** Returns what {@code device} uploads to a new relay at {@code site}. */
  private List<byte[]> visitRelay(TestDevice device, int site, LinkProperties link) {
    log.clear();
    new TestLink(device, network.addDevice(Role.RELAY, site, 1_000_000, log), link)
        .runAndClose(10_000);
    return log.listWrappedItems();
  }

  private long readCursor() {
    return VisitClaim.decode(log.listBodies(RecordKind.VISIT_CLAIM).get(0)).cursor();
  }

  private static List<Long> listTags(List<byte[]> items) {
    return items.stream().map(item -> CacheItem.getTag(item, 0)).toList();
  }

  private static Set<Long> collectSubstrings(List<byte[]> items) {
    Set<Long> substrings = new HashSet<>();
    for (byte[] item : items) {
      for (int start = 0; start + Long.BYTES <= item.length; start++) {
        substrings.add(ByteBuffer.wrap(item).getLong(start));
      }
    }
    return substrings;
  }
}
