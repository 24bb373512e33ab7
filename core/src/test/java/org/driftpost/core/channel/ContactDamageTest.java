package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A contact record that was written once has no older version to replace it after damage. */
class ContactDamageTest extends GroupFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostContactIsRecreatedFromItsDevice(boolean isRelay) {
    TestEndpoint ben = addContact("ben");
    alice.isRelay = isRelay;
    removeContactRecords();
    String name = isRelay ? NetworkFile.OPERATOR_CONTACT : "recovered";

    assertThat(alice.getMessenger().listContacts()).extracting(Contact::name).containsExactly(name);
    alice.send(name, "after the damage");
    ben.send("alice", "answer");
    TestEndpoint.exchangeEnvelopes(alice, ben, 2 * RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("after the damage");
    assertThat(alice.receiveTexts()).containsExactly("answer");
  }

  @Test
  void lostContactThatWasConnectingIsRecreated() {
    TestEndpoint ben = addContact("ben");
    ben.getMessenger().removeContact("alice");
    String invitation = ben.getMessenger().createInvitation("second");
    alice.getMessenger().removeContact("ben");
    alice.getMessenger().acceptInvitation("again", invitation);
    removeContactRecords();

    alice.send("recovered", "after the damage");
    TestEndpoint.exchangeEnvelopes(alice, ben, 2 * RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("after the damage");
  }

  @Test
  void removedContactIsNotRecreated() {
    addContact("ben");
    alice.getMessenger().removeContact("ben");
    removeContactRecords();

    assertThat(alice.getMessenger().listContacts()).isEmpty();
  }

  /** Damage has lost the removal of the invitation's record, which has the same keys (ST72). */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void revivedInvitationDoesNotSupersedeItsOwnSession(int seed) {
    endpoints.add(bob);
    acceptInvitation();
    int recordId = alice.store.listIds(RecordType.INVITATION)[0];
    byte[] body = new byte[alice.store.getLength(recordId)];
    alice.store.read(recordId, body, 0);
    exchangeAll(RECEIPT_HOURS);
    alice.store.insert(RecordType.INVITATION, body, 0, body.length, 0);
    alice.store.commit();
    alice.setSeed(seed);

    restore(alice, alice.storage.copy());
    for (int hour = 0; hour < RECEIPT_HOURS; hour++) {
      meetAll();
      exchangeAll(1);
    }

    assertThat(alice.getContact("bob").problem()).isNull();
    assertChannelWorks();
    assertThat(alice.store.listIds(RecordType.INVITATION)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "ST71: only the contact's record has its name and its conversation's ID",
      withExceptions = AssertionError.class)
  void messageKeepsItsSendersNameAfterTheLossOfTheContactsRecord() {
    addContact("ben").send("alice", "before the damage");
    exchangeAll(RECEIPT_HOURS);

    removeContactRecords();

    assertThat(describeInbox(alice)).containsExactly("ben: before the damage");
  }

  @Test
  @ExpectedToFail(
      value = "ST71: only the device's record has its static key",
      withExceptions = RefusedException.class)
  void contactReconnectsAfterTheLossOfItsDevicesRecord() {
    TestEndpoint ben = addContact("ben");

    removeRecords(RecordType.DEVICE);
    alice.send("ben", "after the damage");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(ben.receiveTexts()).containsExactly("after the damage");
  }

  @Test
  void messagesOfLostContactsAreNeverListedUnderAnotherContact() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    ben.send("alice", "from ben");
    cai.send("alice", "from cai");
    exchangeAll(RECEIPT_HOURS);
    long pendingId = alice.send("ben", "pending");
    alice.takeEnvelopes();

    removeContactRecords();
    TestEndpoint namesake = addContact("ben");
    exchangeAll(TTL_SECONDS / HOUR_SECONDS);

    assertThat(describeInbox(alice)).containsExactly(": from ben", ": from cai");
    for (Contact contact : alice.getMessenger().listContacts()) {
      assertThat(describeConversation(alice, contact.name())).isEmpty();
    }
    assertThat(describeInbox(cai)).isEmpty();
    assertThat(describeInbox(namesake)).isEmpty();
    assertThat(getState(alice, pendingId)).isEqualTo(SentMessage.State.UNCONFIRMED);
  }

  private void removeContactRecords() {
    removeRecords(RecordType.CONTACT);
  }

  private void removeRecords(RecordType type) {
    Arrays.stream(alice.store.listIds(type)).forEach(alice.store::remove);
    alice.store.commit();
    restore(alice, alice.storage.copy());
  }
}
