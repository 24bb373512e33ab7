package org.driftpost.core.channel.contact;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.GroupProgress;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.AddressPrf;

/**
 * Finds the recipients of the messages to groups that release 0.2.0 stored with only their number.
 *
 * <p>That release appended each member, and never reactivated one. So the recipients are the
 * members below some index, less those that had been removed. Where the records do not fix that
 * index, the lowest possible one applies, so that no later member gets the message. Removed members
 * then make up the number, so that it is not reported as delivered.
 */
public final class GroupMessageMigration implements ChannelService {
  private final ChannelContext context;
  private final List<OutboxEntry> unsaved;

  /** Completes the loaded entries in memory. */
  public GroupMessageMigration(ChannelContext context) {
    this.context = context;
    unsaved =
        context
            .outbox()
            .entries
            .select(entry -> entry.progress != null && entry.progress.version2RecipientCount > 0);
    Map<Channel, Integer> indexLimits = new HashMap<>();
    for (OutboxEntry entry : unsaved) {
      // The limit of an earlier message is a lower bound.
      int indexLimit = addRecipients(entry, indexLimits.getOrDefault(entry.channel, 0));
      indexLimits.put(entry.channel, indexLimit);
    }
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  /** Stages the completed entries, before the copies that name their recipients expire. */
  public void runDueTasks() {
    while (!unsaved.isEmpty()) {
      OutboxEntry entry = unsaved.get(unsaved.size() - 1);
      if (entry.recordId >= 0 && !trySave(entry)) {
        return;
      }
      unsaved.remove(unsaved.size() - 1);
    }
  }

  private boolean trySave(OutboxEntry entry) {
    List<OutboxEntry> changed = new ArrayList<>(entry.getProgress().copies.values());
    changed.removeIf(copy -> copy.transmission == null);
    for (OutboxEntry copy : changed) {
      // A member on release 0.3.0 cannot read the envelopes that the copy has.
      copy.getTransmission().setSessionId(0);
      channels().requestResendScan(copy.channel);
    }
    changed.add(entry);
    for (OutboxEntry other : changed) {
      store().commitIfStagingIsFull();
      int bytes = store().getRecordBytes(other.recordId) + entry.getProgress().getMaxEncodedBytes();
      if (!store().records.hasDiskSpace() || !store().reserveSpace(bytes)) {
        return false;
      }
      outbox().save(other, other.readText(store()));
    }
    return true;
  }

  /** Returns the number of indexes that the group had at least when the message was written. */
  private int addRecipients(OutboxEntry entry, int minIndexLimit) {
    GroupProgress progress = entry.getProgress();
    int count = progress.version2RecipientCount;
    Group group = entry.channel.group;
    if (group == null) {
      // The group was removed with its members, so only the number is shown.
      for (int index = 0; progress.getRecipientCount() < count; index++) {
        progress.addRecipient(index);
      }
      return 0;
    }
    addRecipientsOfCopies(progress, group);
    int knownLimit = Arrays.stream(progress.listRecipients()).max().orElse(-1) + 1;
    // Each removal from a list replaced its key before the next message.
    boolean hasCurrentKey = isSealedWithCurrentKey(entry, group);
    List<Integer> removedIndexes = new ArrayList<>();
    int indexLimit = 0;
    while (indexLimit < group.members.size()
        && (indexLimit < Math.max(minIndexLimit, knownLimit)
            || progress.getRecipientCount() + removedIndexes.size() < count)) {
      int index = indexLimit++;
      GroupMember member = group.members.get(index);
      Channel contact = channels().find(member.contactId);
      if (contact != null && !contact.removed) {
        progress.addRecipient(index);
      } else if (!progress.isRecipient(index) && !(hasCurrentKey && member.deviceHash == 0)) {
        removedIndexes.add(index);
      }
    }
    Collections.reverse(removedIndexes);
    for (int index : removedIndexes) {
      if (progress.getRecipientCount() < count) {
        progress.addRecipient(index);
        if (entry.hasAnyFlag(OutboxEntry.LEFT)) {
          progress.markSent(index);
        }
      }
    }
    if (group.announceOnly) {
      Arrays.stream(progress.listOutstanding()).forEach(progress::cover);
    }
    return indexLimit;
  }

  private static void addRecipientsOfCopies(GroupProgress progress, Group team) {
    for (OutboxEntry copy : progress.copies.values()) {
      int index = team.findIndex(copy.channel.id);
      if (index >= 0) {
        progress.addRecipient(index);
        if (copy.hasAnyFlag(OutboxEntry.DELIVERED | OutboxEntry.REFUSED)) {
          progress.markAnswered(index, copy.hasAnyFlag(OutboxEntry.DELIVERED));
        }
      }
    }
  }

  private boolean isSealedWithCurrentKey(OutboxEntry entry, Group list) {
    SendChain chain = list.sendChain;
    int epoch = Epochs.getEpoch(entry.createdSeconds);
    if (chain == null || entry.getAddresses().isEmpty() || epoch < chain.keys.getFirstEpoch()) {
      return false;
    }
    LongHashSet addresses = new LongHashSet();
    entry.getAddresses().forEach(address -> addresses.add(address.computeValue()));
    AddressPrf prf = KeyChain.createAddressPrf(chain.keys.deriveEpochKey(epoch));
    for (int zone : listZones(list)) {
      int space = AddressSpace.pack(epoch, zone);
      for (int index = chain.getCount(AddressSpace.pack(epoch, 0)) - 1; index >= 0; index--) {
        if (addresses.contains(prf.apply(AddressSpace.getPrfInput(space, index)))) {
          return true;
        }
      }
    }
    return false;
  }

  private int[] listZones(Group list) {
    return list.members.stream()
        .map(member -> channels().find(member.contactId))
        .mapToInt(contact -> contact == null ? Zones.NONE : Zones.getHome(contact.zones.peer))
        .filter(zone -> zone != Zones.NONE)
        .map(zones()::getSpaceZone)
        .distinct()
        .toArray();
  }
}
