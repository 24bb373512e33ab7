package org.driftpost.core.channel.wire;

import java.nio.ByteBuffer;

/**
 * The payload of handshake message 1.
 *
 * @param earlySecret keys the initiator's packets until message 2 arrives
 * @param firstEpoch the first epoch of the session's chains
 * @param supersededSessionId the contact's handshake that this one responds to, or 0
 * @param addressedInstance the instance that sent that handshake; see {@link RestoreState}
 */
public record Initiation(
    byte[] earlySecret,
    int firstEpoch,
    long supersededSessionId,
    DeviceStatus status,
    int addressedInstance) {
  public static final int UNKNOWN_INSTANCE = -1;

  /** Release 0.1.0 sent only the first three fields. */
  public static final int VERSION_1_BYTES = Fields.KEY_BYTES + 2 + 8;

  public static Initiation decode(byte[] payload) {
    ByteBuffer input = ByteBuffer.wrap(payload);
    return new Initiation(
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        input.getLong(),
        DeviceStatus.decode(input),
        input.remaining() < Integer.BYTES ? UNKNOWN_INSTANCE : input.getInt());
  }

  public byte[] encode() {
    return ByteBuffer.allocate(VERSION_1_BYTES + DeviceStatus.ENCODED_BYTES + Integer.BYTES)
        .put(earlySecret)
        .putShort((short) firstEpoch)
        .putLong(supersededSessionId)
        .put(status.encode())
        .putInt(addressedInstance)
        .array();
  }

  public KeyChain createEarlyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost early", firstEpoch);
  }

  public KeyChain createReplyChain() {
    return KeyChain.createRatcheted(earlySecret, "driftpost reply", firstEpoch);
  }
}
