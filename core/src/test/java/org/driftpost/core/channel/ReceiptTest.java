package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.envelope.Envelope;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledgments reach the sender whatever becomes of the message whose envelope holds them. */
class ReceiptTest extends GroupFixture {
  private static final int MESSAGE_COUNT = 10;

  @BeforeEach
  void deliverListMessages() {
    bob = addContact("bob");
    createGroup(true, "bob");
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      alice.send("group", "text " + index);
      bob.fetch(alice.takeEnvelopes());
    }
    assertThat(bob.receiveTexts()).hasSize(MESSAGE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptsOutliveACancelledReply(boolean restarts) {
    long replyId = bob.send("alice", "ok");
    if (restarts) {
      bob.restart();
    }
    bob.getMessenger().cancelMessage(replyId);

    exchangeAll(RECEIPT_HOURS);

    assertAllDelivered();
  }

  @Test
  void receiptsOutliveADeletedReply() {
    bob.getMessenger().deleteMessage(bob.send("alice", "ok"));

    exchangeAll(RECEIPT_HOURS);

    assertAllDelivered();
  }

  @Test
  void receiptsOutliveAReplyThatExpiresInTransit() {
    bob.getMessenger().send("alice", new byte[1], HOUR_SECONDS, null);
    bob.takeEnvelopes();

    exchangeAll(RECEIPT_HOURS);

    assertAllDelivered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptsFollowASenderThatHasMoved(boolean isSecondZoneFirst) {
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    assertThat(bob.takeEnvelopes()).as("the receipt for the former home").hasSize(1);
    // With this delay, no copy for an overdue receipt could arrive in time.
    alice.getInternals().setDelaySeconds("bob", DAY_SECONDS);
    if (isSecondZoneFirst) {
      alice.tripZone = 2;
      bob.fetch(alice.takeEnvelopes());
      exchangeAll(2);
      alice.tripZone = -1;
    }
    alice.homeZone = 2;

    exchangeAll(RECEIPT_HOURS + 2);

    assertAllDelivered();
  }

  @Test
  void receiptIsDelayedWhileAnEarlierReplyIsQueued() {
    bob.send("alice", "ok");
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    bob.runDueTasks();
    int queuedCount = bob.envelopes.size();
    alice.send("bob", "later");

    bob.fetch(alice.takeEnvelopes());
    bob.runDueTasks();

    assertThat(bob.receiveTexts()).containsExactly("later");
    assertThat(bob.envelopes).hasSize(queuedCount);
    exchangeAll(RECEIPT_HOURS);
    assertThat(alice.getOutboxStates()).containsOnly(State.DELIVERED);
  }

  @Test
  void replyThatHasLeftSavesTheReceiptEnvelope() {
    bob.send("alice", "ok");
    alice.fetch(bob.takeEnvelopes());
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);

    assertThat(bob.takeEnvelopes()).isEmpty();
    assertAllDelivered();
  }

  @Test
  void onlyOneEnvelopeOfABurstGrowsForReceipts() {
    bob.disableBundles();
    bob.send("alice", "first");
    bob.send("alice", "later");

    List<byte[]> envelopes = bob.takeEnvelopes();

    assertThat(envelopes.get(1)).hasSizeLessThan(envelopes.get(0).length);
  }

  @Test
  void receiptsWaitForTheReplysEnvelopeToEachZone() {
    alice.tripZone = 2;
    alice.runDueTasks();
    alice.send("bob", "on a trip");
    bob.fetch(alice.takeEnvelopes());
    long replyId = bob.send("alice", "ok");
    byte[] homeEnvelope = bob.envelopes.get(bob.envelopes.size() - 1);
    assertThat(Envelope.getZone(homeEnvelope, 0)).isEqualTo(alice.homeZone);
    bob.endpoint.handleEnvelopeSent(Envelope.getAddress(homeEnvelope, 0));
    bob.getMessenger().deleteMessage(replyId);

    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    alice.fetch(bob.takeEnvelopes());

    assertThat(alice.getOutboxStates()).containsOnly(State.DELIVERED);
  }

  private void assertAllDelivered() {
    assertThat(alice.getOutboxStates()).hasSize(MESSAGE_COUNT).containsOnly(State.DELIVERED);
  }
}
