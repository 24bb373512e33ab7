package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a member learns about a replaced device from an entry that is not active. */
class InactiveMemberDeviceTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @BeforeEach
  void createTeam() {
    createGroup(false, "ben", "cai");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endedEntryWithANewDeviceHoldsTheContactUntilTheDecline(boolean leaves) {
    replaceAndEndMembership(leaves);
    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(cai.getContact("ben").problem())
        .isEqualTo(
            leaves ? Contact.Problem.REPLACEMENT_OFFERED : Contact.Problem.REPLACEMENT_REPORTED);

    cai.getMessenger().declineContact(cai.getContact("ben").id());
    cai.restart();
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(ben.receiveTexts()).containsExactly("private");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldMessageReachesTheNewDeviceAfterItIsAddedAgain(boolean leaves) {
    TestEndpoint newPhone = replaceAndEndMembership(leaves);
    cai.send("ben", "private");

    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(newPhone);
    exchangeAll(RECEIPT_HOURS);
    cai.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(newPhone.receiveTexts()).containsExactly("private");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void acceptedDeviceOfAFormerMemberGetsTheHeldMessage() {
    TestEndpoint newPhone = replaceAndEndMembership(true);
    cai.send("ben", "private");

    cai.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactly("private");
  }

  @Test
  void revokedDeviceGetsNoPrivateMessage() {
    alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void nextHolderOfARevokedDeviceGetsNoMessageForItsFormerHolder() {
    alice.getMessenger().replaceContact("ben");
    addRevokedDevice();

    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void renamedContactKeepsAReassignedDevice() {
    TestEndpoint eli = addContact("eli");
    setMembers("ben", "cai", "eli");
    exchangeAll(2);
    alice.getMessenger().replaceContact("ben");
    connect(alice, "alice", ben, "dawa");
    setMembers("ben", "cai", "eli", "dawa");
    exchangeAll(RECEIPT_HOURS);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);

    eli.getMessenger().renameContact(eli.getContact("dawa").id(), "Dawa K");
    eli.restart();
    exchangeAll(2);
    eli.send("Dawa K", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("private");
  }

  @Test
  void deviceAddedAgainAsAnotherMemberIsANewContactWhateverItsName() {
    cai.getMessenger().renameContact(cai.getContact("ben").id(), "Ben Smith");
    alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().renameContact(alice.getContact("ben").id(), "lost");
    connect(alice, "alice", ben, "ben");
    setMembers("lost", "cai", "ben");
    exchangeAll(RECEIPT_HOURS);

    cai.send("Ben Smith", "for the former user");
    cai.send("ben", "private");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("private");
    assertThat(cai.getContact("Ben Smith").problem())
        .isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void deviceReturnedToItsFirstHolderKeepsThatContact() {
    String invitation = alice.getMessenger().replaceContact("ben");
    addRevokedDevice();
    setMembers("ben", "cai");
    alice.getMessenger().replaceContact("dawa");
    exchangeAll(RECEIPT_HOURS);
    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(2);
    // The invitation precedes the replacement of dawa's device, so a thief may have used it.
    alice.confirmContact("ben");
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "private");
    cai.send("dawa", "for the second holder");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("private");
    assertThat(listMemberNames(cai)).contains("ben").doesNotContain("dawa");
  }

  @Test
  void holdEndsWhenTheTeamAddsTheContactsDeviceAgain() {
    replaceAndEndMembership(false);

    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    TestEndpoint.exchangeDirectly(alice, ben);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
  }

  @Test
  void acceptedOfferConnectsTheNewDeviceWhileTheOwnInvitationIsUnused() {
    cai.getMessenger().replaceContact("ben");
    TestEndpoint newPhone = replaceDevice("ben");
    acceptGroup(newPhone);
    cai.send("group", "to the team");
    for (int hour = 0; hour < 12; hour++) {
      exchangeAll(1);
      acceptGroup(newPhone);
    }
    cai.confirmContact("ben");
    exchangeAll(4);

    assertThat(describeInbox(newPhone)).containsExactly("group: to the team");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 12})
  void ownInvitationConnectsTheTeamsNewDevice(int hoursBeforeInvitationUse) {
    String invitation = cai.getMessenger().replaceContact("ben");
    cai.send("ben", "private");
    TestEndpoint newPhone = replaceDevice("ben");
    acceptGroup(newPhone);
    cai.send("group", "to the team");
    for (int hour = 0; hour < hoursBeforeInvitationUse; hour++) {
      exchangeAll(1);
      acceptGroup(newPhone);
    }

    cai.restart();
    newPhone.getMessenger().acceptInvitation("cai", invitation);
    exchangeAll(2);
    acceptGroup(newPhone);
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactlyInAnyOrder("private", "to the team");
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(cai.getMessenger().listContacts())
        .allMatch(contact -> contact.problem() == null)
        .map(Contact::name)
        .containsExactlyInAnyOrder("alice", "ben", "group");
  }

  /** Cai cannot tell whether the phone that it has replaced is the team's old or its new one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void teamsNewDeviceGetsNoMessageAfterTheOwnersReplacement(boolean isSignedFirst) {
    if (!isSignedFirst) {
      cai.getMessenger().replaceContact("ben");
      clock.advanceSeconds(HOUR_SECONDS);
    }
    TestEndpoint teamsPhone = replaceDevice("ben");
    exchangeAll(2, cai);
    acceptGroup(teamsPhone);
    exchangeAll(2, cai);
    if (isSignedFirst) {
      cai.getMessenger().replaceContact("ben");
    }
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "private");
    cai.send("group", "to the team");
    exchangeAll(RECEIPT_HOURS);

    assertThat(teamsPhone.receiveTexts()).isEmpty();
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declinedSuccessorOfAReplacedDeviceGetsTeamMessagesOnceItIsAccepted(boolean replacesLast) {
    if (!replacesLast) {
      cai.getMessenger().replaceContact("ben");
    }
    TestEndpoint teamsPhone = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(teamsPhone);
    exchangeAll(RECEIPT_HOURS);
    if (replacesLast) {
      cai.getMessenger().replaceContact("ben");
    } else {
      cai.getMessenger().declineContact(cai.getContact("ben").id());
    }
    cai.send("group", "waits");
    exchangeAll(RECEIPT_HOURS);
    assertThat(teamsPhone.receiveTexts()).isEmpty();
    assertThat(cai.getContact("ben-2").state()).isEqualTo(Contact.State.INTRODUCED);

    cai.confirmContact("ben-2");
    exchangeAll(RECEIPT_HOURS);

    assertThat(teamsPhone.receiveTexts()).containsExactly("waits");
  }

  @Test
  void teamThatKnowsTheOwnersDeviceReachesItsSuccessorWithoutADecision() {
    TestEndpoint secondPhone = replaceDevice("ben");
    connectReplacement(secondPhone);
    TestEndpoint thirdPhone = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(thirdPhone);

    cai.send("group", "to the team");
    exchangeAll(RECEIPT_HOURS);

    assertThat(thirdPhone.receiveTexts()).containsExactly("to the team");
  }

  private void connectReplacement(TestEndpoint phone) {
    phone.getMessenger().acceptInvitation("cai", cai.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextHolderHasItsOwnNameWhereTheIssuerNeverNamedTheFormerOne(boolean isIntroduced) {
    TestEndpoint phone = addContact("eli");
    connect(phone, "eli", cai, "cai");
    alice.getMessenger().replaceContact("eli");
    connect(alice, "alice", phone, "dawa");
    if (isIntroduced) {
      alice.getMessenger().introduceContacts("dawa", "cai");
    } else {
      setMembers("ben", "cai", "dawa");
    }
    exchangeAll(2);
    acceptGroup(phone);
    if (isIntroduced) {
      cai.confirmContact("dawa");
    }
    cai.send("eli", "for the former user");
    phone.send(isIntroduced ? "cai" : "group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(phone.receiveTexts()).isEmpty();
    assertThat(cai.getContact("eli").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
    assertThat(cai.getMessenger().receive(9)).map(ReceivedMessage::author).containsExactly("dawa");
    assertThat(listMemberNames(alice)).doesNotContain("eli");
  }

  @Test
  void laterMemberKeepsItsContactWithTheNextHolder() {
    alice.getMessenger().replaceContact("ben");
    TestEndpoint eli = addContact("eli");
    connect(ben, "neighbor", eli, "eli");
    setMembers("ben", "cai", "eli");
    connect(alice, "alice", ben, "dawa");
    setMembers("ben", "cai", "eli", "dawa");
    exchangeAll(2);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);

    assertThat(eli.getContact("neighbor").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void nextHolderOfARemovedMembersDeviceIsANewContact() {
    alice.getMessenger().replaceContact("ben");
    connect(alice, "alice", ben, "dawa");
    setMembers("cai", "dawa");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(cai)).contains("dawa");
  }

  private void addRevokedDevice() {
    connect(alice, "alice", ben, "dawa");
    setMembers("ben", "cai", "dawa");
    exchangeAll(2);
    acceptGroup(ben);
    exchangeAll(RECEIPT_HOURS);
  }

  /** Cai gets only the last entry for ben. Returns the device that it names. */
  private TestEndpoint replaceAndEndMembership(boolean leaves) {
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAll(2, cai);
    acceptGroup(newPhone);
    exchangeAll(2, cai);
    if (leaves) {
      newPhone.getMessenger().leaveGroup(newPhone.getContact("group").id());
    } else {
      setMembers("cai");
    }
    exchangeAll(RECEIPT_HOURS, cai);
    inFlight.clear();
    TestEndpoint.exchangeDirectly(alice, cai);
    exchangeAll(RECEIPT_HOURS);
    return newPhone;
  }
}
