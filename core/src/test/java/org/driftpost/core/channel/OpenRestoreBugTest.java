package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of restores that lose data or answer wrongly. Each bug file has the proof. */
class OpenRestoreBugTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @Test
  @ExpectedToFail(
      value = "K59: no other contact can keep a replica of the block",
      withExceptions = AssertionError.class)
  void blockOfTheOnlyContactSurvivesARestore() {
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS);

    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);
    ben.send("alice", "from a blocked device");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(alice)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "K59: a restored node writes before a replica has answered",
      withExceptions = AssertionError.class)
  void firstMessageAfterARestoreDoesNotReachAReplacedDevice() {
    addContact("cai");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);

    restore(alice, backup);
    alice.send("ben", "confidential");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "K8: the owner cannot know which members of a lost list have yet to answer",
      withExceptions = AssertionError.class)
  void lostListIsOfferedToItsOwnerWithoutItsRemovedMembers() {
    TestEndpoint cai = addContact("cai");
    TestEndpoint dawa = addContact("dawa");
    MemoryStorage backup = alice.storage.copy();
    createGroup(true, "ben", "cai", "dawa");
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS, dawa);
    inFlight.clear();
    restore(alice, backup);
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(alice.getMessenger().findContact("group")).isNotNull();

    alice.confirmContact("group");
    alice.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("hello");
    assertThat(cai.receiveTexts()).containsExactly("hello");
    assertThat(dawa.receiveTexts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "KB7: a restored node cannot know whether its lost disk has received a message",
      withExceptions = AssertionError.class)
  void messageFromAContactThatHasNotHeardOfTheRestoreIsHandedOut() {
    restore(alice, alice.storage.copy());

    ben.send("alice", "new");
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.receiveTexts()).containsExactly("new");
  }

  @Test
  void listMemberAddedAfterTheBackupSurvivesARestore() {
    TestEndpoint cai = addContact("cai");
    createGroup(true, "ben");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);

    restore(alice, backup);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("ben", "cai");
  }

  @Test
  void cancelledMessageThatTheLostDiskHasResentShowsAsDelivered() {
    long messageId = alice.send("ben", "sent again");
    alice.getMessenger().cancelMessage(messageId);
    MemoryStorage backup = alice.storage.copy();
    clock.advanceSeconds(HOUR_SECONDS);
    alice.getMessenger().resendMessage(messageId);
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).containsExactly("sent again");
    exchangeAll(5 * 24);

    restore(alice, backup);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  @ExpectedToFail(
      value = "K25: the original cannot know of its copy before the sender does",
      withExceptions = AssertionError.class)
  void runningOriginalReceivesNothingAfterItsBackupIsRestored() {
    startCopy(alice);

    ben.send("alice", "after the restore");
    alice.fetch(ben.takeEnvelopes());

    assertThat(alice.receiveTexts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "K11: a disk that was rolled back equals one that was switched off",
      withExceptions = AssertionError.class)
  void rollbackOfTheDiskRepeatsNoMessage() {
    MemoryStorage image = alice.storage.copy();
    ben.send("alice", "once");
    List<byte[]> envelopes = ben.takeEnvelopes();
    alice.fetch(envelopes);
    List<String> textsBeforeRollback = alice.receiveTexts();

    alice.storage = image;
    alice.restart();
    alice.fetch(envelopes);

    assertThat(List.of(textsBeforeRollback, alice.receiveTexts()))
        .containsExactly(List.of("once"), List.of());
  }

  @Test
  @ExpectedToFail(
      value = "K11: a disk that was rolled back equals one that was switched off",
      withExceptions = AssertionError.class)
  void rollbackOfTheDiskRevivesNoCancelledMessage() {
    long messageId = alice.send("ben", "cancelled");
    MemoryStorage image = alice.storage.copy();
    alice.getMessenger().cancelMessage(messageId);

    alice.storage = image;
    alice.restart();
    meetAll();

    assertThat(ben.receiveAllTexts()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "GR150: both incarnations have the same disk and the same second",
      withExceptions = AssertionError.class)
  void messagesOfTwoRestoresWithinOneSecondKeepTheirOrder() {
    MemoryStorage backup = alice.storage.copy();
    alice.restore(backup);
    alice.send("ben", "first");
    alice.send("ben", "second");
    inFlight.addAll(alice.takeEnvelopes());
    alice.restore(backup);
    alice.send("ben", "third");

    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(ben, "alice")).containsExactly("first", "second", "third");
  }

  /** The wait for a member that cannot answer starts when a lost team returns. */
  @Test
  void messageToAReturnedTeamLeavesWithinADay() {
    TestEndpoint cai = addContact("cai");
    MemoryStorage backup = alice.storage.copy();
    createGroup(false, "ben", "cai");
    cai.getMessenger().removeContact("alice");
    restore(alice, backup);
    clock.advanceSeconds(4 * 24 * HOUR_SECONDS);
    exchangeAll(6);
    acceptGroup(alice);

    long messageId = alice.send("group", "text");
    exchangeAll(12);
    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.QUEUED);
    exchangeAll(12 + RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("text");
  }
}
