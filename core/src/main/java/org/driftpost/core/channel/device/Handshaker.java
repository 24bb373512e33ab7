package org.driftpost.core.channel.device;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.channel.wire.SenderState;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The steps that key a session: its first Noise IKpsk1 handshake, and its resets. The protocol's
 * handlers choose among them. The caller reserves space and saves the channel.
 */
public record Handshaker(
    Channels channels,
    Identity identity,
    NodeClock clock,
    RandomSource random,
    ZoneResolver zones) {
  /** After this time, no message that preceded a restore can be sent again. */
  private static final int SETTLING_SECONDS =
      Messenger.DEFAULT_RETENTION_DAYS * Epochs.EPOCH_SECONDS;

  /** Returns whether nothing that an earlier incarnation has read can still be sent again. */
  public boolean isSettled() {
    return identity.getIncarnation() == 0
        || identity.getRestoreSeconds() + SETTLING_SECONDS < clock.getConfirmedSeconds();
  }

  private SenderState describeSelf(Session session) {
    SendStream stream = getDevice(session).getSendStream();
    return new SenderState(
        identity.getIncarnation(),
        isSettled(),
        getDevice(session).sessionSerial,
        stream.getId(),
        stream.getLastSequence());
  }

  private static Device getDevice(Session session) {
    return Objects.requireNonNull(session.channel.findDevice(), "the peer is not known yet");
  }

  private void acceptSender(
      Session session, SenderState sender, boolean isSoleReader, long sealedSeconds) {
    getDevice(session).acceptSender(sender, isSoleReader, sealedSeconds, clock.getNowSeconds());
    channels.markStatus(session.channel);
  }

  /**
   * Returns what stands for an invitation in a pair handshake that this node or {@code device}
   * starts.
   */
  public Invitation createPairInvitation(Device device, int zone, boolean isOwn) {
    byte[] agreed = X25519.agree(identity.getPrivateKey(), device.getKey());
    byte[] secret =
        Kdf.derive(agreed, "driftpost pair", isOwn ? identity.getPublicKey() : device.getKey());
    return new Invitation(device.getKey(), secret, zone, Invitation.PERMANENT, 0);
  }

  /** Tells the device which root key this node has, until the pending handshake ends. */
  public void queueProbe(Session session) {
    Device device = getDevice(session);
    SendChain chain = new SendChain(createPairInvitation(device, 0, true).createKeyChain());
    byte[] probe = HandshakeKeys.createProbe(session);
    queueHandshake(
        session, new PendingHandshake(ReceiveChain.Kind.PAIR, 0, chain, probe, new byte[0]));
    ReceiveChain pairChain = device.getSession().findReceiveChain(ReceiveChain.Kind.PAIR, 0);
    if (pairChain != null) {
      // A probe makes the device's pair handshake likely.
      pairChain.leaveRanking();
      channels.markRekeyed(device);
    }
  }

  /** Drops the device's keys for a new first handshake. */
  public void restartSession(Device device) {
    device.forgetSession();
    device.getZones().startWithZones(zones.getOwnZones());
    if (device.hasErasedKeys) {
      // Its earlier handshakes and zone updates belong to the session that this node has erased.
      device.getZones().ignorePacketsBefore(clock.getNowSeconds());
      device.getZones().markPeerOutdated();
      device.hasErasedKeys = false;
    }
    channels.markRekeyed(device);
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

  /** Starts the first handshake, with an invitation whose key is valid. */
  public void acceptInvitation(Session session, Invitation invitation) {
    session.acceptInvitation(identity.getPrivateKey(), invitation);
    Initiation initiation = new Initiation(random.nextBytes(Fields.KEY_BYTES), getFirstEpoch());
    byte[] payload =
        Fields.encode(output -> describeSelf(session).encode(output.put(initiation.encode())));
    byte[] secrets =
        org.bouncycastle.util.Arrays.concatenate(
            random.nextBytes(Fields.KEY_BYTES),
            HandshakeKeys.deriveInvitationPresharedKey(invitation.secret()),
            payload);
    byte[] message = HandshakeKeys.createInitiator(session, secrets).writeMessage(payload);
    long sessionId = HandshakeKeys.getSessionId(message);
    SendChain chain = new SendChain(invitation.createKeyChain());
    queueHandshake(
        session,
        new PendingHandshake(ReceiveChain.Kind.INVITATION, sessionId, chain, message, secrets));
    enterEarlyState(session, sessionId, initiation.createEarlyChain());
    session.addReceiveChain(ReceiveChain.Kind.REPLY, sessionId, initiation.createReplyChain());

    HandshakeKeys.setRootKey(session, initiation.earlySecret(), true);
  }

  /** Keys a device from a secret that both sides agreed on in {@code epoch}. */
  void importSecret(Device device, byte[] secret, boolean initiator, int epoch) {
    Session session = device.getSession();
    long sessionId = HandshakeKeys.getSessionId(Kdf.derive(secret, "driftpost import session"));
    HandshakeKeys.setRootKey(session, secret, initiator);
    SenderState peer = HandshakeKeys.readPeerState(session, new byte[0], 0);
    byte[][] keys = HandshakeKeys.splitSecret(session, secret);
    enterFinalState(session, Session.State.ESTABLISHED, sessionId, keys, epoch, peer);
    acceptSender(session, peer, true, 0);
  }

  /** Follows a restore, which may have rolled every counter back. */
  public void handleRestore(Channel channel) {

    if (channel instanceof Device device) {
      device.getSendStream().restart(random, clock.getNowSeconds());
    } else if (channel instanceof PendingInvitation invitation) {
      invitation.getSendStream().restart(random, clock.getNowSeconds());
      invitation.isFromBackup |= invitation.state == PendingInvitation.State.OPEN;
    }
    Session session = channel.getSession();
    if (session.invitationSecret != null) {
      session.addReceiveChain(
          ReceiveChain.Kind.HOLDER_KEY,
          0,
          Invitation.createHolderKeyChain(session.invitationSecret));
      channels.markRekeyed(channel);
    }
    session.receiveChains.forEach(ReceiveChain::markFromBackup);
    if (!session.receiveChains.isEmpty()) {
      startGeneration(session);
    }
  }

  /** Makes this end's next reset displace those of every other incarnation. */
  public void startGeneration(Session session) {
    long stored = session.recovery.ownId.generation();
    session.recovery.startGeneration(Generations.drawNext(stored, clock.getNowSeconds(), random));
    session.recoveryKeys.acceptRoot();
  }

  /** Abandons the send chain, and repeats a reset with a new share until the contact answers. */
  public void startRecovery(Session session) {
    byte[] privateKey = random.nextBytes(Fields.KEY_BYTES);
    session.loaded = false;
    session.recovery.startReset(clock.getNowSeconds());
    // The contact lacks the root key until the first handshake has reached it.
    session.handshakes.removeIf(handshake -> handshake.kind != ReceiveChain.Kind.INVITATION);
    Reset reset = queueReset(session, Reset.Type.REQUEST, privateKey, getFirstEpoch());
    KeyChain keys = HandshakeKeys.createOwnResetChain(session, privateKey, reset.firstEpoch());
    enterEarlyState(session, HandshakeKeys.getSessionId(reset.publicKey()), keys);
  }

  /** Combines the share of {@code peer} with the pending one, or else a new one. */
  public void answerReset(Session session, Reset peer, long sealedSeconds) {
    acceptSender(session, peer.sender(), false, sealedSeconds);
    if (session.findHandshake(ReceiveChain.Kind.RECOVERY) == null) {
      startRecovery(session);
    }
    PendingHandshake pending =
        Objects.requireNonNull(session.findHandshake(ReceiveChain.Kind.RECOVERY));
    byte[] secret =
        HandshakeKeys.deriveResetSecret(session, pending.initiatorSecrets, peer.publicKey());
    long sessionId = HandshakeKeys.getSessionId(Kdf.derive(secret, "driftpost import session"));
    if (session.sendsOn(sessionId)) {
      return;
    }
    int ownEpoch = Objects.requireNonNull(Reset.decode(pending.message)).firstEpoch();
    session.handshakes.clear();
    session.receiveChains.removeIf(chain -> chain.kind == ReceiveChain.Kind.REJECTION);
    queueReset(session, Reset.Type.ANSWER, pending.initiatorSecrets, ownEpoch);
    byte[][] keys = HandshakeKeys.splitSecret(session, secret);
    int firstEpoch = Math.min(ownEpoch, peer.firstEpoch());
    enterFinalState(session, Session.State.ANSWERED, sessionId, keys, firstEpoch, peer.sender());
    identity.requestErasure();
  }

  public Reset createReset(Session session, Reset.Type type, byte[] publicKey, int firstEpoch) {

    return new Reset(
        type,
        session.recovery.ownId,
        session.recovery.peerId,
        publicKey,
        firstEpoch,
        describeSelf(session));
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

  public NoiseHandshake createResponder(Session session, byte[] invitationSecret) {
    return HandshakeKeys.createResponder(
        session,
        random.nextBytes(Fields.KEY_BYTES),
        HandshakeKeys.deriveInvitationPresharedKey(invitationSecret));
  }

  /**
   * Queues message 2 for the message 1 in {@code packet}, which {@code noise} has read. A reset
   * takes its place if this or an earlier incarnation may have answered it with another key.
   */
  public void answerInitiation(
      Session session, NoiseHandshake noise, byte[] payload, Packet packet, boolean wasAnswered) {
    long sessionId = HandshakeKeys.getSessionId(packet.body());
    Initiation initiation = Initiation.decode(payload);
    HandshakeKeys.setRootKey(session, initiation.earlySecret(), false);
    SenderState peer = HandshakeKeys.readPeerState(session, payload, Initiation.ENCODED_BYTES);
    ReceiveChain early = addEarlyChain(session, packet, initiation, peer);
    if (session.recovery.isUnconfirmed()) {
      early.markFromBackup();
    }
    if (wasAnswered || early.isFromBackup()) {
      startRecovery(session);
      return;
    }
    byte[] message = noise.writeMessage(Fields.encode(output -> encodeReply(session, output)));
    enterFinalState(
        session,
        Session.State.ANSWERED,
        sessionId,
        noise.splitKeys(),
        initiation.firstEpoch(),
        peer);
    SendChain replyChain = new SendChain(initiation.createReplyChain());
    queueHandshake(
        session,
        new PendingHandshake(ReceiveChain.Kind.REPLY, sessionId, replyChain, message, new byte[0]));
  }

  private void encodeReply(Session session, ByteBuffer output) {
    describeSelf(session).encode(output);
    int workerTag = channels.findWorkerTag(session.channel);
    if (workerTag != 0) {
      output.putInt(workerTag);
    }
  }

  /** The payload of an authentic message 1. */
  private record PairInitiation(Initiation initiation, SenderState sender) {}

  private @Nullable PairInitiation readPairInitiation(Device device, Packet packet) {
    Session session = new Session(device);
    session.staticPrivateKey = identity.getPrivateKey();
    NoiseHandshake noise =
        createResponder(session, createPairInvitation(device, 0, false).secret());
    byte[] payload = noise.readMessage(packet.body());
    int offset = Initiation.ENCODED_BYTES;
    return payload == null
            || payload.length < offset + SenderState.ENCODED_BYTES
            || !Arrays.equals(noise.getRemoteStaticKey(), device.getKey())
        ? null
        : new PairInitiation(
            Initiation.decode(payload),
            SenderState.decode(ByteBuffer.wrap(payload, offset, SenderState.ENCODED_BYTES)));
  }

  /**
   * Returns whether the device counts this pair handshake after every session that it has shown.
   */
  public boolean isLaterSession(Device device, Packet packet) {
    PairInitiation read = readPairInitiation(device, packet);
    return read != null && device.isLaterSession(read.sender());
  }

  /** Reads what the device has sent under a pair handshake that gives way to this node's. */
  public void listenToCrossedHandshake(Device device, Packet packet) {
    Session session = device.getSession();
    PairInitiation read = readPairInitiation(device, packet);
    if (read == null) {
      return;
    }
    ReceiveChain early = addEarlyChain(session, packet, read.initiation(), read.sender());
    if (!isSettled()) {
      early.markFromBackup();
    }
    // The first packet on this node's handshake must end it.
    session.receiveChains.remove(early);
    session.receiveChains.add(0, early);
    channels.markRekeyed(device);
  }

  private ReceiveChain addEarlyChain(
      Session session, Packet packet, Initiation initiation, SenderState peer) {
    acceptSender(session, peer, peer.isSettled(), packet.sealedSeconds());
    long sessionId = HandshakeKeys.getSessionId(packet.body());
    ReceiveChain early =
        session.addReceiveChain(ReceiveChain.Kind.EARLY, sessionId, initiation.createEarlyChain());
    early.setSender(peer.incarnation(), peer.stream());
    return early;
  }

  /** Returns whether it is an authentic message 2 without a {@link Device.CardChange}'s tag. */
  public boolean lacksRequiredTag(Session session, PendingHandshake handshake, Packet packet) {
    Device.CardChange change = getDevice(session).getCardChange();
    if (change == null) {
      return false;
    }
    byte[] payload = replayInitiation(session, handshake).readMessage(packet.body());
    int offset = SenderState.ENCODED_BYTES;
    return payload != null
        && (payload.length < offset + Integer.BYTES
            || ByteBuffer.wrap(payload).getInt(offset) != change.requiredTag());
  }

  /** Returns the initiator's Noise state after message 1. */
  private static NoiseHandshake replayInitiation(Session session, PendingHandshake handshake) {
    NoiseHandshake noise = HandshakeKeys.createInitiator(session, handshake.initiatorSecrets);
    noise.writeMessage(getInitiationPayload(handshake));
    return noise;
  }

  private static byte[] getInitiationPayload(PendingHandshake handshake) {
    byte[] secrets = handshake.initiatorSecrets;
    return Arrays.copyOfRange(secrets, 2 * Fields.KEY_BYTES, secrets.length);
  }

  /** Returns false if {@code packet} holds no authentic message 2 of {@code handshake}. */
  public boolean completeHandshake(Session session, PendingHandshake handshake, Packet packet) {
    NoiseHandshake noise = replayInitiation(session, handshake);
    byte[] payload = noise.readMessage(packet.body());
    if (payload == null) {
      return false;
    }
    SenderState peer = HandshakeKeys.readPeerState(session, payload, 0);
    // Only the one reader of this handshake sends message 2, but another may have preceded it.
    boolean isOnlyHandshake =
        session.channel instanceof PendingInvitation && !getDevice(session).mayHaveOtherSession();
    acceptSender(session, peer, peer.isSettled() || isOnlyHandshake, packet.sealedSeconds());
    session.handshakes.remove(handshake);
    session.removeReceiveChains(ReceiveChain.Kind.REJECTION);
    PendingHandshake recovery = session.findHandshake(ReceiveChain.Kind.RECOVERY);
    if (recovery != null) {
      // These keys may have been used before the restore. The peer now has the root key.
      queueHandshake(session, recovery);
    } else {
      session.handshakes.clear();
      int firstEpoch = Initiation.decode(getInitiationPayload(handshake)).firstEpoch();
      enterFinalState(
          session,
          Session.State.ESTABLISHED,
          handshake.sessionId,
          noise.splitKeys(),
          firstEpoch,
          peer);
    }
    identity.requestErasure();
    return true;
  }

  /** Ends the state {@code ANSWERED}: the peer has proved that it has the final keys. */
  public void confirmAnswer(Session session) {
    session.confirmAnswer();
    session.recovery.confirmGeneration(clock.getEstimatedSeconds());
    channels.markStatus(session.channel);
  }

  /** {@code keys} holds the sending transport key, then the receiving one. */
  private void enterFinalState(
      Session session,
      Session.State state,
      long sessionId,
      byte[][] keys,
      int firstEpoch,
      SenderState peer) {
    session.enter(state, sessionId, HandshakeKeys.createFinalChain(keys[0], firstEpoch));
    session
        .addReceiveChain(
            ReceiveChain.Kind.FINAL, sessionId, HandshakeKeys.createFinalChain(keys[1], firstEpoch))
        .setSender(peer.incarnation(), peer.stream());

    // An early update ends the time in which a recovery accepts older keys.
    session.keyUpdateDueSeconds =
        session.recoveryKeys.hasUpdated() ? 0 : clock.getNowSeconds() + KeyUpdate.PERIOD_SECONDS;
    channels.markRekeyed(session.channel);
  }

  /** Makes {@code handshake} pending and due now. */
  public void queueHandshake(Session session, PendingHandshake handshake) {
    if (!session.handshakes.contains(handshake)) {
      session.handshakes.add(handshake);
    }
    handshake.schedule(clock.getNowSeconds());
    channels.markActive(session.channel, handshake.dueSeconds);
  }

  private void enterEarlyState(Session session, long sessionId, KeyChain keys) {
    session.enter(Session.State.INITIATED, sessionId, keys);
    session.channel.markUnanswered(clock.getNowSeconds());
    channels.markRekeyed(session.channel);
  }

  /** Ends the session until the owner acts, because another incarnation has it. */
  public void stopSession(Session session) {
    session.enter(Session.State.SUPERSEDED);
    channels.markRekeyed(session.channel);
  }
}
