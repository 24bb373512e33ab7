package org.driftpost.core.channel;

import java.nio.ByteBuffer;

/** The payload of handshake message 1. */
final class Initiation {
  static final int ENCODED_BYTES = Fields.KEY_BYTES + 2 + 8;

  /** Keys the initiator's packets until message 2 arrives. */
  final byte[] earlySecret;

  /** The first epoch of the session's chains. */
  final int firstEpoch;

  /** The contact's crossed handshake that this one replaces, or 0. */
  final long supersededSessionId;

  Initiation(byte[] earlySecret, int firstEpoch, long supersededSessionId) {
    this.earlySecret = earlySecret;
    this.firstEpoch = firstEpoch;
    this.supersededSessionId = supersededSessionId;
  }

  static Initiation decode(byte[] payload) {
    ByteBuffer input = ByteBuffer.wrap(payload);
    return new Initiation(
        Fields.getBytes(input, Fields.KEY_BYTES), Fields.getUnsignedShort(input), input.getLong());
  }

  byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put(earlySecret)
        .putShort((short) firstEpoch)
        .putLong(supersededSessionId)
        .array();
  }

  KeyChain createEarlyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost early", firstEpoch);
  }

  KeyChain createReplyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost reply", firstEpoch);
  }
}
