package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.Membership;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A creator signs every exclusion that it knows of, and every member learns of it. */
class ExclusionTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void reportedDeviceIsExcludedUntilTheCreatorDeclines() {
    TestEndpoint dawa = addContact("dawa");
    connect(dawa, "dawa", ben, "ben");
    createGroup(false, "ben", "cai");
    reportReplacement(dawa, "ben", "alice");
    exchangeAll(3);
    cai.send("group", "while reported");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).isEmpty();

    alice.getMessenger().declineContact(alice.getContact("ben").id());
    alice.restart();
    exchangeAll(3);
    cai.send("group", "after the decline");
    exchangeAll(3);
    assertThat(ben.receiveTexts()).containsOnlyOnce("after the decline");
    assertThat(getMembership(ben)).isEqualTo(Membership.ACTIVE);
  }

  @Test
  void twoCreatorsDoNotKeepEachOthersRetirementInForce() {
    createGroup(false, "ben", "cai");
    cai.getMessenger().createGroup("other", List.of("alice", "ben"), false);
    exchangeAll(1);
    List.of(alice, ben).forEach(member -> member.confirmContact("other"));
    String invitation = alice.getMessenger().replaceContact("ben");
    exchangeAll(RECEIPT_HOURS);

    ben.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(2 * RECEIPT_HOURS);
    alice.send("other", "from alice");
    cai.send("group", "from cai");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).containsExactlyInAnyOrder("from alice", "from cai");
    assertThat(List.of(alice, cai))
        .allMatch(creator -> creator.getContact("ben").problem() == null);
  }

  @Test
  void reportOfACreatorThatHasLeftCutsTheDeviceOffItsTeam() {
    createGroup(false, "ben", "cai");
    alice.getMessenger().leaveGroup(alice.getContact("group").id());
    reportReplacement(alice, "ben", "cai");
    exchangeAll(2);

    cai.send("group", "confidential");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void restoredCreatorHoldsADeviceThatItHadRevoked() {
    createGroup(false, "ben", "cai");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().replaceContact("ben");
    exchangeAll(2, ben);
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS, ben);
    alice.send("ben", "door code");
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedDeviceCannotRemoveItsSuccessor(boolean leavesFirst) {
    createGroup(false, "ben", "cai");
    if (leavesFirst) {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    }
    TestEndpoint newBen = replaceDevice("ben");
    TestEndpoint.exchangeDirectly(alice, newBen);
    acceptGroup(newBen);
    if (!leavesFirst) {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    }
    TestEndpoint.exchangeDirectly(ben, cai);
    exchangeAll(RECEIPT_HOURS);
    alice.send("group", "from alice");
    cai.send("group", "from cai");
    exchangeAll(3);

    assertThat(newBen.receiveTexts()).containsExactlyInAnyOrder("from alice", "from cai");
    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void removalLeavesAFullOutbox() {
    TestEndpoint creator = new TestEndpoint(clock, NETWORK, 99, 200_000);
    endpoints.add(creator);
    connect(creator, "dawa", ben, "ben");
    connect(creator, "dawa", cai, "cai");
    creator.getMessenger().createInvitation("absent");
    long teamId = creator.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    assertRefused(
        "store_full",
        () -> IntStream.range(0, 10_000).forEach(index -> creator.send("absent", "backlog")));

    creator.getMessenger().setGroupMembers(teamId, List.of("cai"));
    exchangeAll(1);

    assertThat(listMemberNames(cai)).containsExactly("dawa");
    assertThat(getMembership(ben)).isEqualTo(Membership.REMOVED);
  }

  @Test
  void removalReachesAMemberThatWasSilentForWeeks() {
    createGroup(false, "ben", "cai");
    setMembers("cai");
    exchangeAll(30 * 24, cai, ben);
    exchangeAll(RECEIPT_HOURS, ben);

    assertThat(listMemberNames(cai)).containsExactly("alice");
  }

  @Test
  void restoredCreatorExcludesABlockedContactThatItDoesNotList() {
    connect(ben, "ben", cai, "cai");
    createGroup(false, "cai");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    TestEndpoint.exchangeDirectly(alice, ben);
    TestEndpoint.exchangeDirectly(alice, ben);
    restore(alice, backup);
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS, ben);
    acceptGroup(ben);
    ben.send("group", "from a blocked member");
    exchangeAll(RECEIPT_HOURS, alice);

    assertThat(cai.receiveTexts()).isEmpty();
    assertThat(listMemberNames(cai)).containsExactly("alice");
  }

  @Test
  void blockRemovesAMemberOfATeamThatWasCreatedInTheSecondOfTheRestore() {
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    List<byte[]> invitations = alice.takeEnvelopes();
    alice.restore(backup);
    List.of(ben, cai).forEach(member -> member.fetch(invitations));
    endpoints.forEach(GroupFixture::acceptGroup);
    long benId = alice.getContact("ben").id();
    alice.getMessenger().removeContact("ben");
    clock.advanceSeconds(1);
    alice.getMessenger().unblockContact(benId);

    exchangeAll(RECEIPT_HOURS);
    acceptGroup(alice);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("cai");
  }

  @Test
  void blockThatEndsBeforeALostTeamReturnsStillRemovesTheMember() {
    MemoryStorage backup = alice.storage.copy();
    createGroup(false, "ben", "cai");
    inFlight.clear();
    restore(alice, backup);
    long benId = alice.getContact("ben").id();
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);
    alice.restart();
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(alice);
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(listMemberNames(alice)).containsExactly("cai");
    assertThat(getMembership(ben)).isEqualTo(Membership.REMOVED);

    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(ben);
    exchangeAll(RECEIPT_HOURS);
    assertThat(listMemberNames(cai)).containsExactlyInAnyOrder("alice", "ben");
  }

  @Test
  void memberWhoseEntryIsLostEverywhereIsToldOfItsRemoval() {
    alice.disableBundles();
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().createGroup("group", List.of("ben"), false);
    // Only the invitation leaves, and none of the entries.
    ben.fetch(alice.takeEnvelopes().subList(0, 1));
    acceptGroup(ben);
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(alice);
    exchangeAll(4 * 24);

    assertThat(listMemberNames(alice)).isEmpty();
    assertThat(getMembership(ben)).isEqualTo(Membership.REMOVED);

    setMembers("ben");
    alice.send("group", "again");
    exchangeAll(2);
    assertThat(ben.receiveTexts()).containsExactly("again");
  }

  /** One of the lost notices is ben's own entry, without which no disk has that entry. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void memberThatRegainsATeamFromAnUnsignedMemberAgreesWithTheCreator(int lostNoticeIndex) {
    alice.disableBundles();
    connect(ben, "ben", cai, "cai");
    MemoryStorage memberBackup = cai.storage.copy();
    createGroup(false, "cai");
    MemoryStorage creatorBackup = alice.storage.copy();
    setMembers("ben", "cai");
    List<byte[]> notices = new ArrayList<>(alice.takeEnvelopes());
    notices.remove(lostNoticeIndex);
    ben.fetch(notices);
    acceptGroup(ben);
    inFlight.clear();
    restore(alice, creatorBackup);
    restore(cai, memberBackup);
    exchangeAll(RECEIPT_HOURS, alice);
    acceptGroup(cai);
    exchangeAll(RECEIPT_HOURS, alice);

    exchangeAll(2, ben);
    acceptGroup(cai);
    exchangeAll(2 * RECEIPT_HOURS, ben);

    assertThat(listMemberNames(cai).contains("ben"))
        .isEqualTo(listMemberNames(alice).contains("ben"));
  }

  @Test
  void listMemberLearnsOfASecondRemovalWhileTheFirstIsUnacknowledged() {
    createGroup(true, "ben", "cai");
    for (List<String> names : List.of(List.of("cai"), List.of("ben", "cai"), List.of("cai"))) {
      setMembers(names.toArray(String[]::new));
      clock.advanceSeconds(1);
      ben.fetch(alice.takeEnvelopes());
    }

    assertThat(getMembership(ben)).isEqualTo(Membership.REMOVED);
  }

  @Test
  void restoredCreatorRegainsAMemberWhoseRemovalIsPendingInTheBackup() {
    createGroup(false, "ben", "cai");
    setMembers("cai");
    MemoryStorage backup = alice.storage.copy();
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(alice, backup);

    exchangeAll(2 * RECEIPT_HOURS, cai);

    assertThat(listMemberNames(alice)).containsExactlyInAnyOrder("ben", "cai");
  }

  @Test
  void restoredCreatorsBlockEndsAnAdditionThatItHasLost() {
    createGroup(false, "ben", "cai");
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);
    restore(alice, backup);
    long benId = alice.getContact("ben").id();
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);

    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("cai");
    assertThat(listMemberNames(cai)).containsExactly("alice");
  }

  @Test
  void leaveAlsoEndsTheBindThatARestoredCreatorSignsWithoutKnowingOfIt() {
    String invitation = alice.getMessenger().replaceContact("ben");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), true);
    MemoryStorage backup = alice.storage.copy();
    TestEndpoint newPhone = createEndpoint();
    newPhone.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(4);
    newPhone.getMessenger().leaveGroup(newPhone.getContact("group").id());
    restore(alice, backup);
    exchangeAll(3 * 24);

    alice.confirmContact("ben");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(getMembership(newPhone)).isEqualTo(Membership.LEFT);
    assertThat(listMemberNames(alice)).containsExactly("cai");
  }

  @Test
  void lostListIsNotOfferedWithAMemberThatHasMissedItsRemoval() {
    MemoryStorage backup = alice.storage.copy();
    createGroup(true, "ben", "cai");
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS, cai);
    inFlight.clear();
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS, ben);

    assertThat(alice.getMessenger().findContact("group")).isNull();
    assertThat(getMembership(cai)).isEqualTo(Membership.REMOVED);
  }

  @Test
  void ownerThatHasLostAListEndsItsMemberships() {
    MemoryStorage backup = alice.storage.copy();
    createGroup(true, "ben");
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);

    assertThat(getMembership(ben)).isEqualTo(Membership.REMOVED);
  }

  @Test
  void listMemberWhoseInvitationARestoreRevivedIsOffered() {
    TestEndpoint dawa = createEndpoint();
    dawa.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("dawa"));
    alice.getMessenger().createGroup("news", List.of("dawa"), true);
    MemoryStorage backup = alice.storage.copy();
    exchangeAll(RECEIPT_HOURS);
    dawa.confirmContact("news");
    createGroup(false, "cai", "dawa");
    exchangeAll(4 * 24);
    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(alice);
    exchangeAll(2 * RECEIPT_HOURS);
    alice.confirmContact("dawa");

    alice.send("news", "to the list");
    exchangeAll(RECEIPT_HOURS);

    assertThat(dawa.receiveTexts()).containsExactly("to the list");
  }
}
