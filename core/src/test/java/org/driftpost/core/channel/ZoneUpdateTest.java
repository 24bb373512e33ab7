package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.IntArrayList;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private static int[] listReceivingZones(TestEndpoint endpoint) {
    IntArrayList zones = new IntArrayList();
    endpoint.endpoint.collectReceivingZones(zones);
    return zones.toArray();
  }
}
