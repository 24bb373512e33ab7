package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.SendOrder;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.DeviceStatus;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;

/**
 * The steps of a channel's Noise IKpsk1 handshakes, from an invitation or from a recovery key.
 * {@link HandshakeHandler} chooses among them. The caller reserves space and saves the channel.
 */
public final class Handshaker {
  private final NodeClock clock;
  private final RandomSource random;
  private final Identity identity;
  private final Channels channels;

  public Handshaker(NodeClock clock, RandomSource random, Identity identity, Channels channels) {
    this.clock = clock;
    this.random = random;
    this.identity = identity;
    this.channels = channels;
  }

  /** Returns the first epoch of new chains. It leaves a day for a contact's slow clock. */
  public int getFirstEpoch() {
    return Epochs.getEpoch(clock.getConfirmedSeconds()) - 1;
  }

  /** Listens for the holder of {@code invitation}. */
  public void awaitInitiation(Session session, Invitation invitation) {
    session.enter(Session.State.INVITED);
    session.staticPrivateKey = identity.getPrivateKey();
    session.invitationSecret = invitation.secret();
    session.invitationEpoch = invitation.firstEpoch();
    session.addReceiveChain(ReceiveChain.Kind.INVITATION, 0, invitation.createKeyChain());
    channels.markRekeyed(session.channel);
  }

  /** Starts the first handshake, with an invitation that {@link Invitation#hasValidKey}. */
  public void acceptInvitation(Session session, Invitation invitation) {
    session.staticPrivateKey = identity.getPrivateKey();
    session.peerStaticKey = invitation.staticKey();
    session.acceptedInvitationHash = Fields.hash64(invitation.secret());
    session.channel.zones.peer = Zones.pack(invitation.zone(), -1);
    session.addReceiveChain(
        ReceiveChain.Kind.REJECTION, 0, Invitation.createRejectionChain(invitation.secret()));
    Initiation initiation = createInitiation(session, 0, Initiation.UNKNOWN_INSTANCE);
    initiate(
        session,
        ReceiveChain.Kind.INVITATION,
        HandshakeKeys.deriveInvitationPresharedKey(invitation.secret()),
        new SendChain(invitation.createKeyChain()),
        initiation);
    HandshakeKeys.setRootKey(session, initiation.earlySecret(), true);
  }

  /** Keys a channel from a secret that both sides agreed on in {@code epoch}. */
  public void importSecret(Session session, byte[] secret, boolean initiator, int epoch) {
    long sessionId = HandshakeKeys.getSessionId(Kdf.derive(secret, "driftpost import session"));
    byte[] forward = Kdf.derive(secret, "driftpost import initiator");
    byte[] backward = Kdf.derive(secret, "driftpost import responder");
    HandshakeKeys.setRootKey(session, secret, initiator);
    byte[][] keys = initiator ? new byte[][] {forward, backward} : new byte[][] {backward, forward};
    enterFinalState(session, Session.State.ESTABLISHED, sessionId, keys, epoch);
  }

  /** Makes this node a new instance of its end, whose counters may have been rolled back. */
  public void startInstance(Session session) {
    session.restores.startInstance(random);
    session.recoveryKeys.acceptRoot();
    if (session.recoverySendChain != null) {
      // No handshake replaces this chain, so its envelopes wait for the next epoch's addresses.
      session.recoverySendChain.exhaustCountedSpaces();
    }
    session.channel.sendOrder.startStream(Generations.drawNext(0, clock.getNowSeconds(), random));
  }

  /** Abandons the send chain, whose addresses may have been used, and starts a new handshake. */
  public void startRecovery(Session session) {
    startRecovery(session, 0, Initiation.UNKNOWN_INSTANCE);
  }

  /** The same, in response to the handshake {@code supersededSessionId} of the contact. */
  public void startRecovery(Session session, long supersededSessionId, int addressedInstance) {
    byte[] rootKey = session.getRootKey();
    session.handshakes.removeIf(handshake -> handshake.kind != ReceiveChain.Kind.INVITATION);
    if (session.recoverySendChain == null) {
      session.recoverySendChain =
          new SendChain(HandshakeKeys.createRecoveryChain(rootKey, session.firstInitiator));
    }
    initiate(
        session,
        ReceiveChain.Kind.RECOVERY,
        session.recoveryKeys.getCurrentPresharedKey(rootKey),
        session.recoverySendChain,
        createInitiation(session, supersededSessionId, addressedInstance));
  }

  /** Abandons this node's handshakes, and queues message 2. */
  void answerInitiation(
      Session session, long sessionId, NoiseHandshake noise, Initiation initiation) {
    session.handshakes.clear();
    byte[] message = noise.writeMessage(getStatus(session).encode());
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
    session.restores.handleHandshakeCompletion(clock.getConfirmedSeconds());
    // An early update ends the time in which a recovery accepts older keys.
    session.keyUpdateDueSeconds =
        session.recoveryKeys.hasUpdated() ? 0 : clock.getNowSeconds() + KeyUpdater.PERIOD_SECONDS;
    channels.markRekeyed(session.channel);
    channels.requestResendScan(session.channel);
  }

  /** Makes {@code handshake} pending and due now. */
  public void queueHandshake(Session session, PendingHandshake handshake) {
    if (!session.handshakes.contains(handshake)) {
      session.handshakes.add(handshake);
    }
    handshake.dueSeconds = clock.getNowSeconds();
    channels.markActive(session.channel, handshake.dueSeconds);
  }

  /** Queues message 1, and switches to the early chain. */
  private void initiate(
      Session session,
      ReceiveChain.Kind kind,
      byte[] presharedKey,
      SendChain chain,
      Initiation initiation) {
    byte[] secrets =
        org.bouncycastle.util.Arrays.concatenate(
            random.nextBytes(Fields.KEY_BYTES), presharedKey, initiation.encode());
    byte[] message =
        HandshakeKeys.createInitiator(session, secrets).writeMessage(initiation.encode());
    long sessionId = HandshakeKeys.getSessionId(message);
    PendingHandshake handshake = new PendingHandshake(kind, sessionId, chain, message, secrets);
    handshake.newestPeerInstance = session.restores.getNewestPeerInstance();
    queueHandshake(session, handshake);
    session.enter(Session.State.INITIATED, sessionId, initiation.createEarlyChain());
    session.addReceiveChain(ReceiveChain.Kind.REPLY, sessionId, initiation.createReplyChain());
    session.channel.markUnanswered(clock.getConfirmedSeconds());
    channels.markRekeyed(session.channel);
  }

  private Initiation createInitiation(
      Session session, long supersededSessionId, int addressedInstance) {
    return new Initiation(
        random.nextBytes(Fields.KEY_BYTES),
        getFirstEpoch(),
        supersededSessionId,
        getStatus(session),
        addressedInstance);
  }

  private DeviceStatus getStatus(Session session) {
    SendOrder order = session.channel.sendOrder;
    return new DeviceStatus(
        session.restores.ownInstance,
        identity.getRestoreSeconds(),
        order.stream,
        order.getWireSequence(order.stream, order.lastSequence));
  }
}
