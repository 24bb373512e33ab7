package org.driftpost.core.channel.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.channel.wire.SenderState;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.crypto.X25519;

/** Derives the keys, identifiers and Noise states of a channel's handshakes. */
public final class HandshakeKeys {
  private static final byte[] PROLOGUE = "driftpost channel 1".getBytes(UTF_8);

  private HandshakeKeys() {}

  public static void setRootKey(Session session, byte[] secret, boolean initiator) {
    byte[] rootKey = deriveRootKey(secret);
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

  /** Returns the chain on which this node sends until its reset is answered. */
  public static KeyChain createOwnResetChain(Session session, byte[] privateKey, int firstEpoch) {
    byte[] recoveryKey = session.recoveryKeys.getCurrentKey(session.getRootKey());
    return createResetChain(recoveryKey, agreeWithPeer(session, privateKey), firstEpoch);
  }

  /** Returns the early chain of the contact's {@code reset}. */
  public static KeyChain createPeerResetChain(Session session, byte[] recoveryKey, Reset reset) {
    byte[] agreed = X25519.agree(StaticKeys.getPrivateKey(session), reset.publicKey());
    return createResetChain(recoveryKey, agreed, reset.firstEpoch());
  }

  /** Returns a triple Diffie-Hellman secret, which both static keys authenticate. */
  public static byte[] deriveResetSecret(Session session, byte[] privateKey, byte[] peerShare) {
    byte[] own = agreeWithPeer(session, privateKey);
    byte[] peer = X25519.agree(StaticKeys.getPrivateKey(session), peerShare);
    return Kdf.derive(
        session.getRootKey(),
        "driftpost reset secret",
        X25519.agree(privateKey, peerShare),
        session.firstInitiator ? own : peer,
        session.firstInitiator ? peer : own);
  }

  /** Returns the sending transport key of {@code secret}, then the receiving one. */
  public static byte[][] splitSecret(Session session, byte[] secret) {
    byte[] forward = Kdf.derive(secret, "driftpost import initiator");
    byte[] backward = Kdf.derive(secret, "driftpost import responder");
    return session.firstInitiator
        ? new byte[][] {forward, backward}
        : new byte[][] {backward, forward};
  }

  private static byte[] agreeWithPeer(Session session, byte[] privateKey) {
    return X25519.agree(privateKey, Objects.requireNonNull(StaticKeys.getPeerKey(session)));
  }

  private static KeyChain createResetChain(byte[] recoveryKey, byte[] agreed, int firstEpoch) {
    return new Initiation(Kdf.derive(recoveryKey, "driftpost reset early", agreed), firstEpoch)
        .createEarlyChain();
  }

  static byte[] deriveRootKey(byte[] secret) {
    return Kdf.derive(secret, "driftpost recovery");
  }

  /** Returns what identifies one end of an imported channel. The two ends differ in one bit. */
  public static byte[] deriveImportedDeviceKey(byte[] rootKey, boolean isInitiator) {
    byte[] key = Kdf.derive(rootKey, "driftpost imported device");
    key[0] = (byte) ((key[0] & ~1) | (isInitiator ? 1 : 0));
    return key;
  }

  /** Returns the default stream of one end of a session whose handshake has stated none. */
  public static long deriveStream(byte[] rootKey, boolean isInitiator) {
    byte[] digest = Kdf.derive(rootKey, "driftpost stream");
    return Fields.getStream(
        ByteBuffer.wrap(digest, isInitiator ? 0 : Fields.STREAM_BYTES, Fields.STREAM_BYTES));
  }

  /** Returns the state at {@code offset} of a handshake's payload, or else the derived default. */
  static SenderState readPeerState(Session session, byte[] payload, int offset) {
    return payload.length - offset >= SenderState.ENCODED_BYTES
        ? SenderState.decode(ByteBuffer.wrap(payload, offset, SenderState.ENCODED_BYTES))
        : new SenderState(
            0, true, 0, deriveStream(session.getRootKey(), !session.firstInitiator), 0);
  }

  /** Returns what tells the peer which root key this node has. */
  public static byte[] createProbe(Session session) {
    return Arrays.copyOf(Kdf.derive(session.getRootKey(), "driftpost pair probe"), Long.BYTES);
  }
}
