package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.RestoreState;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.StaticKeys;
import org.driftpost.core.channel.state.UsedInvitation;
import org.driftpost.core.channel.wire.DeviceStatus;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the response to each Noise message; docs/protocol/channels.md has the rules as a table.
 */
public final class HandshakeHandler implements PacketHandler {
  /** How long an inviter tells further holders of a used invitation so. */
  private static final int REUSE_REPORT_EPOCHS = 30;

  private static final int FIRST_REPEAT_SECONDS = 6 * Epochs.HOUR_SECONDS;

  /** An authentic message 1, with the Noise state that has read it. */
  private record Opened(long sessionId, NoiseHandshake noise, Initiation initiation) {}

  private final NodeClock clock;
  private final RandomSource random;
  private final Identity identity;
  private final Channels channels;
  private final Outbox outbox;
  private final Handshaker handshaker;
  private final Transmitter transmitter;
  private final Receipts receipts;

  public HandshakeHandler(
      NodeClock clock,
      RandomSource random,
      Identity identity,
      Channels channels,
      Outbox outbox,
      Handshaker handshaker,
      Transmitter transmitter,
      Receipts receipts) {
    this.clock = clock;
    this.random = random;
    this.identity = identity;
    this.channels = channels;
    this.outbox = outbox;
    this.handshaker = handshaker;
    this.transmitter = transmitter;
    this.receipts = receipts;
  }

  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    if (Zones.getHome(packet.senderZones) == Zones.NONE
        && chain.channel.zones.peer == Zones.UNKNOWN) {
      return Outcome.REFUSED;
    }
    if (session.getState() == Session.State.STALE) {
      handshaker.startRecovery(session);
    }
    boolean applied =
        switch (chain.kind) {
          case INVITATION, RECOVERY -> handleInitiation(chain, packet);
          case REPLY -> handleReply(chain, packet);
          case REJECTION -> handleRejection(session, packet);
          case EARLY, FINAL, LIST, PAIR -> false;
        };
    return applied ? Outcome.APPLIED : Outcome.REFUSED;
  }

  private boolean handleInitiation(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    long sessionId = HandshakeKeys.getSessionId(packet.body);
    PendingHandshake reply = session.findHandshake(ReceiveChain.Kind.REPLY);
    if (reply != null && reply.sessionId == sessionId) {
      handshaker.queueHandshake(session, reply);
      return true;
    }
    if (isObsolete(session, sessionId)) {
      return false;
    }
    return chain.kind == ReceiveChain.Kind.RECOVERY
        ? handleRecovery(session, packet)
        : handleFirstInitiation(chain, packet);
  }

  /**
   * Returns whether the contact has stopped waiting for an answer. This node's answer is no proof:
   * it may have been lost, and then abandoned for a recovery.
   */
  private static boolean isObsolete(Session session, long sessionId) {
    ReceiveChain early = session.findReceiveChain(ReceiveChain.Kind.EARLY, sessionId);
    return early != null
        ? early.hasEnded()
        : session.findReceiveChain(ReceiveChain.Kind.FINAL, sessionId) != null;
  }

  private boolean handleFirstInitiation(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    byte[] secret = session.invitationSecret;
    if (secret == null) {
      reportReuse(session, packet);
      return false;
    }
    Opened opened =
        openInitiation(
            session, packet, HandshakeKeys.selectInvitationPresharedKey(secret, packet.body));
    if (opened == null) {
      return false;
    }
    listenOnEarlyChain(session, opened);
    // Release 0.1.0 let two nodes accept each other's invitations for one channel.
    PendingHandshake crossed = session.findHandshake(ReceiveChain.Kind.INVITATION);
    if (crossed != null && StaticKeys.hasLowerKey(session, opened.noise().getRemoteStaticKey())) {
      handshaker.queueHandshake(session, crossed);
      return true;
    }
    session.peerStaticKey = opened.noise().getRemoteStaticKey();
    session.invitationSecret = null;
    session.usedInvitation =
        new UsedInvitation(
            opened.sessionId(), new SendChain(Invitation.createRejectionChain(secret)));
    chain.endAfter(Epochs.getEpoch(clock.getNowSeconds()) + REUSE_REPORT_EPOCHS);
    identity.requestErasure();
    HandshakeKeys.setRootKey(session, opened.initiation().earlySecret(), false);
    if (session.invitationRestored) {
      // Before the restore, this node may have answered the message with another ephemeral key.
      session.handshakes.clear();
      handshaker.startRecovery(session);
    } else {
      handshaker.answerInitiation(session, opened.sessionId(), opened.noise(), opened.initiation());
    }
    return true;
  }

  private void reportReuse(Session session, Packet packet) {
    UsedInvitation used = session.usedInvitation;
    long sessionId = HandshakeKeys.getSessionId(packet.body);
    int zone = Zones.getHome(packet.senderZones);
    if (used != null && used.sessionId() != sessionId && zone != Zones.NONE) {
      transmitter.sendRejection(session.channel, used.rejectionChain(), zone, sessionId);
    }
  }

  private boolean handleRejection(Session session, Packet packet) {
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.INVITATION);
    if (pending != null
        && session.getState() == Session.State.INITIATED
        && Arrays.equals(packet.body, Pack.longToBigEndian(pending.sessionId))) {
      stop(session, Session.State.REJECTED);
      session.receiveChains.clear();
      session.channel.pendingMessages.forEach(entry -> outbox.finish(entry, OutboxEntry.REFUSED));
    }
    // Another holder of the invitation may be the addressee, and needs its copy.
    return false;
  }

  private boolean handleRecovery(Session session, Packet packet) {
    for (int index = 0; index < session.recoveryKeys.getCount(); index++) {
      Opened opened =
          openInitiation(
              session, packet, session.recoveryKeys.getPresharedKey(index, session.getRootKey()));
      if (opened != null) {
        return respondToRecovery(session, opened, index, Epochs.getEpoch(packet.sealedSeconds));
      }
    }
    RestoreState restores = session.restores;
    long sessionId = HandshakeKeys.getSessionId(packet.body);
    if (restores.unconfirmedSessionId != sessionId) {
      restores.unconfirmedSessionId = sessionId;
      restores.unconfirmedZones = packet.senderZones;
      restores.awaitsConfirmation = true;
      channels.markChanged(session.channel);
    }
    return false;
  }

  /**
   * Answers only a message 1 that names this node's pending one, which proves that its sender ran
   * after that one began. Any other may predate a restore of either side.
   */
  private boolean respondToRecovery(Session session, Opened opened, int keyIndex, int sealedEpoch) {
    Initiation initiation = opened.initiation();
    RestoreState restores = session.restores;
    int instance = initiation.status().instance();
    if (restores.isRetired(instance)) {
      return false;
    }
    if (restores.mustYieldTo(initiation.addressedInstance(), clock.getConfirmedSeconds())) {
      stop(session, Session.State.SUPERSEDED);
      return false;
    }
    listenOnEarlyChain(session, opened);
    boolean usesOlderKey = session.recoveryKeys.fallBackTo(keyIndex);
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.RECOVERY);
    if (pending != null && pending.sessionId == initiation.supersededSessionId()) {
      ReceiveChain replyChain =
          session.findReceiveChain(ReceiveChain.Kind.REPLY, pending.sessionId);
      if (replyChain != null) {
        session.endChainsBefore(replyChain, sealedEpoch);
      }
      restores.handleProofOfLife(instance, pending.newestPeerInstance);
      identity.requestErasure();
      handshaker.answerInitiation(session, opened.sessionId(), opened.noise(), initiation);
    } else if (pending == null
        || usesOlderKey
        || (StaticKeys.hasLowerKey(session, opened.noise().getRemoteStaticKey())
            && Initiation.decode(HandshakeKeys.getPayload(pending)).supersededSessionId()
                != opened.sessionId())) {
      handshaker.startRecovery(session, opened.sessionId(), instance);
      sendResponseNow(session);
    } else {
      handshaker.queueHandshake(session, pending);
    }
    return true;
  }

  /**
   * A direct exchange may end the handshake at once, and the earlier device must hear of it too.
   */
  private void sendResponseNow(Session session) {
    PendingHandshake response =
        Objects.requireNonNull(session.findHandshake(ReceiveChain.Kind.RECOVERY));
    if (transmitter.sendHandshake(session.channel, response)) {
      response.dueSeconds = clock.getNowSeconds() + FIRST_REPEAT_SECONDS;
    }
  }

  private boolean handleReply(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    // Without a pending handshake it is a repeat: the contact awaits a packet on the final chain.
    boolean applied =
        session.getState() == Session.State.ESTABLISHED && session.sendsOn(chain.sessionId);
    for (PendingHandshake handshake : session.handshakes) {
      if (handshake.kind != ReceiveChain.Kind.REPLY && handshake.sessionId == chain.sessionId) {
        applied = completeHandshake(chain, handshake, packet);
        break;
      }
    }
    if (applied) {
      receipts.requestReply(chain.channel);
    }
    return applied;
  }

  private boolean completeHandshake(
      ReceiveChain replyChain, PendingHandshake handshake, Packet packet) {
    Session session = replyChain.channel.session;
    NoiseHandshake noise = HandshakeKeys.createInitiator(session, handshake.initiatorSecrets);
    byte[] initiation = HandshakeKeys.getPayload(handshake);
    noise.writeMessage(initiation);
    byte[] payload = noise.readMessage(packet.body);
    if (payload == null) {
      return false;
    }
    DeviceStatus status = DeviceStatus.decode(ByteBuffer.wrap(payload));
    applyStatus(session, status);
    session.restores.handleProofOfLife(status.instance(), handshake.newestPeerInstance);
    session.handshakes.remove(handshake);
    session.receiveChains.removeIf(chain -> chain.kind == ReceiveChain.Kind.REJECTION);
    PendingHandshake recovery = session.findHandshake(ReceiveChain.Kind.RECOVERY);
    if (recovery != null) {
      // These keys may have been used before the restore. The contact now has the root key.
      handshaker.queueHandshake(session, recovery);
    } else {
      session.handshakes.clear();
      handshaker.enterFinalState(
          session,
          Session.State.ESTABLISHED,
          handshake.sessionId,
          noise.splitKeys(),
          Initiation.decode(initiation).firstEpoch());
    }
    if (handshake.kind == ReceiveChain.Kind.RECOVERY) {
      session.endChainsBefore(replyChain, Epochs.getEpoch(packet.sealedSeconds));
    }
    session.invitationSecret = null;
    identity.requestErasure();
    return true;
  }

  /** Returns null unless the contact's static key wrote the message with {@code presharedKey}. */
  private @Nullable Opened openInitiation(Session session, Packet packet, byte[] presharedKey) {
    NoiseHandshake noise =
        HandshakeKeys.createResponder(session, random.nextBytes(Fields.KEY_BYTES), presharedKey);
    byte[] payload = noise.readMessage(packet.body);
    if (payload == null || payload.length < Initiation.VERSION_1_BYTES) {
      return null;
    }
    byte[] expectedKey = StaticKeys.getPeerKey(session);
    return expectedKey == null || Arrays.equals(expectedKey, noise.getRemoteStaticKey())
        ? new Opened(HandshakeKeys.getSessionId(packet.body), noise, Initiation.decode(payload))
        : null;
  }

  private void listenOnEarlyChain(Session session, Opened opened) {
    applyStatus(session, opened.initiation().status());
    session.addReceiveChain(
        ReceiveChain.Kind.EARLY, opened.sessionId(), opened.initiation().createEarlyChain());
    channels.markRekeyed(session.channel);
  }

  private void applyStatus(Session session, DeviceStatus status) {
    if (status.instance() != session.restores.peerInstance) {
      // The earlier device can open these, and they are sealed again for the new one.
      outbox.withdrawEnvelopes(session.channel);
      channels.requestResendScan(session.channel);
    }
    session.restores.addPeerStatus(status, clock.getNowSeconds());
    session.channel.receiveOrder.markWritten(status.stream(), status.lastSequence());
  }

  private void stop(Session session, Session.State state) {
    session.enter(state);
    outbox.withdrawEnvelopes(session.channel);
    channels.markRekeyed(session.channel);
  }
}
