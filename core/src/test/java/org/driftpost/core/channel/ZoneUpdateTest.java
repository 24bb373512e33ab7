package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneUpdateTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    alice.homeZone = 1;
    importChannel();
  }

  @Test
  void pendingMessageFollowsAContactWhoMoved() {
    alice.send("bob", "hello");
    alice.takeEnvelopes();
    bob.homeZone = 2;
    bob.restart();
    exchangeEnvelopes(4);
    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void firstUpdateForASecondZoneIsLongerThanAReceipt() {
    alice.tripZone = 2;
    alice.runDueTasks();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    alice.runDueTasks();

    assertThat(alice.takeEnvelopes())
        .isNotEmpty()
        .allMatch(envelope -> envelope.length > Envelope.MAX_CONTROL_BYTES);
  }

  @Test
  void contactsWhoBothMovedFindEachOther() {
    alice.send("bob", "hello");
    alice.takeEnvelopes();
    alice.homeZone = 2;
    bob.homeZone = 3;
    exchangeEnvelopes(4);
    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertChannelWorks();
  }

  @Test
  void moveStartsASearchOnlyOnceAMessageIsPending() {
    createRow(20, 0, 10);
    alice.homeZone = 1;
    bob.homeZone = 12;
    alice.runDueTasks();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    assertThat(takeDestinations(alice)).containsExactly(10);
    alice.restart();

    alice.send("bob", "hello");

    assertThat(takeDestinations(alice)).containsExactlyInAnyOrder(8, 9, 10, 11, 12);
    alice.send("bob", "again");
    assertThat(takeDestinations(alice)).containsExactly(10);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "3, 8", "20, 12"})
  void searchAfterAMoveGrowsWithThePendingMessages(int messageCount, int expectedZoneCount) {
    createRow(20, 0, 10);
    for (int index = 0; index < messageCount; index++) {
      alice.send("bob", "text " + index);
    }
    alice.takeEnvelopes();

    alice.homeZone = 1;

    assertThat(takeDestinations(alice)).filteredOn(zone -> zone != 10).hasSize(expectedZoneCount);
  }

  @Test
  void searchAfterAMoveSurroundsTheContactsTripZone() {
    createRow(20, 0, 5);
    bob.tripZone = 15;
    exchangeEnvelopes(RECEIPT_HOURS);
    alice.send("bob", "hello");
    alice.takeEnvelopes();

    alice.homeZone = 1;

    assertThat(takeDestinations(alice)).contains(13, 14, 16, 17).doesNotContain(4, 6);
  }

  @ParameterizedTest
  @CsvSource({"1, 13", "40, 49"})
  void firstTimedSearchIncludesDistantZonesOnlyAfterADistantMove(int home, int expectedZoneCount) {
    createRow(60, 0, 10);
    alice.homeZone = home;
    alice.takeEnvelopes();

    clock.advanceSeconds(3 * DAY_SECONDS);

    assertThat(Set.copyOf(takeDestinations(alice))).hasSize(expectedZoneCount);
  }

  @Test
  void contactWhoMovedFarFindsOneWhoMovedNearby() {
    createRow(60, 0, 10);
    alice.homeZone = 1;
    bob.homeZone = 45;
    exchangeEnvelopes(24);

    alice.send("bob", "hello");
    exchangeEnvelopes(52);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void contactsWhoAreBothOnTripsFindEachOther() {
    alice.tripZone = 2;
    bob.tripZone = 3;
    alice.send("bob", "hello");

    for (int hour = 0; hour < 2 * RECEIPT_HOURS; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      bob.fetch(selectZone(alice.takeEnvelopes(), 3));
      alice.fetch(selectZone(bob.takeEnvelopes(), 2));
    }

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void tripZoneThatBecomesTheHomeIsAnnouncedAgainOnlyAfterTheTimeout() {
    bob.tripZone = 2;
    bob.runDueTasks();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).hasSize(1);

    bob.homeZone = 2;
    bob.tripZone = -1;
    bob.runDueTasks();
    clock.advanceSeconds(20 * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).isEmpty();

    exchangeEnvelopes(72);
    alice.send("bob", "hello");
    assertThat(takeDestinations(alice)).containsExactly(2);
  }

  private static List<Integer> takeDestinations(TestEndpoint endpoint) {
    return endpoint.takeEnvelopes().stream()
        .map(envelope -> Envelope.getZone(envelope, 0))
        .toList();
  }

  @Test
  void envelopesLostInTheOldZoneDoNotHideLaterOnes() {
    for (int i = 0; i < 2000; i++) {
      alice.getMessenger().send("bob", new byte[1], 60, null);
    }
    alice.send("bob", "hello");
    alice.takeEnvelopes();
    bob.homeZone = 2;
    exchangeEnvelopes(4);
    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void receiptsReachATravellerInEitherZone(int currentZone, boolean hasReplyMessage) {
    alice.tripZone = 2;
    exchangeEnvelopes(RECEIPT_HOURS);
    for (int i = 0; i < 10; i++) {
      alice.send("bob", "text " + i);
    }
    bob.fetch(alice.takeEnvelopes());
    if (hasReplyMessage) {
      bob.send("alice", "reply");
    }
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    alice.fetch(selectZone(bob.takeEnvelopes(), currentZone));
    assertThat(alice.getOutboxStates()).hasSize(10).containsOnly(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusalReachesATravellerInEitherZone(int currentZone) {
    alice.tripZone = 2;
    exchangeEnvelopes(RECEIPT_HOURS);
    MemoryStorage backup = bob.storage.copy();
    long id = alice.send("bob", "before the restore");
    exchangeEnvelopes(RECEIPT_HOURS);
    bob.restore(backup);

    for (int hour = 0; hour < 2 * RECEIPT_HOURS; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.fetch(selectZone(bob.takeEnvelopes(), currentZone));
      bob.fetch(alice.takeEnvelopes());
    }
    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isOne();
  }

  private static List<byte[]> selectZone(List<byte[]> envelopes, int zone) {
    return envelopes.stream().filter(envelope -> Envelope.getZone(envelope, 0) == zone).toList();
  }

  @Test
  void lostUpdateIsRepeated() {
    bob.homeZone = 2;
    bob.runDueTasks();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).isNotEmpty();
    exchangeEnvelopes(72);
    alice.send("bob", "hello");
    assertThat(bob.fetch(alice.takeEnvelopes())).isEqualTo(1);
  }

  @Test
  void acknowledgedUpdateIsNotRepeated() {
    bob.tripZone = 2;
    exchangeEnvelopes(7 * 24);
    assertThat(bob.usedAddresses).hasSize(1);
    assertThat(alice.usedAddresses).as("one reply to each zone").hasSize(2);
  }

  @Test
  void messagesGoToBothZonesDuringATrip() {
    bob.tripZone = 3;
    exchangeEnvelopes(RECEIPT_HOURS);
    alice.send("bob", "hello");
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(envelopes).map(envelope -> Envelope.getZone(envelope, 0)).containsExactly(3, 0);
    assertThat(bob.fetch(envelopes)).isEqualTo(2);
    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void messageForARetiredZoneGoesToItsSuccessor() {
    NetworkBuilder update = NetworkBuilder.startUpdate(NetworkFixtures.SIGNING_KEY, NETWORK);
    for (int zone = 1; zone < TestEndpoint.ZONE_COUNT; zone++) {
      RelaySite site = NetworkFixtures.createSite(zone * 4000, 0, 150);
      update.addRelay(site, zone);
    }
    NetworkFile network = update.build();
    alice = new TestEndpoint(clock, network, 1);
    bob = new TestEndpoint(clock, network, 2);
    importChannel();
    bob.homeZone = network.getZoneMap().resolveZone(0);
    alice.homeZone = bob.homeZone;
    assertThat(bob.homeZone).isNotZero();
    alice.send("bob", "hello");
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void networkWithoutReceiptsSendsOnlyTheMessage() {
    NetworkFile network = TestEndpoint.createNetworkBuilder().set(Setting.RECEIPTS, 0).build();
    alice = new TestEndpoint(clock, network, 1);
    bob = new TestEndpoint(clock, network, 2);
    importChannel();
    alice.send("bob", "hello");
    exchangeEnvelopes(72);
    assertThat(bob.deliveredIds).hasSize(1);
    assertThat(alice.usedAddresses).hasSize(1);
    assertThat(bob.usedAddresses).isEmpty();
  }

  @Test
  void formerZoneIsExpectedUntilItsEnvelopesHaveExpired() {
    alice.send("bob", "to the former zone");
    byte[] envelope = alice.takeEnvelopes().get(0);
    bob.homeZone = 2;
    bob.runDueTasks();
    bob.restart();

    assertThat(listReceivingZones(bob)).containsExactlyInAnyOrder(0, 2);
    assertThat(bob.endpoint.acceptEnvelope(envelope, 0)).isTrue();
    exchangeEnvelopes(5 * 24);
    assertThat(listReceivingZones(bob)).containsExactly(2);
  }

  @Test
  void moveIsAnnouncedToAContactThatWasOffForWeeks() {
    bob.homeZone = 2;
    for (int day = 0; day < 30; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      bob.takeEnvelopes();
    }
    alice.send("bob", "hello");
    List<byte[]> toFormerZone = alice.takeEnvelopes();
    assertThat(listReceivingZones(bob)).contains(0);

    exchangeEnvelopes(71);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(bob.endpoint.acceptEnvelope(toFormerZone.get(0), 0)).isTrue();
  }

  @Test
  void firstHomeIsExpectedAfterManyUnconfirmedMoves() {
    createRow(20, 1, 0);
    for (int zone = 2; zone < 20; zone++) {
      bob.homeZone = zone;
      clock.advanceSeconds(3 * DAY_SECONDS);
      bob.takeEnvelopes();
    }
    alice.send("bob", "hello");

    bob.carry(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void secondTripToTheSameZoneIsAnnounced() {
    bob.tripZone = 3;
    exchangeEnvelopes(RECEIPT_HOURS);
    bob.tripZone = -1;
    alice.send("bob", "welcome back");
    exchangeEnvelopes(7 * 24);
    bob.tripZone = 3;
    exchangeEnvelopes(RECEIPT_HOURS);

    alice.send("bob", "hello");

    assertThat(alice.takeEnvelopes())
        .map(envelope -> Envelope.getZone(envelope, 0))
        .containsExactly(3, 0);
  }

  @Test
  void returnIsAnnouncedAlthoughAnEarlierPacketNamesThatHome() {
    alice.send("bob", "before the move");
    List<byte[]> earlier = alice.takeEnvelopes();
    bob.homeZone = 2;
    bob.runDueTasks();
    clock.advanceSeconds(2 * HOUR_SECONDS);
    List<byte[]> update = bob.takeEnvelopes();
    bob.homeZone = 0;
    clock.advanceSeconds(HOUR_SECONDS);
    bob.fetch(earlier);
    alice.fetch(update);
    clock.advanceSeconds(13 * HOUR_SECONDS);
    bob.takeEnvelopes();
    alice.takeEnvelopes();

    exchangeEnvelopes(71);

    assertChannelWorks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void contactsWhoBothMovedFarFindEachOther(boolean hasMessage) {
    createRow(60, 0, 1);
    alice.homeZone = 40;
    bob.homeZone = 45;
    exchangeEnvelopes(hasMessage ? 24 : 7 * 24);

    alice.send("bob", "hello");
    exchangeEnvelopes(hasMessage ? 48 : 1);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(alice.usedAddresses).doesNotHaveDuplicates();
  }

  @Test
  void searchesForAContactThatIsGoneBecomeRare() {
    createRow(60, 0, 1);
    alice.homeZone = 40;
    for (int day = 0; day < 365; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      alice.takeEnvelopes();
    }

    assertThat(alice.usedAddresses)
        .doesNotHaveDuplicates()
        .hasSizeBetween(365 / 3, 365 / 3 + 8 * 49);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredBackupReconnectsToAContactThatHasMoved(boolean isCarriedToTheNewZone) {
    clock.advanceSeconds(5 * DAY_SECONDS);
    MemoryStorage backup = alice.storage.copy();
    bob.homeZone = 3;
    for (int day = 0; day < 7; day++) {
      alice.send("bob", "report");
      exchangeEnvelopes(24);
    }
    bob.receiveTexts();
    alice.restore(backup);
    alice.send("bob", "hello");

    if (isCarriedToTheNewZone) {
      bob.carry(alice.takeEnvelopes());
    }
    exchangeEnvelopes(isCarriedToTheNewZone ? 3 : 48);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertChannelWorks();
  }

  @Test
  void invitationReachesAnInviterThatHasMoved() {
    TestEndpoint carol = new TestEndpoint(clock, NETWORK, 3);
    String invitation = bob.getMessenger().createInvitation("carol");
    bob.homeZone = 3;
    carol.getMessenger().acceptInvitation("bob", invitation);
    carol.send("bob", "hello");

    TestEndpoint.exchangeEnvelopes(carol, bob, 48);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void unblockAfterACorrectionOfTheClockReconnects(
      boolean wasAheadAtTheHandshake, boolean meetsDirectly) {
    SettableClock carolClock = new SettableClock(clock.getWallMillis());
    TestEndpoint carol = new TestEndpoint(carolClock, NETWORK, 3);
    carolClock.setWallMillis(clock.getWallMillis() + (wasAheadAtTheHandshake ? 7_200_000 : 0));
    carol.runDueTasks();
    GroupFixture.connect(carol, "carol", bob, "bob");
    carolClock.setWallMillis(clock.getWallMillis() + 7_200_000);
    bob.send("carol", "before");
    TestEndpoint.exchangeDirectly(carol, bob);
    clock.advanceSeconds(60);
    carolClock.setWallMillis(clock.getWallMillis());
    carol.runDueTasks();
    long bobId = carol.getContact("bob").id();
    carol.getMessenger().removeContact("bob");
    carol.getMessenger().unblockContact(bobId);
    carol.send("bob", "after");

    if (meetsDirectly) {
      TestEndpoint.exchangeDirectly(carol, bob);
    } else {
      bob.fetch(carol.takeEnvelopes());
    }

    assertThat(bob.receiveTexts()).containsExactly("after");
  }

  @Test
  void unblockThroughACarrierReconnectsAfterAHandshakeUnderAClockThatWasAhead() {
    unblockAfterACorrectionOfTheClockReconnects(true, false);
  }

  /** Connects new endpoints in a row of {@code zoneCount} zones. */
  private void createRow(int zoneCount, int aliceZone, int bobZone) {
    NetworkFile network = TestNetwork.createBuilder(zoneCount).build();
    alice = new TestEndpoint(clock, network, 1);
    bob = new TestEndpoint(clock, network, 2);
    alice.homeZone = aliceZone;
    bob.homeZone = bobZone;
    importChannel();
  }

  private int[] listReceivingZones(TestEndpoint endpoint) {
    return endpoint.getInternals().listReceivingZones(clock.getWallMillis() / 1000);
  }
}
