package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Who is in a team, whatever the order of its notices, and across restores and replaced devices.
 */
class TeamRosterTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint carol = addContact("carol");

  @Test
  void removalThatOvertakesTheAdditionStands() {
    connect(ben, "ben", carol, "carol");
    createGroup(false, "ben");
    setMembers("ben", "carol");
    List<byte[]> addition = alice.takeEnvelopes();
    carol.fetch(addition);
    acceptGroup(carol);
    setMembers("ben");
    ben.fetch(alice.takeEnvelopes());
    ben.fetch(addition);
    ben.send("group", "later");
    exchangeAll(3);

    assertThat(listMemberNames(ben)).containsExactly("alice");
    assertThat(describeInbox(alice)).containsExactly("group: later");
    assertThat(describeInbox(carol)).isEmpty();
  }

  @Test
  void removingTheContactRemovesItFromTheCreatorsTeam() {
    createGroup(false, "ben", "carol");
    alice.getMessenger().removeContact("carol");
    setMembers("ben");
    exchangeAll(1);
    ben.send("group", "later");
    exchangeAll(3);
    assertThat(describeInbox(carol)).isEmpty();
  }

  @Test
  void digestRepairsALostRemovalWithoutTheCreator() {
    TestEndpoint dawa = addContact("dawa");
    createGroup(false, "ben", "carol", "dawa");
    setMembers("ben", "dawa");
    dawa.fetch(alice.takeEnvelopes());
    dawa.send("group", "ordinary traffic");
    exchangeAll(3, alice);
    assertThat(listMemberNames(ben)).containsExactlyInAnyOrder("alice", "dawa");

    carol.send("group", "from outside");
    exchangeAll(3, alice);
    assertThat(getMembership(carol)).isEqualTo(Contact.Membership.REMOVED);
    assertThat(describeInbox(ben)).containsExactly("group: ordinary traffic");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatIsAddedAgainReachesEveryone(boolean reversed) {
    createGroup(false, "ben", "carol");
    setMembers("carol");
    List<byte[]> removal = alice.takeEnvelopes();
    setMembers("ben", "carol");
    List<byte[]> addition = alice.takeEnvelopes();
    for (TestEndpoint member : List.of(ben, carol)) {
      member.fetch(reversed ? addition : removal);
      member.fetch(reversed ? removal : addition);
    }
    long id = ben.send("group", "back");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(alice)).containsExactly("group: back");
    assertThat(describeInbox(carol)).containsExactly("group: back");
    assertThat(getState(ben, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void removedMemberIsToldAndCannotWrite() {
    createGroup(false, "ben", "carol");
    setMembers("carol");
    exchangeAll(1);
    ben.restart();
    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.REMOVED);
    assertRefused("contact_blocked", () -> ben.send("group", "x"));
  }

  @Test
  void newDeviceGetsTheTeamAtOnceAndPrivateMessagesAfterConfirmation() {
    createGroup(false, "ben", "carol");
    TestEndpoint newBen = replaceDevice("ben");
    exchangeAll(1);
    acceptGroup(newBen);
    carol.send("group", "to the team");
    carol.send("ben", "private");
    ben.send("group", "from the stolen phone");
    exchangeAll(4);
    newBen.send("carol", "private answer");
    exchangeAll(2);
    carol.restart();
    assertThat(carol.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    assertThat(describeInbox(newBen)).containsExactly("group: to the team");
    assertThat(describeInbox(carol)).isEmpty();

    carol.confirmContact("ben");
    exchangeAll(2);
    assertThat(describeInbox(newBen)).containsExactly("group: to the team", "carol: private");
    assertThat(describeInbox(carol)).containsExactly("ben: private answer");
    assertThat(describeInbox(ben)).isEmpty();
  }

  @Test
  void declinedDeviceGetsNoPrivateMessageAndTheEarlierOneReturns() {
    createGroup(false, "ben", "carol");
    TestEndpoint impostor = replaceDevice("ben");
    exchangeAll(1);
    acceptGroup(impostor);
    exchangeAll(3);
    carol.send("ben", "private");
    carol.getMessenger().declineContact(carol.getContact("ben").id());
    exchangeAll(4);
    assertThat(describeInbox(ben)).containsExactly("carol: private");
    assertThat(describeInbox(impostor)).isEmpty();
  }

  @Test
  void replacedDeviceIsCutOffBeforeTheNewOneConnects() {
    createGroup(false, "ben", "carol");
    String uri = alice.getMessenger().replaceContact("ben");
    exchangeAll(1);
    long id = carol.send("group", "meanwhile");
    exchangeAll(2);
    TestEndpoint newBen = createEndpoint();
    newBen.getMessenger().acceptInvitation("alice", uri);
    exchangeAll(4);
    acceptGroup(newBen);
    exchangeAll(RECEIPT_HOURS + 3);

    assertThat(describeInbox(ben)).isEmpty();
    assertThat(describeInbox(newBen)).containsExactly("group: meanwhile");
    assertThat(getState(carol, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void removalAfterAReplacementLeavesNeitherDeviceInTheTeam() {
    createGroup(false, "ben", "carol");
    TestEndpoint newBen = replaceDevice("ben");
    setMembers("carol");
    exchangeAll(2);
    carol.send("group", "later");
    ben.send("group", "from the stolen phone");
    exchangeAll(3);

    assertThat(List.of(ben, newBen, carol)).allMatch(endpoint -> describeInbox(endpoint).isEmpty());
    assertThat(describeInbox(alice)).containsExactly("group: later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leave", "remove", "decline"})
  void memberThatLeavesGetsNothingUntilItAcceptsAgain(String command) {
    connect(ben, "ben", carol, "carol");
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    exchangeAll(1);
    acceptGroup(carol);
    long groupId = ben.getContact("group").id();
    if (command.equals("decline")) {
      ben.getMessenger().declineContact(groupId);
    } else {
      acceptGroup(ben);
      if (command.equals("leave")) {
        ben.getMessenger().leaveGroup(groupId);
      } else {
        ben.getMessenger().removeContact("group");
      }
    }
    ben.restart();
    carol.send("group", "crosses the leave");
    exchangeAll(3);
    assertThat(describeInbox(ben)).isEmpty();
    assertThat(listMemberNames(alice)).containsExactly("carol");
    assertThat(listMemberNames(carol)).containsExactly("alice");
    assertThat(ben.getMessenger().listContacts())
        .noneMatch(contact -> contact.state() == Contact.State.INTRODUCED);

    exchangeAll(72);
    setMembers("ben", "carol");
    exchangeAll(3);
    assertRefused("contact_blocked", () -> ben.send("group", "not accepted"));
    acceptGroup(ben);
    ben.send("group", "back");
    exchangeAll(3);
    assertThat(describeInbox(carol)).containsExactly("group: back");
  }

  @Test
  void lastMessageBeforeALeaveIsShownAlsoIfTheLeaveOvertakesIt() {
    createGroup(false, "ben");
    ben.send("group", "goodbye");
    List<byte[]> message = ben.takeEnvelopes();
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    exchangeAll(1);
    alice.fetch(message);
    assertThat(listMemberNames(alice)).isEmpty();
    assertThat(describeInbox(alice)).containsExactly("group: goodbye");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalAndLeaveSurviveTheCreatorsRestore(boolean leaves) {
    createGroup(false, "ben", "carol");
    MemoryStorage backup = alice.storage.copy();
    if (leaves) {
      carol.getMessenger().leaveGroup(carol.getContact("group").id());
    } else {
      setMembers("ben");
    }
    exchangeAll(RECEIPT_HOURS);
    restore(alice, backup);
    setMembers("ben", "carol");
    TestEndpoint newCarol = replaceDevice("carol");
    alice.send("group", "later");
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(listMemberNames(ben)).containsExactly("alice");
    assertThat(describeInbox(ben)).containsExactly("group: later");
    assertThat(List.of(carol, newCarol)).allMatch(endpoint -> describeInbox(endpoint).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void teamReturnsToANodeThatRestoresABackupFromBeforeIt(boolean creator) {
    TestEndpoint restored = creator ? alice : ben;
    MemoryStorage backup = restored.storage.copy();
    createGroup(false, "ben", "carol");
    long inTransitId = carol.send("group", "in transit");
    restore(restored, backup);
    exchangeAll(8);
    acceptGroup(restored);
    exchangeAll(2 * RECEIPT_HOURS);
    long id = restored.send("group", "back");
    carol.send("group", "later");
    exchangeAll(RECEIPT_HOURS);

    assertThat(getState(carol, inTransitId))
        .isIn(SentMessage.State.DELIVERED, SentMessage.State.REFUSED);
    assertThat(listStates(restored, id)).hasSize(2).allMatch(state -> state.endsWith("DELIVERED"));
    assertThat(describeInbox(restored)).endsWith("group: later");
    assertThat(restored.getContact("group").group().owned()).isEqualTo(creator);
  }

  @Test
  void additionAfterTheCreatorsRestoreOutranksALostRemoval() {
    createGroup(false, "ben");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "carol");
    setMembers("ben");
    ben.fetch(alice.takeEnvelopes());
    // The removal and the restore have the same time.
    alice.restore(backup);
    setMembers("ben", "carol");
    alice.restart();
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("ben", "carol");
    assertThat(listMemberNames(ben)).containsExactly("alice", "carol");
  }

  @Test
  void creatorThatABackupLacksGetsAnotherMembersNameForIt() {
    TestEndpoint dawa = createEndpoint();
    connect(ben, "ben", dawa, "dawa");
    MemoryStorage backup = dawa.storage.copy();
    connect(alice, "alice", dawa, "dawa");
    createGroup(false, "ben", "dawa");
    restore(dawa, backup);
    exchangeAll(2);
    dawa.restart();
    acceptGroup(dawa);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(dawa)).containsExactlyInAnyOrder("alice", "ben");
  }

  @Test
  void restoredMemberThatReceivesOnlyTheOldInvitationAsksTheCreatorForTheRoster() {
    alice.disableBundles();
    MemoryStorage backup = ben.storage.copy();
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    List<byte[]> notices = listEnvelopesFor(ben, alice.takeEnvelopes());
    ben.fetch(notices);
    exchangeAll(RECEIPT_HOURS, carol);
    inFlight.clear();
    restore(ben, backup);
    ben.fetch(notices.subList(0, 1));
    assertThat(listMemberNames(ben)).containsExactly("alice");

    exchangeAll(5, carol);
    assertThat(listMemberNames(ben)).containsExactly("alice", "carol");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalDiscardsAPendingContactUnlessItWasAlsoIntroduced(boolean introduced) {
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    exchangeAll(1);
    if (introduced) {
      alice.getMessenger().introduceContacts("ben", "carol");
    }
    exchangeAll(1);
    setMembers("ben");
    exchangeAll(2);

    assertThat(ben.getMessenger().findContact("carol") != null).isEqualTo(introduced);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creatorLearnsOfADeclineThatPrecedesTheRoster(boolean rosterArrives) {
    alice.disableBundles();
    MemoryStorage backup = ben.storage.copy();
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    List<byte[]> notices = alice.takeEnvelopes();
    List<byte[]> header = listEnvelopesFor(ben, notices).subList(0, 1);
    if (rosterArrives) {
      inFlight.addAll(notices);
    } else {
      ben.fetch(notices);
      exchangeAll(RECEIPT_HOURS);
      inFlight.clear();
      restore(ben, backup);
    }
    ben.fetch(header);
    ben.getMessenger().declineContact(ben.getContact("group").id());
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("carol");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberKeepsAPairHandshakeWhoseRepliesAreDelayed(boolean benIsOffline) {
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(1);
    TestEndpoint online = benIsOffline ? carol : ben;
    String name = benIsOffline ? "ben" : "carol";
    byte[] rootKey = online.getInternals().getSession(name).getRootKey();
    exchangeAll(4 * 24, benIsOffline ? ben : carol);
    assertThat(online.getInternals().getSession(name).getRootKey()).isEqualTo(rootKey);

    exchangeAll(RECEIPT_HOURS);
    ben.send("carol", "hello");
    exchangeAll(1);
    assertThat(describeInbox(carol)).containsExactly("ben: hello");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaveAfterARestoreAlsoEndsAMembershipThatTheBackupLacks(boolean announceOnly) {
    createGroup(announceOnly, "ben", "carol");
    MemoryStorage backup = ben.storage.copy();
    setMembers("carol");
    setMembers("ben", "carol");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(ben, backup);
    ben.getMessenger().leaveGroup(ben.getContact("group").id());
    exchangeAll(RECEIPT_HOURS);

    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.LEFT);
    assertThat(listMemberNames(alice)).containsExactly("carol");
  }

  @Test
  void memberThatErasedTheRosterGetsTheEntriesThatPrecedeItsNewAddition() {
    createGroup(false, "ben", "carol");
    carol.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "carol");
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(carol)).containsExactly("alice", "ben");
  }

  @Test
  void removalFromALostDiskThatArrivesAfterTheCatchUpReachesTheCreator() {
    createGroup(false, "ben", "carol");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().removeContact("carol");
    List<byte[]> removal = alice.takeEnvelopes();
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);
    ben.fetch(removal);
    exchangeAll(RECEIPT_HOURS);
    assertThat(listMemberNames(alice)).containsExactly("ben");
  }

  @Test
  void laterMemberDoesNotCompleteARosterThatLacksTheCreator() {
    alice.disableBundles();
    createGroup(false, "ben");
    ben.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "carol");
    // The first envelope is the invitation, with the new entry count.
    List<byte[]> notices = alice.takeEnvelopes();
    notices.subList(1, notices.size()).forEach(notice -> ben.fetch(List.of(notice)));
    inFlight.addAll(notices);
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(ben)).containsExactly("alice", "carol");
  }

  @Test
  void restoredMemberDoesNotWriteToARosterFromOldEnvelopes() {
    MemoryStorage backup = ben.storage.copy();
    createGroup(false, "ben", "carol");
    List<byte[]> oldEnvelopes = List.copyOf(inFlight);
    replaceDevice("carol");
    exchangeAll(RECEIPT_HOURS);
    restore(ben, backup);
    ben.fetch(oldEnvelopes);
    acceptGroup(ben);
    long id = ben.send("group", "later");
    inFlight.addAll(ben.takeEnvelopes());
    assertThat(listStates(ben, id)).containsExactly("alice QUEUED", "carol QUEUED");

    exchangeAll(RECEIPT_HOURS);
    assertThat(describeInbox(alice)).containsExactly("group: later");
    assertThat(describeInbox(carol)).isEmpty();
  }

  @Test
  void creatorLearnsOfALeaveThatReachedOnlyAnotherMember() {
    createGroup(false, "ben", "carol");
    carol.getMessenger().leaveGroup(carol.getContact("group").id());
    ben.fetch(carol.takeEnvelopes());
    exchangeAll(RECEIPT_HOURS, carol);
    assertThat(listMemberNames(alice)).containsExactly("ben");
  }

  @Test
  void teamWorksWithoutAnEntryThatOnlyTheCreatorsLostDiskHad() {
    alice.disableBundles();
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), false);
    // The invitation, and the entries of alice and ben.
    ben.fetch(listEnvelopesFor(ben, alice.takeEnvelopes()).subList(0, 3));
    restore(alice, backup);
    exchangeAll(3 * RECEIPT_HOURS);
    endpoints.forEach(GroupFixture::acceptGroup);
    long questionId = alice.send("group", "question");
    long answerId = ben.send("group", "answer");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(getState(alice, questionId)).isEqualTo(SentMessage.State.DELIVERED);
    assertThat(getState(ben, answerId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void memberThatTheCreatorRecoversLateGetsTheChangesSinceTheRestore() {
    addContact("dawa");
    createGroup(false, "ben");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "carol");
    List<byte[]> addition = alice.takeEnvelopes();
    restore(alice, backup);
    setMembers("ben", "dawa");
    exchangeAll(RECEIPT_HOURS);
    ben.fetch(addition);
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(carol)).containsExactlyInAnyOrder("alice", "ben", "dawa");
  }

  @Test
  void lastMessageOfALeaverWithAFastClockIsShown() {
    SettableClock fastClock = new SettableClock();
    TestEndpoint dawa = new TestEndpoint(fastClock, NETWORK, 99);
    fastClock.advanceSeconds((clock.getWallMillis() - fastClock.getWallMillis()) / 1000 + 60);
    connect(alice, "alice", dawa, "dawa");
    alice.getMessenger().createGroup("group", List.of("dawa"), false);
    dawa.fetch(alice.takeEnvelopes());
    acceptGroup(dawa);
    dawa.send("group", "goodbye");
    List<byte[]> message = dawa.takeEnvelopes();
    dawa.getMessenger().leaveGroup(dawa.getContact("group").id());
    alice.fetch(dawa.takeEnvelopes());
    assertThat(listMemberNames(alice)).isEmpty();

    alice.fetch(message);
    assertThat(describeInbox(alice)).containsExactly("group: goodbye");
  }
}
