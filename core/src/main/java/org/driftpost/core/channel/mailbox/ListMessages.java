package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.SendStream;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.GroupOption;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.time.NodeClock;

/** What a list's shared envelopes need from the mailbox. Every method only stages. */
public record ListMessages(
    ChannelStore store,
    NodeClock clock,
    Directory directory,
    Routes routes,
    Outbox outbox,
    GroupOrders orders,
    MessageReceiver receiver) {
  /** Tells for which members a shared envelope takes the place of a copy. */
  public interface Coverage {
    /** Whoever changes the answer marks that item or the device. */
    boolean isCovered(Item message, Device member);
  }

  /** Returns the messages that can leave now, oldest first. All members may have one already. */
  public List<Item> listRunning(long groupId) {
    List<Item> items = new ArrayList<>(0);
    for (OutboxEntry entry : outbox.listRunning(groupId)) {
      if (entry.isRunning(clock.getWallSeconds()) && routes.isOpen(groupId)) {
        items.add(entry.createItem(Item.Kind.LIST_COPY));
      }
    }
    return items;
  }

  /**
   * Returns whether a shared envelope may be sealed. After a copy has left, a new one could reach a
   * member's later incarnation without the mark of an earlier copy.
   */
  public boolean canShare(long messageId) {
    OutboxEntry entry = getEntry(messageId);
    return !entry.hasEverLeft() && !entry.isUnrecognized();
  }

  /** Returns the devices of the members that the message still waits for. */
  public List<Long> listOutstanding(long messageId) {
    Progress progress = outbox.computeProgress(getEntry(messageId), clock.getWallSeconds());
    List<Long> deviceIds = new ArrayList<>();
    for (Directory.Recipient member : progress.recipients()) {
      if (member.isReachable() && progress.isOutstanding(member)) {
        deviceIds.add(member.deviceId());
      }
    }
    return deviceIds;
  }

  /** An urgent message's shared envelopes are flooded. Its copies for single members are not. */
  public Priority getPriority(long messageId) {
    OutboxEntry entry = outbox.findById(messageId);
    return entry != null && entry.getLatest().urgent() ? Priority.URGENT : Priority.ORDINARY;
  }

  public Packet createSharedPacket(long messageId, long sealedSeconds) {
    OutboxEntry entry = getEntry(messageId);
    return Packet.createMessage(
        entry.createMessageHeader(false, null), entry.readText(store), sealedSeconds);
  }

  /**
   * Stages that a shared envelope has left which {@code readers} can open, so that their later
   * incarnations get a marked copy. It counts as sent only to those that pass {@code isAddressed}.
   */
  public void handleSharedDeparture(
      long messageId, Collection<Device> readers, Predicate<Device> isAddressed) {
    OutboxEntry entry = outbox.findById(messageId);
    if (entry == null) {
      return;
    }
    boolean changed = entry.markLeft(null);
    for (Device reader : readers) {
      Slot slot = routes.findSlot(entry, reader, reader.getPeerIncarnation());
      changed |=
          isAddressed.test(reader)
              ? entry.markLeft(slot)
              : slot != null && entry.getDeliveries().add(slot, Deliveries.LEFT);
    }
    if (changed) {
      outbox.saveProgress(entry);
    }
  }

  /** Returns the stream of an own list. Its first call stages a record. */
  public long getStream(long groupId) {
    return orders.getStream(groupId).getId();
  }

  /**
   * Returns the number in {@link #getStream} after which the messages are for the member. It grows
   * when messages are erased. The member passes it to {@code ReceivedRanges.markListStated}.
   */
  public int getStartSequence(long groupId, Device member) {
    SendStream stream = orders.getStream(groupId);
    int sequence = stream.getLastSequence();
    long subject = directory.getSubject(groupId, member.getId());
    for (OutboxEntry entry : outbox.listMessages(groupId)) {
      OutboxEntry.Header header = entry.getHeader();
      if (header.stream() == stream.getId()
          && header.sequence() <= sequence
          && directory.isRecipient(groupId, entry.getAudience(), member.getId())
          && !entry
              .getDeliveries()
              .has(subject, Deliveries.ACKNOWLEDGED, slot -> slot.deviceId() != member.getId())) {
        sequence = header.sequence() - 1;
      }
    }
    return sequence;
  }

  /** Stages that an imported list, which has no message yet, uses {@code stream}. */
  public void importStream(long groupId, long stream) {
    orders.setStream(groupId, new SendStream(stream, 0, 0));
  }

  /**
   * Handles a message whose signature the caller has verified, under a key that only this
   * incarnation was given. The caller saves {@code owner}.
   */
  public Outcome handleSharedPacket(Device owner, long bindHash, Packet packet) {
    MessageHeader header = packet.getMessage().withGroup(new GroupOption(bindHash, 0, 0));
    return receiver.applyOrHold(
        owner, Packet.createMessage(header, packet.body(), packet.sealedSeconds()), false);
  }

  private OutboxEntry getEntry(long messageId) {
    return Objects.requireNonNull(outbox.findById(messageId));
  }
}
