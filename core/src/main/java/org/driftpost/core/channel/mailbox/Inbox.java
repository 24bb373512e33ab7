package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.InboxStatus;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.protocol.Dispatcher;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.MessageHistory;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.TeamOrder;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The received messages. One record is both the message and its deduplication entry, so the two are
 * always committed together. A deleted message loses only its text while its author can still send
 * it again. Every method only stages.
 */
final class Inbox implements MessageHistory {
  private static final byte[] NO_TEXT = new byte[0];

  /** The messages that arrived under one conversation ID. */
  private static final class History {
    final NumberedList<InboxEntry> messages = new NumberedList<>();
    final Set<Long> authorIds = new LinkedHashSet<>(2);
    long latestKey;

    /** The highest order key that was read or handed out. */
    long consumedKey;
  }

  private final ChannelStore store;
  private final NodeClock clock;
  private final Identity identity;
  private final Changes changes;
  private final Directory directory;
  private final MailboxState state;
  private final Cursors cursors;
  private final Gaps gaps;
  private final InboxQuota quota;

  private final NumberedList<InboxEntry> messages = new NumberedList<>();
  private final Map<Long, History> histories = new HashMap<>(2);

  /** All entries, in the order of arrival. Removed ones are dropped daily. */
  private final Map<Long, List<InboxEntry>> byDevice = new HashMap<>(0);

  /** The part of {@link #byDevice} that has ever been an alarm. */
  private final Map<Long, List<InboxEntry>> alarmsByDevice = new HashMap<>(0);

  /** Those that may be receivable. Others are dropped daily. */
  private final List<InboxEntry> possibleDuplicates = new ArrayList<>(0);

  /** The {@link #computeIdentityKey} of each entry. Never iterated. */
  private final LongHashSet identityKeys = new LongHashSet();

  private final Map<InboxEntry.Origin, InboxEntry.Origin> origins = new HashMap<>(0);

  private final long identitySalt;

  /** Built on demand, since the app and the page never call {@code receive}. */
  private @Nullable ReceiveQueue receiveQueue;

  Inbox(
      ChannelStore store,
      NodeClock clock,
      Identity identity,
      Changes changes,
      Directory directory,
      MailboxState state,
      Cursors cursors,
      Gaps gaps) {
    this.store = store;
    this.clock = clock;
    this.identity = identity;
    this.changes = changes;
    this.directory = directory;
    this.state = state;
    this.cursors = cursors;
    this.gaps = gaps;
    quota = new InboxQuota(store, clock, cursors);
    identitySalt = Fields.hash64(Kdf.derive(identity.getPrivateKey(), "driftpost inbox index"));

    List<InboxEntry> loaded = new ArrayList<>();
    store.forEach(
        RecordType.RECEIVED_MESSAGE,
        (input, recordId) -> loaded.add(InboxEntry.decode(input, recordId, store)));
    loaded.sort(Comparator.comparingLong(InboxEntry::getListNumber));
    loaded.forEach(this::index);
    store.messageSpace.addHistory(this);
  }

  /** Returns whether the device's message has arrived, also if it was deleted since. */
  boolean contains(long deviceId, long firstId) {
    return identityKeys.contains(computeIdentityKey(deviceId, firstId));
  }

  /** Stages an unread message, and returns false if there is no space for it. */
  boolean tryAdd(InboxEntry.Header header, int flags, byte[] text, @Nullable Alarm alarm) {
    ReceivedAlarm received = alarm == null ? null : new ReceivedAlarm(alarm, ReceivedAlarm.NONE);
    int bodyLength = new InboxEntry(header, 0, 0).encode(text, received).length;
    store.messageSpace.prepareDelivery(RecordStore.getRecordBytes(bodyLength));
    boolean isInQuota = freeQuota(header, RecordStore.getRecordBytes(bodyLength));
    boolean isInReserve = !isInQuota && quota.hasReserve(header.deviceId(), flags);
    int freeBytes = alarm == null ? Dispatcher.ALARM_RESERVE_BYTES : 0;
    if (!(isInQuota || isInReserve) || !store.reserveSpace(bodyLength, freeBytes)) {
      return false;
    }
    int allFlags =
        flags
            | InboxEntry.UNREAD
            | (isInReserve ? InboxEntry.IN_RESERVE : 0)
            | (isLate(header) ? InboxEntry.LATE : 0);
    InboxEntry entry = new InboxEntry(header, state.takeListNumber(), allFlags);
    entry.save(store, text, received);
    index(entry);
    markChanged(entry);
    return true;
  }

  NumberedList<InboxEntry> getMessages() {
    return messages;
  }

  /** Returns the conversation's messages, also those of the contacts that were merged into it. */
  List<InboxEntry> listMessages(long conversationId) {
    return selectNewest(conversationId, Integer.MAX_VALUE, entry -> true);
  }

  /** As {@link #listMessages}, but at most {@code maxCount} matches for each merged contact. */
  List<InboxEntry> selectNewest(long conversationId, int maxCount, Predicate<InboxEntry> filter) {
    List<InboxEntry> selected = new ArrayList<>();
    for (History history : listHistories(conversationId)) {
      selected.addAll(history.messages.selectPage(Long.MAX_VALUE, false, maxCount, filter));
    }
    return selected;
  }

  /** Returns the device's entries in the order of arrival, also those without a text. */
  List<InboxEntry> listEntries(long deviceId) {
    return selectStored(byDevice, deviceId, entry -> true);
  }

  /** As {@link #listEntries}, for the alarms that the owner has acknowledged. */
  List<InboxEntry> listAcknowledgedAlarms(long deviceId) {
    return selectStored(
        alarmsByDevice, deviceId, entry -> entry.hasAnyFlag(InboxEntry.ACKNOWLEDGED_ALARM));
  }

  /** Returns the alarms for which {@link #isOpenAlarm} holds, oldest first. */
  List<InboxEntry> listOpenAlarms() {
    List<InboxEntry> open = new ArrayList<>(0);
    alarmsByDevice
        .keySet()
        .forEach(id -> open.addAll(selectStored(alarmsByDevice, id, this::isOpenAlarm)));
    open.sort(Comparator.comparingLong(InboxEntry::getListNumber));
    return open;
  }

  /** Such an alarm outlasts the retention. Removing its contact or group ends that. */
  boolean isOpenAlarm(InboxEntry entry) {
    return entry.hasAnyFlag(InboxEntry.OPEN_ALARM)
        && !directory.isRemoved(directory.resolveAlias(entry.getHeader().conversationId()));
  }

  /** An open alarm, and a message that a named client has yet to process, are never too old. */
  boolean isExemptFromRetention(InboxEntry entry) {
    return isOpenAlarm(entry) || cursors.isUnprocessed(entry.getListNumber());
  }

  void handleHoldChanged(InboxEntry entry) {
    quota.subtract(entry);
    quota.add(entry);
  }

  private static List<InboxEntry> selectStored(
      Map<Long, List<InboxEntry>> index, long deviceId, Predicate<InboxEntry> filter) {
    List<InboxEntry> entries =
        new ArrayList<>(index.getOrDefault(deviceId, Collections.emptyList()));
    entries.removeIf(entry -> !entry.isStored() || !filter.test(entry));
    return entries;
  }

  /** Returns the devices that have written in the conversation. */
  Set<Long> listAuthorIds(long conversationId) {
    Set<Long> ids = new LinkedHashSet<>(2);
    listHistories(conversationId).forEach(history -> ids.addAll(history.authorIds));
    return ids;
  }

  boolean hasMessages(long conversationId) {
    return listHistories(conversationId).stream()
        .anyMatch(history -> history.messages.findFirst() != null);
  }

  long getLatestKey(long groupId) {
    History history = histories.get(groupId);
    return history == null ? 0 : history.latestKey;
  }

  /** Stages up to {@code maxCount} deliverable messages as handed out, and returns them. */
  List<InboxEntry> takeReceivable(int maxCount, boolean includePossibleDuplicates) {
    long nowSeconds = clock.getNowSeconds();
    ReceiveQueue queue = receiveQueue;
    if (queue == null || !queue.matches(includePossibleDuplicates, clock.getCorrectionCount())) {
      queue = new ReceiveQueue(directory, includePossibleDuplicates, clock.getCorrectionCount());
      messages.select(entry -> entry.isReceivable(nowSeconds)).forEach(queue::add);
      receiveQueue = queue;
    }
    List<InboxEntry> taken = new ArrayList<>();
    int maxTakenCount = store.records.limitUpdateCount(Math.min(maxCount, queue.getSize()));
    while (taken.size() < maxTakenCount) {
      InboxEntry entry = queue.poll(nowSeconds);
      if (entry == null) {
        break;
      }
      consume(entry, InboxEntry.RETURNED, 0);
      taken.add(entry);
    }
    return taken;
  }

  void markRead(InboxEntry entry) {
    consume(entry, 0, InboxEntry.UNREAD);
  }

  /** Changes only the state word, so it works on a full disk. */
  void acknowledgeAlarm(InboxEntry entry) {
    consume(entry, InboxEntry.ACKNOWLEDGED_ALARM, InboxEntry.OPEN_ALARM | InboxEntry.UNREAD);
    changes.markDevice(entry.getHeader().deviceId());
    markChanged(entry);
  }

  /**
   * Makes the acknowledgment of an alarm that has arrived again due again. A restored author drops
   * one that precedes its own forwarding of that alarm.
   */
  void repeatAcknowledgment(long deviceId, long firstId) {
    for (InboxEntry entry : listAcknowledgedAlarms(deviceId)) {
      if (entry.getHeader().firstId() == firstId
          && store.reserveSpace(entry.getRecordBytes(store))) {
        Alarm alarm = entry.readAlarm(store).alarm();
        entry.save(store, entry.readText(store), new ReceivedAlarm(alarm, ReceivedAlarm.NONE));
        changes.markDevice(deviceId);
      }
    }
  }

  /** A merge joins two conversations' orders. */
  void handleConversationChanged(long conversationId) {
    if (receiveQueue != null
        && receiveQueue.hasConversation(conversationId)
        && directory.resolveAlias(conversationId) != conversationId) {
      receiveQueue = null;
    }
  }

  /** Stages that no listed message is ever handed out. It changes only state words. */
  void handleRestore() {
    for (InboxEntry entry : messages.select(each -> !each.hasAnyFlag(InboxEntry.RETURNED))) {
      entry.changeFlags(store, InboxEntry.FROM_BACKUP, 0);
    }
  }

  InboxStatus getStatus() {
    long bytesBehindCursors = quota.countBytesBehindCursors();
    return new InboxStatus(
        quota.getPinnedShare(bytesBehindCursors),
        (int)
            possibleDuplicates.stream()
                .filter(entry -> entry.isReceivable(clock.getNowSeconds()) && !entry.isConsumed())
                .count(),
        bytesBehindCursors > 0 ? cursors.getSlowestName() : "",
        listOpenAlarms().size());
  }

  /** Erases the text, and the record too once no attempt of the message can arrive. */
  void delete(InboxEntry entry) {
    cursors.removeHolds(entry.getListNumber());
    quota.subtract(entry);
    entry.changeFlags(store, InboxEntry.DELETED, InboxEntry.UNREAD | InboxEntry.OPEN_ALARM);
    if (entry.getObsoleteSeconds() <= clock.getConfirmedSeconds()) {
      forget(entry);
    } else {
      // An acknowledgment may still be due. The position is erased with the text.
      ReceivedAlarm alarm =
          entry.isAlarm()
              ? new ReceivedAlarm(
                  Alarm.WITHOUT_POSITION, entry.readAlarm(store).informedIncarnation())
              : null;
      entry.save(store, NO_TEXT, alarm);
      quota.add(entry);
    }
    messages.handleRemoval();
    getHistory(entry).messages.handleRemoval();
    markChanged(entry);
  }

  /** Removes the messages past the retention, and the entries that no attempt can repeat. */
  void removeOld() {
    List<InboxEntry> obsolete = new ArrayList<>();
    byDevice.values().forEach(obsolete::addAll);
    obsolete.removeIf(
        entry ->
            !entry.isStored()
                || entry.isListed()
                || entry.getObsoleteSeconds() > clock.getConfirmedSeconds());
    store.removeInParts(obsolete, this::removeTombstone);

    long limitSeconds = state.getLimitSeconds(clock.getConfirmedSeconds());
    long unreadLimitSeconds = Math.min(limitSeconds, state.getUnreadLimitSeconds(clock));
    store.removeInParts(
        messages.select(
            entry ->
                entry.getHeader().deliveredSeconds()
                        < (entry.isConsumed() ? limitSeconds : unreadLimitSeconds)
                    && !isExemptFromRetention(entry)),
        this::evict);

    for (Map<Long, List<InboxEntry>> index : Arrays.asList(byDevice, alarmsByDevice)) {
      index.values().forEach(entries -> entries.removeIf(entry -> !entry.isStored()));
      index.values().removeIf(List::isEmpty);
    }
    possibleDuplicates.removeIf(entry -> !entry.isReceivable(clock.getConfirmedSeconds()));
    quota.compact();
    receiveQueue = null;
  }

  @Override
  public double getUsedShare() {
    return quota.getUsedShare();
  }

  @Override
  public long countFreeableBytes() {
    return quota.countFreeableBytes();
  }

  @Override
  public void freeSpace(long liveBytes) {
    while (store.records.getLiveBytes() > liveBytes && store.canStageEviction() && tryEvict()) {
      // Each step frees one entry.
    }
  }

  /** A full disk or a full commit is no reason to lose history. */
  private boolean freeQuota(InboxEntry.Header added, int recordBytes) {
    while (!quota.isWithinShare(added.deviceId(), recordBytes)) {
      History history = histories.get(added.conversationId());
      if (history == null || !tryEvictOutdated(history.messages)) {
        return false;
      }
    }
    while (!quota.hasSpace(recordBytes) && store.records.canStage(recordBytes) && tryEvict()) {
      // Each step frees one entry.
    }
    return quota.hasSpace(recordBytes);
  }

  private boolean tryEvict() {
    InboxEntry victim = quota.pollVictim();
    if (victim == null) {
      return tryEvictOutdated(messages);
    } else if (victim.isListed()) {
      evict(victim);
    } else {
      removeTombstone(victim);
    }
    return true;
  }

  /** Evicts the oldest message if its retention has ended since the last daily task. */
  private boolean tryEvictOutdated(NumberedList<InboxEntry> list) {
    long limitSeconds = state.getUnreadLimitSeconds(clock);
    long passedNumber = cursors.getPassedNumber();
    // The search ends at the first message that is recent, or that follows a cursor.
    InboxEntry oldest =
        list.findFirst(
            entry ->
                entry.getHeader().deliveredSeconds() >= limitSeconds
                    || entry.getListNumber() > passedNumber
                    || !isExemptFromRetention(entry));
    boolean isOutdated =
        oldest != null
            && oldest.getHeader().deliveredSeconds() < limitSeconds
            && !isExemptFromRetention(oldest)
            && store.records.canStage(oldest.getRecordBytes(store));
    if (oldest != null && isOutdated) {
      evict(oldest);
    }
    return isOutdated;
  }

  /** Deletes one of the oldest messages, and hides the gaps before it. */
  private void evict(InboxEntry entry) {
    InboxEntry.Header header = entry.getHeader();
    delete(entry);
    gaps.hideGapsBefore(
        header.conversationId(), Collections.singleton(header.deviceId()), header.orderKey());
    identity.requestErasure();
  }

  private void removeTombstone(InboxEntry entry) {
    quota.subtract(entry);
    forget(entry);
  }

  private void forget(InboxEntry entry) {
    InboxEntry.Header header = entry.getHeader();
    entry.remove(store);
    identityKeys.remove(computeIdentityKey(header.deviceId(), header.firstId()));
    state.raiseFloors(header.expirySeconds(), header.writtenSeconds());
    state.handleRemoval(entry.getListNumber());
    if (entry.isAlarm()) {
      changes.markDevice(header.deviceId());
    }
  }

  private void consume(InboxEntry entry, int setFlags, int clearedFlags) {
    quota.subtract(entry);
    entry.changeFlags(store, setFlags, clearedFlags);
    quota.add(entry);
    History history = getHistory(entry);
    history.consumedKey = Math.max(history.consumedKey, entry.getOrderKey());
  }

  private void index(InboxEntry entry) {
    InboxEntry.Header header = entry.getHeader();
    identityKeys.add(computeIdentityKey(header.deviceId(), header.firstId()));
    entry.internOrigin(origins);
    state.raiseListNumber(entry.getListNumber());
    quota.add(entry);
    History history = getHistory(entry);
    history.latestKey = Math.max(history.latestKey, header.orderKey());
    byDevice.computeIfAbsent(header.deviceId(), id -> new ArrayList<>(1)).add(entry);
    if (entry.isAlarm()) {
      alarmsByDevice.computeIfAbsent(header.deviceId(), id -> new ArrayList<>(1)).add(entry);
    }
    if (!entry.isListed()) {
      return;
    }
    messages.add(entry);
    history.messages.add(entry);
    history.authorIds.add(header.deviceId());
    history.consumedKey = Math.max(history.consumedKey, entry.isConsumed() ? header.orderKey() : 0);
    if (entry.hasAnyFlag(InboxEntry.POSSIBLE_DUPLICATE)) {
      possibleDuplicates.add(entry);
    }
    if (receiveQueue != null) {
      receiveQueue.add(entry);
    }
  }

  private boolean isLate(InboxEntry.Header header) {
    long consumedKey = 0;
    for (History history : listHistories(header.conversationId())) {
      consumedKey = Math.max(consumedKey, history.consumedKey);
    }
    return header.orderKey() < consumedKey
        && !(directory.getKind(header.conversationId()) == Directory.Kind.TEAM
            && TeamOrder.isConcurrent(header.orderKey(), consumedKey));
  }

  private History getHistory(InboxEntry entry) {
    return histories.computeIfAbsent(entry.getHeader().conversationId(), id -> new History());
  }

  private List<History> listHistories(long conversationId) {
    return Aliases.selectValues(directory, histories, conversationId);
  }

  private void markChanged(InboxEntry entry) {
    changes.markConversation(directory.resolveAlias(entry.getHeader().conversationId()));
  }

  /** The salt keeps one author from choosing an ID that hides the message of another. */
  private long computeIdentityKey(long deviceId, long firstId) {
    return firstId ^ BitMixer.mix64(deviceId + identitySalt);
  }
}
