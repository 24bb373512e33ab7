package org.driftpost.core.channel.protocol;

import java.util.Objects;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.HandshakeKeys;
import org.driftpost.core.channel.state.PendingHandshake;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.state.Recovery;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.model.Durations;

/**
 * Chooses the response to each reset. docs/protocol/channels.md has the rules as a table, and
 * journal/recovery-generations.md the model that checks them. The caller saves the channel.
 */
public record ResetHandler(
    ChannelContext context, Handshaker handshaker, Transmitter transmitter, LossCheck losses)
    implements ChannelService {
  private static final int FIRST_REPEAT_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** Returns whether the packet is from the contact's current device. */
  boolean handleReset(Session session, Packet packet) {
    Reset reset = Reset.decode(packet.body);
    if (reset == null
        || (reset.type() != Reset.Type.NOTICE && !Invitation.isValidKey(reset.publicKey()))) {
      return false;
    }
    for (int index = 0; index < session.recoveryKeys.getCount(); index++) {
      byte[] key = session.recoveryKeys.getKey(index, session.getRootKey());
      if (Reset.isAuthentic(packet.body, key)) {
        // Only releases after 0.3.0 set this option.
        session.recovery.setPeerSendsListCopies(packet.mergesContacts);
        if (reset.type() == Reset.Type.REQUEST) {
          listenOnEarlyChain(session, reset, key, Epochs.getEpoch(packet.sealedSeconds));
        }
        return applyReset(session, reset, index, packet.senderZones);
      }
    }
    Recovery recovery = session.recovery;
    Reset previous = recovery.getUnverifiedReset();
    boolean isKnown =
        reset.id().generation() == recovery.peerId.generation()
            && !reset.id().isAfter(recovery.peerId);
    // The contact has not restored anything: this node's own backup lacks the key.
    isKnown |= recovery.isUnconfirmed() && (int) reset.id().generation() == recovery.peerInstance;
    if (!isKnown
        && reset.type() != Reset.Type.NOTICE
        && (previous == null || !previous.id().equals(reset.id()))) {
      recovery.requestDecision(packet.body, packet.senderZones);
      channels().markChanged(session.channel);
    }
    return false;
  }

  /** Accepts the reset that awaits the owner. Its restored sender accepts the root key. */
  public void confirmReset(Session session) {
    Recovery recovery = session.recovery;
    recovery.endDecision();
    session.channel.zones.setPeerZones(recovery.unverifiedZones);
    applyReset(
        session,
        Objects.requireNonNull(recovery.getUnverifiedReset()),
        session.recoveryKeys.acceptRoot(),
        recovery.unverifiedZones);
  }

  private boolean applyReset(Session session, Reset reset, int keyIndex, int senderZones) {
    Recovery recovery = session.recovery;
    if (recovery.isSupersededBy(reset.peerId().generation(), clock().getConfirmedSeconds())) {
      handshaker.stopSession(session, Session.State.SUPERSEDED, outbox());
      return false;
    }
    if (reset.peerId().isAfter(recovery.ownId)) {
      recovery.exceedId(reset.peerId());
      session.channel.sendOrder.startStream(recovery.ownId.generation());
      session.recoveryKeys.fallBackTo(keyIndex);
      handshaker.startRecovery(session);
      return false;
    }
    if (reset.type() == Reset.Type.NOTICE) {
      return false;
    }
    if (reset.id().generation() < recovery.peerId.generation()) {
      Reset notice =
          handshaker.createReset(session, Reset.Type.NOTICE, new byte[Fields.KEY_BYTES], 0);
      byte[] key = session.recoveryKeys.getKey(keyIndex, session.getRootKey());
      transmitter.sendToSender(
          session.channel, session.getRecoverySendChain(), senderZones, notice.encode(key));
    }
    if (recovery.peerId.isAfter(reset.id())) {
      return false;
    }
    acceptReset(session, reset, keyIndex);
    return true;
  }

  private void acceptReset(Session session, Reset reset, int keyIndex) {
    Channel channel = session.channel;
    Recovery recovery = session.recovery;
    if (session.state == Session.State.ANSWERED
        && reset.id().generation() > recovery.peerId.generation()) {
      // If two devices could complete one share, the replaced one would never hear of the other.
      handshaker.startRecovery(session);
    }
    boolean isAnswer =
        reset.type() == Reset.Type.ANSWER
            && reset.peerId().equals(recovery.ownId)
            && session.findHandshake(ReceiveChain.Kind.RECOVERY) != null;
    boolean isRestore = false;
    if (isAnswer || reset.id().isAfter(recovery.peerId)) {
      isRestore = recovery.acceptPeerId(reset.id(), clock().getNowSeconds());
      if (isRestore) {
        outbox().forgetCancellations(channel);
      }
      channel.receiveOrder.markWritten(reset.stream(), reset.lastSequence());
      channels().markChanged(channel);
      session.recoveryKeys.fallBackTo(keyIndex);
      if (handshaker.answerReset(session, reset)) {
        // A device that this reset replaces can open these. They are sealed again.
        outbox().withdrawEnvelopes(channel);
      }
    }
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.RECOVERY);
    if (pending != null && !isAnswer) {
      handshaker.queueHandshake(session, pending);
    } else {
      receipts().requestReply(channel);
    }
    // A direct exchange may end the recovery at once, and the replaced device must hear of it too.
    if (pending != null && isRestore && transmitter.sendHandshake(channel, pending)) {
      pending.schedule(clock().getNowSeconds() + FIRST_REPEAT_SECONDS);
    }
    if (isAnswer) {
      session.confirmAnswer();
      recovery.confirmGeneration(clock().getEstimatedSeconds());
    }
    if (isRestore) {
      losses.sendQueries(channel);
    }
  }

  /** Also an earlier reset's messages are delivered, since their sender's disk may be gone. */
  private void listenOnEarlyChain(Session session, Reset reset, byte[] key, int sealedEpoch) {
    long sessionId = HandshakeKeys.getSessionId(reset.publicKey());
    if (session.findReceiveChain(ReceiveChain.Kind.EARLY, sessionId) == null) {
      session.addReceiveChain(
          ReceiveChain.Kind.EARLY,
          sessionId,
          HandshakeKeys.createPeerResetChain(session, key, reset));
      if (!reset.id().isAfter(session.recovery.peerId)) {
        Objects.requireNonNull(session.findReceiveChain(ReceiveChain.Kind.EARLY, sessionId))
            .endAfter(sealedEpoch);
      }
      channels().markRekeyed(session.channel);
    }
  }
}
