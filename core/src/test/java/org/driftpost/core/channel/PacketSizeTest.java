package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.Packet;
import org.junit.jupiter.api.Test;

/** Every message that a node accepts can be sealed and delivered. */
class PacketSizeTest extends GroupFixture {
  private static final String LONGEST_TEXT = "x".repeat(Messenger.MAX_MESSAGE_BYTES);

  private final TestEndpoint ben = addContact("ben");

  /** Reflection also sets the scalar options that a later change adds. */
  @Test
  void longestTextWithAllMandatoryOptionsFitsAnEnvelope() throws IllegalAccessException {
    Packet packet = new Packet(Packet.Kind.MESSAGE);
    for (Field field : Packet.class.getFields()) {
      if (!Modifier.isFinal(field.getModifiers()) && field.getType().isPrimitive()) {
        field.set(packet, field.getType() == boolean.class ? (Object) true : (Object) 1);
      }
    }
    // The status, a key share and receipts are added only where they fit.
    packet.hasStatus = false;
    packet.body = new byte[Messenger.MAX_MESSAGE_BYTES];
    packet.sequence = Packet.MAX_SEQUENCE;
    packet.stream = Generations.MAX;
    packet.createdSeconds = 2;
    packet.expirySeconds = 3;
    packet.group = new GroupOption(1, 1, 1);

    assertThat(Transmitter.fitsEnvelope(packet)).as("%s bytes", packet.getEncodedBytes()).isTrue();
  }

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
    byte[] text = new byte[Messenger.MAX_MESSAGE_BYTES];
    Arrays.fill(text, (byte) 'x');
    return alice.getMessenger().send("group", text, DAY_SECONDS, null);
  }
}
