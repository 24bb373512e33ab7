package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alice restores a backup from before a block or a replacement, of which cai keeps a replica. */
class LostDecisionTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final MemoryStorage backup = alice.storage.copy();

  private void restoreAlice() {
    exchangeAll(RECEIPT_HOURS);
    restore(alice, backup.copy());
    exchangeAll(RECEIPT_HOURS);
    alice.restart();
  }

  private List<String> listBlockedNames() {
    return alice.getMessenger().listBlockedContacts().stream().map(Contact::name).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void blockSurvivesEachRestore(int restoreCount) {
    alice.getMessenger().removeContact("ben");
    for (int count = 0; count < restoreCount; count++) {
      restoreAlice();
    }

    ben.send("alice", "from a blocked device");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(alice)).isEmpty();
    assertThat(listBlockedNames()).containsExactly("ben");
  }

  @Test
  void replacedDeviceGetsNothingAndTheNextOneGetsWhatHasWaited() {
    TestEndpoint newPhone = replaceDevice("ben");
    restoreAlice();

    alice.send("ben", "confidential");
    exchangeAll(RECEIPT_HOURS);
    assertThat(ben.receiveTexts()).isEmpty();
    assertThat(alice.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);

    newPhone.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);
    assertThat(newPhone.receiveTexts()).containsExactly("confidential");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decisionThatTheOwnerHasUndoneStaysUndone(boolean isBlock) {
    long benId = alice.getContact("ben").id();
    if (isBlock) {
      alice.getMessenger().removeContact("ben");
      exchangeAll(RECEIPT_HOURS);
      alice.getMessenger().unblockContact(benId);
    } else {
      String invitation = alice.getMessenger().replaceContact("ben");
      exchangeAll(RECEIPT_HOURS);
      ben.getMessenger().acceptInvitation("alice", invitation);
    }
    restoreAlice();
    exchangeAll(2 * RECEIPT_HOURS);

    alice.send("ben", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("hello");
  }

  @Test
  void blockStaysEndedAfterAnInvitationUnderAnotherName() {
    alice.getMessenger().removeContact("ben");
    connect(ben, "Ben Sherpa", alice, "alice-2");

    restoreAlice();

    assertThat(listBlockedNames()).isEmpty();
  }

  @Test
  void outdatedReplicaRemovesNoMemberThatTheLostDiskHasAddedAgain() {
    TestEndpoint dawa = addContact("dawa");
    createGroup(false, "ben", "dawa");
    MemoryStorage teamBackup = alice.storage.copy();
    long benId = alice.getContact("ben").id();
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().unblockContact(benId);
    setMembers("ben", "dawa");
    exchangeAll(RECEIPT_HOURS, cai);

    clock.advanceSeconds(4 * DAY_SECONDS);
    restore(alice, teamBackup);
    exchangeAll(RECEIPT_HOURS, ben, dawa);
    assertThat(listBlockedNames()).containsExactly("ben");
    exchangeAll(2 * 24);

    assertThat(listBlockedNames()).isEmpty();
    assertThat(listMemberNames(dawa)).contains("ben");
  }

  @Test
  void unblockAfterTheRestoreOutlastsALateReplica() {
    long benId = alice.getContact("ben").id();
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS);
    restore(alice, backup);
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().unblockContact(benId);

    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listBlockedNames()).isEmpty();
  }

  @Test
  void blockCoversAMemberOfATeamThatTheBackupLacks() {
    TestEndpoint dawa = createEndpoint();
    connect(cai, "cai", dawa, "dawa");
    cai.getMessenger().createGroup("group", List.of("alice", "dawa"), false);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().removeContact("dawa");
    restoreAlice();
    acceptGroup(alice);

    alice.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
    assertThat(dawa.receiveTexts()).isEmpty();
  }

  @Test
  void unblockDuringACatchUpEndsTheBlockOfAContactThatTheBackupLacks() {
    alice.getMessenger().createGroup("own", List.of("ben"), false);
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage teamBackup = alice.storage.copy();
    TestEndpoint dawa = createEndpoint();
    connect(cai, "cai", dawa, "dawa");
    cai.getMessenger().createGroup("group", List.of("alice", "dawa"), false);
    exchangeAll(1);
    List.of(alice, dawa).forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().removeContact("dawa");
    exchangeAll(RECEIPT_HOURS);
    restore(alice, teamBackup);
    exchangeAll(RECEIPT_HOURS, ben);
    acceptGroup(alice);

    alice.getMessenger().unblockContact(alice.getMessenger().listBlockedContacts().get(0).id());
    exchangeAll(RECEIPT_HOURS);

    assertThat(listBlockedNames()).isEmpty();
  }

  @Test
  void decisionsOfSeveralPagesReturn() {
    long benId = alice.getContact("ben").id();
    for (int count = 0; count < 15; count++) {
      alice.getMessenger().removeContact("ben");
      alice.getMessenger().unblockContact(benId);
    }
    alice.getMessenger().removeContact("ben");

    restoreAlice();

    assertThat(listBlockedNames()).containsExactly("ben");
  }

  @Test
  void restoredReplicaGetsThePagesAgain() {
    MemoryStorage replicaBackup = cai.storage.copy();
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS);
    restore(cai, replicaBackup);
    exchangeAll(RECEIPT_HOURS);

    restoreAlice();

    assertThat(listBlockedNames()).containsExactly("ben");
  }
}
