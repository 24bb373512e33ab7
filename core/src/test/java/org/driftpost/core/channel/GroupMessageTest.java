package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What teams and lists share: a state for each member, re-sends, order and deletion. */
class GroupMessageTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint carol = addContact("carol");

  @Test
  void messageThatOvertakesTheInvitationWaitsUnacknowledgedForItsTeam() {
    connect(ben, "ben", carol, "carol");
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    List<byte[]> invitations = alice.takeEnvelopes();
    ben.fetch(invitations);
    acceptGroup(ben);
    long id = ben.send("group", "early");
    carol.vaccines.clear();
    carol.fetch(ben.takeEnvelopes());
    carol.restart();
    assertThat(describeInbox(carol)).isEmpty();
    assertThat(carol.vaccines).isEmpty();

    carol.fetch(invitations);
    assertThat(describeInbox(carol)).containsExactly("group: early");
    assertThat(carol.deliveredIds).containsExactly(id);
  }

  @Test
  void messageReachesAMemberWhoseEntryArrivesAfterItWasWritten() {
    alice.disableBundles();
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    List<byte[]> notices = alice.takeEnvelopes();
    for (int count = 1; ben.getMessenger().findContact("group") == null; count++) {
      ben.fetch(notices.subList(0, count));
    }
    acceptGroup(ben);
    long id = ben.send("group", "early");
    assertThat(listStates(ben, id)).as("the known members").hasSizeLessThan(2);
    exchangeAll(1);
    inFlight.addAll(notices);
    exchangeAll(1);
    acceptGroup(carol);
    exchangeAll(RECEIPT_HOURS + 3);
    assertThat(listStates(ben, id)).containsExactlyInAnyOrder("alice DELIVERED", "carol DELIVERED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendGoesToTheMembersThatLackTheMessage(boolean announceOnly) {
    createGroup(announceOnly, "ben", "carol");
    long id = alice.send("group", "hello");
    assertThat(listStates(alice, id)).containsExactly("ben QUEUED", "carol QUEUED");
    exchangeAll(RECEIPT_HOURS, carol);
    assertThat(listStates(alice, id)).containsExactly("ben DELIVERED", "carol SENT");
    assertRefused("already_sent", () -> alice.getMessenger().resendMessage(id));
    exchangeAll(72, carol);
    alice.restart();
    assertThat(listStates(alice, id)).containsExactly("ben DELIVERED", "carol UNCONFIRMED");

    long secondId = alice.getMessenger().resendMessage(id);
    assertThat(alice.getMessenger().resendMessage(id)).isEqualTo(secondId);
    exchangeAll(RECEIPT_HOURS);
    assertThat(listStates(alice, secondId)).containsExactly("ben DELIVERED", "carol DELIVERED");
    for (TestEndpoint endpoint : endpoints) {
      assertThat(describeConversation(endpoint, "group")).containsExactly("hello");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendDoesNotBringBackAMessageThatTheMemberDeleted(boolean announceOnly) {
    createGroup(announceOnly, "ben");
    long id = alice.send("group", "hello");
    ben.fetch(alice.takeEnvelopes());
    ben.getMessenger().deleteMessage(id);
    for (int day = 0; day < 5; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      ben.takeEnvelopes();
    }
    long secondId = alice.getMessenger().resendMessage(id);
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeInbox(ben)).isEmpty();
    assertThat(getState(alice, secondId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyARestoredMemberGetsAMessageInTransitAsAPossibleDuplicate(boolean announceOnly) {
    TestEndpoint dawa = addContact("dawa");
    createGroup(announceOnly, "ben", "carol", "dawa");
    MemoryStorage backup = ben.storage.copy();
    long id = alice.send("group", "in transit");
    inFlight.addAll(alice.takeEnvelopes());
    restore(ben, backup);
    exchangeAll(2 * RECEIPT_HOURS, dawa);
    assertThat(listStates(alice, id))
        .containsExactly("ben DELIVERED", "carol DELIVERED", "dawa SENT");

    assertThat(listPossibleDuplicates(ben)).containsExactly("in transit");
    exchangeAll(RECEIPT_HOURS);
    assertThat(List.of(ben, carol, dawa))
        .allMatch(member -> describeInbox(member).equals(List.of("group: in transit")));
    assertThat(List.of(carol, dawa)).allMatch(member -> member.receiveTexts().size() == 1);
    assertThat(alice.getOutboxStates()).endsWith(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredWritersMessageComesLast(boolean announceOnly) {
    createGroup(announceOnly, "ben", "carol");
    MemoryStorage backup = alice.storage.copy();
    List.of("1", "2", "3").forEach(text -> alice.send("group", text));
    exchangeAll(1);
    restore(alice, backup);
    alice.send("group", "4");
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(ben, "group")).containsExactly("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageFromABackupIsNotNewToAMemberThatRestoredToo(boolean announceOnly) {
    createGroup(announceOnly, "ben");
    long id = alice.send("group", "once");
    MemoryStorage writerBackup = alice.storage.copy();
    MemoryStorage readerBackup = ben.storage.copy();
    exchangeAll(1);
    assertThat(ben.receiveTexts()).containsExactly("once");
    restore(alice, writerBackup);
    restore(ben, readerBackup);
    assertRefused("already_sent", () -> alice.getMessenger().cancelMessage(id));
    alice.getMessenger().resendMessage(id);
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(listPossibleDuplicates(ben)).containsExactly("once");
    assertThat(listStates(alice, id)).containsExactly("ben DELIVERED");
  }

  @Test
  void messageOfAMemberThatMissedOthersComesLastOnEachNode() {
    createGroup(false, "ben", "carol");
    List<String> expected = new ArrayList<>();
    for (int number = 0; number < 23; number++) {
      expected.add("message " + number);
      (number % 3 == 0 ? alice : ben).send("group", expected.get(number));
      exchangeAll(1, carol);
    }
    expected.add("latest");
    carol.send("group", "latest");
    exchangeAll(2);

    for (TestEndpoint endpoint : endpoints) {
      endpoint.restart();
      assertThat(describeConversation(endpoint, "group")).isEqualTo(expected);
      Conversation.Item preview =
          endpoint.getMessenger().listConversations(0).conversations().get(0).lastItem();
      assertThat(describePage(new Conversation.Page(List.of(preview), false, false, null)))
          .containsExactly("latest");
    }
  }

  @Test
  void answerFollowsItsQuestionWithinOneSecondAndCrossedMessagesHaveOneOrder() {
    createGroup(false, "ben", "carol");
    for (int round = 0; round < 4; round++) {
      for (TestEndpoint writer : endpoints) {
        writer.send("group", "round " + round + " of " + endpoints.indexOf(writer));
      }
      endpoints.forEach(writer -> inFlight.addAll(writer.takeEnvelopes()));
      endpoints.forEach(reader -> reader.fetch(inFlight));
    }
    assertThat(describeConversation(alice, "group"))
        .hasSize(12)
        .isSortedAccordingTo(Comparator.comparing(text -> text.substring(0, 7)))
        .isEqualTo(describeConversation(ben, "group"))
        .isEqualTo(describeConversation(carol, "group"));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 15", "false, 90", "true, 0", "true, 15", "true, 90"})
  void deletionErasesTheTextOfEveryCopy(boolean announceOnly, int hourCount) {
    createGroup(announceOnly, "ben", "carol");
    long id = alice.send("group", "a text to be erased");
    exchangeAll(hourCount, carol);
    alice.restart();
    assertThat(alice.containsText("a text to be erased")).isTrue();
    alice.getMessenger().deleteMessage(id);
    assertThat(alice.containsText("a text to be erased")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendOfACancelledResendKeepsThePosition(boolean announceOnly) {
    createGroup(announceOnly, "ben", "carol");
    long id = alice.send("group", "hello");
    exchangeAll(RECEIPT_HOURS + 72, carol);
    long secondId = alice.getMessenger().resendMessage(id);
    alice.getMessenger().cancelMessage(secondId);
    alice.getMessenger().resendMessage(secondId);
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeInbox(ben)).containsExactly("group: hello");
    assertThat(describeInbox(carol)).containsExactly("group: hello");
  }

  @Test
  void messageAtThePositionOfOneFromALostDiskIsShown() {
    SettableClock fastClock = new SettableClock();
    TestEndpoint dawa = new TestEndpoint(fastClock, NETWORK, 99);
    fastClock.advanceSeconds((clock.getWallMillis() - fastClock.getWallMillis()) / 1000 + 60);
    connect(alice, "alice", dawa, "dawa");
    alice.getMessenger().createGroup("group", List.of("dawa"), false);
    dawa.fetch(alice.takeEnvelopes());
    acceptGroup(dawa);
    dawa.send("group", "dated ahead");
    alice.fetch(dawa.takeEnvelopes());
    MemoryStorage backup = alice.storage.copy();
    alice.send("group", "first");
    dawa.fetch(alice.takeEnvelopes());

    clock.advanceSeconds(5);
    fastClock.advanceSeconds(5);
    alice.restore(backup);
    alice.send("group", "second");
    for (int roundTrip = 0; roundTrip < 4; roundTrip++) {
      dawa.fetch(alice.takeEnvelopes());
      alice.fetch(dawa.takeEnvelopes());
    }

    assertThat(describeInbox(dawa)).containsExactly("group: first", "group: second");
  }

  @Test
  void messageDoesNotTakeThePositionOfADeletedOne() {
    createGroup(false, "ben");
    long id = alice.send("group", "first");
    ben.fetch(alice.takeEnvelopes());
    alice.getMessenger().deleteMessage(id);
    alice.restart();
    alice.send("group", "second");
    exchangeAll(1);
    assertThat(describeInbox(ben)).containsExactly("group: first", "group: second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageThatHasLeftForARemovedMemberStaysUnconfirmedAcrossARestart(boolean blocks) {
    createGroup(false, "ben");
    long id = alice.send("group", "hello");
    alice.takeEnvelopes();
    if (blocks) {
      alice.getMessenger().removeContact("ben");
    } else {
      setMembers("carol");
    }
    alice.restart();
    alice.runDueTasks();
    assertThat(listStates(alice, id)).containsExactly("ben UNCONFIRMED");
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.UNCONFIRMED);
  }

  @Test
  void queuedMessageOfARemovedMemberCanBeResentOnceItIsAddedAgain() {
    createGroup(false, "ben", "carol");
    setMembers("carol");
    ben.send("group", "hello");
    ben.fetch(alice.takeEnvelopes());
    setMembers("ben", "carol");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(ben);
    assertThat(ben.resendRefusedMessages("group")).isEqualTo(1);
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeInbox(carol)).containsExactly("group: hello");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contactThatWasSilentBeforeItsAdditionIsInvited(boolean announceOnly) {
    alice.send("ben", "lost");
    exchangeAll(8 * 24, ben);
    createGroup(announceOnly, "ben");
    assertThat(listMemberNames(ben)).containsExactly("alice");
  }
}
