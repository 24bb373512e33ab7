package org.driftpost.core.channel.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.MarkerSchedule;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.CountMarker;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.store.RecordStore;

/**
 * Seals the {@link CountMarker}s that lead recipients past lost envelopes. It runs only when a peer
 * can take them, so that any number of withdrawals between two encounters costs one marker.
 */
public record MarkerSender(ChannelContext context, Transmitter transmitter)
    implements ChannelService {
  /** Stages the markers that are due. Cheap if no channel has sealed anything since. */
  public void sendDueMarkers() {
    channels()
        .markerCandidates
        .removeIf(channel -> channels().callIsolated(channel, false, () -> sendMarkers(channel)));
  }

  /** Makes the channel's markers due again, after an erasure of this node's envelopes. */
  public void forgetMarkers(Channel channel) {
    channel.session.listCountedChains().forEach(SendChain::forgetMarkers);
    if (channel.group != null && channel.group.sendChain != null) {
      channel.group.sendChain.forgetMarkers();
    }
    channels().markerCandidates.add(channel);
  }

  /** Returns whether all of the channel's markers are current. */
  private boolean sendMarkers(Channel channel) {
    if (channel.removed) {
      return true;
    }
    Group list = channel.group;
    if (list != null) {
      return list.sendChain == null
          || sendMarkers(
              channel, list.sendChain, space -> zones().getDestinations(listKeyHolders(list)));
    }
    IntFunction<int[]> destinations =
        space ->
            context.policy().routesByZone()
                ? new int[] {AddressSpace.getZone(space)}
                : zones().getDestinations(channel);
    boolean isCurrent = true;
    for (SendChain chain : channel.session.listCountedChains()) {
      isCurrent &= channel.isOpen() && sendMarkers(channel, chain, destinations);
    }
    return isCurrent;
  }

  private boolean sendMarkers(Channel channel, SendChain chain, IntFunction<int[]> destinations) {
    long nowSeconds = clock().getNowSeconds();
    boolean isCurrent = true;
    for (int space : chain.listLiveSpaces(nowSeconds)) {
      int usedCount = chain.getCount(space);
      if (usedCount > CountMarker.MIN_LOOKAHEAD_COUNT) {
        MarkerSchedule schedule = chain.getMarkerSchedule(space);
        if (schedule.isDue(usedCount, AddressSpace.getEpoch(space), nowSeconds)) {
          sendMarker(channel, chain, space, destinations.apply(space));
        }
        isCurrent &= schedule.isCurrent(usedCount);
      }
    }
    return isCurrent;
  }

  private void sendMarker(Channel channel, SendChain chain, int space, int[] destinations) {
    Group list = channel.group;
    store().commitIfStagingIsFull();
    int envelopeBytes = destinations.length * RecordStore.getRecordBytes(Envelope.MAX_BYTES);
    if (!store().reserveSpace(envelopeBytes + (list == null ? 0 : list.getMaxEncodedBytes(0)))) {
      return;
    }
    int usedCount = chain.getCount(space);
    int index = chain.getMarkerSchedule(space).takeIndex(usedCount, clock().getNowSeconds());
    if (list == null) {
      channels().save(channel);
    } else if (!list.save(store(), channel)) {
      return;
    }
    int epoch = AddressSpace.getEpoch(space);
    // A marker expires with the epoch's last envelope.
    long sealedSeconds = Math.min(clock().getNowSeconds(), (epoch + 1L) * Epochs.EPOCH_SECONDS - 1);
    for (int zone : destinations) {
      transmitter.sendMarker(chain, epoch, zone, index, usedCount, sealedSeconds, list);
    }
  }

  private List<Channel> listKeyHolders(Group list) {
    List<Channel> contacts = new ArrayList<>();
    for (GroupMember member : list.members) {
      Channel contact = channels().find(member.contactId);
      if (contact != null && member.deviceHash != 0) {
        contacts.add(contact);
      }
    }
    return contacts;
  }
}
