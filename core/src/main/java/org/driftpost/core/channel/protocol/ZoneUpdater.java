package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.mailbox.Timeouts;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ZoneState;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;

/**
 * Keeps both ends of a channel informed of each other's zones. Most packets carry them; this class
 * sends extra packets until the contact confirms a change. The caller saves the channel.
 */
public record ZoneUpdater(ChannelContext context, Transmitter transmitter)
    implements ChannelService {
  private static final int MAX_UPDATE_COUNT = 3;

  /** In privacy delays. */
  private static final double MAX_UPDATE_DELAY_FACTOR = 0.25;

  /** The zones in which a phone that has moved looks for a contact who may have moved too. */
  private static final int SEARCH_ZONE_COUNT = 12;

  /** That a trip has ended can wait for the next packet; a new zone or a new home cannot. */
  boolean isOutdated(Channel channel, int ownZones) {
    return zones().tracksContacts()
        && Zones.getHome(ownZones) != Zones.NONE
        && (hasMoved(channel, ownZones) || !Zones.coversAll(channel.zones.announced, ownZones));
  }

  /** Returns whether the channel changed. */
  boolean startUpdate(Channel channel, int ownZones) {
    if (!isOutdated(channel, ownZones)) {
      return false;
    }
    ZoneState state = channel.zones;
    // A new home that the contact has confirmed as a trip zone needs no update.
    if (state.isUpdatePending() || !Zones.coversAll(state.announced, ownZones)) {
      state.startUpdate(timeouts().drawDelayedSeconds(0, MAX_UPDATE_DELAY_FACTOR));
      if (hasMoved(channel, ownZones)) {
        // If both sides have moved, each one's updates go to a zone that the other has left.
        int[] candidates = zones().findNearby(Zones.getHome(state.peer), SEARCH_ZONE_COUNT);
        transmitter.sendEmptyPackets(channel, candidates, false, Priority.CONTROL);
      }
    }
    state.announceZones(ownZones, Epochs.getEpoch(clock().getNowSeconds()));
    return true;
  }

  /** Sends a due update, unless a message was {@code justSent}; returns whether it could. */
  boolean sendUpdate(Channel channel, boolean justSent) {
    ZoneState state = channel.zones;
    if (state.updateCount >= MAX_UPDATE_COUNT) {
      state.scheduleUpdate(Epochs.NEVER);
      return true;
    }
    boolean onTrip = Zones.getTrip(state.announced) != Zones.NONE;
    // Every later message depends on a new home.
    Priority priority = onTrip ? Priority.CONTROL : Priority.ORDINARY;
    if (!justSent
        && !transmitter.sendEmptyPackets(
            channel, zones().getDestinations(channel), true, priority)) {
      return false;
    }
    state.countUpdate(
        clock().getNowSeconds()
            + Math.min(timeouts().getReplyTimeoutSeconds(channel), Timeouts.MAX_TIMER_SECONDS));
    return true;
  }

  /** Applies the status of an authentic packet, unless a later one has been applied. */
  void applyZones(Channel channel, Packet packet) {
    ZoneState state = channel.zones;
    if (!packet.hasStatus || packet.sealedSeconds < state.peerSeconds) {
      return;
    }
    if (state.acceptPeerZones(packet.senderZones, packet.sealedSeconds)) {
      // The contact has missed whatever went to its old zone, an update of this node's included.
      if (state.isUpdatePending()) {
        state.scheduleUpdate(clock().getNowSeconds());
      }
      channel.session.scheduleHandshakes(clock().getNowSeconds());
      channels().requestResendScan(channel);
    }
    if (knowsOwnZones(packet)) {
      int epoch = Epochs.getEpoch(packet.sealedSeconds);
      state.announceZones(zones().getOwnZones(), epoch);
      state.confirmZones(epoch);
    }
  }

  /** An envelope's {@code destinationZone} shows which of this node's zones the contact knows. */
  void handleEnvelope(Channel channel, int destinationZone, Packet packet) {
    if (!zones().tracksContacts()) {
      return;
    }
    ZoneState state = channel.zones;
    int trip = Zones.getTrip(state.announced);
    if (destinationZone == (trip != Zones.NONE ? trip : Zones.getHome(state.announced))) {
      state.scheduleUpdate(Epochs.NEVER);
    }
    if (packet.hasStatus && packet.sealedSeconds == state.peerSeconds && !knowsOwnZones(packet)) {
      // The contact also sends to a zone that this node has left, or misses one.
      receipts().requestReply(channel);
    }
  }

  private boolean knowsOwnZones(Packet packet) {
    return packet.recipientZonesDigest == Zones.getDigest(zones().getOwnZones());
  }

  private static boolean hasMoved(Channel channel, int ownZones) {
    return Zones.getHome(channel.zones.announced) != Zones.getHome(ownZones);
  }
}
