package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/** A contact keeps its recipient, names and history when its device changes. */
class ContactIdentityTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void invitationOfAnUnconfirmedDeviceAddsASeparateContact() {
    TestEndpoint dawa = acceptInvitationOfUnconfirmedDevice();
    assertThat(cai.getMessenger().listContacts()).map(Contact::name).contains("ben", "dawa");

    cai.send("dawa", "for dawa");
    cai.send("ben", "for ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(dawa.receiveTexts()).containsExactly("for dawa");
  }

  @Test
  void decliningAnUnconfirmedDeviceKeepsItsAcceptedInvitation() {
    TestEndpoint dawa = acceptInvitationOfUnconfirmedDevice();
    cai.getMessenger().declineContact(cai.getContact("ben").id());
    exchangeAll(RECEIPT_HOURS);
    assertThat(cai.getMessenger().listContacts()).map(Contact::name).contains("ben", "dawa");

    cai.send("dawa", "for dawa");
    cai.send("ben", "for ben");
    dawa.send("cai 2", "from dawa");
    exchangeAll(RECEIPT_HOURS);

    assertThat(dawa.receiveTexts()).containsExactly("for dawa");
    assertThat(cai.receiveTexts()).containsExactly("from dawa");
  }

  @Test
  void teamMemberDoesNotTakeTheSecondFormerName() {
    TestEndpoint otherBen = createEndpoint();
    connect(cai, "cai", otherBen, "driver");
    connect(cai, "cai", otherBen, "ben");
    connect(cai, "cai", otherBen, "ben 2027");
    createGroup(false, "ben", "cai");

    cai.send("ben", "private");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).isEmpty();
  }

  @Test
  void restoreOfAReplacedDeviceReportsLostMessages() {
    long id = loseMessageByRestore();
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  @Test
  void unblockAfterARestoreReportsLostMessages() {
    long id = loseMessageByRestore();
    long contactId = ben.getContact("alice").id();
    ben.getMessenger().removeContact("alice");
    ben.getMessenger().unblockContact(contactId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  @Test
  void acceptedOfferKeepsTheConversationOfTheMergedContact() {
    connectOfferedDevice().send("cai", "hello");
    exchangeAll(2);

    cai.confirmContact("ben");

    assertThat(describeConversation(cai, "ben new")).contains("hello");
  }

  @Test
  void blockedDeviceIsOfferedAgainAfterItsUnblock() {
    TestEndpoint newPhone = connectOfferedDevice();
    long duplicateId = cai.getContact("ben new").id();
    cai.getMessenger().removeContact("ben new");
    assertRefused("nothing_pending", () -> cai.confirmContact("ben"));

    cai.getMessenger().unblockContact(duplicateId);
    cai.confirmContact("ben");
    cai.send("ben", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactly("hello");
  }

  @Test
  void mergedConversationKeepsItsOrderAndIsDeletedWhole() {
    TestEndpoint newPhone = connectOfferedDevice();
    newPhone.send("cai", "delayed text");
    List<byte[]> delayed = newPhone.takeEnvelopes();
    newPhone.send("cai", "second text");
    exchangeAll(1);

    cai.confirmContact("ben");
    cai.restart();
    assertThat(describeConversation(cai, "ben new")).containsExactly("gap of 1", "second text");
    newPhone.send("cai", "third text");
    exchangeAll(2);
    inFlight.addAll(delayed);
    exchangeAll(2);

    assertThat(describeConversation(cai, "ben new"))
        .containsExactly("delayed text", "second text", "third text");
    cai.getMessenger().deleteConversation(cai.getContact("ben new").id());
    assertThat(cai.containsText("second text")).isFalse();
  }

  @Test
  void lostEnvelopesAreSentAgainAfterAMerge() {
    assertLostEnvelopesArriveAfterAMerge(54);
  }

  @Test
  void lostEnvelopesAreSentAgainWithinTwoDaysOfAMerge() {
    assertLostEnvelopesArriveAfterAMerge(48);
  }

  private void assertLostEnvelopesArriveAfterAMerge(int hourCount) {
    TestEndpoint newPhone = connectOfferedDevice();
    newPhone.send("cai", "lost inbound");
    newPhone.takeEnvelopes();
    cai.send("ben new", "lost outbound");
    cai.takeEnvelopes();
    exchangeAll(1);

    cai.confirmContact("ben");
    cai.restart();
    exchangeAll(hourCount);

    assertThat(cai.receiveTexts()).containsExactly("lost inbound");
    assertThat(newPhone.receiveTexts()).containsExactly("lost outbound");
    assertThat(cai.getContact("ben new").missingCount()).isZero();
    assertThat(newPhone.getContact("cai").missingCount()).isZero();
  }

  @Test
  void mergeKeepsAPendingCancellation() {
    TestEndpoint newPhone = connectOfferedDevice();
    cai.getMessenger().cancelMessage(cai.send("ben new", "cancelled"));

    cai.confirmContact("ben");
    cai.send("ben", "later");
    TestEndpoint.exchangeDirectly(cai, newPhone);

    assertThat(describeConversation(newPhone, "cai")).containsExactly("later");
  }

  @Test
  void mergeInterleavesTwoConversationsByTheirTimesOfWriting() {
    TestEndpoint spare = addContact("spare");
    List<String> texts = List.of("one", "two", "three", "four", "five");
    for (int index = 0; index < texts.size(); index++) {
      (index % 2 == 0 ? ben : spare).send("alice", texts.get(index));
      exchangeAll(1);
    }

    spare.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(4);
    alice.restart();

    assertThat(describeConversation(alice, "ben")).isEqualTo(texts);
    assertThat(alice.getMessenger().findContact("spare").name()).isEqualTo("ben");
  }

  @Test
  void nameOfAnAcceptedInvitationNoLongerFindsItsFormerHolder() {
    connect(alice, "alice", ben, "ben 2");

    alice.getMessenger().acceptInvitation("ben", cai.getMessenger().createInvitation("alice 2"));

    assertRefused("unknown_contact", () -> alice.send("ben", "for cai"));
  }

  @Test
  void replacementWithdrawsTheHandshakeOfAReconnection() {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("ben 2"));
    ben.getMessenger().replaceContact("alice");
    exchangeAll(1);

    assertThat(alice.getContact("ben 2").hasInvitation()).isTrue();
  }

  @Test
  void replacedPhoneRejoinsATeamUnderANewName() {
    createGroup(false, "ben", "cai");
    String uri = alice.getMessenger().replaceContact("ben");
    connect(alice, "alice", ben, "dawa");
    createEndpoint().getMessenger().acceptInvitation("alice", uri);
    exchangeAll(4);

    setMembers("ben", "cai", "dawa");
    exchangeAll(RECEIPT_HOURS);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS);
    cai.getMessenger().declineContact(cai.getContact("ben").id());
    cai.send("group", "from cai");
    cai.send("ben", "private");
    ben.send("group", "from dawa");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(cai)).containsExactlyInAnyOrder("alice", "ben-2", "dawa");
    assertThat(cai.getContact("ben").state()).isEqualTo(Contact.State.INVITED);
    assertThat(ben.receiveTexts()).containsExactly("from cai");
    assertThat(cai.receiveTexts()).containsExactly("from dawa");
  }

  @Test
  void declinedDeviceOfATeamIsNotRecordedAsReplaced() {
    createGroup(false, "ben", "cai");
    replaceDevice("ben");
    exchangeAll(2);

    cai.getMessenger().declineContact(cai.getContact("ben").id());
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isNull();
    assertThat(cai.getContact("ben").hasReplacedDevice()).isFalse();
  }

  @Test
  void lossOfAMessageThatFollowedToTheNewDeviceIsReported() {
    endpoints.remove(ben);
    long id = alice.send("ben", "lost");
    clock.advanceSeconds(HOUR_SECONDS);
    TestEndpoint newPhone = createEndpoint();
    newPhone.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    MemoryStorage backup = newPhone.storage.copy();
    alice.restart();
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();

    restore(newPhone, backup);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  @Test
  void invitationAfterARestoreWithoutTheContactReportsLostMessages() {
    MemoryStorage backup = ben.storage.copy();
    connect(cai, "cai", ben, "ben");
    long id = cai.send("ben", "lost");
    exchangeAll(RECEIPT_HOURS);
    restore(ben, backup);

    connect(cai, "cai", ben, "ben 2");
    exchangeAll(4);

    assertThat(cai.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
    assertThat(cai.getContact("ben 2").restoredSeconds()).isPositive();
  }

  @Test
  void expiredLossQueryIsRepeated() {
    long id = loseMessageByRestore();
    clock.advanceSeconds(DAY_SECONDS);
    alice.fetch(ben.takeEnvelopes());
    exchangeAll(4 * 24, ben);

    exchangeAll(4 * 24);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  /** Returns the device that a team names for ben, and whose invitation cai accepts as dawa. */
  private TestEndpoint acceptInvitationOfUnconfirmedDevice() {
    connect(ben, "ben", cai, "cai");
    createGroup(false, "ben", "cai");
    endpoints.remove(ben);
    TestEndpoint device = replaceDevice("ben");
    exchangeAll(2);
    acceptGroup(device);
    exchangeAll(RECEIPT_HOURS);
    cai.getMessenger().acceptInvitation("dawa", device.getMessenger().createInvitation("cai 2"));
    return device;
  }

  /** Returns the device that is on offer for ben, and that cai has connected as "ben new". */
  private TestEndpoint connectOfferedDevice() {
    connect(ben, "ben", cai, "cai");
    endpoints.remove(ben);
    TestEndpoint newPhone = replaceDevice("ben");
    alice.getMessenger().introduceContacts("cai", "ben");
    exchangeAll(1, newPhone);
    connect(cai, "cai", newPhone, "ben new");
    return newPhone;
  }

  /** Returns the ID of a delivered message that ben's restored backup lacks. */
  private long loseMessageByRestore() {
    MemoryStorage backup = ben.storage.copy();
    long id = alice.send("ben", "lost");
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    restore(ben, backup);
    // The reset is lost.
    ben.takeEnvelopes();
    return id;
  }
}
