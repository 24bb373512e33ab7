package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the author of a group message learns of a member's restore. */
class GroupLossTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newDeviceReportsALostMessageFromBeforeTheReplacement(boolean announceOnly) {
    createGroup(announceOnly, "ben");
    endpoints.remove(ben);
    long messageId = alice.send("group", "pending");
    clock.advanceSeconds(HOUR_SECONDS);
    TestEndpoint device = createEndpoint();
    device.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    MemoryStorage backup = device.storage.copy();
    exchangeAll(3);
    acceptGroup(device);
    exchangeAll(4 * 24);
    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.DELIVERED);
    alice.restart();

    restore(device, backup);
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(messageId).refusedCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendKeepsWhichDeviceHasAcknowledged(boolean newDeviceHasIt) {
    TestEndpoint absent = addContact("absent");
    createGroup(false, "ben", "absent");
    long messageId = alice.send("group", "once");
    exchangeAll(newDeviceHasIt ? 0 : RECEIPT_HOURS, absent);
    endpoints.remove(ben);
    clock.advanceSeconds(HOUR_SECONDS);
    TestEndpoint device = createEndpoint();
    device.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    MemoryStorage backup = device.storage.copy();
    exchangeAll(3, absent);
    acceptGroup(device);
    exchangeAll(4 * 24, absent);
    long resendId = alice.getMessenger().resendMessage(messageId);
    exchangeAll(RECEIPT_HOURS);
    alice.restart();

    restore(device, backup);
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(resendId).refusedCount())
        .isEqualTo(newDeviceHasIt ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendRemembersAMemberThatWasRemovedAfterTheExpiry(boolean announceOnly) {
    TestEndpoint other = addContact("other");
    createGroup(announceOnly, "ben", "other");
    long messageId = alice.send("group", "for both");
    exchangeAll(4 * 24, ben, other);
    setMembers("other");
    long resendId = alice.getMessenger().resendMessage(messageId);
    exchangeAll(RECEIPT_HOURS);
    assertThat(listStates(alice, resendId)).containsExactly("ben UNCONFIRMED", "other DELIVERED");

    setMembers("ben", "other");
    exchangeAll(RECEIPT_HOURS);
    alice.getMessenger().resendMessage(resendId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("for both");
    assertThat(other.receiveTexts()).containsExactly("for both");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatAnEarlierSendMayHaveReachedIsNotCancelled(boolean announceOnly) {
    TestEndpoint other = addContact("other");
    createGroup(announceOnly, "ben", "other");
    long messageId = alice.send("group", "for both");
    ben.fetch(alice.takeEnvelopes());
    assertThat(ben.receiveTexts()).containsExactly("for both");
    exchangeAll(4 * 24, ben, other);
    long resendId = alice.getMessenger().resendMessage(messageId);
    alice.restart();

    setMembers("other");

    assertThat(listStates(alice, resendId)).contains("ben UNCONFIRMED");
  }

  @Test
  void mergedContactReportsALostTeamMessage() {
    TestEndpoint dispatcher = addContact("dispatcher");
    connect(dispatcher, "dispatcher", ben, "ben");
    endpoints.remove(ben);
    TestEndpoint device = createEndpoint();
    device
        .getMessenger()
        .acceptInvitation("dispatcher", dispatcher.getMessenger().replaceContact("ben"));
    exchangeAll(2);
    dispatcher.getMessenger().introduceContacts("alice", "ben");
    exchangeAll(1, device);
    connect(alice, "alice", device, "ben new");
    createGroup(false, "ben new");
    MemoryStorage backup = device.storage.copy();
    long messageId = alice.send("group", "to the team");
    exchangeAll(RECEIPT_HOURS);
    alice.confirmContact("ben");
    exchangeAll(4 * 24);

    restore(device, backup);
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(messageId).refusedCount()).isEqualTo(1);
  }

  @Test
  void messageThatExpiredOnlyForAFormerMemberIsDelivered() {
    addContact("cai");
    createGroup(false, "ben", "cai");
    long messageId = alice.send("group", "hello");
    exchangeAll(4 * 24, ben);

    setMembers("cai");

    assertThat(getState(alice, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void messageThatExpiredOnlyForAFormerMemberStaysDeliveredAfterItsAuthorLeaves() {
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    long messageId = cai.send("group", "hello");
    exchangeAll(4 * 24, ben);
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS, ben);
    assertThat(getState(cai, messageId)).as("before").isEqualTo(SentMessage.State.DELIVERED);

    cai.getMessenger().leaveGroup(cai.getContact("group").id());

    assertThat(getState(cai, messageId)).as("after").isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void refusalOfAFormerMemberDoesNotCount() {
    addContact("cai");
    createGroup(false, "ben", "cai");
    MemoryStorage backup = ben.storage.copy();
    long messageId = alice.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(ben, backup);
    exchangeAll(2 * RECEIPT_HOURS);
    assertThat(alice.getMessenger().findSentMessage(messageId).refusedCount()).isOne();

    setMembers("cai");

    SentMessage message = alice.getMessenger().findSentMessage(messageId);
    assertThat(message.state()).isEqualTo(SentMessage.State.DELIVERED);
    assertThat(message.refusedCount()).isZero();
    assertThat(message.canResend()).isFalse();
  }
}
