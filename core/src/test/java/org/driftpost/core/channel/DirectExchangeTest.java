package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectExchangeTest extends EndpointPairFixture {
  @Test
  void meetingCompletesTheHandshakeAndDeliversBothWays() {
    acceptInvitation();
    alice.send("bob", "from alice");
    bob.send("alice", "from bob");
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.receiveTexts()).containsExactly("from alice");
    assertThat(alice.receiveTexts()).containsExactly("from bob");
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
    assertThat(bob.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void nodeThatStartedWithoutSpaceOffersItsMessagesOnceThereIsSpace() {
    acceptInvitation();
    alice.send("bob", "pending");
    alice.diskFull = true;
    alice.restart();
    alice.takeEnvelopes();
    alice.diskFull = false;
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.receiveTexts()).containsExactly("pending");
  }

  @Test
  void resetWithinARoundRepeatsNoOfferEntry() {
    acceptInvitation();
    TestEndpoint.exchangeDirectly(alice, bob);
    alice.restore(alice.storage);
    bob.restore(bob.storage);
    clock.advanceSeconds(3 * HOUR_SECONDS);
    List<Integer> entries = new ArrayList<>();

    for (byte[] slot : TestEndpoint.exchangeDirectly(alice, bob)) {
      ByteBuffer input = ByteBuffer.wrap(slot);
      for (ByteBuffer record; (record = DirectRecords.getFramed(input)) != null; ) {
        if (record.remaining() == DirectRecords.OFFER_BYTES
            && record.get() == DirectRecords.OFFER) {
          IntStream.generate(record::getInt)
              .limit(DirectRecords.OFFER_ENTRY_COUNT)
              .forEach(entries::add);
        }
      }
    }

    assertThat(entries)
        .hasSizeGreaterThan(2 * DirectRecords.OFFER_ENTRY_COUNT)
        .doesNotHaveDuplicates();
    assertChannelWorks();
  }

  @Test
  void offerEntriesNeverRepeat() {
    importChannel();
    alice.send("bob", "pending");
    TestEndpoint other = new TestEndpoint(clock, NETWORK, 3);
    Set<Integer> entries = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      byte[] offer = TestEndpoint.exchangeDirectly(alice, other).get(0);
      for (int offset = 3; offset < 2 + DirectRecords.OFFER_BYTES; offset += 4) {
        assertThat(entries.add(ByteBuffer.wrap(offer).getInt(offset))).isTrue();
      }
    }
    assertThat(entries).hasSize(20 * DirectRecords.OFFER_ENTRY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"2700, 496", "25000, 1878", "1000000, 14936"})
  void recordLengthsDoNotShowWhetherTheTwoAreContacts(long bytesPerSecond, int bytesPerSide) {
    importChannel();
    TestEndpoint other = new TestEndpoint(clock, NETWORK, 3);
    for (TestEndpoint endpoint : List.of(alice, bob, other)) {
      endpoint.bytesPerSecond = bytesPerSecond;
    }
    alice.send("bob", IncompressibleText.createString(230));
    bob.send("alice", "short");
    List<Integer> otherLengths =
        TestEndpoint.exchangeDirectly(alice, other).stream().map(record -> record.length).toList();
    assertThat(TestEndpoint.exchangeDirectly(alice, bob))
        .map(record -> record.length)
        .isEqualTo(otherLengths);
    assertThat(otherLengths.stream().mapToInt(Integer::intValue).sum()).isEqualTo(2 * bytesPerSide);
    assertThat(alice.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
    assertThat(bob.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 60})
  void slowLinkDeliversBothMessagesWithinItsFirstThreeSlots(double privacyDelaySeconds) {
    NetworkFile network =
        TestEndpoint.createNetworkBuilder()
            .set(Setting.PRIVACY_DELAY_SECONDS, privacyDelaySeconds)
            .build();
    alice = new TestEndpoint(clock, network, 1);
    bob = new TestEndpoint(clock, network, 2);
    List.of(alice, bob).forEach(endpoint -> endpoint.bytesPerSecond = 2700);
    importChannel();
    alice.send("bob", IncompressibleText.createString(100));
    bob.send("alice", IncompressibleText.createString(101));

    List<byte[]> slots = TestEndpoint.exchangeDirectly(alice, bob, 2 * 3);

    assertThat(slots.stream().mapToInt(slot -> slot.length).sum())
        .isLessThanOrEqualTo(2 * (51 + 56 + 333));
    assertThat(bob.receiveTexts()).containsExactly(IncompressibleText.createString(100));
    assertThat(alice.receiveTexts()).containsExactly(IncompressibleText.createString(101));
  }

  @Test
  void slowLinkConnectsRecoversAndDeliversOverSeveralRounds() {
    alice.bytesPerSecond = 2700;
    bob.bytesPerSecond = 2700;
    acceptInvitation();
    for (String text : List.of("first", "after the restore")) {
      clock.advanceSeconds(60);
      alice.send("bob", text);
      for (int round = 0; round < 5; round++) {
        TestEndpoint.exchangeDirectly(alice, bob);
      }
      assertThat(bob.receiveTexts()).containsExactly(text);
      bob.restore(bob.storage);
    }
  }

  @Test
  void exchangeCutAtAnyRecordCompletesLaterWithoutDuplicates() {
    for (int recordCount = 0; recordCount < 24; recordCount++) {
      alice = new TestEndpoint(clock, NETWORK, 1);
      bob = new TestEndpoint(clock, NETWORK, 2);
      acceptInvitation();
      for (int i = 0; i < 8; i++) {
        alice.send("bob", IncompressibleText.createString(200));
      }
      TestEndpoint.exchangeDirectly(alice, bob, recordCount);
      alice.restart();
      bob.restart();
      TestEndpoint.exchangeDirectly(alice, bob);
      assertThat(bob.deliveredIds).hasSize(8).doesNotHaveDuplicates();
      assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    }
  }

  @Test
  void directDeliveryKeepsTheAddressWindowInStep() {
    alice.disableBundles();
    importChannel();
    for (int i = 0; i < 1000; i++) {
      alice.send("bob", "direct");
    }
    List<byte[]> envelopes = alice.takeEnvelopes();
    for (int round = 0; round < 5; round++) {
      TestEndpoint.exchangeDirectly(alice, bob);
    }
    assertThat(bob.deliveredIds).hasSize(1000);
    assertThat(bob.fetch(envelopes)).isZero();
    alice.send("bob", "relayed");
    assertThat(bob.fetch(alice.takeEnvelopes())).isEqualTo(1);
  }

  @Test
  void everyActiveChannelGetsItsTurnInTheOffers() {
    importChannel();
    alice.send("bob", "oldest");
    for (int i = 0; i < 40; i++) {
      alice.getMessenger().importChannel("other" + i, NetworkFixtures.createKey(i), true, 0);
      alice.send("other" + i, "newer");
    }
    for (int i = 0; i < 40; i++) {
      TestEndpoint.exchangeDirectly(alice, bob);
    }
    assertThat(bob.receiveTexts()).containsExactly("oldest");
  }

  @ParameterizedTest
  @CsvSource({"2700, false", "25000, true"})
  void recordsOfAnotherLinkAndRandomRecordsAreIgnored(long bytesPerSecond, boolean hasSummary) {
    importChannel();
    MemoryStorage image = bob.storage.copy();
    alice.send("bob", "hello");
    List<byte[]> records = new ArrayList<>(TestEndpoint.exchangeDirectly(alice, bob));
    bob.storage = image;
    bob.restart();
    Random random = new Random(1);
    for (int i = 0; i < 1000; i++) {
      byte[] record = new byte[3 + random.nextInt(60)];
      random.nextBytes(record);
      ByteBuffer.wrap(record).putShort((short) (record.length - 2)).put((byte) random.nextInt(5));
      records.add(record);
    }
    DirectExchange exchange =
        bob.endpoint.startDirectExchange(
            new byte[16], new byte[16], TestEndpoint.createLink(bytesPerSecond));
    assertThat(exchange.pollRecord()).isNotNull();
    records.forEach(record -> exchange.handleRecord(record, 0, record.length));
    ByteBuffer slot = ByteBuffer.wrap(exchange.pollRecord());
    if (hasSummary) {
      assertThat(DirectRecords.getFramed(slot).get()).isEqualTo(DirectRecords.REQUEST);
    }
    assertThat(DirectRecords.getFramed(slot)).isNull();
    assertThat(bob.receiveTexts()).isEmpty();
  }
}
