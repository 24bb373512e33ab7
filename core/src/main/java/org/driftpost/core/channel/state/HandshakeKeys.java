package org.driftpost.core.channel.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;

/** Derives the keys, identifiers and Noise states of a channel's handshakes. */
public final class HandshakeKeys {
  private static final byte[] PROLOGUE = "driftpost channel 1".getBytes(UTF_8);

  /** The ephemeral key, the encrypted static key and the payload's tag. */
  private static final int MESSAGE_1_OVERHEAD_BYTES = 32 + 48 + 16;

  private HandshakeKeys() {}

  public static void setRootKey(Session session, byte[] secret, boolean initiator) {
    byte[] rootKey = Kdf.derive(secret, "driftpost recovery");
    session.rootKey = rootKey;
    session.recoverySendChain = null;
    session.firstInitiator = initiator;
    session.receiveChains.removeIf(chain -> chain.kind == ReceiveChain.Kind.RECOVERY);
    session.addReceiveChain(
        ReceiveChain.Kind.RECOVERY, 0, createRecoveryChain(rootKey, !initiator));
  }

  /** Noise forbids any other use of a pre-shared key, and the secret also keys chains. */
  public static byte[] deriveInvitationPresharedKey(byte[] invitationSecret) {
    return Kdf.derive(invitationSecret, "driftpost invitation psk");
  }

  /** Release 0.1.0 used the secret itself, and its pending handshakes are repeated as they were. */
  public static byte[] selectInvitationPresharedKey(byte[] invitationSecret, byte[] message) {
    return message.length == MESSAGE_1_OVERHEAD_BYTES + Initiation.VERSION_1_BYTES
        ? invitationSecret
        : deriveInvitationPresharedKey(invitationSecret);
  }

  /** {@code secrets} holds the ephemeral private key, the pre-shared key and the payload. */
  public static NoiseHandshake createInitiator(Session session, byte[] secrets) {
    return new NoiseHandshake(
        NoiseHandshake.Pattern.IK_PSK1,
        true,
        PROLOGUE,
        Arrays.copyOf(secrets, Fields.KEY_BYTES),
        StaticKeys.getPrivateKey(session),
        StaticKeys.getPeerKey(session),
        Arrays.copyOfRange(secrets, Fields.KEY_BYTES, 2 * Fields.KEY_BYTES));
  }

  public static NoiseHandshake createResponder(
      Session session, byte[] ephemeralKey, byte[] presharedKey) {
    return new NoiseHandshake(
        NoiseHandshake.Pattern.IK_PSK1,
        false,
        PROLOGUE,
        ephemeralKey,
        StaticKeys.getPrivateKey(session),
        null,
        presharedKey);
  }

  public static byte[] getPayload(PendingHandshake handshake) {
    byte[] secrets = handshake.initiatorSecrets;
    return Arrays.copyOfRange(secrets, 2 * Fields.KEY_BYTES, secrets.length);
  }

  /** Returns a nonzero even number. */
  public static long getSessionId(byte[] message) {
    return (Fields.hash64(message) | 2) & ~1L;
  }

  public static KeyChain createRecoveryChain(byte[] rootKey, boolean fromInitiator) {
    return KeyChain.createPermanent(
        rootKey, fromInitiator ? "driftpost recovery initiator" : "driftpost recovery responder");
  }

  public static KeyChain createFinalChain(byte[] transportKey, int firstEpoch) {
    return KeyChain.createRatcheted(transportKey, "driftpost final", firstEpoch);
  }

  /** Returns the ID that a message has unless its packet states another. */
  public static long deriveMessageId(
      Session session, boolean outgoing, long stream, int sequence, long createdSeconds) {
    byte[] position =
        ByteBuffer.allocate(1 + 2 + 4 + 4)
            .put((byte) (outgoing == session.firstInitiator ? 1 : 0))
            .putShort((short) stream)
            .putInt(sequence)
            .putInt((int) createdSeconds)
            .array();
    return Pack.bigEndianToLong(
        Kdf.derive(session.getRootKey(), "driftpost message id", position), 0);
  }
}
