package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * The payload of handshake message 1.
 *
 * @param earlySecret keys the initiator's packets until message 2 arrives
 * @param firstEpoch the first epoch of the session's chains
 */
public record Initiation(byte[] earlySecret, int firstEpoch, SenderState sender) {
  public static final int ENCODED_BYTES = Fields.KEY_BYTES + 2 + SenderState.ENCODED_BYTES;

  public static Initiation decode(byte[] payload) {
    ByteBuffer input = ByteBuffer.wrap(payload);
    return new Initiation(
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        SenderState.decode(input));
  }

  public byte[] encode() {
    return Fields.encode(
        output -> sender.encode(output.put(earlySecret).putShort((short) firstEpoch)));
  }

  public KeyChain createEarlyChain() {
    return createEarlyChain(earlySecret, firstEpoch);
  }

  public static KeyChain createEarlyChain(byte[] earlySecret, int firstEpoch) {
    return KeyChain.createRatcheted(earlySecret, "driftpost early", firstEpoch);
  }

  public KeyChain createReplyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost reply", firstEpoch);
  }
}
