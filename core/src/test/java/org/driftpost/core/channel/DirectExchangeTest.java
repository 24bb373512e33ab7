package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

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
  void strangerSeesOneFixedSizeOfferThatNeverRepeats() {
    importChannel();
    alice.send("bob", "pending");
    TestEndpoint stranger = new TestEndpoint(clock, NETWORK, 3);
    Set<Integer> entries = new HashSet<>();
    for (int i = 0; i < 20; i++) {
      List<byte[]> records = TestEndpoint.exchangeDirectly(alice, stranger);
      assertThat(records).hasSize(2).allMatch(record -> record.length == 49);
      for (int offset = 1; offset < 49; offset += 4) {
        assertThat(entries.add(ByteBuffer.wrap(records.get(0)).getInt(offset))).isTrue();
      }
    }
  }

  @Test
  void exchangeCutAtAnyRecordCompletesLaterWithoutDuplicates() {
    for (int recordCount = 0; recordCount < 24; recordCount++) {
      alice = new TestEndpoint(clock, NETWORK, 1);
      bob = new TestEndpoint(clock, NETWORK, 2);
      acceptInvitation();
      for (int i = 0; i < 8; i++) {
        alice.send("bob", "x".repeat(200));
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
    importChannel();
    for (int i = 0; i < 1000; i++) {
      alice.send("bob", "direct");
    }
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.fetch(alice.takeEnvelopes())).isZero();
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

  @Test
  void recordsOfAnotherLinkAndRandomRecordsAreIgnored() {
    importChannel();
    MemoryStorage image = bob.storage.copy();
    alice.send("bob", "hello");
    List<byte[]> records = new ArrayList<>(TestEndpoint.exchangeDirectly(alice, bob));
    bob.storage = image;
    bob.restart();
    Random random = new Random(1);
    for (int i = 0; i < 1000; i++) {
      byte[] record = new byte[1 + random.nextInt(60)];
      random.nextBytes(record);
      record[0] = (byte) random.nextInt(4);
      records.add(record);
    }
    DirectExchange exchange = bob.endpoint.startDirectExchange(new byte[16], new byte[16]);
    assertThat(exchange.pollRecord()).isNotNull();
    records.forEach(record -> exchange.handleRecord(record, 0, record.length));
    assertThat(exchange.pollRecord()).isNull();
    assertThat(bob.receiveTexts()).isEmpty();
  }
}
