package org.driftpost.core.channel;

import org.driftpost.core.network.Setting;

/**
 * Tells a contact this node's zones. Every packet carries them; this class sends extra packets
 * until the contact confirms them. The caller saves the channel when a method returns true.
 */
final class ZoneUpdater {
  private static final int MAX_UPDATE_COUNT = 3;

  private final Services services;
  private final Transmitter transmitter;

  ZoneUpdater(Services services, Transmitter transmitter) {
    this.services = services;
    this.transmitter = transmitter;
  }

  /** That a trip has ended can wait for the next packet; a new zone or a new home cannot. */
  boolean isOutdated(Channel channel, int ownZones) {
    return services.hasZones()
        && services.hasReceipts()
        && Zones.getHome(ownZones) != Zones.NONE
        && (hasMoved(channel, ownZones) || !Zones.coversAll(channel.announcedZones, ownZones));
  }

  boolean startUpdate(Channel channel, int ownZones) {
    if (!isOutdated(channel, ownZones)) {
      return false;
    }
    // A new home that the contact has confirmed as a trip zone needs no update.
    boolean unconfirmed =
        channel.zoneUpdateDueSeconds != Epochs.NEVER
            || !Zones.coversAll(channel.announcedZones, ownZones);
    if (unconfirmed) {
      channel.zoneUpdateCount = 0;
      channel.zoneUpdateDueSeconds = services.drawDelayedSeconds(0, 0.25);
    }
    if (unconfirmed && hasMoved(channel, ownZones)) {
      searchContact(channel);
    }
    channel.announcedZones = ownZones;
    return true;
  }

  /** Sends a due update, unless a message that carries it was {@code justSent}. */
  boolean sendUpdate(Channel channel, boolean justSent) {
    if (channel.zoneUpdateCount >= MAX_UPDATE_COUNT) {
      channel.zoneUpdateDueSeconds = Epochs.NEVER;
      return true;
    }
    boolean onTrip = Zones.getTrip(channel.announcedZones) != Zones.NONE;
    if (!justSent
        && !(onTrip ? transmitter.sendReceipt(channel) : transmitter.sendNewHome(channel))) {
      return false;
    }
    channel.zoneUpdateCount++;
    long timeoutSeconds = Timeouts.getReplyTimeoutSeconds(services, channel);
    channel.zoneUpdateDueSeconds =
        services.getNowSeconds() + Math.min(timeoutSeconds, Timeouts.MAX_TIMER_SECONDS);
    return true;
  }

  /**
   * Sends the update to the zones around the contact's last known home. If both sides have moved,
   * each one's updates go to a zone that the other has left, and nothing else reconnects them.
   */
  private void searchContact(Channel channel) {

    int zoneCount = services.network().getInt(Setting.ZONE_SEARCH_COUNT);
    int origin = Zones.getHome(channel.peerZones);
    transmitter.sendSearch(
        channel, Zones.findNearby(services.network().getZoneMap(), origin, zoneCount));
  }

  private static boolean hasMoved(Channel channel, int ownZones) {
    return Zones.getHome(channel.announcedZones) != Zones.getHome(ownZones);
  }
}
