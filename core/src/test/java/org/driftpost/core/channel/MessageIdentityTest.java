package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message is its author's device and its first ID, in every send and on every channel. */
class MessageIdentityTest extends UnconfirmedMessageFixture {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendAfterAnUnblockIsShownOnce(boolean deleted) {
    long id = deliverWithoutReceipt("bob", "once");
    if (deleted) {
      bob.getMessenger().deleteConversation(bob.getContact("alice").id());
    }
    // Otherwise the new channel would repeat the receipt.
    clock.advanceSeconds(Messenger.MAX_TTL_SECONDS + DAY_SECONDS);
    bob.runDueTasks();
    reconnect(bob, "alice");

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void pendingMessageIsShownOnceAfterANewInvitationToTheSameDevice() {
    long id = alice.send("bob", "once");
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly("once");
    bob.getMessenger().removeContact("alice");
    bob.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("bob"));
    bob.restart();

    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupResendIsShownOnceAfterTheRetention(boolean announceOnly) {
    createGroup(announceOnly, "bob");
    bob.getMessenger().setRetentionDays(1);
    long id = deliverWithoutReceipt("group", "once");
    advanceDaysWithoutContact(4);
    assertThat(bob.containsText("once")).isFalse();

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void resendIsAPossibleDuplicateIfAFullInboxHasForgottenItsFirstSend() {
    bob = new TestEndpoint(clock, NETWORK, 5, 64_000);
    endpoints.add(bob);
    connect(alice, "alice", bob, "small");
    createGroup(false, "small");
    long id = deliverWithoutReceipt("group", "once");
    TestEndpoint.importChannel(alice, "flood", bob, "flooded");
    for (int index = 0; index < 600; index++) {
      alice.getMessenger().send("flooded", new byte[100], 60, null);
      bob.fetch(alice.takeEnvelopes());
      assertThat(bob.receiveTexts()).hasSize(1);
      bob.takeEnvelopes();
      clock.advanceSeconds(120);
    }
    bob.restart();

    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(bob)).containsExactly("once");
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void resendIsRefusedOnceItsRecipientMayForgetTheMessage() {
    long id = deliverWithoutReceipt("bob", "once");
    clock.advanceSeconds((long) Messenger.MAX_RESEND_DAYS * DAY_SECONDS);

    assertRefused("resend_too_late", () -> alice.getMessenger().resendMessage(id));
  }

  @Test
  void restoreDoesNotReviveACancelledMessage() {
    long id = alice.send("bob", "cancelled");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().cancelMessage(id);
    meet();

    restore(alice, backup);
    meet();

    assertThat(describeConversation(bob, "alice")).isEmpty();
    assertThat(getState(alice, id)).isEqualTo(State.UNCONFIRMED);
  }

  @Test
  void revivedMessageIsNotShownAfterItsDeletedResend() {
    long id = alice.send("bob", "once");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().cancelMessage(id);
    alice.getMessenger().resendMessage(id);
    meet();
    assertThat(bob.receiveTexts()).containsExactly("once");
    bob.getMessenger().deleteConversation(bob.getContact("alice").id());

    restore(alice, backup);
    long resendId = alice.getMessenger().resendMessage(id);
    meet();

    assertThat(describeInbox(bob)).isEmpty();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void teamMessageAtThePositionOfADeletedOneFromALostDiskIsShown() {
    createGroup(false, "bob");
    // Bob's clock is ahead, so each of alice's next messages takes the position after this one.
    long correctMillis = clock.getWallMillis();
    clock.setWallMillis(correctMillis + 600_000);
    bob.send("group", "ahead");
    List<byte[]> ahead = bob.takeEnvelopes();
    clock.setWallMillis(correctMillis);
    alice.fetch(ahead);
    MemoryStorage backup = alice.storage.copy();
    alice.send("group", "lost");
    meet();
    bob.getMessenger().deleteMessage(bob.getMessenger().receive(1).get(0).id());
    clock.advanceSeconds(5);
    alice.restore(backup);
    clock.advanceSeconds(5);

    alice.send("group", "new");
    meet();

    assertThat(bob.receiveTexts()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "team", "list"})
  void resendKeepsItsTimeAndPositionOnBothSides(String kind) {
    String name = kind.equals("bob") ? "bob" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "bob");
    }
    long id = sendShortLived(name, "first");
    long writtenSeconds = alice.getMessenger().findSentMessage(id).createdSeconds();
    alice.takeEnvelopes();
    clock.advanceSeconds(DAY_SECONDS);
    alice.send(name, "second");

    long resendId = alice.getMessenger().resendMessage(id);
    alice.restart();
    bob.fetch(alice.takeEnvelopes());
    meet();
    bob.restart();

    assertThat(describeConversation(alice, name)).containsExactly("first", "second");
    assertThat(describeConversation(bob, kind.equals("bob") ? "alice" : name))
        .containsExactly("first", "second");
    assertThat(alice.getMessenger().findSentMessage(resendId).createdSeconds())
        .isEqualTo(writtenSeconds);
    assertThat(bob.getMessenger().listInbox(null, 9))
        .map(ReceivedMessage::createdSeconds)
        .containsExactly(writtenSeconds, writtenSeconds + DAY_SECONDS);
  }

  @Test
  void cancelledResendOfAMessageThatHasLeftIsUnconfirmed() {
    long resendId = alice.getMessenger().resendMessage(deliverWithoutReceipt("bob", "once"));

    alice.getMessenger().cancelMessage(resendId);
    alice.getMessenger().cancelMessage(resendId);
    alice.restart();

    assertThat(getState(alice, resendId)).isEqualTo(State.UNCONFIRMED);
    assertThat(alice.takeEnvelopes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void deletingAnySendErasesTheText(int deletedIndex) {
    long[] ids = {sendShortLived("bob", "secret text"), 0, 0};
    for (int index = 1; index < ids.length; index++) {
      clock.advanceSeconds(2 * HOUR_SECONDS);
      ids[index] = alice.getMessenger().resendMessage(ids[index - 1]);
    }
    if (deletedIndex < 2) {
      // A pending resend is deleted only by its own ID.
      meet();
    }

    alice.getMessenger().deleteMessage(ids[deletedIndex]);

    assertThat(alice.containsText("secret text")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"bob, false", "bob, true", "team, false", "team, true", "list, false", "list, true"})
  void deletingAnEarlierSendKeepsItsPendingResend(String kind, boolean isCancelled) {
    String name = kind.equals("bob") ? "bob" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "bob");
    }
    long id = sendShortLived(name, "secret text");
    if (isCancelled) {
      alice.getMessenger().cancelMessage(id);
    } else {
      alice.takeEnvelopes();
      clock.advanceSeconds(2 * HOUR_SECONDS);
    }
    long resendId = alice.getMessenger().resendMessage(id);

    alice.getMessenger().deleteMessage(id);
    alice.restart();
    meet();

    assertThat(bob.receiveTexts()).containsExactly("secret text");
    assertThat(alice.getMessenger().listOutbox(name, 9))
        .map(SentMessage::id)
        .containsExactly(resendId);
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
    alice.getMessenger().deleteMessage(resendId);
    assertThat(alice.containsText("secret text")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"bob, false", "bob, true", "team, false", "team, true", "list, false", "list, true"})
  void resendKeepsTheAcknowledgmentOfADeletedSend(String kind, boolean isResentAgain) {
    String name = kind.equals("bob") ? "bob" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "bob");
    }
    MemoryStorage backup = bob.storage.copy();
    long resendId = resendLostMessageAndDeleteFirstSend(name, backup);
    if (isResentAgain) {
      alice.restart();
      alice.takeEnvelopes();
      clock.advanceSeconds(4L * DAY_SECONDS);
    }

    // The second restore discards bob's own record of the loss.
    restore(bob, backup);
    alice.fetch(bob.takeEnvelopes());
    exchangeAll(4);
    if (isResentAgain) {
      resendId = alice.getMessenger().resendMessage(resendId);
    }
    exchangeAll(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.containsText("send 20 doses")).isTrue();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void resendIsAcknowledgedWhileTheRetentionKeepsTheFirstSend() {
    assertResendAfterTwoRestoresIsNotReceived(30);
  }

  @Test
  void resendKeepsTheAcknowledgmentOfASendThatTheRetentionErased() {
    assertResendAfterTwoRestoresIsNotReceived(2);
  }

  private void assertResendAfterTwoRestoresIsNotReceived(int retentionDays) {
    alice.getMessenger().setRetentionDays(retentionDays);
    MemoryStorage backup = bob.storage.copy();
    clock.advanceSeconds(HOUR_SECONDS);
    long id = alice.send("bob", "send 20 doses");
    meet();
    assertThat(bob.receiveTexts()).containsExactly("send 20 doses");
    restore(bob, backup);
    meet();
    meet();
    clock.advanceSeconds(40L * HOUR_SECONDS);
    alice.getMessenger().resendMessage(id);
    for (int hour = 0; hour < 60; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.runDueTasks();
    }

    restore(bob, backup);
    for (int hour = 0; hour < 3; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      meet();
    }

    assertThat(bob.containsText("send 20 doses")).isTrue();
    assertThat(bob.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void acknowledgmentSurvivesRandomResendsDeletionsAndRestarts(int seed) {
    Random random = new Random(seed);
    String name = seed % 3 == 0 ? "bob" : "group";
    createGroup(seed % 3 == 1, "bob");
    MemoryStorage backup = bob.storage.copy();
    long resendId = resendLostMessageAndDeleteFirstSend(name, backup);
    for (int step = 0; step < 4; step++) {
      alice.takeEnvelopes();
      clock.advanceSeconds(4L * DAY_SECONDS);
      if (random.nextBoolean()) {
        alice.restart();
      }
      inFlight.clear();
      if (step == 3 || random.nextBoolean()) {
        restore(bob, backup);
        exchangeAll(4);
      }
      long previousId = resendId;
      resendId = alice.getMessenger().resendMessage(previousId);
      if (random.nextBoolean()) {
        alice.getMessenger().deleteMessage(previousId);
      }
    }

    exchangeAll(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(bob.containsText("send 20 doses")).isTrue();
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
  }

  @Test
  void acknowledgmentOfADeletedSendDoesNotApplyToANewDevice() {
    resendLostMessageAndDeleteFirstSend("bob", bob.storage.copy());

    bob = replaceDevice("bob");
    meet();

    assertThat(bob.receiveTexts()).containsExactly("send 20 doses");
  }

  /** Returns the ID of the pending resend of a message that bob lost by restoring the backup. */
  private long resendLostMessageAndDeleteFirstSend(String name, MemoryStorage backup) {
    clock.advanceSeconds(HOUR_SECONDS);
    long id = alice.send(name, "send 20 doses");
    meet();
    assertThat(bob.receiveTexts()).containsExactly("send 20 doses");
    restore(bob, backup);
    meet();
    meet();
    long resendId = alice.getMessenger().resendMessage(id);
    alice.getMessenger().deleteMessage(id);
    return resendId;
  }

  @Test
  void deletingAnEarlierSendErasesAResendThatExpiredDuringAShutdown() {
    long id = deliverWithoutReceipt("bob", "secret text");
    long resendId = alice.getMessenger().resendMessage(id);
    clock.setWallMillis(clock.getWallMillis() + 5L * DAY_SECONDS * 1000);
    alice.restart();
    assertThat(getState(alice, resendId)).isEqualTo(State.UNCONFIRMED);

    alice.getMessenger().deleteMessage(id);

    assertThat(alice.containsText("secret text")).isFalse();
  }

  @Test
  void resendsCountTowardTheUrgentLimit() {
    long id = alice.getMessenger().send("bob", new byte[1], 1, null, true);
    for (int count = 0; count < 4; count++) {
      clock.advanceSeconds(2);
      id = alice.getMessenger().resendMessage(id);
    }

    assertThat(alice.getMessenger().listOutbox(null, 9))
        .map(SentMessage::urgent)
        .containsExactly(true, true, true, false, false);
  }

  @Test
  void unblockKeepsThePositionsOfPendingMessagesAndAddsNoGap() {
    long id = alice.send("bob", "1");
    alice.getMessenger().cancelMessage(id);
    alice.send("bob", "2");
    meet();
    bob.receiveTexts();
    alice.getMessenger().resendMessage(id);
    alice.send("bob", "3");
    alice.takeEnvelopes();
    deliverWithoutReceipt("bob", "4");

    reconnect(bob, "alice");
    alice.send("bob", "5");
    meet();

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void resendAfterAnUnblockFillsItsGap() {
    long id = sendShortLived("bob", "1");
    alice.takeEnvelopes();
    deliverWithoutReceipt("bob", "2");
    reconnect(alice, "bob");
    assertThat(describeConversation(bob, "alice")).containsExactly("gap of 1", "2");

    alice.getMessenger().resendMessage(id);
    alice.restart();
    bob.restart();
    meet();

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2");
  }

  @Test
  void contactsThatBothLostTheirChannelShowNoGap() {
    alice.send("bob", "1");
    alice.takeEnvelopes();
    deliverWithoutReceipt("bob", "2");
    long contactId = alice.getContact("bob").id();
    alice.getMessenger().removeContact("bob");
    alice.getMessenger().unblockContact(contactId);
    reconnect(bob, "alice");
    alice.restore(alice.storage);

    alice.send("bob", "3");
    meet();

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "2", "3");
  }

  @Test
  void newDeviceShowsNoGapForWhatItsPredecessorReceived() {
    alice.send("bob", "1");
    alice.takeEnvelopes();
    alice.send("bob", "2");
    bob.fetch(alice.takeEnvelopes());
    bob.send("alice", "receipt");
    alice.fetch(bob.takeEnvelopes());

    bob = replaceDevice("bob");
    alice.send("bob", "3");
    meet();

    assertThat(describeConversation(bob, "alice")).containsExactly("1", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "group"})
  void lostCancellationOfADeletedMessageIsRepeated(String name) {
    assertLostCancellationIsRepeated(name, TTL_SECONDS / HOUR_SECONDS);
  }

  @Test
  void lostCancellationIsRepeatedWithinTwoHoursOfItsExpiry() {
    assertLostCancellationIsRepeated("bob", 2);
  }

  private void assertLostCancellationIsRepeated(String name, int hourCount) {
    createGroup(true, "bob");
    alice.getMessenger().deleteMessage(alice.send(name, "deleted text"));
    assertThat(alice.containsText("deleted text")).isFalse();
    for (int day = 0; day < 3; day++) {
      alice.takeEnvelopes();
      clock.advanceSeconds(DAY_SECONDS);
    }
    alice.restart();

    alice.send(name, "next");
    exchangeAll(hourCount);

    assertThat(describeConversation(bob, name.equals("bob") ? "alice" : name))
        .containsExactly("next");
  }

  @Test
  void messageWhoseReceiptTheLostDiskNeverSentIsNotHandedOutAgain() {
    MemoryStorage backup = bob.storage.copy();
    alice.send("bob", "once");
    inFlight.addAll(alice.takeEnvelopes());
    bob.fetch(inFlight);
    bob.receiveTexts();
    restore(bob, backup);
    exchangeAll(RECEIPT_HOURS + 3);

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(bob)).containsExactly("once");
    assertThat(alice.getOutboxStates()).containsExactly(State.DELIVERED);
  }

  @Test
  void lostResendOfACancelledMessageIsAGap() {
    long id = sendShortLived("bob", "lost");
    alice.getMessenger().cancelMessage(id);
    meet();
    alice.getMessenger().resendMessage(id);
    alice.takeEnvelopes();

    clock.advanceSeconds(2 * HOUR_SECONDS);
    alice.send("bob", "next");
    meet();

    assertThat(describeConversation(bob, "alice")).containsExactly("gap of 1", "next");
  }

  @ParameterizedTest
  @CsvSource({"bob, false", "bob, true", "group, false", "group, true"})
  void resendWithdrawsTheCancellationUntilItIsCancelledToo(String name, boolean cancelsResend) {
    createGroup(true, "bob");
    long id = sendShortLived(name, "first");
    alice.getMessenger().cancelMessage(id);
    long resendId = alice.getMessenger().resendMessage(id);
    if (cancelsResend) {
      alice.getMessenger().cancelMessage(resendId);
    }
    // The resend expires in transit.
    inFlight.addAll(alice.takeEnvelopes());
    clock.advanceSeconds(2 * HOUR_SECONDS);
    inFlight.removeIf(
        envelope ->
            Envelope.getExpirySeconds(envelope, 0) < clock.getWallMillis() / 1000 + DAY_SECONDS);
    alice.restart();

    alice.send(name, "next");
    exchangeAll(3);

    assertThat(describeConversation(bob, name.equals("bob") ? "alice" : name))
        .isEqualTo(cancelsResend ? List.of("next") : List.of("gap of 1", "next"));
  }

  @Test
  void secondCancellationWithdrawsTheVoidOfTheResend() {
    long id = alice.send("bob", "twice");
    alice.getMessenger().cancelMessage(id);
    alice.getMessenger().cancelMessage(alice.getMessenger().resendMessage(id));

    assertThat(alice.envelopes).as("the latest void").hasSize(1);
  }

  @Test
  void messageThatIsCancelledBeforeARemovalIsNoGapAfterANewInvitation() {
    alice.getMessenger().cancelMessage(alice.send("bob", "cancelled"));
    alice.getMessenger().removeContact("bob");
    connect(alice, "alice", bob, "bob");

    alice.send("bob", "next");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(bob, "alice")).containsExactly("next");
  }

  @Test
  void cancelledAttemptHasNoReceiptOfItsResend() {
    long id = alice.send("bob", "once");
    alice.getMessenger().cancelMessage(id);
    long resendId = alice.getMessenger().resendMessage(id);

    meet();

    assertThat(listStates(alice, resendId)).containsExactly("bob DELIVERED");
    assertThat(listStates(alice, id)).containsExactly("bob CANCELLED");
    assertThat(alice.getMessenger().findSentMessage(id).deliveredCount()).isZero();
  }

  @Test
  void cancelledResendToAListKeepsTheGap() {
    createGroup(true, "bob");
    long id = sendShortLived("group", "lost");
    alice.takeEnvelopes();
    alice.send("group", "next");
    exchangeAll(2);

    alice.getMessenger().cancelMessage(alice.getMessenger().resendMessage(id));
    exchangeAll(2);

    assertThat(describeConversation(bob, "group")).containsExactly("gap of 1", "next");
  }

  @Test
  void resendInAFullOutboxNeverEvictsItsMessage() {
    TestEndpoint small = new TestEndpoint(clock, NETWORK, 5, 64_000);
    small.getMessenger().createInvitation("bob");
    long id = small.getMessenger().send("bob", new byte[1], TTL_SECONDS, null);
    assertRefused(
        "store_full",
        () -> {
          while (true) {
            small.getMessenger().send("bob", new byte[1], TTL_SECONDS, null);
          }
        });
    small.getMessenger().cancelMessage(id);

    small.diskFull = true;
    assertRefused("store_full", () -> small.getMessenger().resendMessage(id));
    assertThat(getState(small, id)).isEqualTo(State.CANCELLED);

    small.diskFull = false;
    assertThat(getState(small, small.getMessenger().resendMessage(id))).isEqualTo(State.QUEUED);
  }

  @Test
  void everyMissingRunIsAGap() {
    for (int index = 0; index < 200; index++) {
      alice.send("bob", "lost");
      alice.takeEnvelopes();
      alice.send("bob", "shown");
      bob.fetch(alice.takeEnvelopes());
    }
    bob.restart();

    assertThat(bob.getContact("alice").missingCount()).isEqualTo(200);
    assertThat(describeConversation(bob, "alice")).hasSize(400).startsWith("gap of 1", "shown");
  }

  private void advanceDaysWithoutContact(int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      bob.takeEnvelopes();
      bob.restart();
      bob.runDueTasks();
    }
  }

  private void reconnect(TestEndpoint endpoint, String name) {
    long contactId = endpoint.getContact(name).id();
    endpoint.getMessenger().removeContact(name);
    endpoint.getMessenger().unblockContact(contactId);
    meet();
  }
}
