package org.driftpost.core.channel.upgrade;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
final class GroupRecipients {
  private final OldStore store;

  /** For each group, the index limit of its previous send, which bounds the next from below. */
  private final Map<Long, Integer> indexLimits = new HashMap<>();

  GroupRecipients(OldStore store) {
    this.store = store;
  }

  /** Returns the send's progress with its recipients. Call it in the order of the sends. */
  OldGroupProgress completeProgress(OldOutboxEntry send, List<OldOutboxEntry> copies) {
    OldGroupProgress stored = Objects.requireNonNull(send.progress());
    if (stored.recipientCount() == 0) {
      return stored;
    }
    BitSet recipients = (BitSet) stored.delivered().clone();
    BitSet delivered = (BitSet) stored.delivered().clone();
    BitSet refused = new BitSet();
    OldGroup group = store.findGroup(send.channelId());
    if (group == null) {
      // The group was removed with its members, so only the number is shown.
      while (recipients.cardinality() < stored.recipientCount()) {
        recipients.set(recipients.nextClearBit(0));
      }
    } else {
      for (OldOutboxEntry copy : copies) {
        int index = group.findIndex(copy.channelId());
        if (index >= 0 && copy.transmission().parentId() == send.messageId()) {
          recipients.set(index);
          delivered.set(index, delivered.get(index) || copy.hasAnyFlag(OldOutboxEntry.DELIVERED));
          refused.set(index, !delivered.get(index) && copy.hasAnyFlag(OldOutboxEntry.REFUSED));
        }
      }
      addRecipients(send, group, stored.recipientCount(), recipients);
    }
    BitSet sent = send.hasAnyFlag(OldOutboxEntry.LEFT) ? recipients : new BitSet();
    return OldGroupProgress.createVersion2(0, recipients, delivered, refused, sent);
  }

  private void addRecipients(OldOutboxEntry send, OldGroup group, int count, BitSet recipients) {
    int minIndexLimit =
        Math.max(indexLimits.getOrDefault(group.channelId(), 0), recipients.length());
    // Each removal from a list replaced its key before the next message.
    boolean hasCurrentKey = isSealedWithCurrentKey(send, group);
    List<Integer> removedIndexes = new ArrayList<>();
    int index = 0;
    for (;
        index < group.members().size()
            && (index < minIndexLimit || recipients.cardinality() + removedIndexes.size() < count);
        index++) {
      OldMember member = group.members().get(index);
      OldChannel contact = store.findChannel(member.contactId());
      if (contact != null && !contact.isRemoved()) {
        recipients.set(index);
      } else if (!recipients.get(index) && !(hasCurrentKey && !member.hasListKey())) {
        removedIndexes.add(0, index);
      }
    }
    indexLimits.put(group.channelId(), index);
    removedIndexes.stream()
        .limit(Math.max(0, count - recipients.cardinality()))
        .forEach(recipients::set);
  }

  private boolean isSealedWithCurrentKey(OldOutboxEntry send, OldGroup list) {
    OldSendChain chain = list.sendChain();
    int epoch = Epochs.getEpoch(send.createdSeconds());
    if (chain == null || epoch < chain.keys().getFirstEpoch()) {
      return false;
    }
    AddressPrf prf = KeyChain.createAddressPrf(chain.keys().deriveEpochKey(epoch));
    // The zone 0 stands for all zones under the policy `baseline`.
    BitSet zones = BitSet.valueOf(new long[] {1});
    for (OldMember member : list.members()) {
      OldChannel contact = store.findChannel(member.contactId());
      zones.set(contact == null ? 0 : Zones.getHome(contact.zones().peer()));
    }
    for (int zone : zones.stream().toArray()) {
      int space = AddressSpace.pack(epoch, zone);
      for (int index = chain.getCount(AddressSpace.pack(epoch, 0)) - 1; index >= 0; index--) {
        long address = prf.apply(AddressSpace.getPrfInput(space, index));
        if (send.transmission().secrets().contains(address)) {
          return true;
        }
      }
    }
    return false;
  }
}
