package org.driftpost.core.channel.upgrade;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.mailbox.Attempt;
import org.driftpost.core.channel.mailbox.Deliveries;
import org.driftpost.core.channel.mailbox.OutboxEntry;
import org.driftpost.core.channel.mailbox.RecipientTable;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.OrderKeys;
import org.driftpost.core.channel.wire.TeamOrder;
import org.driftpost.core.model.RefusedException;

/**
 * Converts each sent message, with its resends and its members' copies, into one record. What it
 * becomes depends only on the earlier messages, so the latest is converted first.
 */
final class OutboxConversion {
  /** More than a message's records grow by, in all and for each member of its group. */
  private static final int MAX_GROWTH_BYTES = 64;

  private static final int MAX_MEMBER_GROWTH_BYTES = 3;

  /** A stream that no handshake states, for the messages without a number. */
  private static final long UNNUMBERED_STREAM = Generations.MAX;

  private final OldStore store;
  private final GroupConversion groups;
  private final List<OldSentMessage> messages;
  private final Map<Integer, OldGroupProgress> progresses = new HashMap<>();

  /** For each message, the highest order key of the earlier ones in its conversation. */
  private final long[] previousKeys;

  private final Map<Long, Long> latestKeys = new HashMap<>();

  /** The cursor numbers of the received messages of release 0.1.0, by their positions. */
  private final NavigableMap<Long, Long> firstInboxNumbers = new TreeMap<>();

  OutboxConversion(OldStore store, GroupConversion groups) {
    this.groups = groups;
    this.store = store;
    for (OldInboxEntry entry : store.getInbox()) {
      if (!entry.hasAnyFlag(OldMessage.SHARED_NUMBERING)) {
        firstInboxNumbers.putIfAbsent(entry.getPosition(), entry.getListNumber());
        firstInboxNumbers.merge(0L, entry.getListNumber() + 1, Math::max);
      }
    }
    messages = OldSentMessage.collect(store.getOutbox());
    messages.addAll(OldSentMessage.collectDeleted(store));
    messages.sort(Comparator.comparingLong(OldSentMessage::getPosition));
    GroupRecipients recipients = new GroupRecipients(store);
    previousKeys = new long[messages.size()];
    for (int index = 0; index < messages.size(); index++) {
      OldSentMessage message = messages.get(index);
      OldOutboxEntry last = message.getLastSend();
      previousKeys[index] = getLatestKey(last.channelId());
      latestKeys.merge(last.channelId(), createHeader(index).orderKey(), Math::max);
      if (last.progress() != null) {
        progresses.put(index, recipients.completeProgress(last, message.copies()));
      }
    }
  }

  int getMessageCount() {
    return messages.size();
  }

  /** Returns the records that are part of no message. */
  int[] listUnusedRecordIds() {
    BitSet ids = new BitSet();
    store.getOutbox().forEach(entry -> ids.set(entry.recordId()));
    for (OldSentMessage message : messages) {
      message.sends().forEach(send -> ids.clear(send.recordId()));
      message.copies().forEach(copy -> ids.clear(copy.recordId()));
    }
    return ids.stream().toArray();
  }

  /** Returns the highest order key of the conversation's sent messages, or 0. */
  long getLatestKey(long conversationId) {
    return latestKeys.getOrDefault(conversationId, 0L);
  }

  int computeMaxGrowthBytes(int index) {
    OldGroup group = store.findGroup(messages.get(index).getLastSend().channelId());
    return MAX_GROWTH_BYTES
        + (group == null ? 0 : group.members().size() * MAX_MEMBER_GROWTH_BYTES);
  }

  private OutboxEntry.Header createHeader(int index) {
    OldSentMessage message = messages.get(index);
    OldOutboxEntry last = message.getLastSend();
    OldChannel channel = Objects.requireNonNull(store.findChannel(last.channelId()));
    OldGroup group = store.findGroup(channel.id());
    long id = message.getFirstId();
    long writtenSeconds = message.getWrittenSeconds();
    long latestKey = previousKeys[index];
    long stream = 0;
    int sequence = 0;
    long orderKey;
    boolean hasOtherIds = message.hasUnknownFirstSend();
    if (group != null && !group.isList()) {
      OldGroupProgress progress = Objects.requireNonNull(last.progress());
      orderKey =
          progress.recipientCount() > 0 ? LamportKeys.create(last.sequence()) : progress.orderKey();
      if (LamportKeys.isLamportKey(orderKey)) {
        id = LamportKeys.computeMessageId(group, groups.getOwnDeviceId(), writtenSeconds, orderKey);
        hasOtherIds |= message.hasEverLeft();
      } else {
        // A resend of release 0.3.0 keeps only its position, which precedes its own time.
        hasOtherIds |= TeamOrder.computeOffset(orderKey, writtenSeconds) < 0;
      }
    } else {
      int statedSequence =
          last.sequence() - (last.stream() == channel.baseStream() ? channel.baseSequence() : 0);
      stream = statedSequence > 0 ? last.stream() & Generations.MAX : UNNUMBERED_STREAM;
      sequence =
          statedSequence > 0
              ? statedSequence
              : (int) (message.sends().get(0).getListNumber() % MessageHeader.MAX_SEQUENCE) + 1;
      orderKey =
          OrderKeys.pack(Math.max(writtenSeconds, OrderKeys.getSeconds(latestKey)), sequence);
      orderKey += orderKey <= latestKey ? OrderKeys.pack(1, 0) : 0;
    }
    boolean isLatestVersion = message.sends().get(0).version() == OldOutboxEntry.LAST_VERSION;
    return new OutboxEntry.Header(
        id,
        channel.id(),
        stream,
        sequence,
        orderKey,
        writtenSeconds,
        convertPosition(message.getPosition()),
        // Up to release 0.3.0, a recipient stored a resend only under the ID of that send.
        hasOtherIds || message.hasResendLeft()
            ? last.getListNumber()
            : isLatestVersion || !message.hasEverLeft()
                ? OutboxEntry.ALWAYS_RECOGNIZED
                : last.getListNumber() + 1,
        isLatestVersion && !hasOtherIds);
  }

  /** A message of release 0.1.0 takes the number of the next received one, which it precedes. */
  private long convertPosition(long position) {
    Map.Entry<Long, Long> next = firstInboxNumbers.ceilingEntry(position);
    return position > 0 ? position : next == null ? 0 : next.getValue();
  }

  /** Stages the message's replacement. {@code tables} holds those of the converted messages. */
  void convertMessage(int index, Map<Long, RecipientTable> tables, ChannelStore target) {
    OldSentMessage message = messages.get(index);
    OldGroupProgress progress = progresses.get(index);
    OldOutboxEntry last = message.getLastSend();
    byte[] text = message.isDeleted() ? new byte[0] : store.readText(last);
    message.sends().forEach(send -> target.records.remove(send.recordId()));
    message.copies().forEach(copy -> target.records.remove(copy.recordId()));
    RecipientTable table = tables.computeIfAbsent(last.channelId(), RecipientTable::new);
    DeliveryConversion deliveries =
        new DeliveryConversion(store, groups, message, new Deliveries(table));
    GroupHead head = deliveries.addSlots(progress);
    if (!table.trySave(target)) {
      throw new RefusedException("store_full", "the store has no space for a message's recipients");
    }
    List<Attempt> attempts = new ArrayList<>();
    for (OldOutboxEntry send : message.sends()) {
      boolean isLast = attempts.size() == message.sends().size() - 1;
      attempts.add(
          new Attempt(
              send.messageId(),
              send.getListNumber(),
              send.createdSeconds(),
              send.expirySeconds(),
              send.hasOption(OldOutboxEntry.URGENT),
              isLast ? head : null,
              isLast ? null : getFinalState(send)));
    }
    boolean isCancelled = last.hasAnyFlag(OldOutboxEntry.CANCELLED) || message.isDeleted();
    int flags =
        (last.hasAnyFlag(OldOutboxEntry.LEFT) && !message.isDeleted() ? OutboxEntry.LEFT : 0)
            | (isCancelled || deliveries.isAbandoned(progress) ? OutboxEntry.STOPPED : 0)
            | (deliveries.isRejected(progress) ? OutboxEntry.REJECTED : 0)
            | (last.isUnfinished() && !isCancelled && store.isFromBackup(last)
                ? OutboxEntry.INCOMPLETE
                : 0)
            | (message.isDeleted() ? OutboxEntry.DELETED : 0);
    new OutboxEntry(
            createHeader(index),
            attempts,
            head,
            deliveries.deliveries(),
            // The key of a resend only links it to the previous send.
            message.isFirstSendStored() ? message.sends().get(0).idempotencyHash() : 0,
            flags,
            isCancelled && !message.hasEverLeft() ? 1 : 0)
        .save(target, text);
  }

  private static State getFinalState(OldOutboxEntry send) {
    if (send.hasAnyFlag(OldOutboxEntry.DELIVERED | OldOutboxEntry.REFUSED)) {
      return send.hasAnyFlag(OldOutboxEntry.DELIVERED) ? State.DELIVERED : State.REFUSED;
    }
    return send.hasAnyFlag(OldOutboxEntry.CANCELLED) && !send.hasEverLeft()
        ? State.CANCELLED
        : State.UNCONFIRMED;
  }
}
