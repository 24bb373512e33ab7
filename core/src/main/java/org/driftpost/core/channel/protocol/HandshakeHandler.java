package org.driftpost.core.channel.protocol;

import java.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.StaticKeys;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.NoiseHandshake;

/** Chooses the response to each Noise message, and passes resets on. */
public record HandshakeHandler(
    ChannelContext context, Handshaker handshaker, Transmitter transmitter, ResetHandler resets)
    implements ChannelService, PacketHandler {
  /** How long an inviter tells further holders of a used invitation so. */
  private static final int REUSE_REPORT_EPOCHS = 30;

  /** Bounds the envelopes with which the holders of a used invitation can fill the store. */
  private static final int MAX_REPORTS_PER_EPOCH = 8;

  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    if (Zones.getHome(packet.senderZones) == Zones.NONE
        && chain.channel.zones.peer == Zones.UNKNOWN) {
      return Outcome.REFUSED;
    }
    if (session.state == Session.State.STALE) {
      handshaker.startRecovery(session);
    }
    boolean applied =
        switch (chain.kind) {
          case INVITATION -> handleInitiation(chain, packet);
          case RECOVERY -> resets.handleReset(session, packet);
          case REPLY -> handleReply(chain, packet);
          case REJECTION -> handleRejection(session, packet);
          case EARLY, FINAL, LIST, PAIR, HOLDER_KEY -> false;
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
    byte[] secret = session.invitationSecret;
    if (secret == null) {
      reportReuse(session, packet);
      return false;
    }
    NoiseHandshake noise =
        HandshakeKeys.createResponder(
            session,
            random().nextBytes(Fields.KEY_BYTES),
            HandshakeKeys.selectInvitationPresharedKey(secret, packet.body));
    byte[] payload = noise.readMessage(packet.body);
    byte[] expectedKey = StaticKeys.getPeerKey(session);
    if (payload == null
        || payload.length < Initiation.ENCODED_BYTES
        || (expectedKey != null && !Arrays.equals(expectedKey, noise.getRemoteStaticKey()))) {
      return false;
    }
    Initiation initiation = Initiation.decode(payload);
    session.addReceiveChain(ReceiveChain.Kind.EARLY, sessionId, initiation.createEarlyChain());
    channels().markRekeyed(session.channel);
    // Release 0.1.0 let two nodes accept each other's invitations for one channel.
    // An introduced responder's own handshake always goes on, since the initiator yields to it.
    PendingHandshake crossed = session.findHandshake(ReceiveChain.Kind.INVITATION);
    if (crossed != null
        && (session.channel.introducerId != 0
            || StaticKeys.isLower(identity().getPublicKey(), noise.getRemoteStaticKey()))) {
      handshaker.queueHandshake(session, crossed);
      return true;
    }
    session.spendInvitation(noise.getRemoteStaticKey(), sessionId, secret);
    chain.endAfter(Epochs.getEpoch(clock().getNowSeconds()) + REUSE_REPORT_EPOCHS);
    identity().requestErasure();
    HandshakeKeys.setRootKey(session, initiation.earlySecret(), false);
    session.recovery.handleFirstHandshake(clock().getNowSeconds());
    if (session.recovery.isUnconfirmed()) {
      // Before the restore, this node may have answered the message with another ephemeral key.
      session.handshakes.clear();
      handshaker.startRecovery(session);
    } else {
      handshaker.answerInitiation(session, sessionId, noise, initiation);
    }
    return true;
  }

  private void reportReuse(Session session, Packet packet) {
    Session.UsedInvitation used = session.usedInvitation;
    long sessionId = HandshakeKeys.getSessionId(packet.body);
    int epoch = Epochs.getEpoch(clock().getNowSeconds());
    if (used != null
        && used.sessionId() != sessionId
        && used.rejectionChain().getEpochCount(epoch) < MAX_REPORTS_PER_EPOCH) {
      transmitter.sendToSender(
          session.channel,
          used.rejectionChain(),
          packet.senderZones,
          Pack.longToBigEndian(sessionId));
    }
  }

  private boolean handleRejection(Session session, Packet packet) {
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.INVITATION);
    if (pending != null && Arrays.equals(packet.body, Pack.longToBigEndian(pending.sessionId))) {
      rejectInvitation(session);
    }
    // Another holder of the invitation may be the addressee, and needs its copy.
    return false;
  }

  /** Ends the first handshake, because someone else has used its invitation. */
  public void rejectInvitation(Session session) {
    if (session.state == Session.State.INITIATED) {
      handshaker.stopSession(session, Session.State.REJECTED, outbox());
      session.receiveChains.clear();
      // A cancelled message stays in the list until the next scan.
      session.channel.pendingMessages.removeIf(entry -> entry.hasAnyFlag(OutboxEntry.FINISHED));
      session.channel.pendingMessages.forEach(entry -> outbox().finish(entry, OutboxEntry.REFUSED));
    }
  }

  private boolean handleReply(ReceiveChain chain, Packet packet) {
    Session session = chain.channel.session;
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.INVITATION);
    // Without a pending handshake it is a repeat: the contact awaits a packet on the final chain.
    boolean applied =
        (pending != null && pending.sessionId == chain.sessionId)
            ? completeHandshake(session, pending, packet)
            : (session.state == Session.State.ESTABLISHED && session.sendsOn(chain.sessionId));
    if (applied) {
      receipts().requestReply(chain.channel);
    }
    return applied;
  }

  private boolean completeHandshake(Session session, PendingHandshake handshake, Packet packet) {
    byte[] secrets = handshake.initiatorSecrets;
    NoiseHandshake noise = HandshakeKeys.createInitiator(session, secrets);
    byte[] initiation = Arrays.copyOfRange(secrets, 2 * Fields.KEY_BYTES, secrets.length);
    noise.writeMessage(initiation);
    if (noise.readMessage(packet.body) == null) {
      return false;
    }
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
    session.forgetInvitation();
    identity().requestErasure();
    return true;
  }
}
