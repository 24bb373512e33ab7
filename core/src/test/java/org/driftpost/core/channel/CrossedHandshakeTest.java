package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two devices that have each other as contacts connect, whichever handshakes overlap or are lost.
 */
class CrossedHandshakeTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint cai = addContact("cai");

  @Test
  void backupWithOnlyAnInvitationRecoversItsChannel() {
    String invitation = ben.getMessenger().createInvitation("cai");
    MemoryStorage backup = ben.storage.copy();
    cai.getMessenger().acceptInvitation("ben", invitation);
    // Until message 1 expires, a carrier could bring it to the restored node again.
    exchangeAll(5 * 24);
    restore(ben, backup);
    cai.send("ben", "after the restore");
    exchangeAll(3 * RECEIPT_HOURS);
    ben.confirmContact("cai");

    assertThat(ben.receiveAllTexts()).containsExactly("after the restore");
    assertConnected(ben, "cai", cai, "ben");
  }

  @Test
  void contactWithAWithdrawnInvitationConnectsToADeviceThatIsIntroduced() {
    ben.getMessenger().acceptInvitation("cai", cai.getMessenger().createInvitation("withdrawn"));
    cai.getMessenger().removeContact("withdrawn");
    alice.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    cai.confirmContact("ben");
    exchangeAll(2 * RECEIPT_HOURS);

    assertConnected(ben, "cai", cai, "ben");
  }

  @Test
  void withdrawnInvitationDoesNotEndAnAnsweredReconnection() {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    alice.fetch(ben.takeEnvelopes());
    ben.getMessenger()
        .acceptInvitation("alice", alice.getMessenger().createInvitation("withdrawn"));
    alice.getMessenger().removeContact("withdrawn");

    assertConnected(alice, "ben", ben, "alice");
  }

  @Test
  void twoRepliesOfOneSecondEndInOneSession() {
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("ben 2"));
    alice.fetch(ben.takeEnvelopes());
    List<byte[]> firstReply = alice.takeEnvelopes();
    ben.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("ben 3"));
    TestEndpoint.exchangeDirectly(alice, ben);
    ben.fetch(firstReply);
    exchangeAll(RECEIPT_HOURS);

    assertConnected(alice, "ben", ben, "alice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void introducedContactConnectsAfterAnEarlyBlock(boolean swapsRoles) {
    alice.getMessenger().introduceContacts(swapsRoles ? "cai" : "ben", swapsRoles ? "ben" : "cai");
    exchangeAll(1);
    long contactId = cai.getContact("ben").id();
    cai.confirmContact("ben");
    cai.getMessenger().removeContact("ben");
    cai.getMessenger().unblockContact(contactId);
    ben.confirmContact("cai");
    exchangeAll(RECEIPT_HOURS);

    assertConnected(ben, "cai", cai, "ben");
  }

  @Test
  void mergeIntoAReplacedContactKeepsThePositionOfAPendingMessage() {
    alice.send("cai", "first");
    alice.takeEnvelopes();
    alice.send("cai", "second");
    cai.fetch(alice.takeEnvelopes());

    cai.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("ben"));
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeConversation(cai, "alice")).containsExactly("first", "second");
  }

  /** Each name is that of the other endpoint. */
  private void assertConnected(
      TestEndpoint first, String secondName, TestEndpoint second, String firstName) {
    first.send(secondName, "question");
    second.send(firstName, "answer");
    exchangeAll(4);

    assertThat(second.receiveTexts()).containsExactly("question");
    assertThat(first.receiveTexts()).containsExactly("answer");
  }
}
