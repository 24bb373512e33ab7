package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node removes a group while its notices or messages are pending. */
class RemovedGroupTest extends GroupFixture {
  private static final int EXPIRY_HOURS = 74;

  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creatorRepeatsARemoval(boolean restarts) {
    createGroup(false, "ben", "cai");
    setMembers("cai");
    alice.getMessenger().removeContact("group");
    if (restarts) {
      alice.restart();
    }
    clock.advanceSeconds(EXPIRY_HOURS * HOUR_SECONDS);

    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(cai)).isEmpty();
    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.REMOVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creatorRepeatsAnAddition(boolean wasMember) {
    TestEndpoint dan = addContact("dan");
    if (wasMember) {
      createGroup(false, "ben", "cai", "dan");
      setMembers("ben", "cai");
      exchangeAll(2 * RECEIPT_HOURS);
    } else {
      createGroup(false, "ben", "cai");
    }
    setMembers("ben", "cai", "dan");
    alice.getMessenger().removeContact("group");
    clock.advanceSeconds(EXPIRY_HOURS * HOUR_SECONDS);
    exchangeAll(2 * RECEIPT_HOURS);

    acceptGroup(dan);

    long id = ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listStates(ben, id)).containsExactly("cai DELIVERED", "dan DELIVERED");
  }

  @Test
  void creatorThatRemovesTheTeamRemovesAMemberWithoutADevice() {
    addContact("dan");
    createGroup(false, "ben", "cai", "dan");
    alice.getMessenger().replaceContact("ben");
    alice.runDueTasks();
    alice.getMessenger().removeContact("group");
    clock.advanceSeconds(EXPIRY_HOURS * HOUR_SECONDS);
    exchangeAll(2 * RECEIPT_HOURS);

    long id = cai.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(listStates(cai, id)).containsExactly("dan DELIVERED");
    assertThat(getState(cai, id)).isEqualTo(State.DELIVERED);
  }

  @Test
  void creatorRepeatsTheEntryOfAReplacedDevice() {
    createGroup(false, "ben", "cai");
    replaceDevice("ben");
    alice.runDueTasks();
    alice.getMessenger().removeContact("group");
    clock.advanceSeconds(EXPIRY_HOURS * HOUR_SECONDS);
    exchangeAll(2 * RECEIPT_HOURS);

    cai.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void messageWrittenDuringABlockExcludesThatMemberAfterARejoin() {
    assertRejoinExcludesBlockedMember(false);
  }

  @Test
  void messageWrittenDuringABlockExcludesThatMemberAfterARejoinAndARestart() {
    assertRejoinExcludesBlockedMember(true);
  }

  @Test
  void memberAddedJustBeforeTheRemovalOfTheTeamGetsItsMessages() {
    TestEndpoint eve = addContact("eve");
    createGroup(false, "ben", "cai");
    setMembers("ben", "cai", "eve");
    meetAll(ben, cai);
    acceptGroup(eve);
    alice.getMessenger().removeContact("group");
    clock.advanceSeconds(74 * HOUR_SECONDS);
    exchangeAll(4 * RECEIPT_HOURS);

    long id = ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listStates(ben, id)).containsExactlyInAnyOrder("cai DELIVERED", "eve DELIVERED");
    assertThat(eve.receiveTexts()).containsExactly("hello");
  }

  @Test
  void lastMemberSeesThatAllOthersHaveLeft() {
    createGroup(false, "ben", "cai");
    alice.getMessenger().removeContact("group");
    cai.getMessenger().leaveGroup(cai.getContact("group").id());

    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(ben)).isEmpty();
    assertThatThrownBy(() -> ben.send("group", "hello")).isInstanceOf(RefusedException.class);
  }

  private void assertRejoinExcludesBlockedMember(boolean restarts) {
    createGroup(false, "ben", "cai");
    clock.advanceSeconds(HOUR_SECONDS);
    long caiId = ben.getContact("cai").id();
    ben.getMessenger().removeContact("cai");
    ben.send("group", "hello");
    ben.meetCarrier();
    ben.getMessenger().removeContact("group");
    exchangeAll(2, cai);
    ben.getMessenger().unblockContact(caiId);
    setMembers("ben", "cai");
    exchangeAll(2, cai);
    acceptGroup(ben);
    if (restarts) {
      ben.runDueTasks();
      ben.restart();
    }
    exchangeAll(2 * RECEIPT_HOURS);

    ben.send("group", "after the unblock");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("after the unblock");
  }

  @Test
  void sentMessageResumesOnceTheTeamIsAcceptedAgain() {
    assertSentMessageResumesAfterRejoin(false);
  }

  @Test
  void sentMessageResumesOnceTheTeamIsAcceptedAgainAndTheNodeRestarts() {
    assertSentMessageResumesAfterRejoin(true);
  }

  private void assertSentMessageResumesAfterRejoin(boolean restarts) {
    createGroup(false, "ben", "cai");
    long id = ben.send("group", "hello");
    ben.meetCarrier();
    ben.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.receiveTexts()).isEmpty();

    acceptGroup(ben);
    if (restarts) {
      ben.runDueTasks();
      ben.restart();
    }
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
    assertThat(alice.receiveTexts()).containsExactly("hello");
    assertThat(getState(ben, id)).isEqualTo(State.DELIVERED);
  }

  @Test
  void queuedMessageStaysCancelledOnceTheTeamIsAcceptedAgain() {
    createGroup(false, "ben", "cai");
    long id = ben.send("group", "hello");
    removeAndRejoinGroup();

    assertThat(cai.receiveTexts()).isEmpty();
    assertThat(getState(ben, id)).isEqualTo(State.CANCELLED);
  }

  @Test
  void resendKeepsItsPositionInAListThatWasRemoved() {
    createGroup(true, "ben", "cai");
    alice.send("group", "1");
    exchangeAll(RECEIPT_HOURS);
    long id = alice.send("group", "2");
    clock.advanceSeconds(EXPIRY_HOURS * HOUR_SECONDS);
    alice.send("group", "3");
    exchangeAll(RECEIPT_HOURS);
    removeAndRejoinGroup();

    alice.getMessenger().resendMessage(id);
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(ben, "group")).containsExactly("1", "2", "3");
  }

  private void removeAndRejoinGroup() {
    ben.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(ben);
    exchangeAll(RECEIPT_HOURS);
  }
}
