package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.TestEndpoint.HOUR_SECONDS;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Alice's groups from the records of release 0.2.0. Ben has removed dawa, a member of "group".
 * Alice removed fay, the first member of "gap" and "gap-list", and then wrote to both. She wrote to
 * "swap" and "swap-list", and then replaced ben by emil. Only emil has had envelopes since. Carol
 * has the first of three equal texts in "burst".
 */
class TeamMigrationTest extends GroupFixture {
  private static final int STORED_HOURS = 21;
  private static final int WEEK_HOURS = 7 * 24;

  private final TestEndpoint ben = createEndpoint();
  private final TestEndpoint carol = createEndpoint();
  private final TestEndpoint dawa = createEndpoint();
  private final TestEndpoint emil = createEndpoint();

  @BeforeEach
  void loadRecords() {
    clock.advanceSeconds((STORED_HOURS + 1) * HOUR_SECONDS);
    List<String> names = List.of("alice", "ben", "carol", "dawa", "emil");
    for (int index = 0; index < names.size(); index++) {
      readRecords(names.get(index)).loadInto(endpoints.get(index));
    }
  }

  @Test
  void removedContactStaysBlockedAndALaterMemberConnects() {
    exchangeAll(1, ben);
    setMembers("dawa", "ben", "carol", "emil");
    exchangeAll(3);
    acceptGroup(emil);
    ben.send("group", "not for dawa");
    dawa.send("ben", "after the removal");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.getMessenger().listBlockedContacts())
        .extracting(Contact::name)
        .containsExactly("dawa");
    assertThat(describeInbox(dawa)).isEmpty();
    assertThat(describeInbox(ben)).noneMatch(line -> line.contains("after the removal"));
    assertThat(describeConversation(emil, "group")).containsExactly("not for dawa");
  }

  @ParameterizedTest
  @ValueSource(strings = {"swap", "swap-list"})
  void pendingMessageSkipsALaterMember(String group) {
    long messageId = getMessageId(group);
    assertThat(listStates(alice, messageId)).noneMatch(state -> state.startsWith("emil"));
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(describeConversation(carol, group)).containsExactly("pending");
    assertThat(describeConversation(emil, group)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gap", "gap-list"})
  void pendingMessageAwaitsEachRecipientAfterARemovedContact(String group) {
    long messageId = getMessageId(group);
    exchangeAll(RECEIPT_HOURS, carol);
    alice.restart();
    assertThat(listStates(alice, messageId)).containsExactly("ben DELIVERED", "carol SENT");
    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.SENT);

    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(carol, group)).containsExactly("pending");
    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void pendingTeamMessageIsSealedAgainAtOnce() {
    exchangeAll(1);
    assertThat(describeConversation(carol, "gap")).containsExactly("pending");
  }

  @Test
  void equalTextsOfOneSecondAreEachShown() {
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(carol, "burst")).containsExactly("ok", "ok", "ok");
  }

  @Test
  void memberLearnsOfARemovalWhoseNoticeWasPending() {
    exchangeAll(3);
    assertThat(ben.getContact("swap").group().membership()).isEqualTo(Contact.Membership.REMOVED);
    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.ACTIVE);
  }

  /** With 80 hours, the creator's catch-up ends before any member answers. */
  @ParameterizedTest
  @ValueSource(ints = {0, 80})
  void creatorsOldBackupReadmitsNoReplacedDevice(int absentHours) {
    MemoryStorage backup = readRecords("alice").createStorage();
    exchangeAll(3);
    TestEndpoint newPhone = replaceDevice("dawa");
    exchangeAll(2);
    acceptGroup(newPhone);
    exchangeAll(4);

    restore(alice, backup);
    exchangeAll(absentHours, ben, carol, dawa, newPhone);
    exchangeAll(2 * RECEIPT_HOURS, dawa);
    carol.send("group", "after the restore");
    exchangeAll(4);
    assertThat(describeConversation(newPhone, "group")).containsExactly("after the restore");
    assertThat(describeInbox(dawa)).isEmpty();
  }

  @Test
  void creatorsOldBackupKeepsTheTeamIfNoRosterWasSigned() {
    restore(alice, readRecords("alice").createStorage());
    exchangeAll(2 * RECEIPT_HOURS);
    setMembers("ben", "carol");
    exchangeAll(3);
    carol.send("group", "new");
    exchangeAll(2);

    assertThat(describeConversation(alice, "group")).containsExactly("new");
    assertThat(describeConversation(ben, "group")).containsExactly("new");
    assertThat(getMembership(dawa)).isEqualTo(Contact.Membership.REMOVED);
  }

  @Test
  void removalDuringTheCatchUpOfAnOldBackupTakesEffect() {
    restore(alice, readRecords("alice").createStorage());
    setMembers("ben", "carol");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(carol)).containsExactly("alice", "ben");
  }

  @Test
  void membersOldBackupSendsNothingToARemovedMember() {
    MemoryStorage backup = readRecords("carol").createStorage();
    exchangeAll(3);
    setMembers("ben", "carol");
    exchangeAll(RECEIPT_HOURS);

    restore(carol, backup);
    carol.send("group", "after the restore");
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(describeConversation(ben, "group")).containsExactly("after the restore");
    assertThat(describeInbox(dawa)).isEmpty();
  }

  /** The creator has no key with which to tell the member, so the other members do. */
  @Test
  void memberWhoseContactTheCreatorHadRemovedLearnsOfIt() {
    readRecords("alice").eraseChannel("dawa").loadInto(alice);
    exchangeAll(3);

    dawa.send("group", "new");
    exchangeAll(RECEIPT_HOURS);

    assertThat(getMembership(dawa)).isEqualTo(Contact.Membership.REMOVED);
    assertThat(carol.getContact("group").problem()).isNull();
    assertThat(describeConversation(carol, "group")).isEmpty();
    assertThat(dawa.getOutboxStates()).containsExactly(SentMessage.State.REFUSED);
  }

  @Test
  void teamThatWasRemovedBeforeTheUpgradeShowsNoMessageUntilItIsAccepted() {
    readRecords("dawa").eraseChannel("group").loadInto(dawa);
    exchangeAll(3);

    alice.send("group", "new");
    exchangeAll(3);

    assertThat(describeInbox(dawa)).doesNotContain("group: new");
    acceptGroup(dawa);
    assertThat(describeInbox(dawa)).containsOnlyOnce("group: new");
  }

  @Test
  void messageOfAMemberThatHadRemovedTheCreatorIsDelivered() {
    readRecords("carol").eraseChannel("alice").loadInto(carol);
    // A removed contact's record stays while it has messages.
    carol.getMessenger().deleteConversation(carol.getContact("burst").id());
    exchangeAll(3);

    carol.send("group", "new");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(describeConversation(ben, "group")).containsExactly("new");
    assertThat(describeConversation(alice, "group")).isEmpty();
    assertThat(listStates(carol, carol.getMessenger().listOutbox("group", 1).get(0).id()))
        .containsExactlyInAnyOrder("ben DELIVERED", "dawa DELIVERED");
    assertThat(carol.getOutboxStates()).endsWith(SentMessage.State.DELIVERED);
  }

  /** The member has no key with which to verify the creator's facts. */
  @Test
  void memberThatHadRemovedTheCreatorLearnsOfALaterRemoval() {
    readRecords("carol").eraseChannel("alice").loadInto(carol);
    exchangeAll(3);

    setMembers("ben", "carol");
    exchangeAll(3);
    ben.send("group", "new");
    exchangeAll(WEEK_HOURS);
    carol.send("group", "not for dawa");
    exchangeAll(3);

    assertThat(listMemberNames(carol)).containsExactly("ben");
    assertThat(describeConversation(ben, "group")).containsExactly("new", "not for dawa");
    assertThat(describeInbox(dawa)).isEmpty();
    assertThat(carol.getContact("group").problem()).isEqualTo(Contact.Problem.UNANSWERED);
  }

  @Test
  @ExpectedToFail(
      value = "ST44: release 0.2.0 erased the only key that verifies the creator's additions",
      withExceptions = AssertionError.class)
  void memberThatHadRemovedTheCreatorWritesToALaterMember() {
    readRecords("carol").eraseChannel("alice").loadInto(carol);
    exchangeAll(3);
    setMembers("dawa", "ben", "carol", "emil");
    exchangeAll(3);
    acceptGroup(emil);
    exchangeAll(2 * RECEIPT_HOURS);

    carol.send("group", "new");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(describeConversation(emil, "group")).containsExactly("new");
  }

  @Test
  void messageBeforeTheSignedRosterDoesNotAwaitARemovedContact() {
    ben.send("group", "new");
    exchangeAll(2 * RECEIPT_HOURS, alice);

    assertThat(listStates(ben, ben.getMessenger().listOutbox("group", 1).get(0).id()))
        .containsExactly("alice SENT", "carol DELIVERED");
  }

  private static StoredRelease readRecords(String name) {
    return StoredRelease.read("teams-0.2.0/" + name);
  }

  private long getMessageId(String group) {
    return alice.getMessenger().listOutbox(group, 1).get(0).id();
  }
}
