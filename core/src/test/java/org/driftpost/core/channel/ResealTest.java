package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A message whose envelope was withdrawn is sealed again, also if the node restarts first. */
class ResealTest extends GroupFixture {
  @BeforeEach
  void connect() {
    bob = addContact("bob");
  }

  @Test
  void messageWithdrawnForAReportIsSealedAfterARestartAndADecline() {
    TestEndpoint carol = addContact("carol");
    connect(carol, "carol", bob, "bob");
    alice.send("bob", "queued");
    carol.getMessenger().replaceContact("bob");
    carol
        .getMessenger()
        .reportReplacement(carol.getContact("bob").id(), carol.getContact("alice").id());
    alice.fetch(carol.takeEnvelopes());
    assertThat(alice.envelopes).isEmpty();

    alice.restart();
    alice.getMessenger().declineContact(alice.getContact("bob").id());
    bob.fetch(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("queued");
  }

  @Test
  void listMessageIsSealedAfterARestoreAndARestartDuringTheCatchUp() {
    createGroup(true, "bob");
    long id = alice.send("group", "pending");
    restore(alice, alice.storage);
    alice.getMessenger().resendMessage(id);
    alice.restart();

    exchangeAll(RECEIPT_HOURS);

    assertThat(bob.receiveAllTexts()).containsExactly("pending");
  }

  @Test
  void erasedHandshakeIsRepeatedAfterARestart() {
    TestEndpoint carol = createEndpoint();
    carol.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("carol"));
    carol.send("bob", "hello");
    long wallMillis = clock.getWallMillis();
    clock.setWallMillis(wallMillis - 2000L * DAY_SECONDS);
    carol.runDueTasks();
    carol.eraseEnvelopes();
    carol.endpoint.resealPending();
    carol.store.commit();
    clock.setWallMillis(wallMillis);

    carol.restart();
    bob.fetch(carol.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void erasedReceiptIsRepeated() {
    long id = alice.send("bob", "hello");
    bob.fetch(alice.takeEnvelopes());
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
    bob.runDueTasks();
    bob.eraseEnvelopes();
    bob.endpoint.resealPending();
    clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);

    alice.fetch(bob.takeEnvelopes());

    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
  }
}
