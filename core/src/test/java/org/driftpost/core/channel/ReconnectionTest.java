package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An invitation of a known device changes no recipient, membership or decision of the owner. */
class ReconnectionTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invitationDoesNotConfirmTheDeviceThatATeamNames(boolean ownerInvites) {
    TestEndpoint dawa = replaceBenInTeam();
    cai.send("ben", "private");
    long teamMessageId = cai.send("group", "pending for the team");

    if (ownerInvites) {
      connect(cai, "cai 2", dawa, "dawa");
    } else {
      connect(dawa, "dawa", cai, "cai 2");
    }
    exchangeAll(RECEIPT_HOURS);
    cai.restart();
    cai.send("ben", "later and private");
    cai.send("dawa", "for dawa");
    exchangeAll(RECEIPT_HOURS);

    assertThat(dawa.receiveTexts()).containsExactlyInAnyOrder("pending for the team", "for dawa");
    assertThat(getState(cai, teamMessageId)).isEqualTo(State.DELIVERED);
    assertThat(listMemberNames(cai)).containsExactlyInAnyOrder("alice", "dawa");

    TestEndpoint newPhone = createEndpoint();
    newPhone.getMessenger().acceptInvitation("cai", cai.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);
    assertThat(newPhone.receiveTexts()).containsExactly("private", "later and private");
  }

  @Test
  void invitationAcceptedUnderTheContactsNameConfirmsItsDevice() {
    TestEndpoint newPhone = replaceBenInTeam();
    cai.send("ben", "private");

    connect(newPhone, "ben", cai, "cai 2");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactly("private");
    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @Test
  void teamMemberDoesNotTakeAFormerName() {
    TestEndpoint otherBen = createEndpoint();
    connect(cai, "cai", otherBen, "ben");
    connect(cai, "cai", otherBen, "worker 17");
    createGroup(false, "ben", "cai");

    cai.send("ben", "private");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(otherBen.receiveTexts()).containsExactly("private");
  }

  @Test
  void teamMemberDoesNotTakeTheNameOfAPendingReconnection() {
    TestEndpoint otherBen = createEndpoint();
    connect(cai, "cai", otherBen, "worker 17");
    cai.getMessenger().acceptInvitation("ben", otherBen.getMessenger().createInvitation("cai 2"));
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(1, otherBen);
    List.of(ben, cai).forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "private");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(otherBen.receiveTexts()).containsExactly("private");
  }

  @Test
  void reinvitedFormerMemberIsInTheListOnce() {
    createGroup(true, "ben", "cai");
    long earlierId = alice.send("group", "earlier");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).containsExactly("earlier");
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);
    String uri = alice.getMessenger().createInvitation("ben 2");
    setMembers("cai", "ben 2");
    ben.getMessenger().acceptInvitation("alice", uri);
    exchangeAll(RECEIPT_HOURS);
    setMembers("cai", "ben 2");

    long id = alice.send("group", "later");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listStates(alice, id)).containsExactlyInAnyOrder("cai DELIVERED", "ben 2 DELIVERED");
    assertThat(listStates(alice, earlierId)).containsExactly("ben 2 DELIVERED", "cai DELIVERED");
    assertThat(ben.receiveTexts()).containsExactly("later");
    leaveGroup(ben);
    assertThat(listMemberNames(alice)).containsExactly("cai");
  }

  @Test
  void memberThatTakesAnothersReplacementIsInTheTeamOnce() {
    TestEndpoint spare = addContact("spare");
    createGroup(false, "ben", "cai", "spare");
    endpoints.remove(ben);
    spare.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);

    long creatorsId = alice.send("group", "from alice");
    long membersId = cai.send("group", "from cai");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listStates(alice, creatorsId))
        .containsExactlyInAnyOrder("ben DELIVERED", "cai DELIVERED");
    assertThat(getState(cai, membersId)).isEqualTo(State.DELIVERED);
    assertThat(spare.receiveTexts()).containsExactlyInAnyOrder("from alice", "from cai");
    leaveGroup(spare);
    assertThat(listMemberNames(alice)).containsExactly("cai");

    setMembers("ben", "cai");
    exchangeAll(1);
    acceptGroup(spare);
    exchangeAll(RECEIPT_HOURS);
    long id = cai.send("group", "after the return");
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(getState(cai, id)).isEqualTo(State.DELIVERED);
    assertThat(spare.receiveTexts()).containsExactly("after the return");
  }

  @Test
  void replacedPhoneUnderANewNameDoesNotTakeTheMembership() {
    createGroup(false, "ben", "cai");
    String uri = alice.getMessenger().replaceContact("ben");
    connect(alice, "alice", ben, "dawa");
    exchangeAll(1);
    TestEndpoint newPhone = createEndpoint();
    newPhone.getMessenger().acceptInvitation("alice", uri);
    exchangeAll(4);
    acceptGroup(newPhone);

    alice.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    assertThat(newPhone.receiveTexts()).containsExactly("hello");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "team", "list"})
  void restoreReportsNoMessageToThePreviousPhoneAsLost(String kind) {
    String name = kind.equals("ben") ? "ben" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "ben");
    }
    alice.send(name, "to the previous phone");
    exchangeAll(RECEIPT_HOURS);
    endpoints.remove(ben);
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(newPhone);
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage backup = newPhone.storage.copy();
    alice.send(name, "lost");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    alice.restart();

    restore(newPhone, backup);
    exchangeAll(4);

    assertThat(alice.getMessenger().listOutbox(name, 9))
        .map(SentMessage::refusedCount)
        .containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reconnectionBeforeTheRecoveryStillReportsLostMessages(boolean restoredInvites) {
    MemoryStorage backup = ben.storage.copy();
    long id = alice.send("ben", "lost");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(ben, backup);
    // The reset is lost.
    ben.takeEnvelopes();
    TestEndpoint inviter = restoredInvites ? ben : alice;
    TestEndpoint invitee = restoredInvites ? alice : ben;
    invitee
        .getMessenger()
        .acceptInvitation("again", inviter.getMessenger().createInvitation("again"));
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  @Test
  void declinedReportIsRepeatedOnlyAfterARestoreOrByItsAuthor() {
    connect(ben, "ben", cai, "cai");
    reportReplacement(alice, "ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    declineContact(cai, "ben");
    cai.restart();

    connect(alice, "alice", cai, "cai 2");
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isNull();

    MemoryStorage backup = cai.storage.copy();
    alice
        .getMessenger()
        .reportReplacement(alice.getContact("ben").id(), alice.getContact("cai 2").id());
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);

    inFlight.clear();
    restore(cai, backup);
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renewedNoticeDoesNotOverrideADecline(boolean introduces) {
    connect(ben, "ben", cai, "cai");
    if (introduces) {
      replaceDevice("ben");
      alice.getMessenger().introduceContacts("cai", "ben");
    } else {
      reportReplacement(alice, "ben", "cai");
    }
    exchangeAll(1);
    declineContact(cai, "ben");
    exchangeAll(5 * 24, alice);

    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @Test
  void backupFromBeforeAReconnectionReportsItsRestoreAndItsLoss() {
    MemoryStorage backup = ben.storage.copy();
    connect(alice, "alice 2", ben, "ben 2");
    long id = alice.send("ben", "lost");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();

    restore(ben, backup);
    exchangeAll(RECEIPT_HOURS);
    alice.restart();

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
    assertThat(alice.getContact("ben 2").restoredSeconds()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedOfferMergesTheContactThatHasItsDevice(boolean swapsRoles) {
    connect(ben, "ben", cai, "cai");
    endpoints.remove(ben);
    TestEndpoint newPhone = replaceDevice("ben");
    alice.getMessenger().introduceContacts(swapsRoles ? "ben" : "cai", swapsRoles ? "cai" : "ben");
    exchangeAll(1, newPhone);
    connect(cai, "cai", newPhone, "ben new");
    cai.send("ben new", "one");
    exchangeAll(2);

    cai.confirmContact("ben");
    cai.send("ben", "two");
    cai.send("ben new", "three");
    exchangeAll(4);

    assertThat(describeConversation(newPhone, "cai")).containsExactly("one", "two", "three");
    assertThat(cai.getMessenger().listContacts()).hasSize(2);
  }

  @Test
  void removalWithdrawsTheHandshakeOfAReconnection() {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("ben 2"));
    ben.getMessenger().removeContact("alice");
    exchangeAll(1);

    assertThat(alice.getContact("ben").name()).isEqualTo("ben");
    assertThat(alice.getContact("ben 2").state()).isEqualTo(Contact.State.INVITED);
  }

  private static void declineContact(TestEndpoint endpoint, String name) {
    endpoint.getMessenger().declineContact(endpoint.getContact(name).id());
  }

  /** Returns the device that the creator names for ben, and that cai has not confirmed. */
  private TestEndpoint replaceBenInTeam() {
    connect(ben, "ben", cai, "cai");
    createGroup(false, "ben", "cai");
    endpoints.remove(ben);
    TestEndpoint device = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(device);
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    return device;
  }

  private void leaveGroup(TestEndpoint member) {
    member.getMessenger().leaveGroup(member.getContact("group").id());
    exchangeAll(RECEIPT_HOURS);
  }
}
