package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.QueuedReason;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.GroupProgress;
import org.driftpost.core.channel.state.Groups;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.MessageIndex;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.Session;
import org.driftpost.core.channel.state.Transmission;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Sent messages. One stays until it is acknowledged or expires, and then as history. */
public final class Outbox {
  /** The outbox's share of the store. The node's own envelopes take about as much again. */
  private static final double STORE_SHARE = 0.25;

  /** A full outbox frees one part in this many at once, so that scans are rare. */
  private static final int FREED_QUOTA_DIVISOR = 16;

  /** Repeated cancellation notices, which a full outbox retains, take one part in this many. */
  private static final int CANCELLATION_QUOTA_DIVISOR = 8;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Carrier carrier;
  private final Identity identity;
  private final Channels channels;
  private final Groups groups;
  public final MessageIndex<OutboxEntry> entries;

  // None of these maps is iterated.
  private final IntObjectHashMap<OutboxEntry> byAcknowledgment = new IntObjectHashMap<>();
  private final LongObjectHashMap<OutboxEntry> pendingByAddress = new LongObjectHashMap<>();
  private final LongObjectHashMap<OutboxEntry> byIdempotencyHash = new LongObjectHashMap<>();

  private final List<Long> obsoleteAddresses = new ArrayList<>(0);
  private final Map<Channel, Set<OutboxEntry>> lateReceipts = new LinkedHashMap<>();

  private long cancellationScanSeconds;

  /** The epoch of the first message that was sealed since the start, or 0. */
  private int startEpoch;

  public Outbox(
      ChannelStore store,
      NodeClock clock,
      Carrier carrier,
      Identity identity,
      Channels channels,
      Groups groups) {
    this.groups = groups;
    this.store = store;
    this.clock = clock;
    this.carrier = carrier;
    this.identity = identity;
    this.channels = channels;
    entries = new MessageIndex<>(store, identity, RecordType.OUTBOX);
    for (OutboxEntry entry :
        entries.loadEntries(input -> OutboxEntry.decode(input, channels, obsoleteAddresses))) {
      Transmission.GroupLink link = entry.getTransmission().groupLink;
      entry.setParent(link != null && link.isCopy() ? byAcknowledgment.get((int) link.id()) : null);
      if (entry.hasAnyFlag(OutboxEntry.FINISHED | OutboxEntry.RESENT)
          || entry.channel.removed
          || (link != null && link.isCopy() && entry.parent == null)) {
        entry.setTransmission(null);
      }
      index(entry);
      entry.getAddresses().forEach(address -> pendingByAddress.put(address.computeValue(), entry));
    }
    // In releases up to 0.3.0, only its idempotency key links a resend to the previous send.
    for (OutboxEntry previous : entries.select(entry -> entry.hasAnyFlag(OutboxEntry.RESENT))) {
      OutboxEntry resend = findByKey(previous.getResendKey());
      if (resend != null && resend.origin == null) {
        resend.inheritIdentity(previous);
      }
    }
  }

  public @Nullable OutboxEntry findById(long messageId) {
    OutboxEntry entry = byAcknowledgment.get((int) messageId);
    return entry != null && entry.messageId == messageId && entry.isListed() ? entry : null;
  }

  /** Returns the pending entry that has an envelope at {@code address}, or null. */
  public @Nullable OutboxEntry findByAddress(long address) {
    return pendingByAddress.get(address);
  }

  public @Nullable OutboxEntry findByKey(@Nullable String idempotencyKey) {
    return idempotencyKey == null
        ? null
        : byIdempotencyHash.get(OutboxEntry.hashKey(idempotencyKey));
  }

  /** Returns whether no entry has the acknowledgment of {@code messageId}. */
  public boolean isIdAvailable(long messageId) {
    return !byAcknowledgment.containsKey((int) messageId);
  }

  /** As {@link #requireSpace}, but returns false instead of refusing. */
  public boolean reserveSpace(int messageCount, int bodyLength) {
    try {
      requireSpace(messageCount, bodyLength);
      return true;
    } catch (RefusedException noSpace) {
      return false;
    }
  }

  /** Frees space for messages with {@code bodyLength} bytes in all, or refuses. */
  public void requireSpace(int messageCount, int bodyLength) {
    requireSpace(messageCount, bodyLength, true);
  }

  public void requireSpace(int messageCount, int bodyLength, boolean enforceQuota) {
    int overheadBytes = OutboxEntry.TYPICAL_OVERHEAD_BYTES + ContactNames.MAX_CHARACTERS;
    int bytes = messageCount * RecordStore.getRecordBytes(overheadBytes) + bodyLength;
    long quotaBytes = getQuotaBytes();
    if (entries.usedBytes + bytes > quotaBytes) {
      if (enforceQuota && getRetainedBytes() + bytes > quotaBytes) {
        throw new RefusedException(
            "store_full",
            "the store is full: "
                + entries.select(this::isRetained).size()
                + " messages await a receipt or a resend, and fill the outbox's "
                + quotaBytes
                + " bytes");
      }
      long targetBytes = quotaBytes - bytes - quotaBytes / FREED_QUOTA_DIVISOR;
      for (OutboxEntry entry : entries.select(candidate -> !isRetained(candidate))) {
        if (entries.usedBytes > targetBytes) {
          remove(entry);
        }
      }
    }
    store.requireSpace(bytes + messageCount * 2 * RecordStore.getRecordBytes(Envelope.MAX_BYTES));
  }

  /** Stages a new entry, or the latest envelopes of a pending one. */
  public void save(OutboxEntry entry, byte[] text) {
    boolean isNew = entry.recordId < 0;
    entries.saveRecord(entry, Fields.encode(output -> entry.encode(output, text)));
    if (isNew) {
      index(entry);
    }
  }

  /** Remembers a new envelope of a pending entry. The caller saves the entry. */
  public void addEnvelope(OutboxEntry entry, Transmission.Address address) {
    List<Transmission.Address> addresses = entry.getAddresses();
    if (addresses.size() == Transmission.MAX_ENVELOPE_COUNT && entry.channel.group == null) {
      long oldest = addresses.remove(0).computeValue();
      carrier.removeOwnEnvelope(oldest);
      pendingByAddress.remove(oldest);
    }
    addresses.add(address);
    pendingByAddress.put(address.computeValue(), entry);
  }

  /**
   * Notes that the entry is being sealed in {@code epoch}. If the disk was rolled back before this
   * start, its lost state may have used the same addresses until then.
   */
  public void checkAddressReuse(OutboxEntry entry, int epoch) {
    startEpoch = startEpoch == 0 ? epoch : startEpoch;
    if (entry.channel.session.loaded && epoch <= startEpoch) {
      entry.requireReceipt();
    }
  }

  public void forgetEnvelopes(OutboxEntry entry) {
    withdrawEnvelopes(entry);
    Transmission previous = entry.getTransmission();
    dropTransmission(entry);
    entry.setTransmission(previous.restart());
  }

  /**
   * Stages that {@code contact} takes the entry over, and seals it again if it is pending. Unless
   * {@code keepsNumber} is set, a pending message takes the contact's next number.
   */
  public void moveEntry(OutboxEntry entry, Channel contact, boolean keepsNumber) {
    entry.moveTo(contact);
    if (!keepsNumber) {
      entry.clearNumber();
    }
    if (isPending(entry)) {
      forgetEnvelopes(entry);
      contact.pendingMessages.remove(entry);
      contact.pendingMessages.add(entry);
      if (entry.isListed() && !keepsNumber) {
        contact.sendOrder.assignNext(entry);
        channels.save(contact);
      }
    }
    save(entry, entry.readText(store));
    channels.markChanged(contact);
  }

  /** Stages that the pending messages are for the contact's next device. */
  public void redirectMessages(Channel contact) {
    for (OutboxEntry entry : new ArrayList<>(contact.pendingMessages)) {
      if (entry.isListed() && isPending(entry)) {
        entry.markRedirected();
        store.commitIfStagingIsFull();
        if (store.reserveSpace(0)) {
          save(entry, entry.readText(store));
        }
      }
    }
  }

  /** Stages that the group messages which {@code duplicate} has acknowledged are its device's. */
  public void moveAcknowledgments(Channel duplicate, Channel primary) {
    long startSeconds = primary.deviceHistory.getStartSeconds();
    for (OutboxEntry entry : entries.select(each -> each.createdSeconds < startSeconds)) {
      if (entry.progress != null && isAcknowledgedBy(entry, duplicate)) {
        store.commitIfStagingIsFull();
        entry.progress.addLaterDevice(duplicate.getDeviceHash());
        saveIfPossible(entry);
      }
    }
  }

  /** Stages that the unexpired messages which the contact's removal stopped are sent again. */
  public void resumeMessages(Channel channel) {
    for (OutboxEntry entry : entries.selectListed(channel)) {
      if (entry.transmission == null
          && !entry.hasAnyFlag(OutboxEntry.FINISHED | OutboxEntry.RESENT)
          && entry.expirySeconds > clock.getConfirmedWallSeconds()) {
        entry.setTransmission(new Transmission());
        entry.markRedirected();
        channel.pendingMessages.add(entry);
      }
    }
    channels.requestResendScan(channel);
  }

  /** Stages that this node gives away no further copy of the entry's envelopes. */
  void withdrawEnvelopes(OutboxEntry entry) {
    entry.getAddresses().forEach(address -> carrier.removeOwnEnvelope(address.computeValue()));
  }

  /** Withdraws the channel's envelopes; its messages are sealed again when it can send. */
  public void withdrawEnvelopes(Channel channel) {
    channel.pendingMessages.removeIf(entry -> entry.transmission == null);
    for (OutboxEntry entry : channel.pendingMessages) {
      withdrawEnvelopes(entry);
      entry.getTransmission().setSessionId(0);
    }
    channel.scheduleResendScan(0);
  }

  /**
   * Lets a message of which no copy has left state which instance of the contact it is new to. The
   * caller seals it again.
   */
  public void startOverIfUnsent(OutboxEntry entry) {
    Transmission transmission = entry.getTransmission();
    if ((!transmission.loaded || transmission.addresses.isEmpty())
        && !entry.hasAnyFlag(OutboxEntry.LEFT)) {
      if (!entry.channel.session.sendsOn(transmission.sessionId)) {
        withdrawEnvelopes(entry);
      }
      transmission.setRecipientInstance(entry.channel.session.getPeerInstance());
    }
  }

  /** Stages the removal of the envelopes that release 0.1.0 sealed. */
  public void withdrawObsoleteEnvelopes() {
    obsoleteAddresses.forEach(carrier::removeOwnEnvelope);
    obsoleteAddresses.clear();
  }

  /** Stages that each pending message may have left, as it may have after a backup was taken. */
  public void markAllSent() {
    entries
        .select(entry -> entry.transmission != null)
        .forEach(entry -> setFlags(entry, OutboxEntry.SENT));
  }

  public void handleEnvelopeSent(long address) {
    OutboxEntry entry = pendingByAddress.get(address);
    if (entry != null) {
      setFlags(entry, OutboxEntry.SENT);
    }
  }

  /** Stages a receipt or a refusal from {@code channel}, also if the message has expired. */
  public void handleAnswer(Channel channel, int shortId, boolean accepted) {
    OutboxEntry entry = byAcknowledgment.get(shortId);
    if (entry != null && entry.progress != null) {
      if (!entry.progress.copies.containsKey(channel.id)) {
        recordAnswer(entry, channel, accepted);
        return;
      }
      entry = entry.progress.copies.get(channel.id);
    }
    if (entry == null || !channel.equals(entry.channel)) {
      return;
    }
    if (accepted) {
      markDelivered(entry, 0);
    } else if (!entry.hasAnyFlag(OutboxEntry.FINISHED)) {
      // A group's notice is applied also if it may be a duplicate.
      confirmNotice(entry);
      finish(entry, OutboxEntry.REFUSED);
    }
  }

  /** Returns whether {@code contact} has acknowledged the message, and is not known to lack it. */
  public static boolean isHeldBy(OutboxEntry entry, Channel contact) {
    return entry.isListed()
        && !entry.hasAnyFlag(OutboxEntry.RESENT)
        && isAcknowledgedBy(entry, contact)
        && (entry.progress == null
            ? !entry.isRefused()
            : entry.progress.isHeld(entry.channel.getGroup().findIndex(contact.id)));
  }

  /** Returns whether the present device of {@code contact} has acknowledged an earlier send. */
  public boolean isEarlierSendAcknowledged(OutboxEntry message, Channel contact) {
    return message.origin != null
        && (message.hasEarlierAcknowledgment(contact.getDeviceHash())
            || !entries
                .select(
                    other ->
                        other.getFirstId() == message.getFirstId()
                            && isAcknowledgedBy(other, contact))
                .isEmpty());
  }

  /** Stages that {@code resend} keeps the acknowledgments of {@code deletedSends}. */
  public void inheritAcknowledgments(OutboxEntry resend, List<OutboxEntry> deletedSends) {
    int addedBytes = 0;
    for (Channel contact : channels.getAll()) {
      if (!isAcknowledgedBy(resend, contact)
          && deletedSends.stream().anyMatch(send -> isAcknowledgedBy(send, contact))
          && resend.addEarlierAcknowledgment(contact.getDeviceHash())) {
        addedBytes += Long.BYTES;
      }
    }
    // A full store must not prevent the deletion. The next save of `resend` includes the hashes.
    if (addedBytes > 0 && store.reserveSpace(store.getRecordBytes(resend.recordId) + addedBytes)) {
      save(resend, resend.readText(store));
    }
  }

  private static boolean isAcknowledgedBy(OutboxEntry entry, Channel contact) {
    if (!entry.isForCurrentDevice(contact)) {
      return false;
    }
    if (entry.progress == null) {
      return entry.channel.equals(contact) && entry.hasAnyFlag(OutboxEntry.DELIVERED);
    }
    int index = entry.channel.group == null ? -1 : entry.channel.group.findIndex(contact.id);
    return index >= 0 && entry.progress.isDelivered(index);
  }

  /**
   * Returns and forgets the messages that each contact acknowledged after the news of its restore.
   */
  public Map<Channel, Set<OutboxEntry>> takeLateReceipts() {
    if (lateReceipts.isEmpty()) {
      return Collections.emptyMap();
    }
    Map<Channel, Set<OutboxEntry>> taken = new LinkedHashMap<>(lateReceipts);
    lateReceipts.clear();
    return Collections.unmodifiableMap(taken);
  }

  /** Stages that {@code contact} lacks a delivered message, which can then be sent again. */
  public void handleLoss(Channel contact, int shortId) {
    OutboxEntry entry = byAcknowledgment.get(shortId);
    if (entry == null || !isHeldBy(entry, contact)) {
      return;
    }
    if (entry.progress == null) {
      setFlags(entry, OutboxEntry.REFUSED);
    } else {
      entry.progress.markLost(entry.channel.getGroup().findIndex(contact.id));
      saveIfPossible(entry);
      channels.markChanged(entry.channel);
    }
  }

  public void handleVaccine(long address) {
    OutboxEntry entry = pendingByAddress.get(address);
    if (entry == null || entry.channel.group != null) {
      return;
    }
    entry.channel.markAnswered();
    if (!entry.needsReceipt) {
      markDelivered(entry, address);
    } else if (!entry.hasAnyFlag(OutboxEntry.LEFT)) {
      // The vaccine of another message has erased the only copy.
      entry.getTransmission().setSessionId(0);
      channels.requestResendScan(entry.channel);
    }
  }

  /** Stages the end of the entry's sending, with {@code flags} as the reason. A copy is removed. */
  public void finish(OutboxEntry entry, int flags) {
    if (entry.recordId < 0) {
      return;
    }
    if (entry.parent != null) {
      if ((flags & (OutboxEntry.DELIVERED | OutboxEntry.REFUSED)) != 0) {
        removeRecord(entry);
        recordAnswer(entry.parent, entry.channel, flags == OutboxEntry.DELIVERED);
      } else {
        remove(entry);
      }
      return;
    }
    removeCopies(entry);
    withdrawEnvelopes(entry);
    dropTransmission(entry);
    setFlags(entry, flags);
  }

  /** Stages that a resend takes over, and withdraws a cancellation that would hide its loss. */
  public void markResent(OutboxEntry original) {
    finish(original, OutboxEntry.RESENT);
    if (original.hasAnyFlag(OutboxEntry.CANCELLED)) {
      entries.select(notice -> notice.cancels(original)).forEach(this::remove);
    }
  }

  /** Stages the members' states, and ends a message to a group for which none is outstanding. */
  public void saveProgress(OutboxEntry entry) {
    GroupProgress progress = entry.getProgress();
    saveIfPossible(entry);
    channels.markChanged(entry.channel);
    if (!progress.unsaved && !progress.awaitsRoster && progress.listOutstanding().length == 0) {
      finish(
          entry,
          progress.getRefusedCount() > 0
              ? OutboxEntry.REFUSED
              : progress.getDeliveredCount() > 0
                  ? OutboxEntry.DELIVERED
                  : entry.hasAnyFlag(OutboxEntry.LEFT) ? 0 : OutboxEntry.CANCELLED);
    }
  }

  /** Without space, the members' states are saved with the next change or scan. */
  private void saveIfPossible(OutboxEntry entry) {
    int progressBytes = entry.getProgress().getMaxEncodedBytes();
    boolean hasSpace = store.reserveSpace(store.getRecordBytes(entry.recordId) + progressBytes);
    if (hasSpace) {
      save(entry, entry.readText(store));
    }
    entry.getProgress().setUnsaved(!hasSpace);
  }

  public void setFlags(OutboxEntry entry, int flags) {
    if ((entry.state & flags) != flags) {
      entry.changeFlags(store, flags, 0);
      channels.markChanged(entry.channel);
      if ((flags & OutboxEntry.LEFT) != 0 && entry.parent != null) {
        markCopySent(entry, entry.parent);
        setFlags(entry.parent, OutboxEntry.SENT);
        channels.markChanged(entry.parent.channel);
      }
    }
  }

  /** Stages the removal of the messages past the retention, and of notices that have ended. */
  public void removeOld(long storedBeforeSeconds) {
    // Releases up to 0.3.0 deleted only the last send of a message.
    List<OutboxEntry> resent =
        entries.select(entry -> entry.isListed() && entry.hasAnyFlag(OutboxEntry.RESENT));
    Collections.reverse(resent);
    for (OutboxEntry entry : resent) {
      if (findByKey(entry.getResendKey()) == null) {
        remove(entry);
        identity.requestErasure();
      }
    }
    long confirmedSeconds = clock.getConfirmedWallSeconds();
    store.removeInParts(
        entries.select(other -> !isRetainedAt(other, confirmedSeconds)),
        entry -> {
          boolean isAnsweredCancellation =
              entry.isCancellation() && entry.hasAnyFlag(OutboxEntry.FINISHED);
          if (entry.getStoredSeconds() < storedBeforeSeconds
              || !(entry.isListed() || entry.isTombstone() || isAnsweredCancellation)) {
            remove(entry);
            identity.requestErasure();
          } else if (entry.expirySeconds + Envelope.MAX_EXPIRY_SLACK_SECONDS < confirmedSeconds) {
            dropTransmission(entry);
          }
        });
  }

  /** Makes the conversation's cancellations due again, because a recipient has lost data. */
  public void forgetCancellations(Channel channel) {
    for (OutboxEntry message :
        entries.select(entry -> entry.channel.equals(channel) && entry.needsCancellation())) {
      entries.select(entry -> entry.cancels(message)).forEach(this::remove);
    }
    cancellationScanSeconds = 0;
  }

  /** Returns the cancelled messages whose notice has expired unanswered, or was forgotten. */
  public List<OutboxEntry> takeDueCancellations() {
    long nowSeconds = clock.getWallSeconds();
    if (Math.abs(nowSeconds - cancellationScanSeconds) < Durations.HOUR_SECONDS) {
      return Collections.emptyList();
    }
    cancellationScanSeconds = nowSeconds;
    List<OutboxEntry> due = entries.select(OutboxEntry::needsCancellation);
    Map<Channel, Integer> pendingCounts = new HashMap<>();
    for (OutboxEntry notice : entries.select(OutboxEntry::isCancellation)) {
      if (notice.hasAnyFlag(OutboxEntry.FINISHED) || notice.isPending(nowSeconds)) {
        due.removeIf(notice::cancels);
      }
      if (notice.isPending(nowSeconds)) {
        pendingCounts.merge(notice.channel, 1, Integer::sum);
      }
    }
    return limitCancellations(due, pendingCounts);
  }

  /**
   * Returns those of {@code due} that fit beside each channel's {@code pendingCounts}. If not all
   * do, the channels have equal shares, so that an unreachable contact delays no other.
   */
  private List<OutboxEntry> limitCancellations(
      List<OutboxEntry> due, Map<Channel, Integer> pendingCounts) {
    due.forEach(entry -> pendingCounts.putIfAbsent(entry.channel, 0));
    long totalCount =
        getQuotaBytes()
            / CANCELLATION_QUOTA_DIVISOR
            / RecordStore.getRecordBytes(OutboxEntry.TYPICAL_OVERHEAD_BYTES);
    int pendingCount = pendingCounts.values().stream().mapToInt(Integer::intValue).sum();
    if (due.isEmpty() || pendingCount + due.size() <= totalCount) {
      return due;
    }
    long maxCount = Math.max(1, totalCount / pendingCounts.size());
    // A list's notices stay unanswered while one member is absent, so each must get its turn.
    long turn = clock.getWallSeconds() / Envelope.MAX_TTL_SECONDS;
    Collections.rotate(due, (int) -(turn * maxCount % due.size()));
    List<OutboxEntry> selected = new ArrayList<>();
    for (OutboxEntry entry : due) {
      if (pendingCounts.merge(entry.channel, 1, Integer::sum) <= maxCount) {
        selected.add(entry);
      }
    }
    return selected;
  }

  public void remove(OutboxEntry entry) {
    if (entry.recordId < 0) {
      return;
    }
    removeRecord(entry);
    if (entry.parent != null && entry.hasAnyFlag(OutboxEntry.LEFT)) {
      // Until now, only the copy's record said that the message may reach this member.
      saveIfPossible(entry.parent);
    }
  }

  /** Stages the owner's deletion. A cancellation is still repeated until it is acknowledged. */
  public void deleteMessage(OutboxEntry entry) {
    boolean needsCancellation = entry.needsCancellation();
    remove(entry);
    if (needsCancellation) {
      OutboxEntry tombstone = entry.createTombstone();
      int length = Fields.encode(output -> tombstone.encode(output, new byte[0])).length;
      if ((store.records.isOffsetByRemovals(length)
              && store.records.canStage(RecordStore.getRecordBytes(length)))
          || store.reserveSpace(length)) {
        save(tombstone, new byte[0]);
      }
    }
  }

  private void removeRecord(OutboxEntry entry) {
    removeCopies(entry);
    if (entry.parent != null) {
      entry.parent.getProgress().copies.remove(entry.channel.id);
    }
    withdrawEnvelopes(entry);
    dropTransmission(entry);
    entries.removeRecord(entry);
    if (hasOwnId(entry)) {
      byAcknowledgment.remove((int) entry.messageId);
    }
    byIdempotencyHash.remove(entry.idempotencyHash);
    channels.markChanged(entry.channel);
  }

  /** Returns the share of the quota that cannot be freed for a new message. */
  public double getPendingShare() {
    return (double) getRetainedBytes() / getQuotaBytes();
  }

  private long getRetainedBytes() {
    long pendingBytes = 0;
    for (OutboxEntry entry : entries.select(this::isRetained)) {
      pendingBytes += store.getRecordBytes(entry.recordId);
    }
    return pendingBytes;
  }

  /** A wall clock that is ahead must not end a message permanently. */
  public boolean isPending(OutboxEntry entry) {
    return entry.isPending(clock.getConfirmedWallSeconds());
  }

  /** Returns whether even a full outbox keeps the entry. */
  public boolean isRetained(OutboxEntry entry) {
    return isRetainedAt(entry, clock.getEvictionSeconds());
  }

  /** A refused message stays until it expires, because its entry is the only report of the loss. */
  private static boolean isRetainedAt(OutboxEntry entry, long seconds) {
    return entry.isPending(seconds)
        || entry.isReferral()
        || (entry.isListed() && entry.isRefused() && entry.expirySeconds > seconds);
  }

  /** Returns the state that the owner sees, for which former members do not count. */
  public SentMessage.State getState(OutboxEntry entry) {
    SentMessage.State state = entry.getState(clock.getWallSeconds());
    boolean hasFailed =
        state == SentMessage.State.REFUSED || state == SentMessage.State.UNCONFIRMED;
    return hasFailed && isMissedOnlyByFormerMembers(entry) ? SentMessage.State.DELIVERED : state;
  }

  private boolean isMissedOnlyByFormerMembers(OutboxEntry entry) {
    GroupProgress progress = entry.progress;
    Group group = entry.channel.group;
    return progress != null
        && group != null
        && group.isActive()
        && progress.getDeliveredCount() > 0
        && !progress.awaitsRoster
        && countPresentMembers(group, progress.listOutstanding()) == 0
        && countRefusals(entry) == 0;
  }

  private int countPresentMembers(Group group, int[] indexes) {
    return (int)
        Arrays.stream(indexes)
            .filter(
                index ->
                    index < group.members.size() && group.members.get(index).isRecipient(channels))
            .count();
  }

  public SentMessage readMessage(OutboxEntry entry, boolean canResend) {
    SentMessage.State state = getState(entry);
    GroupProgress progress = entry.progress;
    return new SentMessage(
        entry.messageId,
        entry.channel.name,
        entry.readText(store),
        entry.getWrittenSeconds(),
        entry.expirySeconds,
        state,
        entry.getListNumber(),
        entry.channel.id,
        state == SentMessage.State.QUEUED ? getQueuedReason(entry) : null,
        entry.hasAnyFlag(OutboxEntry.RESENT),
        entry.urgent,
        progress == null
            ? 1
            : state == SentMessage.State.DELIVERED
                ? progress.getDeliveredCount()
                : progress.getRecipientCount(),
        progress != null
            ? progress.getDeliveredCount()
            : state == SentMessage.State.DELIVERED ? 1 : 0,
        countRefusals(entry),
        entry.hasEverLeft(),
        listMissedMembers(entry).length,
        canResend);
  }

  /** Returns how many recipients have refused or lost the message, apart from former members. */
  public int countRefusals(OutboxEntry entry) {
    if (entry.progress == null) {
      return entry.hasAnyFlag(OutboxEntry.REFUSED) ? 1 : 0;
    }
    Group group = entry.channel.group;
    return group == null ? 0 : countPresentMembers(group, entry.progress.listRefused());
  }

  /**
   * Returns the present members that a message was for, but is not sent to: those that were removed
   * and added again, and those whose earlier addition this node had not heard of.
   */
  public int[] listMissedMembers(OutboxEntry entry) {
    Group group = entry.channel.group;
    GroupProgress progress = entry.progress;
    if (group == null || progress == null || !group.isActive()) {
      return Packet.NO_IDS;
    }
    IntStream candidates =
        group.announceOnly || (progress.awaitsRoster && isPending(entry))
            ? Arrays.stream(progress.listDropped())
            : IntStream.range(0, group.members.size());
    return candidates
        .filter(index -> index < group.members.size() && !progress.isRecipient(index))
        .filter(
            index -> {
              GroupMember member = group.members.get(index);
              return (progress.isDropped(index)
                      || (member.wasUnknownAt(entry.getWrittenSeconds())
                          && !progress.isExcluded(member.contactId)))
                  && member.isRecipient(channels);
            })
        .toArray();
  }

  /** Stages that an unstored {@code copy} of a list's message was given to its member. */
  public void handleDirectCopy(OutboxEntry copy) {
    OutboxEntry message = Objects.requireNonNull(copy.parent);
    setFlags(message, OutboxEntry.SENT_DIRECTLY);
    int index = message.channel.getGroup().findIndex(copy.channel.id);
    if (!message.getProgress().isSent(index) && !message.getProgress().isCovered(index)) {
      message.getProgress().markSent(index);
      saveIfPossible(message);
    }
  }

  private QueuedReason getQueuedReason(OutboxEntry entry) {
    Session session = entry.channel.session;
    if (!entry.channel.isOpen() || entry.transmission == null || entry.isWithheld()) {
      return QueuedReason.CONTACT_BLOCKED;
    }
    if (!clock.isTrusted()) {
      return QueuedReason.CLOCK_UNTRUSTED;
    }
    if (session.state == Session.State.INVITED
        || (entry.progress != null
            && entry.progress.copies.isEmpty()
            && entry.getAddresses().isEmpty())) {
      return QueuedReason.NOT_CONNECTED;
    }
    if (!store.records.hasDiskSpaceWithoutCompaction()
        || (session.sendChain == null && entry.channel.group == null)) {
      return QueuedReason.STORE_FULL;
    }
    return carrier.needsPosition() ? QueuedReason.NO_POSITION : QueuedReason.NO_PEER;
  }

  /** Vaccinates the message's other envelopes if copies have left, and else only withdraws them. */
  private void markDelivered(OutboxEntry entry, long vaccinatedAddress) {
    if (entry.isListed() && !entry.hasAnyFlag(OutboxEntry.DELIVERED)) {
      recordLateReceipt(entry, entry.channel);
    }
    boolean vaccinates =
        entry.expirySeconds > clock.getNowSeconds()
            && (vaccinatedAddress != 0 || entry.hasAnyFlag(OutboxEntry.SENT));
    for (Transmission.Address address : entry.getAddresses()) {
      if (address.computeValue() == vaccinatedAddress) {
        continue;
      }
      if (vaccinates) {
        byte[] vaccine = AddressSpace.createVaccine(address.space(), address.secret());
        carrier.addOwnVaccine(vaccine, entry.expirySeconds + Envelope.MAX_EXPIRY_SLACK_SECONDS);
      } else {
        carrier.removeOwnEnvelope(address.computeValue());
      }
    }
    confirmNotice(entry);
    dropTransmission(entry);
    finish(entry, OutboxEntry.DELIVERED);
  }

  private void recordLateReceipt(OutboxEntry entry, Channel contact) {
    if (entry.hasAnyFlag(OutboxEntry.RESENT)) {
      resealResend(entry, contact);
    }
    if (contact.session.recovery.mayHaveReachedLostDisk(entry.createdSeconds)) {
      lateReceipts.computeIfAbsent(contact, key -> new HashSet<>()).add(entry);
    }
  }

  /** Replaces the envelopes of a resend, which do not say that {@code earlier} is acknowledged. */
  private void resealResend(OutboxEntry earlier, Channel contact) {
    for (OutboxEntry entry : contact.pendingMessages) {
      OutboxEntry message = entry.parent == null ? entry : entry.parent;
      if (entry.transmission != null
          && !message.equals(earlier)
          && message.getFirstId() == earlier.getFirstId()) {
        withdrawEnvelopes(entry);
        entry.getTransmission().setSessionId(0);
        channels.requestResendScan(contact);
      }
    }
  }

  private void confirmNotice(OutboxEntry entry) {
    Transmission.GroupLink link = entry.transmission == null ? null : entry.transmission.groupLink;
    if (link != null && !link.isCopy()) {
      groups.confirmNotice(entry.channel, link);
    }
  }

  private void recordAnswer(OutboxEntry entry, Channel member, boolean accepted) {
    GroupProgress progress = entry.getProgress();
    int index = entry.channel.group == null ? -1 : entry.channel.group.findIndex(member.id);
    if (progress.isRecipient(index)
        ? !progress.isDelivered(index)
        : accepted && progress.mayReachDropped(index)) {
      progress.markAnswered(index, accepted);
      if (accepted && !entry.isForCurrentDevice(member)) {
        progress.addLaterDevice(member.getDeviceHash());
      }
      if (accepted) {
        recordLateReceipt(entry, member);
      }
      setFlags(entry, OutboxEntry.SENT);
      saveProgress(entry);
    }
  }

  private static void markCopySent(OutboxEntry copy, OutboxEntry parent) {
    int index = parent.channel.group == null ? -1 : parent.channel.group.findIndex(copy.channel.id);
    if (index >= 0) {
      parent.getProgress().markSent(index);
    }
  }

  private void removeCopies(OutboxEntry entry) {
    if (entry.progress != null) {
      new ArrayList<>(entry.progress.copies.values()).forEach(this::removeRecord);
    }
  }

  /** A copy has the ID of its message, unless release 0.2.0 stored it. */
  private static boolean hasOwnId(OutboxEntry entry) {
    return entry.parent == null || entry.parent.messageId != entry.messageId;
  }

  private void dropTransmission(OutboxEntry entry) {
    entry.getAddresses().forEach(address -> pendingByAddress.remove(address.computeValue()));
    entry.setTransmission(null);
  }

  public long getQuotaBytes() {
    return (long) (store.records.getLiveLimitBytes() * STORE_SHARE);
  }

  private void index(OutboxEntry entry) {
    entries.addEntry(entry);
    if (hasOwnId(entry)) {
      byAcknowledgment.put((int) entry.messageId, entry);
    }
    if (entry.parent != null) {
      entry.parent.getProgress().copies.put(entry.channel.id, entry);
      if (entry.hasAnyFlag(OutboxEntry.LEFT)) {
        markCopySent(entry, entry.parent);
      }
    }
    if (entry.idempotencyHash != 0) {
      byIdempotencyHash.put(entry.idempotencyHash, entry);
    }
    if (entry.transmission != null) {
      entry.channel.pendingMessages.add(entry);
    }
  }
}
