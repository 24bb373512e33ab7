package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.time.NodeClock;

/**
 * Keeps both ends of a channel informed of each other's zones. Most packets carry them; this class
 * sends extra packets until the contact confirms a change. The caller saves the channel.
 */
public record ZoneUpdater(
    Transmitter transmitter,
    ContactSearch search,
    Receipts receipts,
    Channels channels,
    Timeouts timeouts,
    ZoneResolver zones,
    NodeClock clock) {
  /** After this many updates, their interval doubles up to an envelope's lifetime. */
  private static final int PROMPT_UPDATE_COUNT = 2;

  private static final int MAX_DOUBLING_COUNT = 8;

  /** In privacy delays. */
  private static final double MAX_UPDATE_DELAY_FACTOR = 0.25;

  boolean isOutdated(Channel channel, int ownZones) {
    return zones.tracksContacts()
        && Zones.getHome(ownZones) != Zones.NONE
        && channel.getZones().getAnnounced() != ownZones;
  }

  /** Returns whether the channel changed. */
  boolean startUpdate(Channel channel, int ownZones) {
    if (!isOutdated(channel, ownZones)) {
      return false;
    }
    ZoneState state = channel.getZones();
    boolean isCovered = Zones.coversAll(state.getAnnounced(), ownZones);
    // A new home that the contact has confirmed as a trip zone needs no update.
    boolean isConfirmed =
        !state.isUpdatePending() && channel.getSession().getHandshakes().isEmpty();
    boolean isNewHome = hasMoved(channel, ownZones) && !(isConfirmed && isCovered);
    // The envelopes that name the new home as a trip zone are still under way.
    boolean isAnnounced = isCovered && state.isUpdatePending() && state.getUpdateCount() > 0;
    state.announceZones(ownZones, clock.getNowSeconds());
    if (isNewHome && isAnnounced) {
      state.markHomeUnconfirmed();
    } else if (isNewHome || !isCovered) {
      state.startUpdate(timeouts.drawDelayedSeconds(0, MAX_UPDATE_DELAY_FACTOR), isNewHome);
    } else if (!state.isHomeUnconfirmed()) {
      // That a trip has ended can wait for the next packet.
      state.cancelUpdate();
    }
    if (!isCovered) {
      search.handleNewZone(channel);
    }
    if (isNewHome) {
      search.handleOwnMove(channel);
    }
    return true;
  }

  /** Sends a due update, unless a message was {@code justSent}; returns whether it could. */
  boolean sendUpdate(Channel channel, boolean justSent) {
    ZoneState state = channel.getZones();
    boolean onTrip = Zones.getTrip(state.getAnnounced()) != Zones.NONE;
    // Every later message depends on a new home, which begins as a second zone.
    Priority priority = onTrip && state.getUpdateCount() > 0 ? Priority.CONTROL : Priority.ORDINARY;
    if (!justSent && !transmitter.sendReceipt(channel, priority)) {
      return false;
    }
    int doublingCount =
        Math.max(0, Math.min(state.getUpdateCount() - PROMPT_UPDATE_COUNT, MAX_DOUBLING_COUNT));
    long intervalSeconds = timeouts.getReplyTimeoutSeconds(channel) << doublingCount;
    state.countUpdate(
        clock.getNowSeconds() + Math.min(intervalSeconds, Timeouts.MAX_TIMER_SECONDS));
    return true;
  }

  /** Applies the status of an authentic packet, unless a later one has been applied. */
  void applyZones(Channel channel, Packet packet) {
    ZoneState state = channel.getZones();
    if (packet.status() == null || packet.sealedSeconds() < state.getPeerSeconds()) {
      return;
    }
    long nowSeconds = clock.getNowSeconds();
    // A clock that is ahead may be corrected, and must not make the packets after that look stale.
    // A handshake's time counts in full, since it orders the handshakes that crossed it.
    boolean isAhead =
        packet.kind() != Packet.Kind.HANDSHAKE
            && packet.sealedSeconds() > nowSeconds + ZoneState.MAX_LEAD_SECONDS;
    long orderSeconds =
        isAhead ? Math.max(state.getPeerSeconds(), nowSeconds) : packet.sealedSeconds();
    int previousZones = state.getPeer();
    if (state.acceptPeerZones(packet.status().senderZones(), orderSeconds)) {
      // The contact has missed whatever went to its old zone, an update of this node's included.
      if (state.isUpdatePending()) {
        state.scheduleUpdate(nowSeconds);
      }
      channel.getSession().scheduleHandshakes(nowSeconds);
      channels.markStatus(channel);
      if (channel instanceof Device device
          && zones.tracksContacts()
          && previousZones != Zones.UNKNOWN
          && !Zones.coversAll(previousZones, state.getPeer())) {
        receipts.repeatAnswers(device);
      }
    }
    if (state.getSearchStartSeconds() != 0) {
      state.postponeSearch(nowSeconds);
    }
    if (knowsOwnZones(packet) && !state.hasAmbiguousDigest(zones.getOwnZones())) {
      confirmZones(state, packet);
    }
  }

  private void confirmZones(ZoneState state, Packet packet) {
    state.announceZones(zones.getOwnZones(), packet.sealedSeconds());
    state.confirmZones(packet.sealedSeconds());
  }

  /** An envelope's {@code destinationZone} shows which of this node's zones the contact knows. */
  void handleEnvelope(Channel channel, int destinationZone, Packet packet) {
    if (!zones.tracksContacts()) {
      return;
    }
    ZoneState state = channel.getZones();
    int trip = Zones.getTrip(state.getAnnounced());
    if (packet.status() == null) {
      // A search has a status, and comes to zones that the contact does not know.
      if (destinationZone == (trip != Zones.NONE ? trip : Zones.getHome(state.getAnnounced()))) {
        state.confirmLatestZone();
      }
    } else if (packet.sealedSeconds() >= state.getPeerSeconds() && !knowsOwnZones(packet)) {
      // The contact also sends to a zone that this node has left, or misses one.
      receipts.requestReply(channel);
    } else if (packet.sealedSeconds() >= state.getPeerSeconds()
        && !packet.replyRequested()
        && state.isProofOfZones(destinationZone, zones.getOwnZones())) {
      // It is no search, so its destination confirms a digest that former zones share.
      confirmZones(state, packet);
    }
  }

  private boolean knowsOwnZones(Packet packet) {
    return packet.status() != null
        && packet.status().recipientZonesDigest() == Zones.getDigest(zones.getOwnZones());
  }

  private static boolean hasMoved(Channel channel, int ownZones) {
    return Zones.getHome(channel.getZones().getAnnounced()) != Zones.getHome(ownZones);
  }
}
