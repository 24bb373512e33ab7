package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.WritingOrder;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.MessageIndex;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Delivered messages. One record is both the message and its deduplication entry, so the two are
 * always committed together. A message that is deleted before its expiry loses only its text.
 */
public final class Inbox {
  /** The inbox's share of the store, and one contact's share of the inbox. */
  private static final double STORE_SHARE = 0.5;

  private static final double CHANNEL_SHARE = 0.75;

  /** A full inbox frees one part in this many at once, so that scans are rare. */
  private static final int FREED_QUOTA_DIVISOR = 16;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Identity identity;
  private final Channels channels;

  /** Every entry that is not held. */
  public final MessageIndex<InboxEntry> entries;

  private final List<InboxEntry> held = new ArrayList<>(0);

  /** The entries that {@code receive} may hand out. Others are removed lazily. */
  private final ArrayDeque<InboxEntry> receivable = new ArrayDeque<>();

  private boolean receivableSorted;

  /** Keyed by message ID xor channel ID, which the contact does not know. Never iterated. */
  private final LongObjectHashMap<InboxEntry> delivered = new LongObjectHashMap<>();

  public Inbox(ChannelStore store, NodeClock clock, Identity identity, Channels channels) {
    this.store = store;
    this.clock = clock;
    this.identity = identity;
    this.channels = channels;
    entries = new MessageIndex<>(store, identity, RecordType.INBOX);
    for (InboxEntry entry : entries.loadEntries(input -> InboxEntry.decode(input, channels))) {
      index(entry);
      if (entry.hasAnyFlag(InboxEntry.RECEIPT_PENDING)) {
        entry.channel.pendingReceipts.add(entry);
      } else if (entry.expirySeconds > clock.getNowSeconds()) {
        Receipts.addSent(entry);
      }
    }
  }

  /** Returns the entry of an already delivered message, or null. */
  public @Nullable InboxEntry find(Channel channel, long messageId) {
    return delivered.get(messageId ^ channel.id);
  }

  /**
   * Returns whether {@code author}'s message at this position of a team has {@code text}, or was
   * deleted. A restored author can give the position of a lost message to another text.
   */
  public boolean hasTeamMessage(Channel author, Channel group, long orderKey, byte[] text) {
    Predicate<InboxEntry> filter =
        entry ->
            entry.orderKey == orderKey
                && group.equals(entry.group)
                && author.equals(entry.channel)
                && (entry.hasAnyFlag(InboxEntry.HIDDEN)
                    || Arrays.equals(entry.readText(store), text));
    return !entries.select(filter).isEmpty() || held.stream().anyMatch(filter);
  }

  /**
   * Stages a message, or only its deduplication entry unless {@code visible}. Returns null if the
   * inbox or the contact's share of it is full.
   */
  public @Nullable InboxEntry add(
      Channel channel, @Nullable Channel group, Packet packet, long orderKey, boolean visible) {
    InboxEntry entry = new InboxEntry(channel, group, packet, orderKey, clock.getNowSeconds());
    byte[] body = Fields.encode(output -> entry.encode(output, visible ? packet.body : null));
    if (!reserveSpace(channel, body.length)) {
      return null;
    }
    entry.addInitialFlags(
        !visible
            ? InboxEntry.HANDED_OUT | InboxEntry.HIDDEN
            : InboxEntry.UNREAD
                | (orderKey < entry.getConversation().readOrderKey ? InboxEntry.LATE : 0)
                | (isTooEarly(entry) ? InboxEntry.HELD : 0));
    entries.saveRecord(entry, body);
    index(entry);
    return entry;
  }

  /** Stages the listing of the held messages that are due; returns whether there were any. */
  public boolean releaseHeld() {
    return !held.isEmpty() && release(entry -> !isTooEarly(entry));
  }

  /** Returns the listed and the held messages that match. */
  public List<InboxEntry> selectMessages(Predicate<InboxEntry> filter) {
    List<InboxEntry> selected = entries.select(entry -> entry.isListed() && filter.test(entry));
    held.stream().filter(filter).forEach(selected::add);
    return selected;
  }

  /** Stages up to {@code maxCount} deliverable messages as handed out, and returns them. */
  public List<ReceivedMessage> takeReceivable(int maxCount) {
    retireExpired();
    if (!receivableSorted && receivable.size() > 1) {
      receivable.removeIf(entry -> entry.hasAnyFlag(InboxEntry.HANDED_OUT));
      List<InboxEntry> sorted =
          WritingOrder.sortWithinContacts(
              receivable, entry -> entry.getConversation().id, entry -> entry.orderKey);
      receivable.clear();
      receivable.addAll(sorted);
      receivableSorted = true;
    }
    List<ReceivedMessage> messages = new ArrayList<>();
    for (Iterator<InboxEntry> iterator = receivable.iterator();
        iterator.hasNext() && messages.size() < maxCount; ) {
      InboxEntry entry = iterator.next();
      if (!entry.hasAnyFlag(InboxEntry.HANDED_OUT)
          && InboxEntry.getDeadlineSeconds(entry.createdSeconds, entry.expirySeconds)
              > clock.getNowSeconds()) {
        messages.add(entry.readMessage(store));
        iterator.remove();
        markHandedOut(entry);
        entry.getConversation().markReadUpTo(entry.orderKey);
      }
    }
    return messages;
  }

  /** Stages that no present message is ever handed out. */
  public void markAllHandedOut() {
    held.forEach(this::markHandedOut);
    receivable.forEach(this::markHandedOut);
    receivable.clear();
  }

  public void markRead(InboxEntry entry) {
    if (entry.hasAnyFlag(InboxEntry.UNREAD)) {
      entry.changeFlags(store, 0, InboxEntry.UNREAD);
      entry.getConversation().markReadUpTo(entry.orderKey);
    }
  }

  /** Stages the deletion of every message that matches, and returns whether there was any. */
  public boolean deleteMessages(Predicate<InboxEntry> filter) {
    release(filter);
    List<InboxEntry> selected = selectMessages(filter);
    for (InboxEntry entry : selected) {
      store.commitIfStagingIsFull();
      delete(entry, entry.getConversation().isTeam());
    }
    return !selected.isEmpty();
  }

  /** Stages the removal of expired deduplication entries, and of messages past the retention. */
  public void removeOld(long storedBeforeSeconds) {
    removeExpiredHidden(storedBeforeSeconds);
    for (InboxEntry entry :
        entries.select(
            candidate ->
                candidate.isListed() && candidate.getStoredSeconds() < storedBeforeSeconds)) {
      store.commitIfStagingIsFull();
      delete(entry, false);
      entry.getConversation().receiveOrder.hideMissingBefore(entry.orderKey);
      identity.requestErasure();
    }
  }

  private boolean reserveSpace(Channel channel, int bodyLength) {
    retireExpired();
    int recordBytes = RecordStore.getRecordBytes(bodyLength);
    long quotaBytes = (long) (store.records.getLiveLimitBytes() * STORE_SHARE);
    if (channel.pinnedInboxBytes + recordBytes > quotaBytes * CHANNEL_SHARE
        || entries.usedBytes + recordBytes > quotaBytes) {
      removeExpiredHidden(Long.MAX_VALUE);
    }
    if (channel.pinnedInboxBytes + recordBytes > quotaBytes * CHANNEL_SHARE) {
      return false;
    }
    // Only the quota drops history: a full disk or a full commit is no reason to lose it.
    if (entries.usedBytes + recordBytes > quotaBytes) {
      long targetBytes = quotaBytes - recordBytes - quotaBytes / FREED_QUOTA_DIVISOR;
      for (InboxEntry entry : entries.select(candidate -> !isPinned(candidate))) {
        if (entries.usedBytes <= targetBytes || !store.records.canStage(recordBytes)) {
          break;
        }
        delete(entry, false);
      }
    }
    return entries.usedBytes + recordBytes <= quotaBytes && store.reserveSpace(bodyLength);
  }

  private void index(InboxEntry entry) {
    delivered.put(entry.messageId ^ entry.channel.id, entry);
    countPinnedBytes(entry, 1);
    if (entry.hasAnyFlag(InboxEntry.HELD)) {
      held.add(entry);
    } else {
      list(entry);
    }
  }

  private void list(InboxEntry entry) {
    entries.addEntry(entry);
    if (!entry.hasAnyFlag(InboxEntry.HANDED_OUT)) {
      receivable.add(entry);
      receivableSorted = false;
    }
    if (entry.isListed()
        && (entry.hasAnyFlag(InboxEntry.HANDED_OUT) || !entry.hasAnyFlag(InboxEntry.UNREAD))) {
      entry.getConversation().markReadUpTo(entry.orderKey);
    }
  }

  /** A new list number puts the message after every cursor that a client may hold. */
  private boolean release(Predicate<InboxEntry> filter) {
    for (InboxEntry entry : held) {
      if (filter.test(entry)) {
        entry.setListNumber(identity.takeListNumber());
        entry.changeFlags(store, 0, InboxEntry.HELD);
        list(entry);
        channels.markChanged(entry.getConversation());
      }
    }
    return held.removeIf(entry -> !entry.hasAnyFlag(InboxEntry.HELD));
  }

  private boolean isTooEarly(InboxEntry entry) {
    return entry.createdSeconds > clock.getNowSeconds() + Packet.MAX_LEAD_SECONDS;
  }

  private void retireExpired() {
    while (!receivable.isEmpty()
        && (isExpired(receivable.getFirst())
            || receivable.getFirst().hasAnyFlag(InboxEntry.HANDED_OUT))) {
      markHandedOut(receivable.remove());
    }
  }

  /** A team's entry stays longer, because it also hides a resend of a deleted message. */
  private void removeExpiredHidden(long storedBeforeSeconds) {
    entries
        .select(
            entry ->
                entry.hasAnyFlag(InboxEntry.HIDDEN)
                    && isExpired(entry)
                    && (!entry.getConversation().isTeam()
                        || entry.getStoredSeconds() < storedBeforeSeconds))
        .forEach(this::remove);
  }

  private void markHandedOut(InboxEntry entry) {
    if (!entry.hasAnyFlag(InboxEntry.HANDED_OUT)) {
      countPinnedBytes(entry, -1);
      entry.changeFlags(store, InboxEntry.HANDED_OUT, 0);
      countPinnedBytes(entry, 1);
    }
  }

  private void delete(InboxEntry entry, boolean keepsPosition) {
    markHandedOut(entry);
    if (isExpired(entry) && !keepsPosition) {
      remove(entry);
    } else {
      entries.saveRecord(entry, Fields.encode(output -> entry.encode(output, null)));
      entry.changeFlags(store, InboxEntry.HIDDEN, InboxEntry.UNREAD);
      countPinnedBytes(entry, 1);
    }
    channels.markChanged(entry.getConversation());
  }

  private void remove(InboxEntry entry) {
    countPinnedBytes(entry, -1);
    entries.removeRecord(entry);
    delivered.remove(entry.messageId ^ entry.channel.id);
    if (entry.hasAnyFlag(InboxEntry.RECEIPT_PENDING)) {
      entry.channel.pendingReceipts.remove(entry);
    }
    identity.raiseDeduplicationFloor(entry.expirySeconds);
  }

  private void countPinnedBytes(InboxEntry entry, int sign) {
    entry.channel.addPinnedBytes(isPinned(entry) ? sign * store.getRecordBytes(entry.recordId) : 0);
    assert entry.channel.pinnedInboxBytes >= 0 : "pinnedInboxBytes is negative";
  }

  /** Returns whether the quota cannot free any of the entry's bytes. */
  private static boolean isPinned(InboxEntry entry) {
    return entry.hasAnyFlag(InboxEntry.HIDDEN) || !entry.hasAnyFlag(InboxEntry.HANDED_OUT);
  }

  private boolean isExpired(InboxEntry entry) {
    return entry.expirySeconds <= clock.getConfirmedSeconds();
  }
}
