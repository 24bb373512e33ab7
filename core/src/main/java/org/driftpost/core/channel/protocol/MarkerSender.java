package org.driftpost.core.channel.protocol;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.MarkerSchedule;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Seals the {@link CountMarker}s that lead recipients past lost envelopes. It runs only when a peer
 * can take them, so that any number of withdrawals between two encounters costs one marker.
 */
public record MarkerSender(
    AddressingPolicy policy,
    ChannelStore store,
    Sealer sealer,
    Transmissions transmissions,
    Channels channels,
    NodeClock clock,
    ZoneResolver zones) {
  /**
   * What the owner of a chain knows about its markers.
   *
   * @param destinations the zones of a space's markers
   * @param isSettled whether the recipient needs nothing more from a space
   * @param pendingCount how many envelopes of a space are known to await an answer
   * @param saver stages the chain, which has taken a marker's index
   * @param signatureKey the private key that signs those of a {@link SharedChannel}
   */
  public record Target(
      IntFunction<int[]> destinations,
      IntPredicate isSettled,
      IntToLongFunction pendingCount,
      Runnable saver,
      byte @Nullable [] signatureKey) {}

  /** Stages the channels' markers that are due. Cheap if none has sealed anything since. */
  public void sendDueMarkers() {
    channels.removeMarkerCandidates(
        channel -> channels.callIsolated(channel, false, () -> sendMarkers(channel)));
  }

  private boolean sendMarkers(Channel channel) {
    Target target =
        new Target(
            space ->
                policy.routesByZone()
                    ? new int[] {AddressSpace.getZone(space)}
                    : zones.getDestinations(channel),
            space -> isSettled(channel, space),
            space -> countPendingEnvelopes(channel, space),
            () -> channels.save(channel),
            null);
    boolean isCurrent = true;
    for (SendChain chain : channel.getSession().listCountedChains()) {
      isCurrent &=
          channels.isOpen(channel)
              && sendMarkers(chain, target, space -> findUrgentIndex(channel, chain, space));
    }
    return isCurrent;
  }

  /** Returns at least the highest index of an unanswered urgent envelope in the space, or -1. */
  private int findUrgentIndex(Channel channel, SendChain chain, int space) {
    Device device = channel.findDevice();
    if (device == null || !chain.equals(channel.getSession().getSendChain())) {
      return -1;
    }
    int index = -1;
    for (Transmission transmission : transmissions.getAll(device)) {
      List<Sealer.Address> addresses = transmission.addresses;
      if (transmission.isUrgent() && addresses.stream().anyMatch(each -> each.space() == space)) {
        // A transmission has only the index of its latest envelope.
        boolean isLatest = addresses.get(addresses.size() - 1).space() == space;
        index = Math.max(index, isLatest ? transmission.index : chain.getCount(space) - 1);
      }
    }
    return index;
  }

  /** Each restart would otherwise repeat the markers of the last three days. */
  private boolean isSettled(Channel channel, int space) {
    return channel.findDevice() != null
        && AddressSpace.getEpoch(space) < Epochs.getEpoch(clock.getNowSeconds())
        && countPendingEnvelopes(channel, space) == 0;
  }

  private long countPendingEnvelopes(Channel channel, int space) {
    Device device = channel.findDevice();
    return device == null
        ? 0
        : transmissions.getAll(device).stream()
            .filter(transmission -> transmission.getEnvelopeEndSeconds() > clock.getNowSeconds())
            .flatMap(transmission -> transmission.addresses.stream())
            .filter(address -> address.space() == space)
            .distinct()
            .count();
  }

  /** Returns whether all of the chain's markers are current. */
  public boolean sendMarkers(SendChain chain, Target target) {
    return sendMarkers(chain, target, space -> -1);
  }

  private boolean sendMarkers(SendChain chain, Target target, IntUnaryOperator urgentIndexes) {
    long nowSeconds = clock.getNowSeconds();
    boolean isCurrent = true;
    for (int space : chain.listLiveSpaces(nowSeconds)) {
      int usedCount = chain.getCount(space);
      if (usedCount > CountMarker.MIN_LOOKAHEAD_COUNT) {
        MarkerSchedule schedule = chain.getMarkerSchedule(space);
        int epoch = AddressSpace.getEpoch(space);
        if (schedule.isUrgentDue(urgentIndexes.applyAsInt(space), epoch, nowSeconds)) {
          isCurrent &=
              store.records.callForAlarm(
                  Access.ALL, () -> trySendMarker(chain, space, target, true));
        } else if (schedule.isDue(usedCount, epoch, nowSeconds)) {
          if (schedule.hasSealedMarker() && target.isSettled().test(space)) {
            continue;
          }
          trySendMarker(chain, space, target, false);
        }
        isCurrent &= schedule.isCurrent(usedCount);
      }
    }
    return isCurrent;
  }

  private boolean trySendMarker(SendChain chain, int space, Target target, boolean isUrgent) {
    int[] destinations = target.destinations().apply(space);
    store.commitIfStagingIsFull();
    int envelopeBytes = destinations.length * RecordStore.getRecordBytes(Envelope.MAX_BYTES);
    if (!store.reserveSpace(envelopeBytes)) {
      return false;
    }
    int usedCount = chain.getCount(space);
    MarkerSchedule schedule = chain.getMarkerSchedule(space);
    // Such a marker matters only if carriers lose an earlier one, or a whole run of envelopes.
    boolean isRedundant =
        schedule.isRepeat(usedCount)
            || usedCount - target.pendingCount().applyAsLong(space)
                < CountMarker.MIN_LOOKAHEAD_COUNT;
    int index = schedule.takeIndex(usedCount, isUrgent, clock.getNowSeconds());
    target.saver().run();
    int epoch = AddressSpace.getEpoch(space);
    byte[] signatureKey = target.signatureKey();
    // A marker expires with the epoch's last envelope.
    Packet packet =
        Packet.createHandshake(
            CountMarker.encode(usedCount, chain.keys.deriveEpochKey(epoch), signatureKey),
            Math.min(clock.getNowSeconds(), (epoch + 1L) * Epochs.EPOCH_SECONDS - 1));
    for (int zone : destinations) {
      if (signatureKey != null) {
        sealer.sendShared(chain.keys, packet, 0, epoch, zone, index, Priority.ORDINARY);
      } else {
        int zoneSpace = AddressSpace.pack(epoch, zones.getSpaceZone(zone));
        Priority priority =
            isUrgent ? Priority.URGENT : isRedundant ? Priority.CONTROL : Priority.ORDINARY;
        int sizeClass =
            isUrgent
                ? Sealer.URGENT_SIZE_CLASS
                : Sealer.selectSizeClass(priority, packet.getEncodedBytes(0));
        Sealer.Payload payload = new Sealer.Payload(List.of(packet), sizeClass, 0);
        sealer.sendAt(chain.keys, payload, zone, zoneSpace, index, priority);
      }
    }
    return true;
  }
}
