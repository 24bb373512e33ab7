package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.WritingOrder;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.InboxEntry;
import org.driftpost.core.channel.state.MessageIndex;
import org.driftpost.core.channel.state.TeamOrder;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Origin;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Delivered messages. One record is both the message and its deduplication entry, so the two are
 * always committed together. A deleted message loses only its text while its author can still send
 * it again.
 */
public final class Inbox {
  /** The inbox's share of the store, and one contact's share of the inbox. */
  private static final double STORE_SHARE = 0.5;

  private static final double CHANNEL_SHARE = 0.75;

  /** A full inbox frees one part in this many at once, so that scans are rare. */
  private static final int FREED_QUOTA_DIVISOR = 16;

  /** In a full inbox, expired messages without a text take at most one part in this many. */
  private static final int TOMBSTONE_QUOTA_DIVISOR = 8;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Identity identity;
  private final Channels channels;

  /** Every entry that is not held. */
  public final MessageIndex<InboxEntry> entries;

  public final LostMessages lost;

  private final List<InboxEntry> held = new ArrayList<>(0);

  /** The entries that {@code receive} may hand out. Others are removed lazily. */
  private final ArrayDeque<InboxEntry> receivable = new ArrayDeque<>();

  private boolean receivableSorted;

  /** Keyed by message ID xor channel ID, which the contact does not know. Never iterated. */
  private final LongObjectHashMap<InboxEntry> delivered = new LongObjectHashMap<>();

  /** The entries that showed a message, by {@link #computeIdentityKey}. Never iterated. */
  private final LongObjectHashMap<InboxEntry> shown = new LongObjectHashMap<>();

  private final long identitySalt;

  public Inbox(ChannelStore store, NodeClock clock, Identity identity, Channels channels) {
    this.store = store;
    this.clock = clock;
    this.identity = identity;
    this.channels = channels;
    identitySalt = Fields.hash64(Kdf.derive(identity.privateKey, "driftpost inbox index"));
    lost = new LostMessages(store);
    entries = new MessageIndex<>(store, identity, RecordType.INBOX);
    for (InboxEntry entry : entries.loadEntries(input -> InboxEntry.decode(input, channels))) {
      index(entry);
      if (entry.hasAnyFlag(InboxEntry.RECEIPT_PENDING)) {
        entry.channel.pendingReceipts.add(entry);
      } else if (!entry.hasAnyFlag(InboxEntry.HELD)
          && entry.expirySeconds > clock.getNowSeconds()) {
        Receipts.addSent(entry);
      }
    }
  }

  /** Returns the entry of an already delivered message, or null. */
  public @Nullable InboxEntry find(Channel channel, long messageId) {
    return delivered.get(messageId ^ channel.id);
  }

  /** Returns whether any channel has shown the message of this device with {@code firstId}. */
  public boolean hasShown(long deviceHash, long firstId) {
    return shown.containsKey(computeIdentityKey(deviceHash, firstId));
  }

  /** Returns the low 32 bits of the first IDs of what the contact's device has sent. */
  public IntHashSet collectShortIds(Channel author) {
    long deviceHash = author.getDeviceHash();
    Predicate<InboxEntry> filter =
        entry -> entry.deviceHash == deviceHash || entry.channel.equals(author);
    IntHashSet ids = new IntHashSet();
    Stream.concat(entries.select(filter).stream(), held.stream().filter(filter))
        .forEach(entry -> ids.add((int) entry.getFirstId()));
    return ids;
  }

  /** Returns whether the retention or the quota may have removed a message of this time. */
  public boolean mayHaveEvicted(long writtenSeconds) {
    long ageSeconds = clock.getNowSeconds() + Packet.MAX_LEAD_SECONDS - writtenSeconds;
    return ageSeconds >= (long) identity.retentionDays * Epochs.EPOCH_SECONDS
        || entries.usedBytes > getQuotaBytes() * CHANNEL_SHARE;
  }

  private long getQuotaBytes() {
    return (long) (store.records.getLiveLimitBytes() * STORE_SHARE);
  }

  /** Returns whether an entry matches, also a hidden or a held one. */
  public boolean hasEntry(Predicate<InboxEntry> filter) {
    return !entries.select(filter).isEmpty() || held.stream().anyMatch(filter);
  }

  /**
   * Stages a message, or only its deduplication entry unless {@code visible}. Returns null if the
   * inbox or the contact's share of it is full.
   */
  public @Nullable InboxEntry add(
      Channel channel, @Nullable Channel group, Packet packet, long orderKey, boolean visible) {
    InboxEntry entry =
        new InboxEntry(channel, group, packet, orderKey, visible, clock.getNowSeconds());
    byte[] body = Fields.encode(output -> entry.encode(output, visible ? packet.body : null));
    if (!reserveSpace(channel, body.length)) {
      return null;
    }
    entry.addInitialFlags(
        !visible
            ? InboxEntry.HANDED_OUT
                | InboxEntry.HIDDEN
                | (awaitsOtherSend(entry) ? InboxEntry.HELD : 0)
            : InboxEntry.UNREAD
                | (isLate(entry) ? InboxEntry.LATE : 0)
                | (isTooEarly(entry) ? InboxEntry.HELD : 0));
    if (visible
        && entry.origin != null
        && (packet.wasAcknowledged || lost.contains(entry.deviceHash, entry.getFirstId()))) {
      // A lost disk has listed it, so neither `receive` nor a cursor from that disk returns it.
      entry.addInitialFlags(InboxEntry.HANDED_OUT);
      entry.setListNumber(identity.takeLostListNumber());
    }
    entries.saveRecord(entry, body);
    index(entry);
    return entry;
  }

  /** Returns the entries of what {@code author} has sent, also the hidden and the held ones. */
  public List<InboxEntry> selectEntries(Channel author) {
    List<InboxEntry> selected = entries.select(entry -> entry.channel.equals(author));
    held.stream().filter(entry -> entry.channel.equals(author)).forEach(selected::add);
    return selected;
  }

  /** Stages that the entry, which has no pending receipt, is one of {@code author}. */
  public void moveEntry(InboxEntry entry, Channel author, long orderKey) {
    byte[] text = entry.hasAnyFlag(InboxEntry.HIDDEN) ? null : entry.readText(store);
    countPinnedBytes(entry, -1);
    delivered.remove(entry.messageId ^ entry.channel.id);
    entry.moveTo(author, orderKey);
    entries.saveRecord(entry, Fields.encode(output -> entry.encode(output, text)));
    delivered.put(entry.messageId ^ author.id, entry);
    countPinnedBytes(entry, 1);
    updateReadOrderKey(entry);
    receivableSorted = false;
    channels.markChanged(entry.getConversation());
  }

  /** Stages the listing of the held messages that are due, and returns them. */
  public List<InboxEntry> releaseHeld() {
    return held.isEmpty() ? Collections.emptyList() : release(this::isDue);
  }

  /** Returns the entries of present contacts whose senders may still await a receipt. */
  public List<InboxEntry> selectUnexpired() {
    return entries.select(
        entry ->
            entry.recordId >= 0
                && !entry.channel.removed
                && entry.expirySeconds > clock.getNowSeconds());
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

  /** Stages that no held message which a lost disk may have released is ever handed out. */
  public void markDueHandedOut() {
    held.stream().filter(this::isDue).forEach(this::markHandedOut);
  }

  /** Stages that no listed message is ever handed out. */
  public void markAllHandedOut() {
    receivable.forEach(this::markHandedOut);
    receivable.clear();
  }

  public void markRead(InboxEntry entry) {
    if (entry.hasAnyFlag(InboxEntry.UNREAD)) {
      entry.changeFlags(store, 0, InboxEntry.UNREAD);
      entry.getConversation().markReadUpTo(entry.orderKey);
    }
  }

  /**
   * Stages the deletion of every message that matches, and returns whether there was any. A held
   * message stays, like one in transit, unless its conversation is removed or a lost disk has
   * listed it.
   */
  public boolean deleteMessages(Predicate<InboxEntry> filter) {
    release(
        filter.and(
            entry ->
                entry.getConversation().removed
                    || (entry.hasAnyFlag(InboxEntry.HANDED_OUT)
                        && !entry.hasAnyFlag(InboxEntry.HIDDEN))));
    List<InboxEntry> selected = selectMessages(filter.and(InboxEntry::isListed));
    store.removeInParts(selected, this::delete);
    return !selected.isEmpty();
  }

  /** Stages the removal of expired deduplication entries, and of messages past the retention. */
  public void removeOld(long storedBeforeSeconds) {
    lost.removeExpired(clock.getConfirmedSeconds());
    store.removeInParts(
        entries.select(entry -> entry.hasAnyFlag(InboxEntry.HIDDEN) && isObsolete(entry)),
        this::remove);
    store.removeInParts(
        entries.select(entry -> entry.isListed() && entry.getStoredSeconds() < storedBeforeSeconds),
        entry -> {
          evict(entry);
          identity.requestErasure();
        });
  }

  private boolean reserveSpace(Channel channel, int bodyLength) {
    retireExpired();
    int recordBytes = RecordStore.getRecordBytes(bodyLength);
    long quotaBytes = getQuotaBytes();
    if (channel.pinnedInboxBytes + recordBytes > quotaBytes * CHANNEL_SHARE
        || entries.usedBytes + recordBytes > quotaBytes) {
      receivable.stream().filter(this::isExpired).forEach(this::markHandedOut);
      freeSpace(channel, recordBytes, quotaBytes);
      retireAfterDowntime(channel, recordBytes, quotaBytes);
    }
    return channel.pinnedInboxBytes + recordBytes <= quotaBytes * CHANNEL_SHARE
        && entries.usedBytes + recordBytes <= quotaBytes
        && store.reserveSpace(bodyLength);
  }

  /** Only the quota drops history: a full disk or a full commit is no reason to lose it. */
  private void freeSpace(Channel channel, int recordBytes, long quotaBytes) {
    Tombstones tombstones = new Tombstones(quotaBytes / TOMBSTONE_QUOTA_DIVISOR);
    entries.select(entry -> entry.hasAnyFlag(InboxEntry.HIDDEN)).forEach(tombstones::add);
    if (channel.pinnedInboxBytes + recordBytes > quotaBytes * CHANNEL_SHARE
        || entries.usedBytes + recordBytes <= quotaBytes) {
      return;
    }
    long targetBytes = quotaBytes - recordBytes - quotaBytes / FREED_QUOTA_DIVISOR;
    for (InboxEntry entry : entries.select(candidate -> !isPinned(candidate))) {
      if (entries.usedBytes <= targetBytes || !store.records.canStage(recordBytes)) {
        break;
      }
      evict(entry);
      tombstones.add(entry);
    }
  }

  /** Gives up only as many unreceived messages as needed, since the date may yet be corrected. */
  private void retireAfterDowntime(Channel channel, int recordBytes, long quotaBytes) {
    for (InboxEntry entry : new ArrayList<>(receivable)) {
      if (!store.records.canStage(recordBytes)) {
        return;
      }
      if (entry.expirySeconds > clock.getEvictionSeconds()) {
        continue;
      }
      if (channel.pinnedInboxBytes + recordBytes > quotaBytes * CHANNEL_SHARE) {
        if (entry.channel.equals(channel)) {
          markHandedOut(entry);
        }
      } else if (entries.usedBytes + recordBytes > quotaBytes && entry.isListed()) {
        markHandedOut(entry);
        evict(entry);
      }
    }
  }

  /** Removes the oldest expired entries without a text, while they exceed {@code maxBytes}. */
  private final class Tombstones {
    private final ArrayDeque<InboxEntry> queue = new ArrayDeque<>();
    private final long maxBytes;
    private long usedBytes;

    Tombstones(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    void add(InboxEntry entry) {
      if (entry.recordId < 0 || entry.expirySeconds > clock.getEvictionSeconds()) {
        return;
      }
      if (isObsolete(entry)) {
        remove(entry);
        return;
      }
      queue.add(entry);
      usedBytes += store.getRecordBytes(entry.recordId);
      while (usedBytes > maxBytes) {
        usedBytes -= store.getRecordBytes(queue.getFirst().recordId);
        remove(queue.remove());
      }
    }
  }

  private void index(InboxEntry entry) {
    delivered.put(entry.messageId ^ entry.channel.id, entry);
    if (entry.deviceHash != 0) {
      shown.put(computeIdentityKey(entry.deviceHash, entry.getFirstId()), entry);
    }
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
    updateReadOrderKey(entry);
  }

  private static void updateReadOrderKey(InboxEntry entry) {
    if (entry.isListed()
        && (entry.hasAnyFlag(InboxEntry.HANDED_OUT) || !entry.hasAnyFlag(InboxEntry.UNREAD))) {
      entry.getConversation().markReadUpTo(entry.orderKey);
    }
  }

  /**
   * A new list number puts the message after every cursor that a client may hold. One from a backup
   * keeps its number, because the lost disk may have listed it.
   */
  private List<InboxEntry> release(Predicate<InboxEntry> filter) {
    List<InboxEntry> released = new ArrayList<>(0);
    for (InboxEntry entry : held) {
      if (filter.test(entry)) {
        if (!entry.hasAnyFlag(InboxEntry.HANDED_OUT)) {
          entry.setListNumber(identity.takeListNumber());
        }
        entry.changeFlags(store, 0, InboxEntry.HELD);
        list(entry);
        released.add(entry);
        channels.markChanged(entry.getConversation());
      }
    }
    held.removeIf(entry -> !entry.hasAnyFlag(InboxEntry.HELD));
    return released;
  }

  private static boolean isLate(InboxEntry entry) {
    Channel conversation = entry.getConversation();
    return entry.orderKey < conversation.readOrderKey
        && !(conversation.isTeam()
            && TeamOrder.isConcurrent(entry.orderKey, conversation.readOrderKey));
  }

  private boolean isDue(InboxEntry entry) {
    return entry.hasAnyFlag(InboxEntry.HIDDEN) ? !awaitsOtherSend(entry) : !isTooEarly(entry);
  }

  /** Returns whether another send of the message is held, so that a receipt would be premature. */
  private boolean awaitsOtherSend(InboxEntry entry) {
    InboxEntry other =
        shown.get(computeIdentityKey(entry.channel.getDeviceHash(), entry.getFirstId()));
    return other != null && other.hasAnyFlag(InboxEntry.HELD);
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

  private void markHandedOut(InboxEntry entry) {
    if (!entry.hasAnyFlag(InboxEntry.HANDED_OUT)) {
      countPinnedBytes(entry, -1);
      entry.changeFlags(store, InboxEntry.HANDED_OUT, 0);
      countPinnedBytes(entry, 1);
    }
  }

  /** Deletes one of the oldest messages, and hides the gaps before it. */
  private void evict(InboxEntry entry) {
    delete(entry);
    entry.getConversation().receiveOrder.hideMissingBefore(entry.orderKey);
  }

  private void delete(InboxEntry entry) {
    markHandedOut(entry);
    if (isObsolete(entry)) {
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
    if (entry.deviceHash != 0) {
      shown.remove(computeIdentityKey(entry.deviceHash, entry.getFirstId()));
      identity.raiseResendFloor(entry.getWrittenSeconds());
    }
  }

  /** The salt keeps one author from choosing an ID that hides the message of another. */
  private long computeIdentityKey(long deviceHash, long firstId) {
    return firstId ^ BitMixer.mix64(deviceHash + identitySalt);
  }

  /** Returns whether neither the entry's packet nor a resend of its message can still arrive. */
  private boolean isObsolete(InboxEntry entry) {
    return isExpired(entry)
        && (entry.deviceHash == 0
            || entry.getWrittenSeconds() + Origin.MAX_AGE_SECONDS <= clock.getConfirmedSeconds());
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
