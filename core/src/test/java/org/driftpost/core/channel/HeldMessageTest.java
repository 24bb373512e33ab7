package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A message from a clock that is ahead is acknowledged only once it is shown. */
class HeldMessageTest extends EndpointPairFixture {
  private final SettableClock aheadClock =
      new SettableClock(clock.getWallMillis() + 1000L * HOUR_SECONDS);

  @BeforeEach
  void sendEarlyMessage() {
    alice = new TestEndpoint(aheadClock, NETWORK, 1);
    importChannel();
    alice.send("bob", "hello");
    bob.fetch(alice.takeEnvelopes());
    TestEndpoint.exchangeDirectly(alice, bob);
  }

  @Test
  void receiptFollowsTheRelease() {
    assertThat(bob.vaccines).isEmpty();
    assertThat(alice.getOutboxStates()).containsExactly(State.SENT);
    bob.restart();

    passHours(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(alice.getOutboxStates()).containsExactly(State.DELIVERED);
  }

  @Test
  void restartAcknowledgesNoHeldMessage() {
    bob.restart();

    // Acknowledgments are repeated only in spare padding, which depends on the length.
    for (int length = 1; length <= 8; length++) {
      bob.send("alice", "x".repeat(10 * length));
      alice.fetch(bob.takeEnvelopes());
    }

    assertThat(alice.receiveTexts()).hasSize(8);
    assertThat(alice.getOutboxStates()).containsExactly(State.SENT);
  }

  @Test
  void deletingTheConversationLeavesTheMessageThatItHasNotShown() {
    bob.getMessenger().deleteConversation(bob.getContact("alice").id());

    passHours(1);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void messageThatIsStillHeldAtARestoreIsHandedOutAndPaged() {
    bob.restore(bob.storage);
    long cursor = bob.getMessenger().findSentMessage(bob.send("alice", "later")).sequenceNumber();

    passHours(1);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(bob.getMessenger().listInbox(MessageQuery.selectAfter(null, cursor, 9))).hasSize(1);
  }

  @Test
  void resendOfAHeldMessageIsAcknowledgedOnlyAfterTheRelease() {
    long id = alice.getMessenger().send("bob", new byte[1], 60, null);
    TestEndpoint.exchangeDirectly(alice, bob);
    aheadClock.advanceSeconds(61);
    long resendId = alice.getMessenger().resendMessage(id);
    TestEndpoint.exchangeDirectly(alice, bob);
    bob.restart();
    TestEndpoint.exchangeDirectly(alice, bob);
    assertThat(GroupFixture.getState(alice, resendId)).isEqualTo(State.SENT);

    passHours(RECEIPT_HOURS + 1);

    assertThat(GroupFixture.getState(alice, resendId)).isEqualTo(State.DELIVERED);
    assertThat(bob.getMessenger().listInbox(null, 9)).hasSize(2);
  }

  private void passHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      aheadClock.advanceSeconds(HOUR_SECONDS);
      alice.fetch(bob.takeEnvelopes());
    }
  }
}
