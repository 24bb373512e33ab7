package org.driftpost.core.channel;

import java.nio.ByteBuffer;

/** A Noise message that this node repeats until the contact proves that it arrived. */
final class PendingHandshake {
  /** The kind of the contact's chain that the message arrives on. */
  final ReceiveChain.Kind kind;

  final long sessionId;
  final SendChain chain;
  final byte[] message;

  /** The inputs from which an initiator rebuilds its Noise state; empty for a reply. */
  final byte[] initiatorSecrets;

  long dueSeconds;
  int sendCount;

  /** The contact's newest instance when this handshake began; see {@link RestoreState}. */
  int newestPeerInstance;

  PendingHandshake(
      ReceiveChain.Kind kind,
      long sessionId,
      SendChain chain,
      byte[] message,
      byte[] initiatorSecrets) {
    this.kind = kind;
    this.sessionId = sessionId;
    this.chain = chain;
    this.message = message;
    this.initiatorSecrets = initiatorSecrets;
  }

  int getEncodedBytes() {
    return 1
        + 8
        + chain.getEncodedBytes()
        + 2
        + message.length
        + initiatorSecrets.length
        + 4
        + 1
        + 4;
  }

  void encode(ByteBuffer output) {
    output.put((byte) kind.ordinal()).putLong(sessionId);
    chain.encode(output);
    Fields.putVariable(output, message);
    Fields.putVariable(output, initiatorSecrets);
    output.putInt((int) dueSeconds).put((byte) Math.min(sendCount, Byte.MAX_VALUE));
    output.putInt(newestPeerInstance);
  }

  static PendingHandshake decode(ByteBuffer input, int version) {
    PendingHandshake handshake =
        new PendingHandshake(
            ReceiveChain.Kind.values()[input.get()],
            input.getLong(),
            SendChain.decode(input),
            Fields.getVariable(input),
            Fields.getVariable(input));
    handshake.dueSeconds = Fields.getSeconds(input);
    handshake.sendCount = input.get();
    handshake.newestPeerInstance = version == 1 ? 0 : input.getInt();
    return handshake;
  }
}
