package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.Test;

/** The creator removes Ben from a group, and adds him again. */
class ReadmissionTest extends GroupFixture {
  private static final long CLOCK_LAG_MILLIS = 120_000;

  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void listResendReachesAMemberThatWasInvitedAgain() {
    long id = sendAndReinviteDevice("ben");

    assertThat(alice.getMessenger().findSentMessage(id).canResend()).isTrue();
    long resendId = alice.getMessenger().resendMessage(id);
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(ben, "group")).containsExactly("before", "hello");
    assertThat(describeConversation(cai, "group")).containsExactly("before", "hello");
    assertThat(listStates(alice, resendId)).containsExactly("ben DELIVERED", "cai DELIVERED");
  }

  @Test
  void listResendExcludesAnotherHolderOfTheDevice() {
    long id = sendAndReinviteDevice("dave");

    assertThat(alice.getMessenger().findSentMessage(id).canResend()).isFalse();
    assertThat(listStates(alice, id)).containsExactly("ben CANCELLED", "cai DELIVERED");
  }

  @Test
  void restoreOfAReinvitedDeviceLosesNoListMessageOfThePreviousDevice() {
    createGroup(true, "ben", "cai");
    long id = alice.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);
    endpoints.remove(ben);
    TestEndpoint device = replaceDevice("ben");
    exchangeAll(RECEIPT_HOURS);
    acceptGroup(device);
    alice.getMessenger().removeContact("ben");
    connect(alice, "alice", device, "ben");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    restore(device, device.storage.copy());
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).canResend()).isFalse();
  }

  @Test
  void unconfirmedListMessageIsShownOnceAfterItsResendToANewContact() {
    createGroup(true, "ben", "cai");
    long id = alice.send("group", "hello");
    List<byte[]> copies = alice.takeEnvelopes();
    ben.fetch(copies);
    cai.fetch(copies);
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS, ben);
    connect(alice, "alice", ben, "ben");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listStates(alice, id)).containsExactly("ben UNCONFIRMED", "cai DELIVERED");
    long resendId = alice.getMessenger().resendMessage(id);
    exchangeAll(RECEIPT_HOURS);

    assertThat(listStates(alice, resendId)).containsExactly("ben DELIVERED", "cai DELIVERED");
    assertThat(describeConversation(ben, "group")).containsExactly("hello");
  }

  @Test
  void teamMessageFromASlowClockIsShown() {
    removeBenFromTeam();

    readmitAndSendWithSlowClock("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }

  @Test
  void teamMessageFromASlowClockIsShownIfTheRostersDiffer() {
    TestEndpoint dan = addContact("dan");
    createGroup(false, "ben", "cai", "dan");
    setMembers("cai", "dan");
    exchangeAll(RECEIPT_HOURS);
    dan.getMessenger().leaveGroup(dan.getContact("group").id());
    cai.fetch(dan.takeEnvelopes());

    readmitAndSendWithSlowClock("ben", "cai", "dan");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
  }

  @Test
  void teamMessageFromJustBeforeTheAdditionStaysRefused() {
    createGroup(false, "ben", "cai");
    setMembers("cai");
    exchangeAll(2, ben);
    long id = ben.send("group", "hello");
    cai.fetch(ben.takeEnvelopes());
    ben.fetch(inFlight);
    ben.runDueTasks();
    assertThat(getState(ben, id)).isEqualTo(State.REFUSED);

    clock.advanceMillis(CLOCK_LAG_MILLIS);
    setMembers("ben", "cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).isEmpty();
  }

  private void removeBenFromTeam() {
    createGroup(false, "ben", "cai");
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);
  }

  /** Cai gets Ben's message before his new entry. */
  private void readmitAndSendWithSlowClock(String... memberNames) {
    long correctMillis = clock.getWallMillis() + CLOCK_LAG_MILLIS;
    clock.setWallMillis(correctMillis);
    setMembers(memberNames);
    List<byte[]> notices = alice.takeEnvelopes();
    clock.setWallMillis(correctMillis - CLOCK_LAG_MILLIS);
    ben.fetch(notices);
    ben.send("group", "hello");
    List<byte[]> copies = ben.takeEnvelopes();
    clock.setWallMillis(correctMillis);
    cai.fetch(copies);
    assertThat(cai.receiveTexts()).isEmpty();
    cai.fetch(notices);
    inFlight.addAll(notices);
    inFlight.addAll(copies);
  }

  /** Returns the ID of a list's message that the removal of the contact has cancelled for Ben. */
  private long sendAndReinviteDevice(String name) {
    createGroup(true, "ben", "cai");
    alice.send("group", "before");
    exchangeAll(RECEIPT_HOURS);
    long id = alice.send("group", "hello");
    alice.getMessenger().removeContact("ben");
    exchangeAll(RECEIPT_HOURS);
    connect(alice, "alice", ben, name);
    exchangeAll(RECEIPT_HOURS);
    setMembers(name, "cai");
    exchangeAll(RECEIPT_HOURS);
    alice.restart();
    return id;
  }
}
