package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Alice sends the message "once" again after an upgrade. Where the records cannot tell whether bob
 * has had it, he lists it as a possible duplicate, which {@code receive} omits.
 */
class ResendMigrationTest extends StoredScenarioFixture {
  @Test
  void resendOfACancelledMessageIsReceivedOnce() {
    loadScenario("cancelled");
    resendUntilDelivered();

    assertThat(bob.receiveTexts()).containsExactly("once");
    assertThat(describeConversation(bob, "alice")).containsExactly("once");
  }

  @Test
  void resendOfAMessageWhoseIdBothKnowIsNotListed() {
    loadScenario("deleted");
    resendUntilDelivered();

    assertThat(bob.getMessenger().listInbox(null, 9)).isEmpty();
  }

  @Test
  void messageThatBothEndsHaveRestoredIsMarkedAndANewOneIsNot() {
    loadScenario("both-restored");
    exchangeAll(RECEIPT_HOURS);
    alice.send("bob", "new");
    exchangeAll(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).containsExactly("new");
    assertThat(describeConversation(bob, "alice")).containsExactly("once", "new");
  }

  @Test
  void queuedMessageOfARestoredBackupMayHaveLeft() {
    loadScenario("both-restored");

    assertThat(alice.getOutboxStates()).containsExactly(State.SENT);
  }

  /** The second value is the number of unmarked entries that bob had before. */
  @ParameterizedTest
  @CsvSource({
    "deleted-resend, 0",
    "shown-resend-bob, 1",
    "shown-resend-team, 1",
    "first-shown-bob, 1",
    "first-shown-team, 1",
    "first-shown-list, 1",
    "first-deleted-bob, 0",
    "first-deleted-team, 0",
    "first-deleted-list, 0",
    "first-lost-bob, 0",
    "first-lost-team, 0",
    "first-lost-list, 0",
    "forgotten-2-33, 0",
    "forgotten-3-3, 0",
    "forgotten-3-33, 0"
  })
  void resendThatBobMayKnowUnderAnotherIdIsOnlyAPossibleDuplicate(String scenario, int shownCount) {
    loadScenario(scenario);
    resendUntilDelivered();

    assertListedWithOnePossibleDuplicate(shownCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shown-resend-bob", "shown-resend-team", "first-shown-bob"})
  void resendAfterANewInvitationIsOnlyAPossibleDuplicate(String scenario) {
    loadScenario(scenario);
    bob.getMessenger().removeContact("alice");
    clock.advanceSeconds(60);
    alice.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("alice"));
    meetAll();
    resendUntilDelivered();

    assertListedWithOnePossibleDuplicate(1);
  }

  @Test
  void furtherResendsOfAPossibleDuplicateAreNotListed() {
    loadScenario("first-shown-bob");
    alice.getMessenger().resendMessage(findLatestSend().id());
    bob.fetch(alice.takeEnvelopes());
    clock.advanceSeconds(TTL_SECONDS + DAY_SECONDS);
    bob.takeEnvelopes();
    alice.restart();
    resendUntilDelivered();

    assertListedWithOnePossibleDuplicate(1);
  }

  @Test
  void pendingResendThatBobHasShownIsNotReceivedAgain() {
    loadScenario("pending-resend");
    meetAll();

    assertThat(findLatestSend().state()).isEqualTo(State.DELIVERED);
    assertListedWithOnePossibleDuplicate(1);
  }

  @Test
  void messageThatAnEarlierReleaseForgotIsNotReportedAsLost() {
    loadScenario("forgotten-delivered");
    restore(bob, bob.storage);
    exchangeAll(2 * MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").restoredSeconds()).isPositive();
    assertThat(findLatestSend().refusedCount()).isZero();
  }

  /** A backup from before the message has the same records as a store that has forgotten it. */
  @Test
  @ExpectedToFail(
      value = "ST50: the loss query skips the messages of release 0.3.0 and earlier",
      withExceptions = AssertionError.class)
  void messageOfAnEarlierReleaseThatABackupLacksIsReportedAsLost() {
    loadScenario("forgotten-delivered");
    restore(bob, bob.storage);
    exchangeAll(2 * MAX_ROUND_TRIPS);

    assertThat(findLatestSend().refusedCount()).isOne();
  }

  @Test
  void teamMessageThatWasDeletedWithoutItsTeamHidesNoOtherAndIsNotReceivedAgain() {
    loadScenario("tombstone-without-team");
    resendUntilDelivered();

    assertThat(bob.receiveTexts()).containsExactly("pending");
  }

  /** Release 0.3.0 gave a list's stream a new rank when its member removed it (GR123). */
  @Test
  void resendKeepsItsPositionInAListThatAnEarlierReleaseRemoved() {
    loadScenario("removed-list");
    setMembers("bob");
    meetAll();
    acceptGroup(bob);
    meetAll();

    resendUntilDelivered();

    assertThat(describeConversation(bob, "group")).containsExactly("first", "once", "last");
  }

  private void resendUntilDelivered() {
    long id = alice.getMessenger().resendMessage(findLatestSend().id());
    meetAll();
    assertThat(getState(alice, id)).isEqualTo(State.DELIVERED);
  }

  private SentMessage findLatestSend() {
    return alice.getMessenger().listOutbox(null, 99).stream()
        .filter(message -> new String(message.text(), UTF_8).equals("once"))
        .reduce((earlier, later) -> later)
        .orElseThrow();
  }

  private void assertListedWithOnePossibleDuplicate(int shownCount) {
    assertThat(bob.receiveTexts()).isEmpty();
    List<ReceivedMessage> inbox = bob.getMessenger().listInbox(null, 9);
    assertThat(inbox).hasSize(shownCount + 1);
    assertThat(inbox).filteredOn(ReceivedMessage::possibleDuplicate).hasSize(1);
  }
}
