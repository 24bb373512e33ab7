package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.Test;

/** The state of a group message that misses a member who was removed and added again. */
class GroupResendStateTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void cancelledResendOfAQueuedListMessageLeavesNoGap() {
    createGroup(true, "ben", "cai");
    long id = alice.send("group", "cancelled");
    setMembers("ben");
    setMembers("ben", "cai");
    long resendId = alice.getMessenger().resendMessage(id);

    alice.getMessenger().cancelMessage(resendId);
    alice.send("group", "next");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(ben, "group")).containsExactly("next");
    assertThat(getState(alice, resendId)).isEqualTo(State.CANCELLED);
  }

  @Test
  void teamMessageCanBeResentToAMemberThatWasBlockedDuringARejoin() {
    createGroup(false, "ben", "cai");
    long id = ben.send("group", "missed");
    exchangeAll(80, cai);
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS);
    long contactId = ben.getContact("cai").id();
    ben.getMessenger().removeContact("cai");
    ben.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben");
    exchangeAll(RECEIPT_HOURS);
    ben.confirmContact("group");
    exchangeAll(RECEIPT_HOURS);
    ben.getMessenger().unblockContact(contactId);

    setMembers("ben", "cai");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(ben.getMessenger().findSentMessage(id).canResend()).isTrue();
  }
}
