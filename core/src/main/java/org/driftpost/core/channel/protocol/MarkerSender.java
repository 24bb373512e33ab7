package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.MarkerSchedule;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Seals the {@link CountMarker}s that lead recipients past lost envelopes. It runs only when a peer
 * can take them, so that any number of withdrawals between two encounters costs one marker.
 */
public record MarkerSender(Sealer sealer, Channels channels, NodeClock clock, ZoneResolver zones) {
  /** The chain's owner, which knows where its markers go and how they are sealed. */
  public interface Target {
    int[] getDestinations(int space);

    /** Stages the chain, which has taken a marker's index. */
    void saveChain();

    /** Returns the private key that signs the markers of a {@link SharedChannel}, or null. */
    byte @Nullable [] getSignatureKey();
  }

  private record ChannelTarget(Channel channel, Channels channels, ZoneResolver zones)
      implements Target {
    @Override
    public int[] getDestinations(int space) {
      return zones.policy().routesByZone()
          ? new int[] {AddressSpace.getZone(space)}
          : zones.getDestinations(channel);
    }

    @Override
    public void saveChain() {
      channels.save(channel);
    }

    @Override
    public byte @Nullable [] getSignatureKey() {
      return null;
    }
  }

  /** Stages the channels' markers that are due. Cheap if none has sealed anything since. */
  public void sendDueMarkers() {
    channels.removeMarkerCandidates(
        channel -> channels.callIsolated(channel, false, () -> sendMarkers(channel)));
  }

  private boolean sendMarkers(Channel channel) {
    boolean isCurrent = true;
    for (SendChain chain : channel.getSession().listCountedChains()) {
      isCurrent &=
          channels.isOpen(channel)
              && sendMarkers(chain, new ChannelTarget(channel, channels, zones));
    }
    return isCurrent;
  }

  /** Returns whether all of the chain's markers are current. */
  public boolean sendMarkers(SendChain chain, Target target) {
    long nowSeconds = clock.getNowSeconds();
    boolean isCurrent = true;
    for (int space : chain.listLiveSpaces(nowSeconds)) {
      int usedCount = chain.getCount(space);
      if (usedCount > CountMarker.MIN_LOOKAHEAD_COUNT) {
        MarkerSchedule schedule = chain.getMarkerSchedule(space);
        if (schedule.isDue(usedCount, AddressSpace.getEpoch(space), nowSeconds)) {
          sendMarker(chain, space, target);
        }
        isCurrent &= schedule.isCurrent(usedCount);
      }
    }
    return isCurrent;
  }

  private void sendMarker(SendChain chain, int space, Target target) {
    int[] destinations = target.getDestinations(space);
    sealer.store().commitIfStagingIsFull();
    int envelopeBytes = destinations.length * RecordStore.getRecordBytes(Envelope.MAX_BYTES);
    if (!sealer.store().reserveSpace(envelopeBytes)) {
      return;
    }
    int usedCount = chain.getCount(space);
    int index = chain.getMarkerSchedule(space).takeIndex(usedCount, clock.getNowSeconds());
    target.saveChain();
    int epoch = AddressSpace.getEpoch(space);
    byte[] signatureKey = target.getSignatureKey();
    // A marker expires with the epoch's last envelope.
    Packet packet =
        Packet.createHandshake(
            CountMarker.encode(usedCount, chain.keys.deriveEpochKey(epoch), signatureKey),
            Math.min(clock.getNowSeconds(), (epoch + 1L) * Epochs.EPOCH_SECONDS - 1));
    for (int zone : destinations) {
      if (signatureKey != null) {
        sealer.sendShared(chain.keys, packet, 0, epoch, zone, index);
      } else {
        int zoneSpace = AddressSpace.pack(epoch, zones.getSpaceZone(zone));
        sealer.sendAt(
            chain.keys, new Sealer.Payload(packet, 0), zone, zoneSpace, index, Priority.ORDINARY);
      }
    }
  }
}
