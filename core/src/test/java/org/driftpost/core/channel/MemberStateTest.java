package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that will not get a team's message has a final state, and can be sent it again. */
class MemberStateTest extends GroupFixture {
  private TestEndpoint carol;

  @BeforeEach
  void createTeam() {
    bob = addContact("bob");
    carol = addContact("carol");
    createGroup(false, "bob", "carol");
    exchangeAll(RECEIPT_HOURS);
  }

  @Test
  void memberThatWasRemovedAndAddedAgainIsListedAndGetsAResend() {
    long id = alice.send("group", "hello");
    setMembers("bob");
    exchangeAll(RECEIPT_HOURS);
    assertThat(listStates(alice, id)).containsExactly("bob DELIVERED", "carol CANCELLED");
    assertRefused("already_sent", () -> alice.getMessenger().resendMessage(id));

    setMembers("bob", "carol");
    exchangeAll(1);
    acceptGroup(carol);
    alice.restart();
    assertThat(alice.getMessenger().findSentMessage(id).missedCount()).isEqualTo(1);
    long resendId = alice.getMessenger().resendMessage(id);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(carol.receiveTexts()).containsExactly("hello");
    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(listStates(alice, resendId)).containsExactly("bob DELIVERED", "carol DELIVERED");
  }

  @Test
  void memberThatIsRemovedAfterItsCopyLeftDoesNotKeepTheMessagePending() {
    long id = alice.send("group", "hello");
    exchangeAll(RECEIPT_HOURS, carol);
    inFlight.clear();
    setMembers("bob");
    alice.restart();

    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
    assertThat(listStates(alice, id)).containsExactly("bob DELIVERED", "carol UNCONFIRMED");

    setMembers("bob", "carol");
    exchangeAll(1);
    acceptGroup(carol);
    alice.getMessenger().resendMessage(id);
    exchangeAll(RECEIPT_HOURS);
    assertThat(carol.receiveTexts()).containsExactly("hello");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resentMessageIsCancelledOnlyByTheIdOfItsResend(boolean announceOnly) {
    long groupId = alice.getMessenger().createGroup("other", List.of("bob", "carol"), announceOnly);
    exchangeAll(RECEIPT_HOURS);
    long id = alice.send("other", "hello");
    alice.getMessenger().setGroupMembers(groupId, List.of("bob"));
    alice.getMessenger().setGroupMembers(groupId, List.of("bob", "carol"));
    long resendId = alice.getMessenger().resendMessage(id);

    assertRefused("already_sent", () -> alice.getMessenger().cancelMessage(id));
    alice.getMessenger().cancelMessage(resendId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(getState(alice, resendId)).isEqualTo(State.CANCELLED);
    assertThat(describeInbox(bob)).isEmpty();
    assertThat(describeInbox(carol)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void resendOfACancelledMessageRemembersARemovedMember(
      boolean announceOnly, boolean isRemovedBeforeCancellation) {
    long groupId = alice.getMessenger().createGroup("other", List.of("bob", "carol"), announceOnly);
    exchangeAll(RECEIPT_HOURS);
    long id = alice.send("other", "hello");
    if (isRemovedBeforeCancellation) {
      alice.getMessenger().setGroupMembers(groupId, List.of("bob"));
    }
    alice.getMessenger().cancelMessage(id);
    alice.getMessenger().setGroupMembers(groupId, List.of("bob"));
    long resendId = alice.getMessenger().resendMessage(id);
    exchangeAll(RECEIPT_HOURS);
    assertThat(getState(alice, resendId)).isEqualTo(State.DELIVERED);
    assertThat(listStates(alice, resendId)).containsExactly("bob DELIVERED", "carol CANCELLED");

    alice.getMessenger().setGroupMembers(groupId, List.of("bob", "carol"));
    exchangeAll(2);
    alice.getMessenger().resendMessage(resendId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(bob)).containsExactly("other: hello");
    assertThat(describeInbox(carol)).containsExactly("other: hello");
  }

  @Test
  void receiptOfARemovedMemberStillCounts() {
    setMembers("carol");
    exchangeAll(RECEIPT_HOURS);
    long id = alice.send("group", "hello");
    carol.fetch(alice.takeEnvelopes());
    setMembers("bob");
    alice.restart();
    assertThat(getState(alice, id)).isEqualTo(State.UNCONFIRMED);

    exchangeAll(RECEIPT_HOURS);

    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
    assertThat(listStates(alice, id)).containsExactly("carol DELIVERED");
  }

  @Test
  void memberThatLeftKeepsNoTextOfAResendWhoseMessageItDeleted() {
    long id = alice.getMessenger().send("group", "secret text".getBytes(UTF_8), HOUR_SECONDS, null);
    bob.fetch(alice.takeEnvelopes());
    bob.getMessenger().leaveGroup(bob.getContact("group").id());
    clock.advanceSeconds(2 * HOUR_SECONDS);
    alice.getMessenger().resendMessage(id);
    bob.fetch(alice.takeEnvelopes());

    bob.getMessenger().deleteMessage(id);

    assertThat(bob.containsText("secret text")).isFalse();
  }

  @Test
  void memberThatLostAMessageIsMarkedAndNeedsAResendUntilItsRemoval() {
    MemoryStorage backup = bob.storage.copy();
    long id = alice.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(bob, backup);
    exchangeAll(4);

    assertThat(alice.getMessenger().listRecipients(id))
        .filteredOn(SentMessage.Recipient::lost)
        .map(SentMessage.Recipient::name)
        .containsExactly("bob");
    assertThat(countRefused()).isEqualTo(1);

    setMembers("carol");

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isZero();
    assertThat(countRefused()).as("messages that ask for a resend").isZero();
  }

  @Test
  void messageOfARemovedAuthorIsRefusedAndAppearsOnlyByAResend() {
    setMembers("carol");
    exchangeAll(2, bob);
    long id = bob.send("group", "hello");
    exchangeAll(2);
    assertThat(getState(bob, id)).isEqualTo(State.REFUSED);
    assertThat(listStates(bob, id)).containsExactlyInAnyOrder("alice REFUSED", "carol REFUSED");

    setMembers("bob", "carol");
    exchangeAll(2);
    acceptGroup(bob);
    exchangeAll(RECEIPT_HOURS);
    assertThat(carol.receiveTexts()).isEmpty();
    assertThat(alice.receiveTexts()).isEmpty();

    bob.getMessenger().resendMessage(id);
    exchangeAll(2);
    assertThat(carol.receiveTexts()).containsExactly("hello");
    assertThat(alice.receiveTexts()).containsExactly("hello");
  }

  @Test
  void messageOfAnAuthorWhoseLeaveCrossesItsRemovalIsRefused() {
    setMembers("carol");
    exchangeAll(2, bob);
    long id = bob.send("group", "hello");
    bob.getMessenger().leaveGroup(bob.getContact("group").id());

    exchangeAll(RECEIPT_HOURS);

    assertThat(carol.receiveTexts()).isEmpty();
    assertThat(getState(bob, id)).isEqualTo(State.REFUSED);
  }

  @Test
  void removalDuringACatchUpRefusesTheMessagesThatWaitForIt() {
    restore(bob, bob.storage.copy());
    long id = bob.send("group", "hello");
    setMembers("carol");

    exchangeAll(RECEIPT_HOURS);

    assertThat(getState(bob, id)).isEqualTo(State.REFUSED);
  }

  @Test
  void messageIsCancelledIfTheCatchUpReturnsTheLeaveOfItsAuthor() {
    MemoryStorage backup = bob.storage.copy();
    bob.getMessenger().leaveGroup(bob.getContact("group").id());
    exchangeAll(RECEIPT_HOURS);
    restore(bob, backup);
    long id = bob.send("group", "hello");

    exchangeAll(RECEIPT_HOURS);

    assertThat(getState(bob, id)).isEqualTo(State.CANCELLED);
    assertThat(listStates(bob, id)).containsExactlyInAnyOrder("alice CANCELLED", "carol CANCELLED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"before the backup", "on the lost disk"})
  void messageFromTheBackupOfAFormerMemberIsUnconfirmed(String leaveTime) {
    long id = bob.send("group", "hello");
    long groupId = bob.getContact("group").id();
    if (leaveTime.equals("before the backup")) {
      bob.getMessenger().leaveGroup(groupId);
    }
    MemoryStorage backup = bob.storage.copy();
    if (leaveTime.equals("on the lost disk")) {
      bob.takeEnvelopes();
      bob.getMessenger().leaveGroup(groupId);
      alice.fetch(bob.takeEnvelopes());
    }
    restore(bob, backup);
    exchangeAll(RECEIPT_HOURS);
    bob.restart();

    assertThat(getState(bob, id)).isEqualTo(State.UNCONFIRMED);
    assertThat(listStates(bob, id))
        .containsExactlyInAnyOrder("alice UNCONFIRMED", "carol UNCONFIRMED");
    assertThatThrownBy(() -> bob.getMessenger().cancelMessage(id))
        .hasMessageContaining("cannot be cancelled");
  }

  @Test
  void messageOfALeaverThatRestoresIsNotDeliveredByOneReceipt() {
    long id = bob.send("group", "hello");
    exchangeAll(RECEIPT_HOURS, carol);
    inFlight.clear();
    bob.getMessenger().leaveGroup(bob.getContact("group").id());
    restore(bob, bob.storage.copy());

    exchangeAll(RECEIPT_HOURS, carol);
    assertThat(getState(bob, id)).isEqualTo(State.SENT);
    assertThat(listStates(bob, id)).containsExactlyInAnyOrder("alice DELIVERED", "carol SENT");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(getState(bob, id)).isEqualTo(State.DELIVERED);
    assertThat(carol.receiveTexts()).containsExactly("hello");
    assertThat(alice.receiveTexts()).containsExactly("hello");
  }

  @Test
  void sentMessageFromTheBackupStopsAfterALeaveOnTheLostDisk() {
    long id = bob.send("group", "hello");
    bob.takeEnvelopes();
    MemoryStorage backup = bob.storage.copy();
    bob.getMessenger().leaveGroup(bob.getContact("group").id());
    exchangeAll(2);
    restore(bob, backup);

    exchangeAll(TTL_SECONDS / HOUR_SECONDS);

    assertThat(getState(bob, id)).isEqualTo(State.UNCONFIRMED);
    assertThat(carol.receiveAllTexts()).isEmpty();
    assertThat(alice.receiveAllTexts()).isEmpty();
  }

  @Test
  void memberWhoseEarlierAdditionWasUnknownGetsTheMessageAndALaterOneDoesNot() {
    TestEndpoint dana = addContact("dana");
    setMembers("bob", "carol", "dana");
    exchangeAll(2, bob);
    acceptGroup(dana);
    long id = bob.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);
    addContact("later");
    setMembers("bob", "carol", "dana", "later");
    exchangeAll(2);

    assertThat(listStates(bob, id))
        .containsExactlyInAnyOrder("alice DELIVERED", "carol DELIVERED", "dana DELIVERED");
    assertThat(dana.receiveTexts()).containsExactly("hello");
    assertThat(carol.receiveTexts()).containsExactly("hello");
  }

  @Test
  void unblockWhileTheRosterIsIncompleteExcludesOnlyThatContact() {
    alice.disableBundles();
    TestEndpoint dana = addContact("dana");
    connect(dana, "dana", carol, "carol");
    long carolId = dana.getContact("carol").id();
    dana.getMessenger().removeContact("carol");
    alice.takeEnvelopes();
    setMembers("bob", "carol", "dana");
    List<byte[]> notices = alice.takeEnvelopes();
    inFlight.addAll(notices);
    for (int count = 1; dana.getMessenger().findContact("group") == null; count++) {
      dana.fetch(notices.subList(0, count));
    }
    acceptGroup(dana);
    long id = dana.send("group", "hello");
    assertThat(listStates(dana, id)).as("the known members").hasSizeLessThan(2);

    dana.getMessenger().unblockContact(carolId);
    dana.restart();
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(carol.receiveTexts()).isEmpty();
    assertThat(listStates(dana, id)).containsExactlyInAnyOrder("alice DELIVERED", "bob DELIVERED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void vaccinesOnAFullDiskFinishAMessageOnlyWithItsCounts(boolean restarts) {
    long id = alice.send("group", "hello");
    List<byte[]> envelopes = alice.takeEnvelopes();
    bob.fetch(envelopes);
    carol.fetch(envelopes);
    alice.diskFull = true;
    envelopes.forEach(envelope -> alice.endpoint.handleVaccine(Envelope.getAddress(envelope, 0)));
    alice.store.commit();
    alice.diskFull = false;
    if (restarts) {
      alice.restart();
      assertThat(alice.getMessenger().findSentMessage(id))
          .matches(message -> message.state() == State.DELIVERED && message.deliveredCount() == 2);
    }

    exchangeAll(RECEIPT_HOURS);
    alice.restart();

    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
    assertThat(alice.getMessenger().findSentMessage(id).deliveredCount()).isEqualTo(2);
  }

  private int countRefused() {
    return alice.getMessenger().listConversations(0).conversations().stream()
        .mapToInt(Conversation::refusedCount)
        .sum();
  }
}
