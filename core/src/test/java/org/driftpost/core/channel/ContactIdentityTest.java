package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(withExceptions = AssertionError.class)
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void restoreOfAReplacedDeviceReportsLostMessages() {
    long id = loseMessageByRestore();
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void unblockAfterARestoreReportsLostMessages() {
    long id = loseMessageByRestore();
    long contactId = ben.getContact("alice").id();
    ben.getMessenger().removeContact("alice");
    ben.getMessenger().unblockContact(contactId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getMessenger().findSentMessage(id).refusedCount()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void acceptedOfferKeepsTheConversationOfTheMergedContact() {
    connectOfferedDevice().send("cai", "hello");
    exchangeAll(2);

    cai.confirmContact("ben");

    assertThat(describeConversation(cai, "ben new")).contains("hello");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void offerAcceptedAfterTheRemovalOfItsDuplicateConnects() {
    TestEndpoint newPhone = connectOfferedDevice();
    cai.getMessenger().removeContact("ben new");

    cai.confirmContact("ben");
    cai.send("ben", "hello");
    exchangeAll(RECEIPT_HOURS);

    assertThat(newPhone.receiveTexts()).containsExactly("hello");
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
