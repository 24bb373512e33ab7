package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

class QuotaTest extends EndpointPairFixture {
  private static final int SMALL_CAPACITY_BYTES = 200_000;
  private static final String TEXT = IncompressibleText.createString(230);

  @Test
  void eachSendOfABurstIsStoredOrRefusedAndReceiptsFreeTheOutbox() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    assertThatThrownBy(() -> sendMany(alice, 10_000))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("full");
    alice.restart();
    int storedCount = alice.getOutboxStates().size();
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(bob.deliveredIds).hasSize(storedCount).isNotEmpty();
    assertChannelWorks();
  }

  @Test
  void fullOutboxKeepsLostMessagesAndCanResendThem() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    assertRefused("store_full", () -> sendMany(alice, 10_000));
    int storedCount = alice.getOutboxStates().size();
    MemoryStorage backup = bob.storage.copy();
    exchangeEnvelopes(RECEIPT_HOURS);
    bob.restore(backup);
    exchangeEnvelopes(2 * RECEIPT_HOURS);

    assertRefused("store_full", () -> sendMany(alice, 1));
    assertThat(alice.getOutboxStates()).hasSize(storedCount);
    assertThat(alice.resendRefusedMessages("bob")).isEqualTo(storedCount);
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(bob.receiveAllTexts()).hasSize(storedCount);
  }

  @Test
  void deviceIsReplacedInAStoreTooFullForANewContact() {
    alice = new TestEndpoint(clock, NETWORK, 1, SMALL_CAPACITY_BYTES);
    importChannel();
    long freeBytes = alice.store.getLiveLimitBytes() - alice.store.getLiveBytes();
    for (; freeBytes > 1600; freeBytes -= RecordStore.getRecordBytes(64)) {
      alice.store.insert(RecordType.ENVELOPE, new byte[64], 0, 64, 0);
    }
    alice.store.commit();
    assertRefused("store_full", () -> alice.getMessenger().createInvitation("carol"));

    assertThat(alice.getMessenger().replaceContact("bob")).startsWith("driftpost:");
  }

  @Test
  void outboxIsListedOnADiskTooFullToCompact() {
    importChannel();
    sendMany(alice, 100);
    // Replaced bodies make a compaction worthwhile.
    byte[] body = new byte[1000];
    int recordId = alice.store.insert(RecordType.ENVELOPE, body, 0, body.length, 0);
    for (int i = 0; i < 100; i++) {
      alice.store.replace(recordId, body);
      alice.store.commit();
    }
    alice.storage.setLimitBytes(alice.storage.getTotalBytes());

    // A daemon's start lists the conversations for its status.
    assertThat(alice.getMessenger().listConversations(0).conversations()).hasSize(1);
    assertThat(alice.getMessenger().listOutbox(null, Integer.MAX_VALUE))
        .hasSize(100)
        .extracting(SentMessage::queuedReason)
        .containsOnly(SentMessage.QueuedReason.STORE_FULL);
  }

  @Test
  void fullInboxNeitherRetiresNorAcknowledgesUntilMessagesAreRead() {
    bob = new TestEndpoint(clock, NETWORK, 2, SMALL_CAPACITY_BYTES);
    importChannel();
    sendMany(alice, 300);
    List<byte[]> envelopes = alice.takeEnvelopes();
    int acceptedCount = bob.fetch(envelopes);
    assertThat(acceptedCount).isBetween(1, 299);
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(alice.getOutboxStates())
        .filteredOn(SentMessage.State.DELIVERED::equals)
        .hasSize(acceptedCount);

    assertThat(bob.receiveTexts()).hasSize(acceptedCount);
    bob.fetch(envelopes);
    bob.restart();
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.deliveredIds).hasSize(300).doesNotHaveDuplicates();
  }

  @Test
  void expiredMessagesLeaveAFullInboxOnlyOnceTheyAreRead() {
    bob = new TestEndpoint(clock, NETWORK, 2, SMALL_CAPACITY_BYTES);
    importChannel();
    alice.send("bob", "default TTL");
    for (int index = 0; index < 300; index++) {
      alice.getMessenger().send("bob", IncompressibleText.createBytes(200), HOUR_SECONDS, null);
    }
    assertThat(bob.fetch(alice.takeEnvelopes())).isLessThan(300);
    clock.advanceSeconds(2 * HOUR_SECONDS);
    long id =
        alice.getMessenger().send("bob", IncompressibleText.createBytes(230), TTL_SECONDS, null);

    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(bob.deliveredIds).doesNotContain(id);
    long[] expiredIds = bob.deliveredIds.stream().skip(1).mapToLong(Long::longValue).toArray();

    bob.getMessenger().markRead(bob.getContact("alice").id(), expiredIds);
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bob.deliveredIds).contains(id);
    assertThat(bob.receiveTexts()).hasSize(2).startsWith("default TTL");
  }

  @Test
  void oneContactCannotFillTheInbox() {
    bob = new TestEndpoint(clock, NETWORK, 2, SMALL_CAPACITY_BYTES);
    TestEndpoint flooder = new TestEndpoint(clock, NETWORK, 3);
    TestEndpoint.importChannel(flooder, "flooder", bob, "bob");
    importChannel();
    sendMany(flooder, 1000);
    assertThat(bob.fetch(flooder.takeEnvelopes())).isLessThan(1000);
    sendMany(alice, 10);
    assertThat(bob.fetch(alice.takeEnvelopes())).isEqualTo(10);
  }

  @Test
  void historyIsRemovedAfterItsRetention() {
    importChannel();
    assertChannelWorks();
    clock.advanceSeconds(30L * DAY_SECONDS);
    alice.runDueTasks();
    assertThat(alice.getMessenger().listInbox(null, 9)).hasSize(1);
    clock.advanceSeconds(4L * DAY_SECONDS);
    alice.runDueTasks();
    assertThat(alice.getMessenger().listInbox(null, 9)).isEmpty();
    assertThat(alice.getOutboxStates()).isEmpty();
  }

  @Test
  void messageThatAFullInboxDefersStillDeliversItsAcknowledgments() {
    bob = new TestEndpoint(clock, NETWORK, 2, SMALL_CAPACITY_BYTES);
    importChannel();
    for (int index = 0; index < 300; index++) {
      alice.getMessenger().send("bob", IncompressibleText.createBytes(200), TTL_SECONDS, null);
    }
    bob.fetch(alice.takeEnvelopes());
    bob.send("alice", "question");
    alice.fetch(bob.takeEnvelopes());
    alice.getMessenger().send("bob", IncompressibleText.createBytes(200), TTL_SECONDS, null);

    assertThat(bob.fetch(alice.takeEnvelopes())).isZero();

    assertThat(bob.getOutboxStates()).containsExactly(SentMessage.State.DELIVERED);
  }

  private static void sendMany(TestEndpoint sender, int count) {
    for (int i = 0; i < count; i++) {
      sender.send("bob", TEXT);
    }
  }
}
