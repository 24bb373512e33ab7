package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.ReceivedRanges;
import org.driftpost.core.channel.state.ChannelStore;

/** Finds a conversation's missing messages in the received ranges of its authors' devices. */
record Gaps(ChannelStore store, Devices devices, Directory directory) {
  /** Returns the gaps by order key. {@code authorIds} are the devices of the listed messages. */
  List<ReceivedRanges.Gap> listGaps(long conversationId, Collection<Long> authorIds) {
    List<ReceivedRanges.Gap> gaps = new ArrayList<>(0);
    for (Device device : listDevices(conversationId, authorIds)) {
      gaps.addAll(listGaps(conversationId, device));
    }
    gaps.sort(Comparator.comparingLong(ReceivedRanges.Gap::orderKey));
    return gaps;
  }

  private List<ReceivedRanges.Gap> listGaps(long conversationId, Device author) {
    return author
        .getReceivedRanges()
        .listGaps(getGroupId(conversationId), directory.getOwnMembershipPosition(conversationId));
  }

  /** Returns the length of the run of missing messages that ends just before the entry. */
  long countMissingBefore(InboxEntry entry) {
    Device device = devices.find(entry.getHeader().deviceId());
    long count = 0;
    if (device != null) {
      for (ReceivedRanges.Gap gap : listGaps(entry.getHeader().conversationId(), device)) {
        count += gap.orderKey() == entry.getOrderKey() - 1 ? gap.count() : 0;
      }
    }
    return count;
  }

  /** Stages that no gap before {@code orderKey} is shown, because the messages there are gone. */
  void hideGapsBefore(long conversationId, Collection<Long> authorIds, long orderKey) {
    for (Device device : listDevices(conversationId, authorIds)) {
      if (device.getReceivedRanges().hideGapsBefore(getGroupId(conversationId), orderKey)
          && store.reserveSpaceForDeletion()) {
        devices.save(device);
      }
    }
  }

  private List<Device> listDevices(long conversationId, Collection<Long> authorIds) {
    List<Device> found = new ArrayList<>(1);
    if (directory.getKind(conversationId) != Directory.Kind.TEAM) {
      Set<Long> ids = new LinkedHashSet<>(authorIds);
      ids.add(directory.getDeviceId(directory.resolveAlias(conversationId)));
      for (long id : ids) {
        Device device = devices.find(id);
        if (device != null) {
          found.add(device);
        }
      }
    }
    return found;
  }

  private long getGroupId(long conversationId) {
    return directory.getKind(conversationId) == Directory.Kind.PRIVATE
        ? ReceivedRanges.PRIVATE
        : conversationId;
  }
}
