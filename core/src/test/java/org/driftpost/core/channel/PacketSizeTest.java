package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.Test;

/** Every message that a node accepts can be sealed and delivered. */
class PacketSizeTest extends GroupFixture {
  private static final String LONGEST_TEXT =
      IncompressibleText.createString(Messenger.MAX_MESSAGE_BYTES);

  private final TestEndpoint ben = addContact("ben");

  @Test
  void listMessageWhoseSignedPacketExceedsAnEnvelopeIsSentAsCopies() {
    createGroup(true, "ben");
    restore(alice, alice.storage.copy());
    exchangeAll(RECEIPT_HOURS);
    long messageId = sendLongestText();
    alice.getMessenger().cancelMessage(messageId);
    alice.getMessenger().resendMessage(messageId);
    alice.restart();
    alice.send("ben", "private");
    exchangeAll(2);

    assertThat(ben.receiveTexts()).containsExactlyInAnyOrder(LONGEST_TEXT, "private");
  }

  private long sendLongestText() {
    byte[] text = IncompressibleText.createBytes(Messenger.MAX_MESSAGE_BYTES);
    return alice.getMessenger().send("group", text, DAY_SECONDS, null);
  }
}
