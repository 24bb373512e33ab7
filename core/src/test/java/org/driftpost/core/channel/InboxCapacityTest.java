package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.InboxStatus;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a full inbox erases, what it keeps, and what it tells the owner. */
class InboxCapacityTest extends EndpointPairFixture {
  private static final int BURST_COUNT = 100;
  private static final String TEXT = IncompressibleText.createString(230);

  @BeforeEach
  void createSmallInbox() {
    bob = new TestEndpoint(clock, NETWORK, 2, 200_000);
    importChannel();
  }

  @Test
  void clientThatPagesAndMarksAsReadGetsMoreThanTheInboxHolds() {
    long cursor = 0;
    int pagedCount = 0;
    for (int burst = 0; burst < 5; burst++) {
      assertThat(deliverBurst()).isEqualTo(BURST_COUNT);
      List<ReceivedMessage> page = listAfter(cursor);
      pagedCount += page.size();
      cursor = page.get(page.size() - 1).sequenceNumber();
      markAllRead();
    }

    assertThat(pagedCount).isEqualTo(5 * BURST_COUNT).isGreaterThan(listAfter(0).size());
  }

  @Test
  void listingFreesNothingAndStatusWarnsLongBeforeMessagesWait() {
    assertThat(getStatus().needsWarning()).isFalse();
    assertThat(deliverBurst() + deliverBurst()).isGreaterThan(BURST_COUNT);
    listAfter(0);

    assertThat(getStatus().needsWarning()).isTrue();
    assertThat(deliverBurst()).isLessThan(BURST_COUNT);
    assertThat(getStatus().usedShare()).isGreaterThan(0.99);

    markAllRead();

    assertThat(getStatus().needsWarning()).isFalse();
    assertThat(deliverBurst()).isEqualTo(BURST_COUNT);
  }

  @Test
  void slowestNamedCursorKeepsReadMessagesAlsoAfterARestart() {
    bob.getMessenger().setCursor("archive", 0);
    bob.getMessenger().setCursor("bridge", 0);
    int acceptedCount = 0;
    for (int burst = 0; burst < 4; burst++) {
      acceptedCount += deliverBurst();
      markAllRead();
      bob.getMessenger().setCursor("bridge", Long.MAX_VALUE);
    }
    bob.restart();

    assertThat(listAfter(0)).hasSize(acceptedCount).hasSizeLessThan(4 * BURST_COUNT);
    assertThat(getStatus().needsWarning()).isTrue();
    assertThat(getStatus().blockingCursor()).isEqualTo("archive");

    bob.getMessenger().deleteCursor("archive");

    assertThat(deliverBurst()).isEqualTo(BURST_COUNT);
  }

  @Test
  void holdKeepsOneReadMessageUntilEachClientReleasesIt() {
    deliverBurst();
    markAllRead();
    long heldNumber = listAfter(0).get(0).sequenceNumber();
    bob.getMessenger().holdMessage("archive", heldNumber);
    bob.getMessenger().holdMessage("bridge", heldNumber);
    bob.getMessenger().releaseMessage("archive", heldNumber);
    deliverAndReadBursts();
    bob.restart();
    deliverAndReadBursts();

    assertThat(listAfter(0).get(0).sequenceNumber()).isEqualTo(heldNumber);
    assertThat(bob.getMessenger().listHolds("bridge", 0, 9)).containsExactly(heldNumber);

    bob.getMessenger().releaseMessage("bridge", heldNumber);
    deliverBurst();

    assertThat(listAfter(0).get(0).sequenceNumber()).isGreaterThan(heldNumber);
  }

  @Test
  void retentionErasesNoMessageThatIsHeldOrFollowsACursor() {
    deliverBurst();
    markAllRead();
    List<Long> numbers = listAfter(0).stream().map(ReceivedMessage::sequenceNumber).toList();
    bob.getMessenger().holdMessage("bridge", numbers.get(1));
    bob.getMessenger().setCursor("bridge", numbers.get(BURST_COUNT - 2));
    bob.getMessenger().setRetentionDays(1);
    exchangeEnvelopes(4 * 24);

    assertThat(listAfter(0))
        .map(ReceivedMessage::sequenceNumber)
        .containsExactly(numbers.get(1), numbers.get(BURST_COUNT - 1));

    bob.getMessenger().deleteCursor("bridge");
    exchangeEnvelopes(2 * 24);

    assertThat(listAfter(0)).isEmpty();
  }

  @Test
  void fullOutboxKeepsADeliveredMessageThatIsHeld() {
    long heldId = bob.send("alice", TEXT);
    long otherId = bob.send("alice", TEXT);
    bob.getMessenger()
        .holdMessage("bridge", bob.getMessenger().findSentMessage(heldId).sequenceNumber());
    for (int burst = 0; burst < 4; burst++) {
      exchangeEnvelopes(RECEIPT_HOURS);
      for (int index = 0; index < BURST_COUNT / 2; index++) {
        bob.send("alice", TEXT);
      }
    }

    assertThat(bob.getMessenger().findSentMessage(otherId)).isNull();
    assertThat(bob.getMessenger().findSentMessage(heldId).state()).isEqualTo(State.DELIVERED);

    bob.getMessenger().deleteMessage(heldId);

    assertThat(bob.getMessenger().listHolds("bridge", 0, 9)).isEmpty();
  }

  @Test
  void pagedMessageKeepsItsSequenceNumberAfterAPowerLoss() {
    alice.send("bob", TEXT);
    bob.fetch(List.of());
    alice.takeEnvelopes().forEach(envelope -> bob.endpoint.acceptEnvelope(envelope, 0));
    long number = listAfter(0).get(0).sequenceNumber();
    bob.restart();

    assertThat(listAfter(0)).map(ReceivedMessage::sequenceNumber).containsExactly(number);
  }

  @Test
  void cursorCannotPassAMessageThatHasNotArrived() {
    deliverBurst();
    bob.getMessenger().setCursor("bridge", Long.MAX_VALUE);
    long lastNumber = listAfter(0).get(BURST_COUNT - 1).sequenceNumber();

    assertThat(bob.getMessenger().listCursors()).isEqualTo(Map.of("bridge", lastNumber));
    assertRefused("unknown_cursor", () -> bob.getMessenger().deleteCursor("other"));
  }

  @Test
  void fullInboxAdmitsThreeUrgentMessagesOfAContact() {
    while (deliverBurst() == BURST_COUNT) {
      // Fills the inbox.
    }
    for (int count = 0; count <= Messenger.MAX_URGENT_PER_DAY; count++) {
      clock.advanceSeconds(DAY_SECONDS / 2);
      long id = alice.getMessenger().send("bob", TEXT.getBytes(UTF_8), TTL_SECONDS, null, true);
      bob.fetch(alice.takeEnvelopes());

      assertThat(bob.deliveredIds.contains(id)).isEqualTo(count < Messenger.MAX_URGENT_PER_DAY);
    }
    assertThat(bob.getMessenger().listInbox(null, 3)).allMatch(ReceivedMessage::urgent);
  }

  @Test
  void possibleDuplicateStaysUntilItIsReturned() {
    long id = alice.send("bob", TEXT);
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.restore(bob.storage);
    bob.fetch(envelopes);
    assertThat(getStatus().possibleDuplicateCount()).isEqualTo(1);
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(alice.getOutboxStates()).containsExactly(State.DELIVERED);

    for (int burst = 0; burst < 4; burst++) {
      assertThat(deliverBurst()).isEqualTo(BURST_COUNT);
      assertThat(bob.receiveTexts()).hasSize(BURST_COUNT);
      markAllRead();
    }

    assertThat(bob.getMessenger().receive(9, true))
        .singleElement()
        .matches(message -> message.possibleDuplicate() && message.firstId() == id);
    assertThat(bob.getMessenger().receive(9, true)).isEmpty();
  }

  /** Returns how many of the burst's messages bob accepts. The others are lost. */
  private int deliverBurst() {
    int previousCount = bob.deliveredIds.size();
    for (int index = 0; index < BURST_COUNT; index++) {
      alice.send("bob", TEXT);
    }
    bob.fetch(alice.takeEnvelopes());
    return bob.deliveredIds.size() - previousCount;
  }

  private void deliverAndReadBursts() {
    for (int burst = 0; burst < 2; burst++) {
      assertThat(deliverBurst()).isEqualTo(BURST_COUNT);
      markAllRead();
    }
  }

  private void markAllRead() {
    bob.getMessenger().markRead(bob.getContact("alice").id(), null);
  }

  private InboxStatus getStatus() {
    return bob.getMessenger().getInboxStatus();
  }

  private List<ReceivedMessage> listAfter(long cursor) {
    return bob.getMessenger().listInbox(MessageQuery.selectAfter(null, cursor, Integer.MAX_VALUE));
  }
}
