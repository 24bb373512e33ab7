package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;

/** Duplicate contacts and resent messages from the records of earlier releases. */
class ContactMigrationTest extends GroupFixture {

  @Test
  void bothDuplicatesDeliverTheirPendingMessages() throws IOException {
    loadPair("duplicates", 1);

    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(describeConversation(bob, "alice"))
        .containsExactlyInAnyOrder("first channel", "first reply", "pending 1");
    assertThat(describeConversation(bob, "alice2"))
        .containsExactlyInAnyOrder("second channel", "second reply", "pending 2");
    assertRefused(
        "contact_blocked",
        () -> alice.getMessenger().createGroup("group", List.of("bob", "bob2"), false));
  }

  @Test
  void removingOneDuplicateBlocksTheDevice() throws IOException {
    loadPair("duplicates", 1);

    alice.getMessenger().removeContact("bob");
    bob.send("alice2", "after the block");
    exchangeAll(2);

    assertThat(alice.getMessenger().listContacts()).isEmpty();
    assertThat(alice.getMessenger().listBlockedContacts()).hasSize(1);
    assertThat(alice.receiveTexts()).isEmpty();
  }

  @Test
  void replacingOneDuplicateMovesAllPendingMessagesToTheNewDevice() throws IOException {
    loadPair("duplicates", 1);
    long duplicateId = alice.getContact("bob2").id();

    TestEndpoint device = replaceDevice("bob");
    alice.restart();
    exchangeAll(2);

    assertThat(alice.getMessenger().listContacts()).map(Contact::name).containsExactly("bob");
    assertThat(describeConversation(device, "alice")).containsExactly("pending 1", "pending 2");
    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(describePage(alice.getMessenger().listConversation(duplicateId, null, true, 9)))
        .containsExactly(
            "first channel",
            "first reply",
            "second channel",
            "second reply",
            "pending 1",
            "pending 2");
  }

  /** Here alice has the contacts "carol", whose session bob has lost, and "carol-2". */
  @Test
  void duplicateWithoutASessionAtTheOtherEndIsMerged() throws IOException {
    loadPair("dead-duplicate", 1);

    exchangeAll(8);

    assertThat(bob.receiveTexts()).containsExactly("pending");
    assertThat(alice.getMessenger().listContacts())
        .map(Contact::name)
        .containsExactly("alice", "carol", "group");
  }

  /** Bob has shown the second send of a direct and of a team message, and has not the first. */
  @Test
  void furtherResendIsShownOnceAndIsDeletedWithTheEarlierSends() throws IOException {
    loadPair("resent", 1 + RECEIPT_HOURS + 2 + 1);
    for (String name : List.of("alice", "group")) {
      bob.getMessenger().deleteConversation(bob.getContact(name).id());
    }
    bob.takeEnvelopes();
    bob.restart();
    clock.advanceSeconds(DAY_SECONDS);
    bob.takeEnvelopes();

    for (String name : List.of("bob", "group")) {
      SentMessage second = alice.getMessenger().listOutbox(name, 1).get(0);
      long id = alice.getMessenger().resendMessage(second.id());
      TestEndpoint.exchangeDirectly(alice, bob);
      assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
      alice.getMessenger().deleteMessage(id);
    }

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(alice.containsText("secret to")).isFalse();
  }

  @Test
  void resendOfATeamMessageOfRelease020IsShownOnce() throws IOException {
    clock.advanceSeconds(HOUR_SECONDS);
    loadRecords(alice, "/groups-0.2.0/unconfirmed-alice");
    loadRecords(bob, "/groups-0.2.0/unconfirmed-bob");

    long id =
        alice.getMessenger().resendMessage(alice.getMessenger().listOutbox(null, 1).get(0).id());
    for (int count = 0; count < 3; count++) {
      TestEndpoint.exchangeDirectly(alice, bob);
    }

    assertThat(describeConversation(bob, "group")).containsExactly("once");
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void earlierSendOfAMessageThatWasDeletedBeforeTheUpgradeIsErased() throws IOException {
    loadPair("resent", 1 + RECEIPT_HOURS + 2 + 1);
    List<SentMessage> sends = alice.getMessenger().listOutbox("bob", 2);
    byte[] resendId = Pack.longToBigEndian(sends.get(1).id());
    alice.store.forEach(
        RecordType.OUTBOX,
        (recordId, body, offset, length) -> {
          // The ID follows the version and the contact's ID.
          if (Arrays.equals(body, offset + 9, offset + 17, resendId, 0, resendId.length)) {
            alice.store.remove(recordId);
          }
        });
    alice.store.commit();
    alice.restart();

    alice.runDueTasks();

    assertThat(alice.getMessenger().listOutbox("bob", 2)).isEmpty();
  }

  private void loadPair(String stage, int elapsedHours) throws IOException {
    clock.advanceSeconds((long) elapsedHours * HOUR_SECONDS);
    endpoints.add(bob);
    loadRecords(alice, "/contacts-0.3.0/" + stage + "-alice");
    loadRecords(bob, "/contacts-0.3.0/" + stage + "-bob");
  }

  private void loadRecords(TestEndpoint endpoint, String name) throws IOException {
    try (InputStream input = getClass().getResourceAsStream(name + ".txt")) {
      endpoint.loadRecords(new String(input.readAllBytes(), UTF_8));
    }
  }
}
