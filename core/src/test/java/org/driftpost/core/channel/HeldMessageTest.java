package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.SentMessage.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A message that has overtaken its author's addition is acknowledged only once it is shown. */
class HeldMessageTest extends GroupFixture {
  private TestEndpoint carol;

  /** The notices that tell bob of carol's addition. */
  private List<byte[]> addition;

  private long messageId;

  @BeforeEach
  void sendEarlyMessage() {
    bob = addContact("bob");
    carol = addContact("carol");
    connect(bob, "bob", carol, "carol");
    createGroup(false, "bob");
    setMembers("bob", "carol");
    addition = alice.takeEnvelopes();
    carol.fetch(addition);
    acceptGroup(carol);
    messageId = carol.send("group", "hello");
    bob.vaccines.clear();
    bob.fetch(carol.takeEnvelopes());
  }

  @Test
  void receiptFollowsTheRelease() {
    assertThat(describeInbox(bob)).isEmpty();
    assertThat(listStates(carol, messageId)).contains("bob SENT");
    bob.restart();

    bob.fetch(addition);
    assertThat(bob.receiveTexts()).containsExactly("hello");
    passHours(RECEIPT_HOURS);

    assertThat(listStates(carol, messageId)).contains("bob DELIVERED");
  }

  @Test
  void restartAcknowledgesNoHeldMessage() {
    bob.restart();

    // Acknowledgments are repeated only in spare padding, which depends on the length.
    for (int length = 1; length <= 8; length++) {
      bob.send("carol", "x".repeat(10 * length));
      carol.fetch(bob.takeEnvelopes());
    }

    assertThat(carol.receiveTexts()).hasSize(8);
    assertThat(listStates(carol, messageId)).contains("bob SENT");
  }

  @Test
  void deletingTheConversationLeavesTheMessageThatItHasNotShown() {
    bob.getMessenger().deleteConversation(bob.getContact("group").id());

    bob.fetch(addition);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void messageThatIsStillHeldInABackupIsAPossibleDuplicateAfterEveryCursor() {
    bob.restore(bob.storage);
    long cursor = bob.getMessenger().findSentMessage(bob.send("alice", "later")).sequenceNumber();

    bob.fetch(addition);

    assertThat(bob.receiveTexts()).isEmpty();
    assertThat(
            bob.getMessenger()
                .listInbox(MessageQuery.selectAfter(null, cursor, 9).withPossibleDuplicates()))
        .hasSize(1);
  }

  @Test
  void resendOfAHeldMessageOutlivesItsFirstAttemptAndIsShownOnce() {
    long id = carol.getMessenger().send("group", "short".getBytes(UTF_8), 600, null);
    bob.fetch(carol.takeEnvelopes());
    clock.advanceSeconds(601);
    long resendId = carol.getMessenger().resendMessage(id);
    bob.fetch(carol.takeEnvelopes());
    bob.restart();
    assertThat(getState(carol, resendId)).isEqualTo(State.SENT);

    bob.fetch(addition);
    passHours(RECEIPT_HOURS);

    assertThat(listStates(carol, resendId)).contains("bob DELIVERED");
    assertThat(describeInbox(bob)).containsExactly("group: hello", "group: short");
  }

  @Test
  void heldMessageLeavesTheDiskAtItsExpiry() {
    assertThat(bob.containsText("hello")).isTrue();

    for (int day = 0; day < 5; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      bob.runDueTasks();
    }

    assertThat(bob.containsText("hello")).isFalse();
  }

  private void passHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      carol.fetch(bob.takeEnvelopes());
    }
  }
}
