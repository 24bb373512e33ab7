package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private void removeContactRecords() {
    Arrays.stream(alice.store.listIds(RecordType.CONTACT)).forEach(alice.store::remove);
    alice.store.commit();
    restore(alice, alice.storage.copy());
  }
}
