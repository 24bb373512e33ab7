package org.driftpost.core.channel.protocol;

import java.util.Objects;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.SendOrder;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.crypto.X25519;

/**
 * The steps that key a session: its first Noise IKpsk1 handshake, and its resets. {@link
 * HandshakeHandler} and {@link ResetHandler} choose among them. The caller reserves space and saves
 * the channel.
 */
public record Handshaker(ChannelContext context) implements ChannelService {

  /** Returns the first epoch of new chains. It leaves a day for a contact's slow clock. */
  public int getFirstEpoch() {
    return Epochs.getEpoch(clock().getConfirmedSeconds()) - 1;
  }

  /** Listens for the holder of {@code invitation}. */
  public void awaitInitiation(Session session, Invitation invitation) {
    session.awaitInitiation(identity().privateKey, invitation);
    channels().markRekeyed(session.channel);
  }

  /** Starts the first handshake, with an invitation whose key is valid. */
  public void acceptInvitation(Session session, Invitation invitation) {
    session.acceptInvitation(identity().privateKey, invitation);
    Initiation initiation = new Initiation(random().nextBytes(Fields.KEY_BYTES), getFirstEpoch());
    byte[] secrets =
        org.bouncycastle.util.Arrays.concatenate(
            random().nextBytes(Fields.KEY_BYTES),
            HandshakeKeys.deriveInvitationPresharedKey(invitation.secret()),
            initiation.encode());
    byte[] message =
        HandshakeKeys.createInitiator(session, secrets).writeMessage(initiation.encode());
    long sessionId = HandshakeKeys.getSessionId(message);
    SendChain chain = new SendChain(invitation.createKeyChain());
    queueHandshake(
        session,
        new PendingHandshake(ReceiveChain.Kind.INVITATION, sessionId, chain, message, secrets));
    enterEarlyState(session, sessionId, initiation.createEarlyChain());
    session.addReceiveChain(ReceiveChain.Kind.REPLY, sessionId, initiation.createReplyChain());
    session.recovery.markOriginal();
    session.recovery.handleFirstHandshake(clock().getNowSeconds());
    HandshakeKeys.setRootKey(session, initiation.earlySecret(), true);
  }

  /** Keys a channel from a secret that both sides agreed on in {@code epoch}. */
  public void importSecret(Session session, byte[] secret, boolean initiator, int epoch) {
    long sessionId = HandshakeKeys.getSessionId(Kdf.derive(secret, "driftpost import session"));
    HandshakeKeys.setRootKey(session, secret, initiator);
    byte[][] keys = HandshakeKeys.splitSecret(session, secret);
    enterFinalState(session, Session.State.ESTABLISHED, sessionId, keys, epoch);
  }

  /** Follows a restore, which may have rolled every counter back. */
  public void startGeneration(Session session) {
    SendOrder order = session.channel.sendOrder;
    long stored = Math.max(order.stream, session.recovery.ownId.generation());
    long generation = Generations.drawNext(stored, clock().getNowSeconds(), random());
    session.recovery.startGeneration(generation);
    session.recoveryKeys.acceptRoot();
    order.startStream(generation);
  }

  /** Abandons the send chain, and repeats a reset with a new share until the contact answers. */
  public void startRecovery(Session session) {
    byte[] privateKey = random().nextBytes(Fields.KEY_BYTES);
    session.markKeysFresh();
    session.recovery.startReset(clock().getNowSeconds());
    // The contact lacks the root key until the first handshake has reached it.
    session.handshakes.removeIf(handshake -> handshake.kind != ReceiveChain.Kind.INVITATION);
    Reset reset = queueReset(session, Reset.Type.REQUEST, privateKey, getFirstEpoch());
    KeyChain keys = HandshakeKeys.createOwnResetChain(session, privateKey, reset.firstEpoch());
    enterEarlyState(session, HandshakeKeys.getSessionId(reset.publicKey()), keys);
  }

  /**
   * Combines the share of {@code peer} with the pending one, or else a new one. Returns false if
   * the session already has these keys.
   */
  boolean answerReset(Session session, Reset peer) {
    if (session.findHandshake(ReceiveChain.Kind.RECOVERY) == null) {
      startRecovery(session);
    }
    PendingHandshake pending =
        Objects.requireNonNull(session.findHandshake(ReceiveChain.Kind.RECOVERY));
    byte[] secret =
        HandshakeKeys.deriveResetSecret(session, pending.initiatorSecrets, peer.publicKey());
    long sessionId = HandshakeKeys.getSessionId(Kdf.derive(secret, "driftpost import session"));
    if (session.sendsOn(sessionId)) {
      return false;
    }
    int ownEpoch = Objects.requireNonNull(Reset.decode(pending.message)).firstEpoch();
    session.handshakes.clear();
    session.receiveChains.removeIf(chain -> chain.kind == ReceiveChain.Kind.REJECTION);
    queueReset(session, Reset.Type.ANSWER, pending.initiatorSecrets, ownEpoch);
    byte[][] keys = HandshakeKeys.splitSecret(session, secret);
    int firstEpoch = Math.min(ownEpoch, peer.firstEpoch());
    enterFinalState(session, Session.State.ANSWERED, sessionId, keys, firstEpoch);
    identity().requestErasure();
    return true;
  }

  Reset createReset(Session session, Reset.Type type, byte[] publicKey, int firstEpoch) {
    SendOrder order = session.channel.sendOrder;
    return new Reset(
        type,
        session.recovery.ownId,
        session.recovery.peerId,
        publicKey,
        firstEpoch,
        order.stream,
        order.getWireSequence(order.stream, order.lastSequence));
  }

  private Reset queueReset(Session session, Reset.Type type, byte[] privateKey, int firstEpoch) {
    Reset reset = createReset(session, type, X25519.generatePublicKey(privateKey), firstEpoch);
    byte[] body = reset.encode(session.recoveryKeys.getCurrentKey(session.getRootKey()));
    queueHandshake(
        session,
        new PendingHandshake(
            ReceiveChain.Kind.RECOVERY, 0, session.getRecoverySendChain(), body, privateKey));
    return reset;
  }

  /** Abandons this node's handshakes, and queues message 2. */
  void answerInitiation(
      Session session, long sessionId, NoiseHandshake noise, Initiation initiation) {
    session.handshakes.clear();
    byte[] message = noise.writeMessage(new byte[0]);
    enterFinalState(
        session, Session.State.ANSWERED, sessionId, noise.splitKeys(), initiation.firstEpoch());
    SendChain replyChain = new SendChain(initiation.createReplyChain());
    queueHandshake(
        session,
        new PendingHandshake(ReceiveChain.Kind.REPLY, sessionId, replyChain, message, new byte[0]));
  }

  /** {@code keys} holds the sending transport key, then the receiving one. */
  void enterFinalState(
      Session session, Session.State state, long sessionId, byte[][] keys, int firstEpoch) {
    session.enter(state, sessionId, HandshakeKeys.createFinalChain(keys[0], firstEpoch));
    session.addReceiveChain(
        ReceiveChain.Kind.FINAL, sessionId, HandshakeKeys.createFinalChain(keys[1], firstEpoch));

    // An early update ends the time in which a recovery accepts older keys.
    session.scheduleKeyUpdate(
        session.recoveryKeys.hasUpdated()
            ? 0
            : clock().getNowSeconds() + KeyUpdater.PERIOD_SECONDS);
    channels().markRekeyed(session.channel);
    channels().requestResendScan(session.channel);
  }

  /** Makes {@code handshake} pending and due now. */
  public void queueHandshake(Session session, PendingHandshake handshake) {
    if (!session.handshakes.contains(handshake)) {
      session.handshakes.add(handshake);
    }
    handshake.schedule(clock().getNowSeconds());
    channels().markActive(session.channel, handshake.dueSeconds);
  }

  private void enterEarlyState(Session session, long sessionId, KeyChain keys) {
    session.enter(Session.State.INITIATED, sessionId, keys);
    session.channel.markUnanswered(clock().getNowSeconds());
    channels().markRekeyed(session.channel);
  }

  /** Ends the session until the owner acts. */
  void stopSession(Session session, Session.State state, Outbox outbox) {
    session.enter(state);
    outbox.withdrawEnvelopes(session.channel);
    channels().markRekeyed(session.channel);
  }
}
