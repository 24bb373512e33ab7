package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/** Only the owner decides which device a contact has, and each decision takes effect. */
class OwnerDecisionTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void deviceThatIsDeclinedAndThenIntroducedWorksAtOnce() {
    createGroup(false, "ben", "cai");
    TestEndpoint device = replaceDevice("ben");
    meetAll(ben);
    acceptGroup(device);
    meetAll(ben);
    cai.getMessenger().declineContact(cai.getContact("ben").id());
    meetAll(ben);
    alice.getMessenger().introduceContacts("ben", "cai");
    meetAll(ben);
    cai.confirmContact("ben");

    cai.send("ben", "to ben");
    device.send("cai", "to cai");
    meetAll(ben);

    assertThat(describeInbox(device)).containsExactly("cai: to ben");
    assertThat(describeInbox(cai)).containsExactly("ben: to cai");
  }

  @Test
  void acceptingATeamOverridesNoDecline() {
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    meetAll();
    Contact asked = cai.getMessenger().findContact("ben");
    if (asked != null) {
      cai.getMessenger().declineContact(asked.id());
    }

    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    cai.send("group", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.receiveTexts()).containsExactly("hello");
    assertThat(ben.receiveTexts()).isEqualTo(asked == null ? List.of("hello") : List.of());
  }

  @Test
  void replacedHolderOfARestoredInvitationGetsNothingWithoutAConfirmation() {
    TestEndpoint holder = createEndpoint();
    String invitation = alice.getMessenger().createInvitation("dawa");
    MemoryStorage backup = alice.storage.copy();
    holder.getMessenger().acceptInvitation("alice", invitation);
    exchangeAll(2);
    alice.getMessenger().replaceContact("dawa");

    restore(alice, backup);
    alice.send("dawa", "door code");
    exchangeAll(3 * RECEIPT_HOURS);

    assertThat(describeInbox(holder)).isEmpty();
    assertThat(alice.getContact("dawa").problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);
  }

  @Test
  void deviceThatIsReplacedAndThenRemovedGetsNoPrivateMessage() {
    createGroup(false, "ben", "cai");
    alice.getMessenger().replaceContact("ben");
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);

    cai.send("ben", "door code");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(ben)).isEmpty();
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  @Test
  void offeredDeviceThatIsReplacedAndThenRemovedIsNoLongerOffered() {
    createGroup(false, "ben", "cai");
    TestEndpoint second = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(second);
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);

    alice.getMessenger().replaceContact("ben");
    setMembers("cai");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }
}
