package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.Test;

/** Duplicate contacts and resent messages from the records of earlier releases. */
class ContactMigrationTest extends GroupFixture {
  @Test
  void duplicatesBecomeOneContactThatDeliversAllPendingMessages() {
    loadPair("duplicates", 1);
    meetAll();

    assertThat(bob.getMessenger().listContacts()).map(Contact::name).containsExactly("alice");
    assertThat(bob.getMessenger().findContact("alice2")).isEqualTo(bob.getContact("alice"));
    assertThat(describeConversation(bob, "alice"))
        .containsExactly(
            "first reply",
            "first channel",
            "second reply",
            "second channel",
            "pending 1",
            "pending 2");
    assertChannelWorks();
  }

  @Test
  void earlierSendOfAMessageThatWasDeletedBeforeTheUpgradeIsErased() {
    loadPair("resent", 1 + RECEIPT_HOURS + 2 + 1);
    long resendId = alice.getMessenger().listOutbox("bob", 2).get(1).id();
    List<String> lines = new ArrayList<>(StoredRelease.read("contacts-0.3.0/resent-alice").lines());
    // The ID follows the version and the contact's ID.
    lines.removeIf(line -> line.matches("OUTBOX \\S+ .{18}%016x.*".formatted(resendId)));
    new StoredRelease(lines).loadInto(alice);

    assertThat(alice.getMessenger().listOutbox("bob", 2)).isEmpty();
    assertThat(alice.containsText("secret to bob")).isFalse();
  }

  @Test
  void removingOneDuplicateBlocksTheDevice() {
    loadPair("duplicates", 1);

    alice.getMessenger().removeContact("bob");
    bob.send("alice2", "after the block");
    exchangeAll(2);

    assertThat(alice.getMessenger().listContacts()).isEmpty();
    assertThat(alice.getMessenger().listBlockedContacts()).hasSize(1);
    assertThat(alice.receiveTexts()).isEmpty();
  }

  @Test
  void replacingOneDuplicateMovesAllPendingMessagesToTheNewDevice() {
    loadPair("duplicates", 1);
    long duplicateId = alice.getMessenger().findContact("bob2").id();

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
  void duplicateWithoutASessionAtTheOtherEndIsMerged() {
    loadPair("dead-duplicate", 1);

    exchangeAll(8);

    assertThat(bob.receiveTexts()).containsExactly("pending");
    assertThat(alice.getMessenger().listContacts())
        .map(Contact::name)
        .containsExactly("alice", "carol", "group");
  }

  /** Bob has shown the second send of a direct and of a team message, and has not the first. */
  @Test
  void furtherResendIsShownOnceAndIsDeletedWithTheEarlierSends() {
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
  void resendOfATeamMessageOfRelease020IsShownOnce() {
    clock.advanceSeconds(HOUR_SECONDS);
    StoredRelease.read("groups-0.2.0/unconfirmed-alice").loadInto(alice);
    StoredRelease.read("groups-0.2.0/unconfirmed-bob").loadInto(bob);

    long id =
        alice.getMessenger().resendMessage(alice.getMessenger().listOutbox(null, 1).get(0).id());
    for (int count = 0; count < 3; count++) {
      TestEndpoint.exchangeDirectly(alice, bob);
    }

    assertThat(describeConversation(bob, "group")).containsExactly("once");
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  private void loadPair(String stage, int elapsedHours) {
    clock.advanceSeconds((long) elapsedHours * HOUR_SECONDS);
    endpoints.add(bob);
    StoredRelease.read("contacts-0.3.0/" + stage + "-alice").loadInto(alice);
    StoredRelease.read("contacts-0.3.0/" + stage + "-bob").loadInto(bob);
  }
}
