package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Channels continue from the records of earlier releases, at each stage of a handshake. */
class MigrationTest extends EndpointPairFixture {
  private String release = "0.1.0";

  @ParameterizedTest
  @ValueSource(strings = {"initiated", "answered", "crossed", "recovering", "established"})
  void pendingMessagesArriveOnce(String stage) {
    loadPair(stage);
    alice.send("bob", "new");
    alice.restart();
    exchangeEnvelopes(2 * RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).endsWith("pending to bob", "new").doesNotHaveDuplicates();
    assertThat(alice.receiveTexts()).endsWith("pending to alice").doesNotHaveDuplicates();
    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    assertThat(bob.getContact("alice").missingCount()).isZero();
    assertChannelWorks();
  }

  @Test
  void historyKeepsItsOrderAndNamesThatLookTheSameAreSeparated() {
    loadPair("established");
    alice.send("bob", "new");

    assertThat(describeConversation(alice, "bob"))
        .containsExactly("history", "delivered without a receipt", "pending to bob", "new");
    assertThat(alice.getMessenger().getUnreadCount()).isZero();
    assertThat(alice.getMessenger().listContacts())
        .extracting(Contact::name)
        .containsExactlyInAnyOrder("Jos\u00e9", "Jose\u0301-2", "bob");
  }

  @Test
  void releasedInvitationConnects() {
    loadPair("established");
    TestEndpoint invitee = new TestEndpoint(clock, NETWORK, 3);
    invitee
        .getMessenger()
        .acceptInvitation("alice", StoredRelease.read("channels-0.1.0/invitation").lines().get(0));
    invitee.send("alice", "hello");
    TestEndpoint.exchangeDirectly(invitee, alice);
    assertThat(alice.getMessenger().listInbox("Jos\u00e9-2", 9)).hasSize(1);
  }

  /** Only a restored node whose reset was unanswered at the upgrade may mark a message. */
  @ParameterizedTest
  @CsvSource({
    "initiated, false, false",
    "answered, false, false",
    "crossed, true, true",
    "restored, true, false",
    "responded, true, false",
    "replied, false, false",
    "recovered, false, false"
  })
  void release020ContinuesByDirectDelivery(String stage, boolean aliceMayMark, boolean bobMayMark) {
    release = "0.2.0";
    loadPair(stage);
    alice.send("bob", "new");
    alice.restart();
    TestEndpoint.exchangeDirectly(alice, bob);
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bobMayMark ? bob.receiveAllTexts() : bob.receiveTexts())
        .endsWith("pending to bob", "new")
        .doesNotHaveDuplicates();
    assertThat(aliceMayMark ? alice.receiveAllTexts() : alice.receiveTexts())
        .containsExactly("pending to alice");
    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    assertThat(bob.getContact("alice").missingCount()).isZero();
    assertChannelWorks();
    alice.restore(alice.storage);
    assertRecoversWithin(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullInboxKeepsAMessageOfRelease010UntilItIsMarkedRead(boolean isMarkedRead) {
    loadPair("established");
    bob.storage = StoredRelease.read("channels-0.1.0/established-bob").createStorage(100_000);
    bob.restart();
    if (isMarkedRead) {
      bob.getMessenger().markRead(bob.getContact("alice").id(), null);
    }
    bob.restart();

    for (int index = 0; index < 200; index++) {
      long id = alice.send("bob", IncompressibleText.createString(230));
      TestEndpoint.exchangeDirectly(alice, bob);
      bob.getMessenger().markRead(bob.getContact("alice").id(), new long[] {id});
    }

    assertThat(bob.receiveTexts().contains("delivered without a receipt")).isEqualTo(!isMarkedRead);
  }

  private void loadPair(String stage) {
    clock.advanceSeconds(HOUR_SECONDS);
    StoredRelease.read("channels-" + release + "/" + stage + "-alice").loadInto(alice);
    StoredRelease.read("channels-" + release + "/" + stage + "-bob").loadInto(bob);
  }
}
