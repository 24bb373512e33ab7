package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A contact's messages are shown in the order of writing, with their gaps. */
class OrderTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    importChannel();
  }

  @Test
  void messagesOfOneSecondThatArriveShuffledAreShownAsWritten() {
    alice.disableBundles();
    List<byte[]> envelopes = sendNumbers(1, 8);
    for (int number : new int[] {4, 8, 5, 6, 7, 2, 3, 1}) {
      bob.fetch(List.of(envelopes.get(number - 1)));
    }
    bob.restart();

    List<String> expected = List.of("1", "2", "3", "4", "5", "6", "7", "8");
    assertThat(bob.getMessenger().listInbox(null, 9)).map(OrderTest::getText).isEqualTo(expected);
    assertThat(describeConversation(bob, "alice")).isEqualTo(expected);
    assertThat(bob.getMessenger().receive(1)).map(OrderTest::getText).containsExactly("1");
    assertThat(bob.receiveTexts()).isEqualTo(expected.subList(1, 8));
  }

  @Test
  void orderSurvivesAClockCorrectionARestartAndARestoreOfTheSender() {
    MemoryStorage backup = alice.storage.copy();
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 600_000);
    List<byte[]> envelopes = new ArrayList<>(sendNumbers(1, 2));
    clock.setWallMillis(correctMillis);
    alice.restart();
    envelopes.addAll(sendNumbers(3, 4));
    alice.restore(backup);
    bob.fetch(sendNumbers(5, 6));
    Collections.reverse(envelopes);
    envelopes.forEach(envelope -> bob.fetch(List.of(envelope)));

    assertThat(bob.receiveTexts()).containsExactly("1", "2", "3", "4", "5", "6");
    assertThat(bob.getContact("alice").missingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void streamFromABackupPrecedesTheStreamOfTheRestore(int clockLeadSeconds) {
    sendNumbers(1, 1);
    alice.restore(alice.storage.copy());
    clock.advanceSeconds(60);
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + clockLeadSeconds * 1000L);
    sendNumbers(2, 3);
    clock.setWallMillis(correctMillis + 60_000);
    alice.restore(alice.storage.copy());
    alice.send("bob", "4");
    exchangeEnvelopes(4);
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void streamsWhoseResetsArriveOutOfOrderAreShownAsWritten() {
    List<List<byte[]>> batches = new ArrayList<>();
    MemoryStorage backup = alice.storage.copy();
    for (int number = 1; number <= 4; number++) {
      alice.restore(backup);
      batches.add(sendNumbers(number, number));
      clock.advanceSeconds(60);
    }
    for (int number : new int[] {4, 1, 3, 2}) {
      assertThat(bob.fetch(batches.get(number - 1))).as("a reset and a message").isEqualTo(2);
      bob.restart();
    }

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void gapIsShownUntilItsMessagesArriveLateAndUnread() {
    alice.disableBundles();
    List<byte[]> envelopes = sendNumbers(1, 4);
    bob.fetch(List.of(envelopes.get(0), envelopes.get(3)));
    long contactId = bob.getContact("alice").id();
    bob.getMessenger().markRead(contactId, null);
    bob.send("alice", "answer");
    bob.restart();
    assertThat(describeConversation(bob, "alice")).containsExactly("1", "gap of 2", "4", "answer");
    assertThat(bob.getMessenger().listInbox(null, 1).get(0).missingBeforeCount()).isEqualTo(2);

    bob.fetch(List.of(envelopes.get(1)));
    assertThat(describeConversation(bob, "alice"))
        .containsExactly("1", "2", "gap of 1", "4", "answer");
    assertThat(bob.getMessenger().findNewestUnread())
        .extracting(OrderTest::getText, ReceivedMessage::late)
        .containsExactly("2", true);
    Conversation.Page page = bob.getMessenger().listConversation(contactId, null, true, 9);
    assertThat(page.firstUnreadCursor()).isEqualTo(page.items().get(1).cursor());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendOfACancelledResendIsShownOnce(boolean originalArrived) {
    long id = alice.getMessenger().send("bob", "1".getBytes(UTF_8), HOUR_SECONDS, null);
    List<byte[]> original = alice.takeEnvelopes();
    bob.fetch(originalArrived ? original : List.of());
    clock.advanceSeconds(2 * HOUR_SECONDS);
    long cancelledId = alice.getMessenger().resendMessage(id);
    alice.getMessenger().cancelMessage(cancelledId);
    bob.fetch(alice.takeEnvelopes());

    alice.getMessenger().resendMessage(cancelledId);
    bob.fetch(alice.takeEnvelopes());

    assertThat(describeConversation(bob, "alice")).containsExactly("1");
  }

  @Test
  void cancelledMessageIsNotDeliveredAndLeavesNoGap() {
    alice.send("bob", "1");
    long id = alice.send("bob", "cancelled");
    alice.send("bob", "2");
    alice.getMessenger().cancelMessage(id);
    alice.restart();
    exchangeEnvelopes(1);

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2");
    assertThat(alice.getMessenger().findSentMessage(id).state())
        .isEqualTo(SentMessage.State.CANCELLED);
    long sentId = alice.getMessenger().listOutbox(null, 1).get(0).id();
    assertRefused("already_sent", () -> alice.getMessenger().cancelMessage(sentId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resentMessageFillsItsGapAndIsShownOnce(boolean originalArrived) {
    long id = alice.getMessenger().send("bob", "1".getBytes(UTF_8), HOUR_SECONDS, null);
    List<byte[]> original = alice.takeEnvelopes();
    bob.fetch(originalArrived ? original : List.of());
    bob.fetch(sendNumbers(2, 2));
    assertRefused("already_sent", () -> alice.getMessenger().resendMessage(id));
    clock.advanceSeconds(HOUR_SECONDS);
    long newId = alice.getMessenger().resendMessage(id);
    assertThat(alice.getMessenger().resendMessage(id)).isEqualTo(newId);
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2");
    assertThat(describeConversation(alice, "bob")).containsExactly("1", "2");
    assertThat(alice.getMessenger().findSentMessage(newId).state())
        .isEqualTo(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 100", "false, 1", "false, 100"})
  void resendAfterADeletionIsShownOnlyIfTheOriginalNeverArrived(
      boolean originalArrived, int hourCount) {
    long id = alice.getMessenger().send("bob", "1".getBytes(UTF_8), HOUR_SECONDS, null);
    List<byte[]> original = alice.takeEnvelopes();
    bob.fetch(originalArrived ? original : List.of());
    bob.fetch(sendNumbers(2, 2));
    bob.getMessenger().deleteConversation(bob.getContact("alice").id());
    assertThat(describeConversation(bob, "alice")).isEmpty();
    clock.advanceSeconds((long) hourCount * HOUR_SECONDS);
    bob.takeEnvelopes();
    bob.restart();

    long newId = alice.getMessenger().resendMessage(id);
    bob.fetch(alice.takeEnvelopes());

    assertThat(describeConversation(bob, "alice"))
        .isEqualTo(originalArrived ? List.of() : List.of("1"));
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(alice.getMessenger().findSentMessage(newId).state())
        .isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void cursorSeesEveryMessageOnceAcrossDeletionRestartAndRestore() {
    MemoryStorage backup = bob.storage.copy();
    List<String> seen = new ArrayList<>();
    long cursor = 0;
    for (int number = 1; number <= 3; number++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.getMessenger().send("bob", ("" + number).getBytes(UTF_8), 60, null);
      TestEndpoint.exchangeDirectly(alice, bob);
      ReceivedMessage message =
          bob.getMessenger().listInbox(MessageQuery.selectAfter(null, cursor, 9)).get(0);
      seen.add(getText(message));
      cursor = message.sequenceNumber();
      clock.advanceSeconds(HOUR_SECONDS);
      bob.getMessenger().deleteMessage(message.id());
      if (number == 1) {
        bob.restart();
      } else {
        bob.restore(backup);
      }
    }
    assertThat(seen).containsExactly("1", "2", "3");
  }

  private List<byte[]> sendNumbers(int first, int last) {
    for (int number = first; number <= last; number++) {
      alice.send("bob", Integer.toString(number));
    }
    return alice.takeEnvelopes();
  }

  private static String getText(ReceivedMessage message) {
    return new String(message.text(), UTF_8);
  }
}
