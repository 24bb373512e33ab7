package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Admission;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Tells the author of an alarm that a person has acknowledged it. The notice is a function of the
 * inbox entry, and is due to each incarnation of the author until that one has answered.
 */
record AlarmAcknowledgments(
    ChannelStore store,
    NodeClock clock,
    Changes changes,
    Directory directory,
    Routes routes,
    Outbox outbox,
    Inbox inbox,
    MessageTraffic messages)
    implements Traffic {
  private static final byte CODE = Packet.ALARM_ACKNOWLEDGMENT_CODE;
  private static final int NOTICE_BYTES = 1 + Long.BYTES;

  @Override
  public void collectDue(Device device, List<Item> due) {
    for (InboxEntry entry : inbox.listAcknowledgedAlarms(device.getId())) {
      if (isDue(entry, device)) {
        due.add(createItem(entry));
      }
    }
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    InboxEntry entry = findEntry(device, (int) itemId);
    Item item = entry != null && isDue(entry, device) ? createItem(entry) : null;
    return item != null && item.id() == itemId ? item : null;
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    InboxEntry entry = Objects.requireNonNull(findEntry(device, (int) item.id()));
    return Packet.createNotice(encode(entry), sealedSeconds);
  }

  /** A full store records nothing, so the notice is repeated. */
  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    InboxEntry entry = findEntry(device, shortId);
    if (entry != null
        && incarnation == device.getPeerIncarnation()
        && !isInformed(entry, device)
        && store.reserveSpace(entry.getRecordBytes(store))) {
      ReceivedAlarm informed = new ReceivedAlarm(entry.readAlarm(store).alarm(), incarnation);
      entry.save(store, entry.readText(store), informed);
    }
    return entry != null;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != CODE) {
      return null;
    }
    if (packet.body().length < NOTICE_BYTES) {
      return Outcome.REFUSED;
    }
    OutboxEntry entry = outbox.findById(ByteBuffer.wrap(packet.body()).getLong(1));
    if (entry == null || entry.getAlarm() == null) {
      // The owner has deleted it, or a restore has lost it.
      return Outcome.APPLIED;
    }
    // A restored author may lack the facts that make the device a member.
    Slot slot = routes.findSlot(entry, device, arrival.peerIncarnation());
    if (slot == null || !tryRecord(entry, slot)) {
      return Outcome.DEFERRED;
    }
    // It may have overtaken the receipt.
    messages.handleAnswer(device, (int) entry.getId(), Answer.ACKNOWLEDGED, slot.incarnation());
    changes.markItem(device.getId(), entry.getId());
    return Outcome.APPLIED;
  }

  /** Returns false if the store has no space for the acknowledgment. */
  private boolean tryRecord(OutboxEntry entry, Slot slot) {
    if (entry.isAcknowledgedBy(slot.subject())) {
      return true;
    }
    RecipientTable table = entry.getDeliveries().getTable();
    int index = table.getOrAddIndex(slot);
    if (!table.trySave(store) || !store.reserveSpace(entry.getRecordBytes(store) + index)) {
      return false;
    }
    entry.markAcknowledged(index);
    outbox.saveBody(entry, entry.readText(store));
    changes.markConversation(directory.resolveAlias(entry.getConversationId()));
    return true;
  }

  private @Nullable InboxEntry findEntry(Device device, int shortId) {
    for (InboxEntry entry : inbox.listAcknowledgedAlarms(device.getId())) {
      if ((int) createItem(entry).id() == shortId) {
        return entry;
      }
    }
    return null;
  }

  private boolean isDue(InboxEntry entry, Device device) {
    return getEndSeconds(entry) > clock.getWallSeconds()
        && !isInformed(entry, device)
        && (directory.admitPrivate(device.getId()).verdict() == Admission.Verdict.ACCEPT
            || directory.isReachableMember(entry.getHeader().conversationId(), device.getId()));
  }

  private boolean isInformed(InboxEntry entry, Device device) {
    return entry.readAlarm(store).informedIncarnation() == device.getPeerIncarnation();
  }

  private static Item createItem(InboxEntry entry) {
    return new Item(
        Packet.computeNoticeId(encode(entry)),
        0,
        getEndSeconds(entry),
        Item.Kind.ALARM_ACKNOWLEDGMENT);
  }

  /** By then the author has erased the alarm, with the default retention. */
  private static long getEndSeconds(InboxEntry entry) {
    return entry.getHeader().deliveredSeconds() + MessageHeader.MAX_AGE_SECONDS;
  }

  private static byte[] encode(InboxEntry entry) {
    return ByteBuffer.allocate(NOTICE_BYTES).put(CODE).putLong(entry.getHeader().firstId()).array();
  }
}
