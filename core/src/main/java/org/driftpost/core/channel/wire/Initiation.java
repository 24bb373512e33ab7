package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * The payload of handshake message 1, before its {@link SenderState}.
 *
 * @param earlySecret keys the initiator's packets until message 2 arrives
 * @param firstEpoch the first epoch of the session's chains
 */
public record Initiation(byte[] earlySecret, int firstEpoch) {
  public static final int ENCODED_BYTES = Fields.KEY_BYTES + 2;

  public static Initiation decode(byte[] payload) {
    ByteBuffer input = ByteBuffer.wrap(payload);
    return new Initiation(Fields.getBytes(input, Fields.KEY_BYTES), Fields.getUnsignedShort(input));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES).put(earlySecret).putShort((short) firstEpoch).array();
  }

  public KeyChain createEarlyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost early", firstEpoch);
  }

  public KeyChain createReplyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost reply", firstEpoch);
  }
}
