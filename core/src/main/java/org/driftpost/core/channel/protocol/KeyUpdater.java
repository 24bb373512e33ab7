package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.KeyUpdate;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.KeyShare;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a session's chains and recovery key by ones from a fresh Diffie-Hellman exchange, so
 * that a stolen copy of the store becomes useless. Each side repeats its share in ordinary packets,
 * listens on the next chain once it has both shares, and sends on it once the contact has both. The
 * caller saves the channel.
 */
public record KeyUpdater(
    Handshaker handshaker,
    Channels channels,
    Identity identity,
    NodeClock clock,
    RandomSource random) {

  /** A share costs 37 bytes, so a burst of messages carries it once. */
  private static final int REPEAT_SECONDS = 12 * Durations.HOUR_SECONDS;

  /** Returns whether the next packet should carry a share, even at the cost of a larger class. */
  boolean isShareDue(Session session) {
    KeyUpdate update = session.getKeyUpdate();
    return session.getState() == Session.State.ESTABLISHED
        && clock.getNowSeconds()
            >= (update == null ? session.getKeyUpdateDueSeconds() : update.getRepeatDueSeconds());
  }

  /** Returns the share for a packet with space for it, or null. Starts an update that is due. */
  @Nullable KeyShare takeShare(Session session) {
    if (session.getKeyUpdate() == null && !isShareDue(session)) {
      return null;
    }
    KeyUpdate update = startUpdate(session);
    update.scheduleRepeat(clock.getNowSeconds() + REPEAT_SECONDS);
    return update.getShare();
  }

  /** Handles an authentic packet on a final chain. */
  void handlePacket(ReceiveChain chain, Packet packet) {
    Session session = chain.getChannel().getSession();
    if (session.getState() != Session.State.ESTABLISHED || chain.sessionId != session.getId()) {
      return;
    }
    if (chain.updateCount == session.getUpdateCount() + 1) {
      finishUpdate(session);
    }
    if (packet.keyShare() != null && chain.updateCount == session.getUpdateCount()) {
      try {
        applyShare(chain, packet.keyShare(), Epochs.getEpoch(packet.sealedSeconds()));
      } catch (MalformedDataException lowOrderKey) {
        handshaker.startRecovery(session);
      }
    }
  }

  private void applyShare(ReceiveChain chain, KeyShare peerShare, int peerEpoch) {
    Session session = chain.getChannel().getSession();
    KeyUpdate update = startUpdate(session);
    boolean peerHasShare = peerShare.peerKeyCheck() != 0;
    if ((peerHasShare && peerShare.peerKeyCheck() != update.getShare().computeCheck())
        || (update.getPrivateKey() == null
            && update.getShare().peerKeyCheck() != peerShare.computeCheck())) {
      // One side has drawn two shares for this update, so its disk was rolled back or cloned.
      handshaker.startRecovery(session);
      return;
    }
    if (update.getPrivateKey() != null) {
      byte[] sharedSecret = X25519.agree(update.getPrivateKey(), peerShare.publicKey());
      deriveKeys(chain, update, sharedSecret, peerShare, peerEpoch);
    }
    if (peerHasShare) {
      finishUpdate(session);
    } else {
      update.scheduleRepeat(0);
      channels.markActive(session.getChannel(), Epochs.NEVER);
    }
  }

  private KeyUpdate startUpdate(Session session) {
    return session.getKeyUpdate() != null
        ? session.getKeyUpdate()
        : session.startKeyUpdate(random.nextBytes(Fields.KEY_BYTES), handshaker.getFirstEpoch());
  }

  private void deriveKeys(
      ReceiveChain chain,
      KeyUpdate update,
      byte[] sharedSecret,
      KeyShare peerShare,
      int peerEpoch) {
    Session session = chain.getChannel().getSession();
    KeyShare ownShare = update.getShare();
    KeyShare first = session.isFirstInitiator() ? ownShare : peerShare;
    KeyShare second = session.isFirstInitiator() ? peerShare : ownShare;
    byte[] secret =
        Kdf.derive(
            session.getRootKey(),
            "driftpost update",
            sharedSecret,
            first.publicKey(),
            second.publicKey());
    int firstEpoch = Math.min(ownShare.firstEpoch(), peerShare.firstEpoch());
    update.acceptPeerShare(peerShare, createChain(secret, session.isFirstInitiator(), firstEpoch));
    KeyChain receiveKeys = createChain(secret, !session.isFirstInitiator(), firstEpoch);
    receiveKeys.eraseBefore(getFirstReceiveEpoch(peerEpoch));
    session.addNextReceiveChain(chain, receiveKeys);
    session.recoveryKeys.addNewest(Kdf.derive(secret, "driftpost recovery"));
    identity.requestErasure();
    channels.markRekeyed(session.getChannel());
  }

  /**
   * The contact cannot have used a new chain yet, so past epochs need no address tests. Its present
   * epoch may be {@code peerEpoch}, in which it sealed its share, or one to which a correction can
   * return this node's clock.
   */
  private int getFirstReceiveEpoch(int peerEpoch) {
    int earliestEpoch =
        Math.max(
            Math.min(peerEpoch, Epochs.getEpoch(clock.getIrrevocableSeconds())),
            Epochs.getOldestLiveEpoch(clock.getConfirmedSeconds()));
    return Math.min(handshaker.getFirstEpoch(), earliestEpoch);
  }

  private void finishUpdate(Session session) {
    if (session.finishKeyUpdate(clock.getNowSeconds() + KeyUpdate.PERIOD_SECONDS)) {
      identity.requestErasure();
    }
  }

  private static KeyChain createChain(byte[] secret, boolean fromInitiator, int firstEpoch) {
    return KeyChain.createRatcheted(
        secret,
        fromInitiator ? "driftpost update initiator" : "driftpost update responder",
        firstEpoch);
  }
}
