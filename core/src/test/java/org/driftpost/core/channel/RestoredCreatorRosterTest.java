package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which members a creator keeps if its backup predates their addition. */
class RestoredCreatorRosterTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @Test
  void memberThatAnswersBeforeTheCatchUpTimeoutStays() {
    restoreCreatorWithOfflineMember(48);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(getMembership(ben)).isEqualTo(Membership.ACTIVE);
  }

  @Test
  void memberThatAnswersAfterTheCatchUpTimeoutStays() {
    restoreCreatorWithOfflineMember(96);

    assertThat(getMembership(ben)).isEqualTo(Membership.ACTIVE);
  }

  @Test
  void blockInTheBackupRemovesAMemberThatWasAddedAfterTheUnblock() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben");
    long caiId = alice.getContact("cai").id();
    alice.getMessenger().removeContact("cai");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().unblockContact(caiId);
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);
    assertThat(listMemberNames(ben)).containsExactlyInAnyOrder("alice", "cai");

    restore(alice, backup);
    exchangeAll(24);

    assertThat(alice.getMessenger().listBlockedContacts())
        .extracting(Contact::id)
        .containsExactly(caiId);
    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(listMemberNames(ben)).containsExactly("alice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageReachesAMemberThatWasAddedOverALostRemoval(boolean isList) {
    TestEndpoint cai = addContact("cai");
    createGroup(isList, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);
    restore(alice, backup);
    setMembers("cai");
    setMembers("ben", "cai");

    alice.send("group", "for both");
    for (int round = 0; round < 4; round++) {
      exchangeAll(RECEIPT_HOURS);
      acceptGroup(ben);
    }

    assertThat(listMemberNames(alice)).contains("ben");
    assertThat(cai.receiveAllTexts()).containsExactly("for both");
    assertThat(ben.receiveAllTexts()).containsExactly("for both");
  }

  @Test
  void additionAfterALostMembershipDoesNotGetAnEarlierMessage() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(cai);
    restore(alice, backup);
    cai.getMessenger().leaveGroup(cai.getContact("group").id());

    alice.send("group", "before the addition");
    setMembers("ben", "cai");
    for (int round = 0; round < 4; round++) {
      exchangeAll(RECEIPT_HOURS);
      acceptGroup(cai);
    }

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    assertThat(ben.receiveAllTexts()).containsExactly("before the addition");
    assertThat(cai.receiveAllTexts()).isEmpty();
  }

  @Test
  void inventoryRequestIsAnsweredAfterALostDisksLateReset() {
    createGroup(true, "ben");
    MemoryStorage backup = alice.storage.copy();
    // The lost disk's clock is ahead, so its reset is the later one.
    clock.advanceSeconds(600);
    alice.restore(backup);
    List<byte[]> lateEnvelopes = alice.takeEnvelopes();
    clock.advanceSeconds(-300);
    alice.restore(backup);
    ben.fetch(alice.takeEnvelopes());
    // Alice gets ben's handshake and a receipt for her request, but not his reply.
    List<byte[]> answers = ben.takeEnvelopes();
    alice.fetch(answers.subList(0, 1));
    for (int hour = 0; hour < 30; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      ben.fetch(alice.takeEnvelopes());
      alice.fetch(
          ben.takeEnvelopes().stream()
              .filter(envelope -> envelope.length <= Envelope.MAX_CONTROL_BYTES)
              .toList());
    }
    ben.fetch(lateEnvelopes);

    alice.send("group", "after the catch-up");
    exchangeAll(24);

    assertThat(ben.receiveAllTexts()).containsExactly("after the catch-up");
  }

  @Test
  void newDeviceIsBoundWithoutAnAnswerOfAnotherMember() {
    TestEndpoint next = replaceDeviceAfterARestore();

    exchangeAll(RECEIPT_HOURS, ben);

    assertThat(next.getMessenger().findContact("group")).isNotNull();
  }

  @Test
  void returnedLeaveEndsTheNewDevicesMembershipUntilItIsAddedAgain() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    cai.getMessenger().leaveGroup(cai.getContact("group").id());
    exchangeAll(RECEIPT_HOURS);
    endpoints.remove(cai);
    inFlight.clear();
    restore(alice, backup);
    TestEndpoint next = replaceDevice("cai");
    exchangeAll(RECEIPT_HOURS, ben);
    acceptGroup(next);
    alice.send("group", "before the Leave returns");

    exchangeAll(4 * RECEIPT_HOURS);
    ben.send("group", "after the Leave has returned");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(listMemberNames(ben)).containsExactly("alice");
    assertThat(getMembership(next)).isEqualTo(Membership.REMOVED);
    assertThat(next.receiveAllTexts()).isEmpty();

    setMembers("ben", "cai");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    assertThat(getMembership(next)).isEqualTo(Membership.ACTIVE);
  }

  @Test
  void newDeviceStaysAMemberWhenTheLostDisksBindOfAnotherDeviceReturns() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    endpoints.remove(cai);
    TestEndpoint second = replaceDevice("cai");
    exchangeAll(RECEIPT_HOURS);
    endpoints.remove(second);
    inFlight.clear();
    restore(alice, backup);
    TestEndpoint third = replaceDevice("cai");
    exchangeAll(RECEIPT_HOURS, ben);
    acceptGroup(third);

    exchangeAll(4 * RECEIPT_HOURS);
    alice.send("group", "for the third device");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    assertThat(third.receiveAllTexts()).containsExactly("for the third device");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostBindOfAnInvitedContactIsNoReplacement(boolean isAccepted) {
    String invitation = alice.getMessenger().createInvitation("cai");
    MemoryStorage backup = alice.storage.copy();
    TestEndpoint cai = createEndpoint();
    cai.getMessenger().acceptInvitation("alice", invitation);
    TestEndpoint.exchangeDirectly(alice, cai);
    createGroup(false, "ben", "cai");
    inFlight.clear();
    restore(alice, backup);
    exchangeAll(2 * RECEIPT_HOURS, cai);

    Contact claimed = alice.getContact("cai");
    assertThat(claimed.problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);
    assertThat(claimed.replacementReportedBy()).isNull();
    assertThat(claimed.safetyNumber()).isEqualTo(cai.getContact("alice").safetyNumber());

    if (isAccepted) {
      alice.confirmContact("cai");
      alice.send("cai", "connected again");
      exchangeAll(2 * RECEIPT_HOURS);
      assertThat(cai.receiveAllTexts()).containsExactly("connected again");
    } else {
      alice.getMessenger().declineContact(claimed.id());
      exchangeAll(2 * RECEIPT_HOURS);
      assertThat(alice.getMessenger().listBlockedContacts())
          .extracting(Contact::id)
          .containsExactly(claimed.id());
      assertThat(listMemberNames(ben)).containsExactly("alice");
    }
  }

  @Test
  void memberThatReturnsItsRemovalIsStillAskedForTheAdditionAfterIt() {
    TestEndpoint cai = addContact("cai");
    createGroup(true, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);
    restore(alice, alice.storage.copy());
    exchangeAll(2 * RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();

    restore(alice, backup);
    // Only the reset reaches ben, whose header and Remove then precede a repeat of the request.
    ben.fetch(listEnvelopesFor(ben, alice.takeEnvelopes()).subList(0, 1));
    alice.fetch(ben.takeEnvelopes());
    exchangeAll(3 * RECEIPT_HOURS, cai);

    assertThat(listMemberNames(alice)).containsExactly("cai");
    // The addition waits for the witness until the catch-up ends.
    exchangeAll(3 * 24, cai);
    assertThat(listMemberNames(alice)).containsExactly("cai");
    assertThat(getMembership(ben)).isEqualTo(Membership.REMOVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostAdditionDoesNotReadmitAListMemberThatHasMissedItsRemoval(boolean isWitnessAway) {
    TestEndpoint cai = addContact("cai");
    createGroup(true, "ben");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS, cai);
    inFlight.clear();

    restore(alice, backup);
    TestEndpoint[] offline = isWitnessAway ? new TestEndpoint[] {ben} : new TestEndpoint[0];
    exchangeAll(4 * 24, offline);
    alice.send("group", "confidential");
    exchangeAll(RECEIPT_HOURS, offline);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(cai.receiveTexts()).isEmpty();
  }

  @Test
  void memberWhoseBindHasLostItsParentForGoodBecomesAContact() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    setMembers("ben");
    alice.takeEnvelopes();
    setMembers("ben", "cai");
    exchangeAll(1);
    restore(alice, backup);
    for (int round = 0; round < 4; round++) {
      exchangeAll(RECEIPT_HOURS);
      acceptGroup(cai);
    }

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    assertThat(ben.getMessenger().listContacts()).extracting(Contact::name).contains("cai");
  }

  /** Returns cai's next device. Ben is the only member that can answer the restored alice. */
  private TestEndpoint replaceDeviceAfterARestore() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    endpoints.remove(cai);
    restore(alice, alice.storage.copy());
    TestEndpoint next = createEndpoint();
    next.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("cai"));
    return next;
  }

  @Test
  void memberFollowsItsDeviceWhenTheLostDiskHasReplacedItToo() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    TestEndpoint next = replaceDevice("cai");
    exchangeAll(RECEIPT_HOURS, cai);
    inFlight.clear();

    restore(alice, backup);
    String invitation = alice.getMessenger().replaceContact("cai");
    exchangeAll(RECEIPT_HOURS, cai, next);
    next.getMessenger().acceptInvitation("alice again", invitation);
    for (int round = 0; round < 3; round++) {
      exchangeAll(RECEIPT_HOURS, cai);
      acceptGroup(next);
    }

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
    alice.send("group", "for the next device");
    exchangeAll(RECEIPT_HOURS);
    assertThat(next.receiveAllTexts()).containsExactly("for the next device");
    assertThat(cai.receiveAllTexts()).isEmpty();
  }

  @Test
  void additionWinsOverALostRemovalWhoseParentNoNodeHas() {
    addContact("cai");
    createGroup(true, "cai");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS, ben);
    inFlight.clear();

    restore(alice, backup);
    setMembers("ben", "cai");
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
  }

  /** Ben is offline for {@code offlineHours} after his header has returned the team to alice. */
  private void restoreCreatorWithOfflineMember(int offlineHours) {
    MemoryStorage backup = alice.storage.copy();
    createGroup(false, "ben");
    restore(alice, backup);
    for (int hour = 0; hour < 24 && alice.getMessenger().findContact("group") == null; hour++) {
      exchangeAll(1);
    }
    alice.confirmContact("group");
    exchangeAll(offlineHours, ben);
    exchangeAll(24);
  }

  @Test
  void replacedMemberIsBoundThoughARestoreHasLostAParentForGood() {
    addContact("eva");
    TestEndpoint fay = addContact("fay");
    alice.getMessenger().createGroup("crew", List.of("eva"), false);
    long crewId = alice.getContact("crew").id();
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().setGroupMembers(crewId, List.of("eva", "fay"));
    alice.takeEnvelopes();
    alice.getMessenger().setGroupMembers(crewId, List.of("eva"));
    exchangeAll(1, fay);
    restore(alice, backup);
    exchangeAll(2 * RECEIPT_HOURS);
    alice.getMessenger().setGroupMembers(crewId, List.of("eva", "fay"));
    exchangeAll(RECEIPT_HOURS);

    TestEndpoint newPhone = replaceDevice("fay");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.getMessenger().findContact("crew")).isNotNull();
  }

  /** No node can tell the two histories apart, because no other device had the addition (GR181). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRemovalAppliesAlsoIfTheAdditionAfterItIsLostFromEveryDisk(boolean isAddedAgain) {
    TestEndpoint cai = addContact("cai");
    createGroup(true, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS, cai);
    if (isAddedAgain) {
      setMembers("ben", "cai");
    }
    inFlight.clear();
    restore(alice, backup);
    exchangeAll(96, ben);
    assertThat(listMemberNames(alice)).containsExactly("ben", "cai");

    exchangeAll(96);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(getMembership(cai)).isEqualTo(Membership.REMOVED);
  }
}
