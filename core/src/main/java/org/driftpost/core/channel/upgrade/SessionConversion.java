package org.driftpost.core.channel.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.upgrade.OldSession.State;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.jspecify.annotations.Nullable;

/** Writes an {@link OldSession} in the layout of version 1 of a device's or invitation's record. */
final class SessionConversion {
  private static final int HAS_KEY_UPDATE = 1;
  private static final int HAS_USED_INVITATION = 2;
  private static final int FIRST_INITIATOR = 4;
  private static final int HAS_RECOVERY_SEND_CHAIN = 8;
  private static final int HOLDER_KEY_CHAIN_COUNT_SHIFT = 5;

  /** The length of message 1 from release 0.3.0. Earlier payloads have further fields. */
  private static final int MESSAGE_BYTES = 130;

  /** Its length in release 0.1.0, whose pre-shared key is the invitation's secret. */
  private static final int FIRST_MESSAGE_BYTES = 138;

  private final OldSession session;
  private final OldChains chains;
  private final State state;

  /** Message 1 as it was stored, and as it is sent from now on. */
  private final OldChains.@Nullable Handshake storedInitiation;

  private final OldChains.@Nullable Handshake initiation;

  /** A pending reset has an earlier format, so the session starts a new one, as if forced to. */
  SessionConversion(OldSession session, boolean forcesReset) {
    this.session = session;
    chains = session.chains();
    boolean resets =
        chains.findHandshake(OldChains.RECOVERY) != null || (forcesReset && wasConnected());
    state = resets ? State.STALE : session.state();
    storedInitiation = chains.findHandshake(OldChains.INVITATION);
    initiation =
        storedInitiation != null && storedInitiation.message().length != MESSAGE_BYTES
            ? rewriteInitiation(storedInitiation)
            : storedInitiation;
  }

  private boolean wasConnected() {
    return session.state() == State.ESTABLISHED || session.state() == State.ANSWERED;
  }

  /** Keeps the early secret, and so the root key and the early chains. */
  private OldChains.Handshake rewriteInitiation(OldChains.Handshake stored) {
    ByteBuffer secrets = ByteBuffer.wrap(stored.secrets());
    byte[] ephemeralKey =
        Kdf.derive(Fields.getBytes(secrets, Fields.KEY_BYTES), "driftpost upgraded ephemeral");
    byte[] storedKey = Fields.getBytes(secrets, Fields.KEY_BYTES);
    byte[] presharedKey =
        stored.message().length == FIRST_MESSAGE_BYTES
            ? HandshakeKeys.deriveInvitationPresharedKey(storedKey)
            : storedKey;
    byte[] payload = Fields.getBytes(secrets, Fields.KEY_BYTES + Short.BYTES);
    byte[] message =
        new NoiseHandshake(
                NoiseHandshake.Pattern.IK_PSK1,
                true,
                "driftpost channel 1".getBytes(UTF_8),
                ephemeralKey,
                session.secrets().staticPrivateKey(),
                session.secrets().peerStaticKey(),
                presharedKey)
            .writeMessage(payload);
    return new OldChains.Handshake(
        stored.kind(),
        HandshakeKeys.getSessionId(message),
        stored.chain(),
        message,
        org.bouncycastle.util.Arrays.concatenate(ephemeralKey, presharedKey, payload));
  }

  private long convertSessionId(long sessionId) {
    return storedInitiation != null
            && initiation != null
            && sessionId == storedInitiation.sessionId()
        ? initiation.sessionId()
        : sessionId;
  }

  void encode(ByteBuffer output) {
    OldSession.Secrets secrets = session.secrets();
    boolean hasKeyUpdate = state == State.ESTABLISHED && session.keyUpdate().length > 0;
    // The holder of the invitation may have replaced message 1, which must not be rejected.
    byte[] usedInvitation = session.state() == State.STALE ? new byte[0] : session.usedInvitation();
    int flags =
        (hasKeyUpdate ? HAS_KEY_UPDATE : 0)
            | (usedInvitation.length > 0 ? HAS_USED_INVITATION : 0)
            | (secrets.isFirstInitiator() ? FIRST_INITIATOR : 0)
            | (chains.recoverySendChain() != null ? HAS_RECOVERY_SEND_CHAIN : 0)
            | (session.holderKeyChains().size() << HOLDER_KEY_CHAIN_COUNT_SHIFT);
    Fields.putVarints(
        output, state.ordinal(), flags, session.updateCount(), session.invitationEpoch());
    Fields.putVarints(output, session.keyUpdateDueSeconds(), secrets.acceptedInvitationHash());
    Arrays.asList(
            secrets.staticPrivateKey(),
            secrets.peerStaticKey(),
            secrets.invitationSecret(),
            secrets.rootKey())
        .forEach(key -> Fields.putOptional(output, key));
    if (chains.sendChain() != null && state != State.STALE) {
      chains.sendChain().encode(output.putLong(convertSessionId(chains.sessionId() & ~1L)));
    }
    encodeReceiveChains(output);
    encodeHandshakes(output);
    if (chains.recoverySendChain() != null) {
      chains.recoverySendChain().encode(output);
    }
    encodeRecovery(output.put(session.recoveryKeys()));
    output.put(hasKeyUpdate ? session.keyUpdate() : new byte[0]).put(usedInvitation);
    session.holderKeyChains().forEach(chain -> chain.encode(output));
  }

  private void encodeReceiveChains(ByteBuffer output) {
    byte[] rootKey = session.secrets().rootKey();
    boolean isPeerInitiator = !session.secrets().isFirstInitiator();
    long stream = rootKey == null ? 0 : HandshakeKeys.deriveStream(rootKey, isPeerInitiator);
    output.put((byte) chains.receiveChains().size());
    for (OldChains.ReceiveChain chain : chains.receiveChains()) {
      output.put((byte) chain.kind()).putLong(convertSessionId(chain.sessionId()));
      Fields.putVarint(output, chain.updateCount());
      chain.keys().encode(output);
      // Until the contact confirms this node's restore, a lost disk may have had these keys.
      int isFromBackup = session.recovery().isUnconfirmed() ? 1 : 0;
      Fields.putVarints(output, chain.lastEpoch(), 0, stream, isFromBackup);
      output.put(chain.windows());
    }
  }

  /** Each is due at once, because no node opens its earlier envelopes. */
  private void encodeHandshakes(ByteBuffer output) {
    List<OldChains.Handshake> handshakes = new ArrayList<>();
    OldChains.Handshake reply = chains.findHandshake(OldChains.REPLY);
    if (initiation != null) {
      handshakes.add(initiation);
    }
    if (reply != null && state == State.ANSWERED) {
      handshakes.add(reply);
    }
    output.put((byte) handshakes.size());
    for (OldChains.Handshake handshake : handshakes) {
      handshake.chain().encode(output.put((byte) handshake.kind()).putLong(handshake.sessionId()));
      Fields.putVariable(output, handshake.message());
      Fields.putVariable(output, handshake.secrets());
      output.putInt(0).put((byte) 0);
    }
  }

  private void encodeRecovery(ByteBuffer output) {
    OldRecovery recovery = session.recovery();
    recovery.ownId().encode(output);
    recovery.peerId().encode(output);
    Fields.putVarints(
        output,
        recovery.staleUntilSeconds(),
        recovery.exceededBitsPlusOne(),
        recovery.peerId().generation());
    // No reset awaits the owner's decision.
    output.putInt(0).put((byte) 0).put((byte) 0);
  }
}
