package org.driftpost.core.channel.protocol;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.Durations;
import org.driftpost.core.time.NodeClock;

/**
 * Tells an inviter who has used its invitation, in case it has restored a backup from before that.
 * Such a backup has neither the holder's key nor its zone, so only the holder can start.
 */
public record HolderKeys(
    Carrier carrier,
    Identity identity,
    NodeClock clock,
    Invitations invitations,
    Transmitter transmitter,
    Dispatcher dispatcher) {
  private static final int SILENCE_TIMEOUT_SECONDS = Epochs.EPOCH_SECONDS;
  private static final int PROOF_BYTES = 16;

  /** After a silence of this length, the key is stated only while an item is pending. */
  private static final int MAX_IDLE_SILENCE_SECONDS = 3 * Epochs.EPOCH_SECONDS;

  /** Returns when the channel must be examined for a statement. */
  long getDueSeconds(Channel channel) {
    List<SendChain> chains = channel.getSession().listHolderKeyChains();
    long nowSeconds = clock.getNowSeconds();
    if (chains.isEmpty() || !carrier.receivesEnvelopes()) {
      return Epochs.NEVER;
    }
    if (isNeeded(channel)) {
      int epoch = Epochs.getEpoch(nowSeconds);
      return chains.stream().anyMatch(chain -> chain.getEpochCount(epoch) == 0)
          ? nowSeconds
          : (epoch + 1L) * Epochs.EPOCH_SECONDS;
    }
    boolean mayBecomeNeeded =
        dispatcher.hasItem(channel)
            || channel.getUnansweredSinceSeconds() > nowSeconds - SILENCE_TIMEOUT_SECONDS;
    return mayBecomeNeeded ? nowSeconds + Durations.HOUR_SECONDS : Epochs.NEVER;
  }

  /** Stages the envelopes of the day. The caller saves the channel. */
  void sendStatements(Channel channel) {
    byte[] peerKey = Objects.requireNonNull(channel.findDevice()).getKey();
    for (SendChain chain : channel.getSession().listHolderKeyChains()) {
      if (chain.getEpochCount(Epochs.getEpoch(clock.getNowSeconds())) == 0) {
        byte[] statement =
            org.bouncycastle.util.Arrays.concatenate(
                identity.getPublicKey(), computeProof(peerKey, chain.keys));
        transmitter.sendToSender(channel, chain, channel.getZones().getPeer(), statement);
      }
    }
  }

  /** Names the device that has used {@code invitation} before this node's restore. */
  boolean handleStatement(PendingInvitation invitation, ReceiveChain chain, Packet packet) {
    byte[] key = Arrays.copyOf(packet.body(), Fields.KEY_BYTES);
    int zone = Zones.getHome(HandshakeHandler.getSenderZones(packet));
    boolean isValid =
        zone != Zones.NONE
            && Invitation.isValidKey(key)
            && !Arrays.equals(key, identity.getPublicKey())
            && MessageDigest.isEqual(
                packet.body(),
                org.bouncycastle.util.Arrays.concatenate(key, computeProof(key, chain.keys)));
    if (isValid) {
      invitations.recordUse(invitation, key, zone, packet.sealedSeconds());
      invitations.finish(invitation, PendingInvitation.State.SUCCEEDED);
    }
    return isValid;
  }

  /** Whoever has seen the invitation can write on {@code chain}, and could name another's key. */
  private byte[] computeProof(byte[] peerKey, KeyChain chain) {
    byte[] secret = X25519.agree(identity.getPrivateKey(), peerKey);
    return Arrays.copyOf(
        Kdf.derive(secret, "driftpost holder proof", chain.deriveEpochKey(0)), PROOF_BYTES);
  }

  private boolean isNeeded(Channel channel) {
    long nowSeconds = clock.getNowSeconds();
    long limitSeconds = nowSeconds - SILENCE_TIMEOUT_SECONDS;
    if (channel instanceof Device device
        && channel.getSession().getAcceptedInvitationHash() == 0
        && device.getRestoreNoticeSeconds() > limitSeconds) {
      // Its backup may hold the invitation, beside whatever has led to this later session.
      return true;
    }
    if (channel.isUnansweredSince(limitSeconds)) {
      // A message with a short TTL has expired by now.
      return !channel.isUnansweredSince(nowSeconds - MAX_IDLE_SILENCE_SECONDS)
          || dispatcher.hasItem(channel);
    }
    // A scan for each send would make a backlog quadratic.
    if (Math.abs(nowSeconds - channel.getOverdueScanSeconds()) < Scheduler.RETRY_SECONDS) {
      return false;
    }
    // A packet that was sealed before an item is no answer to it, and may be a lost disk's.
    boolean hasOverdueItem =
        dispatcher.hasItem(
            channel,
            transmission ->
                transmission.sealedSeconds > channel.getZones().getPeerSeconds()
                    && (transmission.sealedSeconds <= limitSeconds
                        || transmission.timeoutCount > 0));
    channel.setOverdueScanSeconds(hasOverdueItem ? 0 : nowSeconds);
    return hasOverdueItem;
  }
}
