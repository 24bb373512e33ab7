package org.driftpost.core.channel.mailbox;

import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.TeamOrder;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** States which messages are due to a device, and records their departures and answers. */
record MessageTraffic(
    ChannelStore store,
    NodeClock clock,
    Changes changes,
    Directory directory,
    Routes routes,
    Outbox outbox,
    Inbox inbox,
    MessageReceiver receiver,
    ListMessages.Coverage coverage)
    implements Traffic {
  @Override
  public void collectDue(Device device, List<Item> due) {
    collect(device, false, due);
  }

  @Override
  public void collectCovered(Device device, List<Item> covered) {
    collect(device, true, covered);
  }

  private void collect(Device device, boolean isCovered, List<Item> items) {
    for (long conversationId : routes.listOpenConversations(device)) {
      if (!isCovered || directory.getKind(conversationId) == Directory.Kind.LIST) {
        for (OutboxEntry entry : outbox.listRunning(conversationId)) {
          Item item = findItem(entry, device, isCovered);
          if (item != null) {
            items.add(item);
          }
        }
      }
    }
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    OutboxEntry entry = outbox.findById(itemId);
    return entry != null && routes.isOpen(entry.getConversationId())
        ? findItem(entry, device, false)
        : null;
  }

  private @Nullable Item findItem(OutboxEntry entry, Device device, boolean isCovered) {
    Slot slot = entry.isRunning(clock.getWallSeconds()) ? routes.findTarget(entry, device) : null;
    if (slot == null || entry.getDeliveries().isSettled(slot.subject())) {
      return null;
    }
    if (!entry.isToGroup() || entry.getHeader().sequence() == 0) {
      boolean urgent = entry.getLatest().urgent();
      return entry.createItem(urgent ? Item.Kind.URGENT_MESSAGE : Item.Kind.MESSAGE);
    }
    Item copy = entry.createItem(Item.Kind.LIST_COPY);
    // A shared envelope cannot mark one member's copy.
    return isCovered == (!entry.hasEarlierCopy(slot) && coverage.isCovered(copy, device))
        ? copy
        : null;
  }

  @Override
  public long getGroupId(long itemId) {
    OutboxEntry entry = outbox.findById(itemId);
    return entry != null && entry.isToGroup() ? entry.getConversationId() : 0;
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    OutboxEntry entry = Objects.requireNonNull(outbox.findById(item.id()));
    OutboxEntry.Header header = entry.getHeader();
    Slot slot = Objects.requireNonNull(routes.findTarget(entry, device));
    GroupOption group = null;
    if (entry.isToGroup()) {
      group =
          new GroupOption(
              directory.getBindHash(header.conversationId()),
              directory.getDigest(header.conversationId()),
              header.sequence() == 0
                  ? TeamOrder.computeOffset(header.orderKey(), header.writtenSeconds())
                  : 0);
    }
    return Packet.createMessage(
        entry.createMessageHeader(entry.hasEarlierCopy(slot), group),
        entry.readText(store),
        sealedSeconds);
  }

  @Override
  public void handleDeparture(Device device, long itemId, long recipientIncarnation) {
    OutboxEntry entry = outbox.findById(itemId);
    if (entry != null && entry.markLeft(routes.findSlot(entry, device, recipientIncarnation))) {
      outbox.saveProgress(entry);
    }
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    OutboxEntry entry = outbox.findByShortId(shortId);
    Slot slot = entry == null ? null : routes.findSlot(entry, device, incarnation);
    if (entry == null || slot == null) {
      return false;
    }
    Deliveries deliveries = entry.getDeliveries();
    boolean isPresent = incarnation == device.getPeerIncarnation();
    boolean wasAcknowledged = deliveries.has(slot.subject(), Deliveries.ACKNOWLEDGED);
    boolean changed;
    if (answer == Answer.ACKNOWLEDGED) {
      changed = deliveries.add(slot, Deliveries.ACKNOWLEDGED);
      if (changed && !wasAcknowledged) {
        directory.recordReceipt(device.getId(), entry.getHeader().writtenSeconds());
      }
      if (changed && isPresent) {
        deliveries.clear(slot.subject(), Deliveries.LOST | Deliveries.REFUSED);
      }
    } else {
      // Once it is known to be lost, a refusal only repeats that, and must not end the resend.
      changed =
          isPresent
              && !deliveries.has(slot, Deliveries.ACKNOWLEDGED)
              && !deliveries.has(slot.subject(), Deliveries.LOST)
              && deliveries.add(slot, Deliveries.REFUSED | (wasAcknowledged ? Deliveries.LOST : 0));
    }
    if (changed) {
      outbox.saveProgress(entry);
      if (wasAcknowledged || !isPresent || entry.hasVoid()) {
        // The answer has changed a query or a void.
        changes.markDevice(device.getId());
      }
      if (answer == Answer.REFUSED && entry.isToGroup()) {
        changes.markGroup(entry.getConversationId());
      }
      // A late answer of a former device ends the copy for the present one.
      long successorId = routes.findSuccessorId(entry, slot);
      if (successorId != 0) {
        changes.markItem(successorId, entry.getId());
      }
    }
    return true;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    return packet.kind() == Packet.Kind.MESSAGE
        ? receiver.handleMessage(device, packet, arrival.opensWithKeyFromBackup())
        : null;
  }

  @Override
  public void forEachResentDelivery(Device author, IntConsumer visitor) {
    for (InboxEntry entry : inbox.listEntries(author.getId())) {
      InboxEntry.Header header = entry.getHeader();
      if (header.id() != header.firstId() || header.attemptSeconds() != header.writtenSeconds()) {
        visitor.accept((int) header.firstId());
      }
    }
  }

  @Override
  public void forEachDelivery(Device author, long sinceSeconds, IntConsumer visitor) {
    for (InboxEntry entry : inbox.listEntries(author.getId())) {
      if (entry.getHeader().deliveredSeconds() > sinceSeconds) {
        visitor.accept((int) entry.getHeader().firstId());
      }
    }
  }
}
