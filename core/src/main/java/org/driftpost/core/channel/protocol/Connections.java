package org.driftpost.core.channel.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.KeyPolicy;
import org.driftpost.core.channel.device.PendingHandshake;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveChain.Kind;
import org.driftpost.core.channel.device.Session;
import org.driftpost.core.channel.device.StaticKeys;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.model.Durations;
import org.driftpost.core.time.NodeClock;

/**
 * Connects two devices that know each other's static keys, by a pair handshake. Each side that
 * lacks the keys starts one, and each listens for one, so it does not matter which of them has
 * erased them, restored an older backup, or joined a team first. Every method only stages.
 */
public record Connections(
    ResetHandler resets,
    Dispatcher dispatcher,
    Carrier carrier,
    ChannelStore store,
    Channels channels,
    Devices devices,
    Handshaker handshaker,
    HandshakeHandler handshakes,
    Identity identity,
    NodeClock clock,
    ZoneResolver zones) {
  /** A handshake that is unanswered this long may use a root key that the device has dropped. */
  private static final int PROBE_DELAY_SECONDS = 2 * Durations.HOUR_SECONDS;

  /** Longer than most first handshakes take, which a probe that overtakes them starts over. */
  private static final int FIRST_PROBE_DELAY_SECONDS = Epochs.EPOCH_SECONDS;

  /**
   * Returns false if a handshake must wait for space, for a home zone, or until {@code isReady}.
   */
  public boolean applyPolicy(Device device, KeyPolicy policy, boolean isReady) {
    Session session = device.getSession();
    devices.setPaused(device, policy == KeyPolicy.PAUSE);
    if (policy == KeyPolicy.ERASE && !session.getReceiveChains().isEmpty()) {
      devices.eraseKeys(device);
    }
    boolean connects =
        !device.hasKeys() && !device.hasAcceptedInvitation() && device.getHomeZone() != Zones.NONE;
    if (policy != KeyPolicy.CONNECT
        || device.isImported()
        || (!connects && session.findReceiveChain(Kind.PAIR, 0) != null)
        || !Invitation.isValidKey(device.getKey())) {
      return true;
    }
    store.commitIfStagingIsFull();
    if (!isReady
        || (connects && Zones.getHome(zones.getOwnZones()) == Zones.NONE)
        || !store.reserveSpace(0)) {
      return false;
    }
    if (connects) {
      connect(device, device.getHomeZone());
    }
    listen(device);
    channels.save(device);
    return true;
  }

  /** Resolves the device's {@link Device.Problem} in its favor. The caller has reserved space. */
  public void confirm(Device device) {
    Session session = device.getSession();
    switch (Objects.requireNonNull(device.getProblem(), "the device has no problem")) {
      case RECONNECT_REQUESTED ->
          connect(device, Objects.requireNonNull(device.getReconnectRequest()).zone());
      case SUPERSEDED -> {
        handshaker.startGeneration(session);
        handshaker.startRecovery(session);
      }
      case RESTORE_UNCONFIRMED -> resets.confirmReset(session);
    }
    channels.markStatus(device);
    channels.save(device);
  }

  /**
   * Seals the device's items again, now that the owner has accepted it for a contact. If it has
   * keys already, no handshake does that.
   */
  public void handleAcceptance(Device device) {
    dispatcher.resealAll(device);
  }

  /** Ignores the request behind the device's problem, and its repeats; false if there is none. */
  public boolean decline(Device device) {
    Device.ReconnectRequest request = device.getReconnectRequest();
    if (request != null && !request.isDeclined()) {
      device.setReconnectRequest(new Device.ReconnectRequest(request.sessionId(), 0, true));
    } else if (device.getSession().recovery.awaitsDecision()) {
      device.getSession().recovery.endDecision();
    } else {
      return false;
    }
    channels.markStatus(device);
    channels.save(device);
    return true;
  }

  /** Starts over with a handshake that is due now. */
  private void connect(Device device, int zone) {
    handshaker.restartSession(device);
    ZoneState state = device.getZones();
    // A message 1 from before this time may belong to the session that this node has lost.
    state.ignorePacketsBefore(Math.max(state.getPeerSeconds(), identity.getRestoreSeconds()));
    Session session = device.getSession();
    handshaker.acceptInvitation(session, handshaker.createPairInvitation(device, zone, true));
    session.removeReceiveChains(Kind.REJECTION);
    markIfAmbiguous(device, Kind.INVITATION);
    listen(device);
  }

  private void listen(Device device) {
    if (device.getSession().findReceiveChain(Kind.PAIR, 0) == null) {
      KeyChain keys = handshaker.createPairInvitation(device, 0, false).createKeyChain();
      device.getSession().addReceiveChain(Kind.PAIR, 0, keys);
      channels.markRekeyed(device);
    }
  }

  /** Returns when the channel's pending handshake or reset needs a probe. */
  long getProbeSeconds(Channel channel) {
    Session session = channel.getSession();
    Device device = channel.findDevice();
    if (session.getHandshakes().isEmpty()
        || device == null
        || device.isImported()
        || session.findHandshake(Kind.PAIR) != null
        || !carrier.receivesEnvelopes()
        || (!channel.equals(device) && device.hasKeys())) {
      return Epochs.NEVER;
    }
    if (session.findHandshake(Kind.REPLY) != null) {
      return session.getUsedInvitation() == null || device.hasAcceptedInvitation()
          ? channel.getZones().getPeerSeconds() + PROBE_DELAY_SECONDS
          : Epochs.NEVER;
    }
    if (session.findHandshake(Kind.RECOVERY) != null) {
      // A reset's serial is the time of its start.
      return session.recovery.getOwnId().serial() + PROBE_DELAY_SECONDS;
    }
    // The inviter may not listen for its invitation, and yet have keys with this node. An office
    // that such a probe reaches before a later card no longer follows that card.
    return channel.equals(device)
            || channel.getUnansweredSinceSeconds() == 0
            || device.getCardChange() != null
        ? Epochs.NEVER
        : channel.getUnansweredSinceSeconds() + FIRST_PROBE_DELAY_SECONDS;
  }

  /** The device takes a handshake for stale if it has heard another session in its second. */
  private void markIfAmbiguous(Device device, Kind kind) {
    if (device.getLastSealedSeconds() == clock.getNowSeconds()) {
      Objects.requireNonNull(device.getSession().findHandshake(kind))
          .markAmbiguous(clock.getNowSeconds());
    }
  }

  /**
   * Returns false for a probe of keys that this node has, or one that it has handled. Carriers
   * offer that again after a restart, and later packets do not make it stale if the clock that
   * dated it has been corrected.
   */
  private boolean registerProbe(Device device, Packet probe) {
    long probeHash = ByteBuffer.wrap(probe.body()).getLong() + probe.sealedSeconds();
    if (device.hasFutureProbe(probeHash)) {
      return false;
    }
    if (probe.sealedSeconds() > clock.getNowSeconds()) {
      device.addFutureProbe(probeHash);
    }
    return device
        .streamSessions()
        .noneMatch(
            session ->
                session.hasRootKey()
                    && Arrays.equals(probe.body(), HandshakeKeys.createProbe(session)));
  }

  /** Handles message 1 or a probe, and returns whether it had an effect. The caller saves. */
  boolean handlePacket(ReceiveChain chain, Packet packet) {
    Device device = (Device) chain.getChannel();
    Session session = device.getSession();
    int senderZones = HandshakeHandler.getSenderZones(packet);
    boolean isProbe = packet.body().length == Long.BYTES;
    if (packet.kind() != Packet.Kind.HANDSHAKE
        || Zones.getHome(senderZones) == Zones.NONE
        // Only a message 2 states the worker's row, and a pair handshake must not overtake the
        // card.
        || (device.getCardChange() != null && (!isProbe || device.hasAcceptedInvitation()))
        || (isProbe && !registerProbe(device, packet))) {
      return false;
    }
    long sessionId = HandshakeKeys.getSessionId(packet.body());
    PendingHandshake reply = session.findHandshake(Kind.REPLY);
    PendingHandshake own = session.findHandshake(Kind.INVITATION);
    // Within one second, a pair handshake follows that of an invitation, and may precede another.
    long staleSeconds =
        device.getZones().getPeerSeconds() - (session.getUsedInvitation() == null ? 0 : 1);
    // A status from the future may come from a clock that has been corrected since.
    boolean isStale =
        packet.sealedSeconds() <= staleSeconds
            && !(staleSeconds > clock.getNowSeconds() + ZoneState.MAX_LEAD_SECONDS
                && !isProbe
                && handshaker.isLaterSession(device, packet));
    if (reply != null && reply.sessionId == sessionId) {
      if (!isStale && senderZones != device.getZones().getPeer()) {
        // A device that has moved since its first attempt may have no other way to tell that.
        device.getZones().acceptPeerZones(senderZones, packet.sealedSeconds());
        channels.markStatus(device);
      }
      handshaker.queueHandshake(session, reply);
    } else if (isStale || (own == null && isSettledHandshake(device, packet, sessionId))) {
      if (own != null && packet.sealedSeconds() == staleSeconds) {
        // If both have unblocked in that second, the device takes this node's for stale too.
        handshaker.queueHandshake(session, own);
        delayHandshakes(session);
      }
      // The device has used this session since, by its own clock.
      return false;
    } else if (own != null
        && (isProbe || StaticKeys.isLower(identity.getPublicKey(), device.getKey()))) {
      // Of two crossed handshakes, that of the lower key goes on.
      if (device.getZones().setPeerZones(senderZones)) {
        channels.markStatus(device);
      }
      handshaker.queueHandshake(session, own);
      if (isProbe) {
        delayHandshakes(session);
      } else {
        handshaker.listenToCrossedHandshake(device, packet);
      }
    } else if (!session.recoveryKeys.acceptsRoot()) {
      requestConsent(device, sessionId, Zones.getHome(senderZones));
    } else if (!isProbe && packet.sealedSeconds() > identity.getRestoreSeconds()) {
      return answer(device, packet);
    } else {
      connect(device, Zones.getHome(senderZones));
      delayHandshakes(device.getSession());
    }
    return true;
  }

  /**
   * Returns whether this node has answered that message 1, or the device has given it up for this
   * node's. One that the device began after its answer states a later incarnation or a higher
   * count.
   */
  private boolean isSettledHandshake(Device device, Packet packet, long sessionId) {
    return device.getSession().findReceiveChain(Kind.EARLY, sessionId) != null
        && !handshaker.isLaterSession(device, packet);
  }

  /** The static key alone must not do what a backup of that age cannot do by a recovery. */
  private void requestConsent(Device device, long sessionId, int zone) {
    Device.ReconnectRequest earlier = device.getReconnectRequest();
    if (earlier == null || (earlier.isDeclined() && earlier.sessionId() != sessionId)) {
      device.setReconnectRequest(new Device.ReconnectRequest(sessionId, zone, false));
      channels.markStatus(device);
    }
  }

  /** The device takes a message 1 for stale if it has heard the ended session in that second. */
  private void delayHandshakes(Session session) {
    session.scheduleHandshakes(clock.getNowSeconds() + 1);
  }

  private boolean answer(Device device, Packet packet) {
    boolean followsInvitation = device.getSession().getUsedInvitation() != null;
    handshaker.restartSession(device);
    Session session = device.getSession();
    session.setPeerStaticKey(device.getKey());
    device
        .getZones()
        .acceptPeerZones(HandshakeHandler.getSenderZones(packet), packet.sealedSeconds());
    if (!handshaker.isSettled()) {
      // An earlier incarnation has the static key too, and may have answered and read it.
      handshaker.startGeneration(session);
    }
    handshaker.awaitInitiation(session, handshaker.createPairInvitation(device, 0, false));
    boolean isApplied =
        handshakes.handleInitiation(
            Objects.requireNonNull(session.findReceiveChain(Kind.INVITATION, 0)),
            packet,
            device.hasAbandonedSession(HandshakeKeys.getSessionId(packet.body())));
    session.removeReceiveChains(Kind.INVITATION);
    session.forgetInvitation();
    if (isApplied && followsInvitation) {
      // The device may have given this handshake up for that of the invitation.
      handshaker.queueProbe(session);
      markIfAmbiguous(device, Kind.PAIR);
    }
    listen(device);
    return isApplied;
  }
}
