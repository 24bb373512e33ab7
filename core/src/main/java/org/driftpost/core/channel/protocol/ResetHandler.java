package org.driftpost.core.channel.protocol;

import java.util.Objects;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.Recovery;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Reset;
import org.driftpost.core.model.Durations;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the response to each reset. docs/protocol/channels.md has the rules as a table, and
 * journal/recovery-generations.md the model that checks them. The caller saves the channel.
 */
public record ResetHandler(
    Handshaker handshaker,
    Transmitter transmitter,
    Receipts receipts,
    Channels channels,
    NodeClock clock) {
  private static final int FIRST_REPEAT_SECONDS = 6 * Durations.HOUR_SECONDS;

  /** Returns whether the packet is from the contact's current device. */
  boolean handleReset(Session session, Packet packet) {
    Reset reset = Reset.decode(packet.body());
    if (reset == null
        || (reset.type() != Reset.Type.NOTICE && !Invitation.isValidKey(reset.publicKey()))) {
      return false;
    }
    int keyIndex = findKeyIndex(session, packet.body());
    if (keyIndex >= 0) {
      if (reset.type() == Reset.Type.REQUEST) {
        byte[] key = session.recoveryKeys.getKey(keyIndex, session.getRootKey());
        listenOnEarlyChain(session, reset, key, Epochs.getEpoch(packet.sealedSeconds()));
      }
      return applyReset(
          session,
          reset,
          keyIndex,
          HandshakeHandler.getSenderZones(packet),
          packet.sealedSeconds());
    }
    Recovery recovery = session.recovery;
    Reset previous = recovery.getUnverifiedReset();
    boolean isKnown =
        reset.id().generation() == recovery.getPeerId().generation()
            && !reset.id().isAfter(recovery.getPeerId());
    // The contact has not restored anything: this node's own backup lacks the key.
    isKnown |= recovery.isUnconfirmed() && reset.id().generation() == recovery.getPeerGeneration();
    if (!isKnown
        && reset.type() != Reset.Type.NOTICE
        && (previous == null || !previous.id().equals(reset.id()))) {
      recovery.requestDecision(packet.body(), HandshakeHandler.getSenderZones(packet));
      channels.markStatus(session.getChannel());
    }
    return false;
  }

  /** Returns the index of the recovery key that authenticates {@code resetBody}, or -1. */
  private static int findKeyIndex(Session session, byte[] resetBody) {
    for (int index = 0; index < session.recoveryKeys.getCount(); index++) {
      if (Reset.isAuthentic(resetBody, session.recoveryKeys.getKey(index, session.getRootKey()))) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the notice that answers an authentic share of a lower generation, or else null. */
  public byte @Nullable [] createNotice(Session session, byte[] resetBody) {
    Reset reset = Reset.decode(resetBody);
    int keyIndex = reset == null ? -1 : findKeyIndex(session, resetBody);
    return reset == null || keyIndex < 0 ? null : createNotice(session, reset, keyIndex);
  }

  private byte @Nullable [] createNotice(Session session, Reset reset, int keyIndex) {
    if (reset.type() == Reset.Type.NOTICE
        || reset.id().generation() >= session.recovery.getPeerId().generation()) {
      return null;
    }
    return handshaker
        .createReset(session, Reset.Type.NOTICE, new byte[Fields.KEY_BYTES], 0)
        .encode(session.recoveryKeys.getKey(keyIndex, session.getRootKey()));
  }

  /** Accepts the reset that awaits the owner. Its restored sender accepts the root key. */
  void confirmReset(Session session) {
    Recovery recovery = session.recovery;
    recovery.endDecision();
    session.getChannel().getZones().setPeerZones(recovery.getUnverifiedZones());
    applyReset(
        session,
        Objects.requireNonNull(recovery.getUnverifiedReset()),
        session.recoveryKeys.acceptRoot(),
        recovery.getUnverifiedZones(),
        clock.getNowSeconds());
  }

  private boolean applyReset(
      Session session, Reset reset, int keyIndex, int senderZones, long sealedSeconds) {
    Recovery recovery = session.recovery;
    if (recovery.isSupersededBy(reset.peerId().generation(), clock.getConfirmedSeconds())) {
      handshaker.stopSession(session);
      return false;
    }
    if (reset.peerId().isAfter(recovery.getOwnId())) {
      recovery.exceedId(reset.peerId());

      session.recoveryKeys.fallBackTo(keyIndex);
      handshaker.startRecovery(session);
      return false;
    }
    if (reset.type() == Reset.Type.NOTICE) {
      return false;
    }
    byte[] notice = createNotice(session, reset, keyIndex);
    if (notice != null) {
      transmitter.sendToSender(
          session.getChannel(), session.getRecoverySendChain(), senderZones, notice);
    }
    if (recovery.getPeerId().isAfter(reset.id())) {
      return false;
    }
    acceptReset(session, reset, keyIndex, sealedSeconds);
    return true;
  }

  private void acceptReset(Session session, Reset reset, int keyIndex, long sealedSeconds) {
    Channel channel = session.getChannel();
    Recovery recovery = session.recovery;
    if (session.getState() == Session.State.ANSWERED
        && reset.id().generation() > recovery.getPeerId().generation()) {
      // If two devices could complete one share, the replaced one would never hear of the other.
      handshaker.startRecovery(session);
    }
    boolean isAnswer =
        reset.type() == Reset.Type.ANSWER
            && reset.peerId().equals(recovery.getOwnId())
            && session.findHandshake(ReceiveChain.Kind.RECOVERY) != null;
    boolean isRestore = false;
    if (isAnswer || reset.id().isAfter(recovery.getPeerId())) {
      isRestore = reset.id().generation() != recovery.getPeerGeneration();
      recovery.acceptPeerId(reset.id());
      session.recoveryKeys.fallBackTo(keyIndex);
      handshaker.answerReset(session, reset, sealedSeconds);
    }
    if (isRestore && channel instanceof Device device) {
      receipts.repeatResentAcknowledgments(device);
    }
    PendingHandshake pending = session.findHandshake(ReceiveChain.Kind.RECOVERY);
    if (pending != null && !isAnswer) {
      handshaker.queueHandshake(session, pending);
    } else {
      receipts.requestReply(channel);
    }
    // A direct exchange may end the recovery at once, and the replaced device must hear of it too.
    if (pending != null && isRestore && transmitter.sendHandshake(channel, pending)) {
      pending.schedule(clock.getNowSeconds() + FIRST_REPEAT_SECONDS);
    }
    if (isAnswer) {
      handshaker.confirmAnswer(session);
    }
  }

  /** Also an earlier reset's messages are delivered, since their sender's disk may be gone. */
  private void listenOnEarlyChain(Session session, Reset reset, byte[] key, int sealedEpoch) {
    long sessionId = HandshakeKeys.getSessionId(reset.publicKey());
    if (session.findReceiveChain(ReceiveChain.Kind.EARLY, sessionId) == null) {
      ReceiveChain chain =
          session.addReceiveChain(
              ReceiveChain.Kind.EARLY,
              sessionId,
              HandshakeKeys.createPeerResetChain(session, key, reset));
      chain.setSender(reset.sender().incarnation(), reset.sender().stream());
      Recovery recovery = session.recovery;
      // A reset that names this generation stops every earlier incarnation.
      if ((recovery.isUnconfirmed() || !handshaker.isSettled())
          && reset.peerId().generation() != recovery.getOwnId().generation()) {
        chain.markFromBackup();
      }
      if (!reset.id().isAfter(recovery.getPeerId())) {
        chain.endAfter(sealedEpoch);
      }
      channels.markRekeyed(session.getChannel());
    }
  }
}
