package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alice's phone is stolen, and cai is the first to know. */
class TeamFreezeTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");
  private final TestEndpoint dawa = addContact("dawa");
  private final TestEndpoint mallory = addContact("mallory");

  @BeforeEach
  void createTeam() {
    createGroup(false, "ben", "cai", "dawa");
  }

  private void exchangeDawaForMallory(TestEndpoint... offline) {
    setMembers("ben", "cai", "mallory");
    exchangeAll(2, offline);
    acceptGroup(mallory);
    exchangeAll(RECEIPT_HOURS, offline);
  }

  private void sendToTeam(TestEndpoint author, String text) {
    author.send("group", text);
    exchangeAll(RECEIPT_HOURS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesAfterTheReportHaveNoEffectInEitherOrderOfArrival(boolean isReportLate) {
    cai.getMessenger().replaceContact("alice");
    exchangeDawaForMallory(isReportLate ? new TestEndpoint[] {cai} : new TestEndpoint[0]);
    exchangeAll(RECEIPT_HOURS);
    ben.restart();

    sendToTeam(ben, "from ben");
    sendToTeam(dawa, "from dawa");

    assertThat(mallory.receiveTexts()).isEmpty();
    assertThat(dawa.receiveTexts()).containsExactly("from ben");
    assertThat(ben.receiveTexts()).containsExactly("from dawa");
    assertThat(cai.receiveTexts()).containsExactly("from ben", "from dawa");
    assertThat(ben.getContact("group").problem()).isEqualTo(Contact.Problem.ROSTER_FROZEN);
    assertThat(ben.getContact("group").replacementReportedBy()).isEqualTo("cai");
  }

  @Test
  void thiefCannotReplaceAMembersDevice() {
    cai.getMessenger().replaceContact("alice");
    TestEndpoint impostor = replaceDevice("dawa");
    exchangeAll(2);
    acceptGroup(impostor);

    sendToTeam(ben, "hello");

    assertThat(impostor.receiveTexts()).isEmpty();
    assertThat(dawa.receiveTexts()).containsExactly("hello");
  }

  @Test
  void reportOfAnOutsiderToOneMemberFreezesTheTeamAtAll() {
    TestEndpoint eli = addContact("eli");
    connect(eli, "eli", cai, "cai");
    reportReplacement(eli, "alice", "cai");
    exchangeAll(2);
    exchangeDawaForMallory();

    sendToTeam(ben, "hello");

    assertThat(mallory.receiveTexts()).isEmpty();
    assertThat(dawa.receiveTexts()).containsExactly("hello");
  }

  @Test
  void reportIsSentAgainToARestoredMember() {
    MemoryStorage backup = ben.storage.copy();
    cai.getMessenger().replaceContact("alice");
    exchangeDawaForMallory();
    restore(ben, backup);
    exchangeAll(2 * RECEIPT_HOURS);

    sendToTeam(ben, "hello");

    assertThat(mallory.receiveTexts()).isEmpty();
    assertThat(dawa.receiveTexts()).containsExactly("hello");
  }

  @Test
  void reportStaysInForceAfterItsSenderRemovesTheCreator() {
    cai.getMessenger().replaceContact("alice");
    exchangeDawaForMallory();
    cai.getMessenger().removeContact("alice");
    exchangeAll(RECEIPT_HOURS);

    sendToTeam(ben, "from ben");
    sendToTeam(cai, "from cai");

    assertThat(mallory.receiveTexts()).isEmpty();
  }

  @Test
  void reportKeepsItsPositionAfterItsSenderRestoresAnEarlierBackup() {
    MemoryStorage backup = cai.storage.copy();
    cai.getMessenger().replaceContact("alice");
    exchangeDawaForMallory();
    restore(cai, backup);
    exchangeAll(4 * 24);

    sendToTeam(ben, "from ben");
    sendToTeam(cai, "from cai");

    assertThat(mallory.receiveTexts()).isEmpty();
  }

  @Test
  void removalThatAMemberHadBeforeTheReportStaysInForce() {
    setMembers("ben", "cai");
    exchangeAll(2, cai);
    clock.advanceSeconds(1);
    cai.getMessenger().replaceContact("alice");
    exchangeAll(RECEIPT_HOURS);

    sendToTeam(ben, "hello");

    assertThat(dawa.receiveTexts()).isEmpty();
    assertThat(ben.getContact("group").problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportAndWithdrawalReachAMemberThatTheReporterLacked(boolean isWithdrawn) {
    TestEndpoint eli = addContact("eli");
    setMembers("ben", "cai", "dawa", "eli");
    exchangeAll(2, cai);
    acceptGroup(eli);
    exchangeAll(RECEIPT_HOURS, cai);
    clock.advanceSeconds(1);
    String invitation = cai.getMessenger().replaceContact("alice");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai", "dawa", "eli", "mallory");
    exchangeAll(2);
    acceptGroup(mallory);
    exchangeAll(RECEIPT_HOURS);
    eli.restart();
    assertThat(eli.getContact("group").problem()).isEqualTo(Contact.Problem.ROSTER_FROZEN);
    if (isWithdrawn) {
      alice.getMessenger().acceptInvitation("cai", invitation);
      exchangeAll(2 * RECEIPT_HOURS);
    }

    sendToTeam(eli, "hello");

    assertThat(ben.receiveTexts()).containsExactly("hello");
    assertThat(mallory.receiveTexts()).hasSize(isWithdrawn ? 1 : 0);
  }

  @Test
  void memberCannotPreventItsOwnRemovalByAFalseReport() {
    reportReplacement(dawa, "alice", "ben");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    sendToTeam(cai, "hello");

    assertThat(dawa.receiveTexts()).isEmpty();
    assertThat(ben.receiveTexts()).containsExactly("hello");
  }

  @Test
  @ExpectedToFail(
      value = "K60: the only reporter's removal equals that of a member with a false report",
      withExceptions = AssertionError.class)
  void thiefCannotRemoveTheOnlyReporter() {
    cai.getMessenger().replaceContact("alice");
    setMembers("ben", "dawa");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(ben)).contains("cai");
  }

  @Test
  void twoReportersProtectEachOther() {
    cai.getMessenger().replaceContact("alice");
    dawa.getMessenger().replaceContact("alice");
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(ben)).contains("cai", "dawa");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesApplyOnceTheReportIsDeclinedOrWithdrawn(boolean isWithdrawn) {
    String invitation = cai.getMessenger().replaceContact("alice");
    exchangeDawaForMallory();
    if (isWithdrawn) {
      alice.getMessenger().acceptInvitation("cai", invitation);
    } else {
      ben.getMessenger().declineContact(ben.getContact("group").id());
    }
    exchangeAll(2 * RECEIPT_HOURS);

    sendToTeam(ben, "hello");

    assertThat(mallory.receiveTexts()).containsExactly("hello");
    assertThat(dawa.receiveTexts()).isEmpty();
    assertThat(ben.getContact("group").problem()).isNull();
  }

  @Test
  void ownerCanAcceptAnAdditionThatFollowsTheReport() {
    cai.getMessenger().replaceContact("alice");
    exchangeAll(2);
    exchangeDawaForMallory();

    ben.confirmContact("mallory");
    sendToTeam(ben, "hello");

    assertThat(mallory.receiveTexts()).containsExactly("hello");
  }

  @Test
  void blockOfTheCreatorIsNotReported() {
    cai.getMessenger().removeContact("alice");
    exchangeDawaForMallory();

    assertThat(listMemberNames(ben)).containsExactly("alice", "cai", "mallory");
    assertThat(ben.getContact("group").problem()).isNull();
  }
}
