package org.driftpost.core.channel.protocol;

import java.util.Arrays;
import java.util.Objects;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Initiation;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.time.NodeClock;

/**
 * Chooses the response to each Noise message, and passes resets on. An invitation's keys pass to
 * its device once the first handshake has succeeded. The caller saves the chain's channel.
 */
public record HandshakeHandler(
    Handshaker handshaker,
    Invitations invitations,
    Transmitter transmitter,
    Receipts receipts,
    ResetHandler resets,
    HolderKeys holderKeys,
    Identity identity,
    NodeClock clock) {
  /** Bounds the envelopes with which the holders of a used invitation can fill the store. */
  private static final int MAX_REPORTS_PER_EPOCH = 8;

  static int getSenderZones(Packet packet) {
    Packet.Status status = packet.status();
    return status == null ? Zones.UNKNOWN : status.senderZones();
  }

  /** Returns whether the packet is from the channel's peer, and has had its effect. */
  boolean handlePacket(ReceiveChain chain, Packet packet) {
    Channel channel = chain.getChannel();
    Session session = channel.getSession();
    if (Zones.getHome(getSenderZones(packet)) == Zones.NONE
        && channel.getZones().getPeer() == Zones.UNKNOWN) {
      return false;
    }
    PendingInvitation invitation = channel instanceof PendingInvitation pending ? pending : null;
    if (invitation != null && isOutdatedAnswer(invitation, chain, packet)) {
      invitations.finish(invitation, PendingInvitation.State.SUCCEEDED);
      return false;
    }
    if (session.getState() == Session.State.STALE) {
      handshaker.startRecovery(session);
    }
    boolean isApplied =
        switch (chain.kind) {
          case INVITATION -> handleInitiation(chain, packet, false);
          case RECOVERY -> resets.handleReset(session, packet);
          case REPLY -> handleReply(chain, packet);
          case REJECTION -> handleRejection(channel, packet);
          case HOLDER_KEY ->
              invitation != null && holderKeys.handleStatement(invitation, chain, packet);
          case EARLY, FINAL, LIST, PAIR -> false;
        };
    if (invitation != null
        && session.equals(invitation.getSession())
        && (!session.isFirstHandshakePending() || session.isStopped())) {
      passKeys(invitation, packet);
    }
    return isApplied;
  }

  /**
   * An inviter that has used another session since its answer no longer has this one. A use that is
   * dated in the future does not show that, because that clock may have been corrected.
   */
  private boolean isOutdatedAnswer(
      PendingInvitation invitation, ReceiveChain chain, Packet packet) {
    Device device = invitation.findDevice();
    return (chain.kind == ReceiveChain.Kind.REPLY || chain.kind == ReceiveChain.Kind.RECOVERY)
        && device != null
        && device.hasKeys()
        && device.getZones().getPeerSeconds() > packet.sealedSeconds()
        && device.getZones().getPeerSeconds() <= clock.getNowSeconds() + ZoneState.MAX_LEAD_SECONDS;
  }

  private void passKeys(PendingInvitation invitation, Packet packet) {
    Device device = Objects.requireNonNull(invitation.findDevice());
    Session session = invitation.getSession();
    if (session.isStopped() && device.hasKeys()) {
      invitations.finish(invitation, PendingInvitation.State.TIMED_OUT);
      return;
    }
    boolean isInviter = invitation.getState() == PendingInvitation.State.OPEN;
    boolean mayHaveCrossed =
        device.mayHaveOtherSession() || device.hasAcceptedInvitation() || !handshaker.isSettled();
    boolean isAmbiguous =
        !isInviter
            && device.hasKeys()
            && (device.getZones().getPeerSeconds() > packet.sealedSeconds()
                || (device.getZones().getPeerSeconds() == packet.sealedSeconds()
                    && invitation.hasOverlappedHandshake()));
    invitations.passKeys(invitation);
    if (isInviter && mayHaveCrossed && session.getState() == Session.State.ANSWERED) {
      // The device may have given this handshake up for one that crossed it.
      handshaker.queueProbe(session);
    } else if (isAmbiguous) {
      // The times do not order the two sessions. A reset shows whether the device has this one.
      handshaker.startRecovery(session);
    }
  }

  /** Handles message 1. If it {@code wasAnswered} before, that reply may yet complete it. */
  boolean handleInitiation(ReceiveChain chain, Packet packet, boolean wasAnswered) {
    Session session = chain.getChannel().getSession();
    long sessionId = HandshakeKeys.getSessionId(packet.body());
    PendingHandshake reply = session.findHandshake(ReceiveChain.Kind.REPLY);
    if (reply != null && reply.sessionId == sessionId) {
      handshaker.queueHandshake(session, reply);
      return true;
    }
    byte[] secret = session.getInvitationSecret();
    if (secret == null) {
      reportReuse(session, packet);
      return false;
    }
    NoiseHandshake noise = handshaker.createResponder(session, secret);
    byte[] payload = noise.readMessage(packet.body());
    if (payload == null || payload.length < Initiation.ENCODED_BYTES) {
      return false;
    }
    byte[] key = noise.getRemoteStaticKey();
    if (chain.getChannel() instanceof PendingInvitation invitation) {
      if (Arrays.equals(key, identity.getPublicKey())) {
        return false;
      }
      invitations.recordUse(
          invitation, key, Zones.getHome(getSenderZones(packet)), packet.sealedSeconds());
    } else if (!Arrays.equals(key, session.getPeerStaticKey())) {
      return false;
    }
    session.spendInvitation(key, sessionId, secret);
    chain.endAfter(Epochs.getEpoch(clock.getNowSeconds()) + Invitations.REJECTION_EPOCHS);
    identity.requestErasure();
    handshaker.answerInitiation(session, noise, payload, packet, wasAnswered);
    return true;
  }

  private void reportReuse(Session session, Packet packet) {
    Session.UsedInvitation used = session.getUsedInvitation();
    long sessionId = HandshakeKeys.getSessionId(packet.body());
    int epoch = Epochs.getEpoch(clock.getNowSeconds());
    if (used != null
        && used.sessionId() != sessionId
        && used.rejectionChain().getEpochCount(epoch) < MAX_REPORTS_PER_EPOCH) {
      transmitter.sendToSender(
          session.getChannel(),
          used.rejectionChain(),
          getSenderZones(packet),
          Pack.longToBigEndian(sessionId));
    }
  }

  private boolean handleRejection(Channel channel, Packet packet) {
    PendingHandshake pending = channel.getSession().findHandshake(ReceiveChain.Kind.INVITATION);
    if (pending != null && Arrays.equals(packet.body(), Pack.longToBigEndian(pending.sessionId))) {
      rejectInvitation(channel);
    }
    // Another holder of the invitation may be the addressee, and needs its copy.
    return false;
  }

  /** Ends the first handshake: someone else has used its invitation, or its card does not count. */
  public void rejectInvitation(Channel channel) {
    if (channel instanceof PendingInvitation invitation) {
      invitations.finish(invitation, PendingInvitation.State.REJECTED);
    }
  }

  private boolean handleReply(ReceiveChain chain, Packet packet) {
    Session session = chain.getChannel().getSession();
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.INVITATION);
    if (pending != null && pending.sessionId != chain.sessionId) {
      pending = null;
    }
    if (pending != null && handshaker.lacksRequiredTag(session, pending, packet)) {
      rejectInvitation(chain.getChannel());
      return false;
    }
    // Without a pending handshake it is a repeat: the peer awaits a packet on the final chain.
    boolean isApplied =
        pending != null
            ? handshaker.completeHandshake(session, pending, packet)
            : (session.getState() == Session.State.ESTABLISHED && session.sendsOn(chain.sessionId));
    if (isApplied) {
      receipts.requestReply(chain.getChannel());
    }
    return isApplied;
  }
}
