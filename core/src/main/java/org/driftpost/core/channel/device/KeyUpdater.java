package org.driftpost.core.channel.device;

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
  public boolean isShareDue(Session session) {
    KeyUpdate update = session.keyUpdate;
    return session.state == Session.State.ESTABLISHED
        && clock.getNowSeconds()
            >= (update == null ? session.keyUpdateDueSeconds : update.repeatDueSeconds);
  }

  /** Returns the share for a packet with space for it, or null. Starts an update that is due. */
  public @Nullable KeyShare takeShare(Session session) {
    if (session.keyUpdate == null && !isShareDue(session)) {
      return null;
    }
    KeyUpdate update = startUpdate(session);
    update.repeatDueSeconds = clock.getNowSeconds() + REPEAT_SECONDS;
    return update.share;
  }

  /** Handles an authentic packet on a final chain. */
  public void handlePacket(ReceiveChain chain, Packet packet) {
    Session session = chain.getChannel().getSession();
    if (session.state != Session.State.ESTABLISHED || chain.sessionId != session.id) {
      return;
    }
    if (chain.updateCount == session.updateCount + 1) {
      finishUpdate(session);
    }
    if (packet.keyShare() != null && chain.updateCount == session.updateCount) {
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
    if ((peerHasShare && peerShare.peerKeyCheck() != update.share.computeCheck())
        || (update.privateKey == null && update.share.peerKeyCheck() != peerShare.computeCheck())) {
      // One side has drawn two shares for this update, so its disk was rolled back or cloned.
      handshaker.startRecovery(session);
      return;
    }
    if (update.privateKey != null) {
      byte[] sharedSecret = X25519.agree(update.privateKey, peerShare.publicKey());
      deriveKeys(chain, update, sharedSecret, peerShare, peerEpoch);
    }
    if (peerHasShare) {
      finishUpdate(session);
    } else {
      update.repeatDueSeconds = 0;
      channels.markActive(session.channel, Epochs.NEVER);
    }
  }

  private KeyUpdate startUpdate(Session session) {
    if (session.keyUpdate == null) {
      byte[] privateKey = random.nextBytes(Fields.KEY_BYTES);
      byte[] publicKey = X25519.generatePublicKey(privateKey);
      session.keyUpdate =
          new KeyUpdate(privateKey, new KeyShare(publicKey, handshaker.getFirstEpoch(), 0));
    }
    return session.keyUpdate;
  }

  private void deriveKeys(
      ReceiveChain chain,
      KeyUpdate update,
      byte[] sharedSecret,
      KeyShare peerShare,
      int peerEpoch) {
    Session session = chain.getChannel().getSession();
    KeyShare ownShare = update.share;
    KeyShare first = session.firstInitiator ? ownShare : peerShare;
    KeyShare second = session.firstInitiator ? peerShare : ownShare;
    byte[] secret =
        Kdf.derive(
            session.getRootKey(),
            "driftpost update",
            sharedSecret,
            first.publicKey(),
            second.publicKey());
    int firstEpoch = Math.min(ownShare.firstEpoch(), peerShare.firstEpoch());
    update.acceptPeerShare(peerShare, createChain(secret, session.firstInitiator, firstEpoch));
    KeyChain receiveKeys = createChain(secret, !session.firstInitiator, firstEpoch);
    receiveKeys.eraseBefore(getFirstReceiveEpoch(peerEpoch));
    session.addNextReceiveChain(chain, receiveKeys);
    session.recoveryKeys.addNewest(Kdf.derive(secret, "driftpost recovery"));
    identity.requestErasure();
    channels.markRekeyed(session.channel);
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
