package org.driftpost.core.channel.mailbox;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.MessageHistory;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * The sent messages, their indexes and their quota. One stays while it is pending, and then as
 * history. Every method only stages.
 */
final class Outbox implements MessageHistory {
  /** The outbox's share of the store. The node's own envelopes take about as much again. */
  private static final double STORE_SHARE = 0.25;

  /** A full outbox frees one part in this many at once, so that scans are rare. */
  private static final int FREED_QUOTA_DIVISOR = 16;

  /** Alarms may exceed the quota by one part in this many. */
  private static final int ALARM_RESERVE_DIVISOR = 4;

  /** How long a nearly full store waits after a scan that has not freed enough. */
  private static final int SCAN_PAUSE_SECONDS = 10;

  /** What the quota charges for the dispatcher's record of one pending copy. */
  private static final int TRANSMISSION_BYTES = RecordStore.getRecordBytes(48);

  private static final Comparator<OutboxEntry> ORDER =
      Comparator.comparingLong(entry -> entry.getLatest().listNumber());

  /** One attempt, as the owner's listing has it. */
  record Row(OutboxEntry entry, long listNumber) implements NumberedList.Element {
    static Row create(OutboxEntry entry, Attempt attempt) {
      return new Row(entry, attempt.listNumber());
    }

    @Override
    public long getListNumber() {
      return listNumber;
    }

    @Override
    public boolean isListed() {
      return entry.isListed() && listNumber >= entry.getOldest().listNumber();
    }

    Attempt getAttempt() {
      return entry.getAttempts().stream()
          .filter(each -> each.listNumber() == listNumber)
          .findFirst()
          .get();
    }

    boolean isLatest() {
      return listNumber == entry.getLatest().listNumber();
    }
  }

  /** The messages that were written under one conversation ID. */
  private static final class History {
    final NumberedList<OutboxEntry> listed = new NumberedList<>();

    /** Includes each one that can be due, by the list number of its latest attempt. */
    final Set<OutboxEntry> running = new LinkedHashSet<>(2);

    /** Those whose numbers have been voided, and any other that is stored but not listed. */
    final Set<OutboxEntry> voided = new LinkedHashSet<>(0);

    long latestKey;
  }

  private final ChannelStore store;
  private final NodeClock clock;
  private final Identity identity;
  private final Changes changes;
  private final Directory directory;
  private final MailboxState state;
  private final Cursors cursors;

  private final NumberedList<Row> rows = new NumberedList<>();
  private final Map<Long, History> histories = new HashMap<>(2);
  private final Map<Long, RecipientTable> tables;

  /** Those with a delivery that their record lacks, for lack of space. */
  private final Set<OutboxEntry> unsaved = new LinkedHashSet<>(0);

  private final Set<OutboxEntry> alarms = new LinkedHashSet<>(0);

  // Neither map is iterated. The first has the low 32 bits of each message's and attempt's ID.
  private final IntObjectHashMap<OutboxEntry> byShortId = new IntObjectHashMap<>();
  private final LongObjectHashMap<OutboxEntry> byIdempotencyHash = new LongObjectHashMap<>();

  /** By the low 32 bits of the notice's ID. Outdated keys are dropped daily. Never iterated. */
  private final IntObjectHashMap<OutboxEntry> byVoidId = new IntObjectHashMap<>(0);

  private long recordBytes;

  /** At least the charge for all pending copies. Only a scan lowers it. */
  private long copyBytes;

  private long failedScanSeconds;
  private int alarmChangeCount;

  Outbox(
      ChannelStore store,
      NodeClock clock,
      Identity identity,
      Changes changes,
      Directory directory,
      MailboxState state,
      Cursors cursors) {
    this.store = store;
    this.clock = clock;
    this.identity = identity;
    this.changes = changes;
    this.directory = directory;
    this.state = state;
    this.cursors = cursors;

    tables = RecipientTable.loadAll(store);
    List<OutboxEntry> loaded = new ArrayList<>();
    store.forEach(
        RecordType.SENT_MESSAGE,
        (input, id) -> loaded.add(OutboxEntry.decode(input, id, store, this::getTable)));
    loaded.sort(ORDER);
    for (OutboxEntry entry : loaded) {
      recordBytes += entry.getRecordBytes(store);
      if (entry.isListed()) {
        getHistory(entry).listed.add(entry);
      }
      entry.getAttempts().forEach(attempt -> index(entry, attempt));
    }
    rows.sort();
    copyBytes = loaded.isEmpty() ? 0 : getQuotaBytes();
    store.messageSpace.addHistory(this);
  }

  Progress computeProgress(OutboxEntry entry, long seconds) {
    return Progress.compute(entry, directory, seconds);
  }

  RecipientTable getTable(long conversationId) {
    return tables.computeIfAbsent(conversationId, RecipientTable::new);
  }

  NumberedList<Row> getRows() {
    return rows;
  }

  /** Returns the message whose ID has the low bits {@code shortId}, or null. */
  @Nullable OutboxEntry findByShortId(int shortId) {
    OutboxEntry entry = byShortId.get(shortId);
    return entry != null && (int) entry.getId() == shortId ? entry : null;
  }

  @Nullable OutboxEntry findById(long messageId) {
    OutboxEntry entry = findByShortId((int) messageId);
    return entry != null && entry.getId() == messageId ? entry : null;
  }

  /** Returns the message whose present void has the low bits {@code shortId}, or null. */
  @Nullable OutboxEntry findByVoid(int shortId) {
    OutboxEntry entry = byVoidId.get(shortId);
    return entry != null && entry.isStored() && (int) computeVoidId(entry) == shortId
        ? entry
        : null;
  }

  long computeVoidId(OutboxEntry entry) {
    return Packet.computeNoticeId(Voids.encode(entry, directory));
  }

  @Nullable Row findRow(long attemptId) {
    OutboxEntry entry = byShortId.get((int) attemptId);
    if (entry != null && entry.isListed()) {
      for (Attempt attempt : entry.getAttempts()) {
        if (attempt.id() == attemptId) {
          return Row.create(entry, attempt);
        }
      }
    }
    return null;
  }

  @Nullable Row findRow(@Nullable String idempotencyKey) {
    OutboxEntry entry =
        idempotencyKey == null ? null : byIdempotencyHash.get(OutboxEntry.hashKey(idempotencyKey));
    return entry == null ? null : findRow(entry.getOldest().id());
  }

  boolean isIdAvailable(long id) {
    return !byShortId.containsKey((int) id);
  }

  /** Returns the listed messages of the conversation. */
  List<OutboxEntry> listMessages(long conversationId) {
    return select(conversationId, history -> history.listed.select(entry -> true));
  }

  boolean hasMessages(long conversationId) {
    return Aliases.selectValues(directory, histories, conversationId).stream()
        .anyMatch(history -> history.listed.findFirst() != null);
  }

  /** Returns the conversation's messages that can be due, and some that have ended. */
  List<OutboxEntry> listRunning(long conversationId) {
    return select(conversationId, history -> history.running);
  }

  /** As {@link #listRunning}, for all conversations. */
  List<OutboxEntry> listAllRunning() {
    List<OutboxEntry> entries = new ArrayList<>();
    histories.values().forEach(history -> entries.addAll(history.running));
    return entries;
  }

  /** Returns the listed alarms, by the list number of their latest attempts. */
  List<OutboxEntry> listAlarms() {
    List<OutboxEntry> entries = new ArrayList<>(alarms);
    entries.sort(ORDER);
    return entries;
  }

  /** Returns a number that grows whenever an alarm's flags or deliveries change. */
  int getAlarmChangeCount() {
    return alarmChangeCount;
  }

  List<OutboxEntry> listVoided(long conversationId) {
    List<OutboxEntry> entries = select(conversationId, history -> history.voided);
    entries.removeIf(entry -> !entry.hasVoid());
    return entries;
  }

  /** Returns every message, also the deleted ones. */
  List<OutboxEntry> listAll() {
    List<OutboxEntry> entries = new ArrayList<>();
    for (History history : histories.values()) {
      entries.addAll(history.listed.select(entry -> true));
      history.voided.stream().filter(entry -> !entry.isListed()).forEach(entries::add);
    }
    return entries;
  }

  long getLatestKey(long conversationId) {
    long key = 0;
    for (History history : Aliases.selectValues(directory, histories, conversationId)) {
      key = Math.max(key, history.latestKey);
    }
    return key;
  }

  /** Frees the quota for a message with {@code addedBytes} and its copies, or refuses. */
  void requireQuota(
      int addedBytes, long addedCopyBytes, boolean isAlarm, @Nullable OutboxEntry resent) {
    long neededBytes = addedBytes + addedCopyBytes;
    long quotaBytes = getQuotaBytes();
    if (recordBytes + copyBytes + neededBytes > quotaBytes) {
      List<OutboxEntry> history = new ArrayList<>();
      long reserveBytes = isAlarm ? quotaBytes / ALARM_RESERVE_DIVISOR : 0;
      if (countRetainedBytes(history) + neededBytes > quotaBytes + reserveBytes) {
        throw new RefusedException(
            "store_full",
            "the store is full: "
                + (listAll().size() - history.size())
                + " messages await a receipt or a resend, and fill the outbox's "
                + quotaBytes
                + " bytes");
      }
      history.remove(resent);
      history.sort(ORDER);
      long targetBytes = quotaBytes - neededBytes - quotaBytes / FREED_QUOTA_DIVISOR;
      for (int index = 0;
          index < history.size() && recordBytes + copyBytes > targetBytes;
          index++) {
        remove(history.get(index));
      }
    }
    // A resend must not erase its own message.
    if (resent == null) {
      store.restoreHeadroom(2 * neededBytes);
    }
    store.keepStagedChanges();
    copyBytes += addedCopyBytes;
  }

  @Override
  public double getUsedShare() {
    return (double) recordBytes / getQuotaBytes();
  }

  @Override
  public long countFreeableBytes() {
    List<OutboxEntry> history = new ArrayList<>();
    countRetainedBytes(history);
    return history.stream().mapToLong(entry -> entry.getRecordBytes(store)).sum();
  }

  @Override
  public void freeSpace(long liveBytes) {
    if (store.records.getLiveBytes() <= liveBytes
        || Math.abs(clock.getNowSeconds() - failedScanSeconds) < SCAN_PAUSE_SECONDS) {
      return;
    }
    List<OutboxEntry> history = new ArrayList<>();
    countRetainedBytes(history);
    history.sort(ORDER);
    for (int index = 0;
        index < history.size() && store.records.getLiveBytes() > liveBytes;
        index++) {
      remove(history.get(index));
    }
    if (store.records.getLiveBytes() > liveBytes) {
      failedScanSeconds = clock.getNowSeconds();
    }
  }

  /** A team's copies each have an envelope, where a private message has one in all. */
  static long computeCopyBytes(Directory.Kind kind, int recipientCount, int textLength) {
    return kind == Directory.Kind.TEAM
        ? (long) recipientCount * (TRANSMISSION_BYTES + textLength)
        : TRANSMISSION_BYTES;
  }

  /** Returns the share of the quota that a new message cannot free, here or in the store. */
  double getRetainedShare() {
    long quotaBytes = getQuotaBytes();
    long freeBytes = quotaBytes - countRetainedBytes(new ArrayList<>());
    long availableBytes = Math.min(freeBytes, store.messageSpace.countAvailableBytes(freeBytes));
    return 1 - (double) availableBytes / quotaBytes;
  }

  /** Adds the other messages to {@code history}. */
  private long countRetainedBytes(List<OutboxEntry> history) {
    long retainedBytes = 0;
    copyBytes = 0;
    for (OutboxEntry entry : listAll()) {
      Progress progress = findRetainedProgress(entry, getEvictionSeconds(entry));
      if (progress == null) {
        if (isHeld(entry)) {
          retainedBytes += entry.getRecordBytes(store);
        } else {
          history.add(entry);
        }
        continue;
      }
      retainedBytes += entry.getRecordBytes(store);
      copyBytes +=
          computeCopyBytes(
              directory.getKind(entry.getConversationId()),
              progress.count(progress::isOutstanding),
              entry.getTextLength());
    }
    return retainedBytes + copyBytes;
  }

  /** The hold lapses, so that a client that never returns cannot keep the outbox full. */
  private boolean isHeld(OutboxEntry entry) {
    return entry.getAttempts().stream().anyMatch(attempt -> cursors.isHeld(attempt.listNumber()))
        && getEvictionSeconds(entry)
            < entry.getLatest().expirySeconds() + Messenger.SENT_HOLD_SECONDS;
  }

  long getEvictionSeconds(OutboxEntry entry) {
    return clock.getEvictionSeconds(entry.getLatest().getTtlSeconds());
  }

  boolean isRetained(OutboxEntry entry, long seconds) {
    return findRetainedProgress(entry, seconds) != null;
  }

  /**
   * A refused message stays until it expires, because its entry is the only report of the loss. So
   * does an alarm that is not cancelled, until a person has acknowledged it.
   */
  private @Nullable Progress findRetainedProgress(OutboxEntry entry, long seconds) {
    if (!entry.isListed()
        || entry.getLatest().expirySeconds() <= seconds
        || (!entry.isToGroup()
            && !entry.isOpenAlarm()
            && entry.getDeliveries().isHeldBy(RecipientTable.CONTACT))) {
      return null;
    }
    Progress progress = computeProgress(entry, seconds);
    return progress.isPending()
            || progress.countRefusals() > 0
            || entry.awaitsOwner()
            || (entry.isOpenAlarm()
                && (progress.countDelivered() > 0 || !entry.hasAnyFlag(OutboxEntry.STOPPED)))
        ? progress
        : null;
  }

  /** Stages a new message, or one with a new attempt. The caller has reserved space. */
  void saveAttempt(OutboxEntry entry, byte[] text) {
    boolean isNew = !entry.isStored();
    saveBody(entry, text);
    if (isNew) {
      getHistory(entry).listed.add(entry);
    }
    getHistory(entry).running.remove(entry);
    index(entry, entry.getLatest());
    markChanged(entry);
  }

  /** Stages the entry's flags and deliveries. On a full store, the rest follows later. */
  void saveProgress(OutboxEntry entry) {
    Deliveries deliveries = entry.getDeliveries();
    boolean hasSlots = deliveries.getTable().trySave(store);
    if (hasSlots && deliveries.isBodyOutdated()) {
      byte[] text = entry.readText(store);
      if (store.reserveSpace(entry.encode(text).length)) {
        saveBody(entry, text);
      }
    }
    entry.saveState(store, hasSlots);
    alarmChangeCount += entry.getAlarm() == null ? 0 : 1;
    if (!hasSlots || deliveries.isBodyOutdated()) {
      unsaved.add(entry);
    } else {
      unsaved.remove(entry);
    }
    updateSets(entry);
    markChanged(entry);
  }

  /** Precedes each command and round, so the space that it frees serves those too. */
  void saveUnsaved() {
    store.restoreHeadroom(0);
    while (!unsaved.isEmpty() && store.reserveSpace(0)) {
      OutboxEntry entry = unsaved.iterator().next();
      saveProgress(entry);
      if (unsaved.contains(entry)) {
        return;
      }
    }
  }

  /** Erases all but the {@code keptCount} latest attempts, which the caller then saves. */
  void removeOldAttempts(OutboxEntry entry, int keptCount) {
    while (entry.getAttempts().size() > keptCount) {
      Attempt oldest = entry.getOldest();
      cursors.removeHolds(oldest.listNumber());
      byIdempotencyHash.remove(entry.getIdempotencyHash());
      entry.removeOldestAttempt();
      if ((int) oldest.id() != (int) entry.getId()) {
        byShortId.remove((int) oldest.id());
      }
      rows.handleRemoval();
    }
  }

  /** Erases the text. The record stays only if it has a void, which may be due. */
  void delete(OutboxEntry entry) {
    if (!entry.hasVoid()) {
      remove(entry);
      return;
    }
    removeOldAttempts(entry, 1);
    entry.addFlags(OutboxEntry.DELETED);
    entry.setAlarm(null);
    handleUnlisted(entry);
    saveBody(entry, new byte[0]);
    updateSets(entry);
    markChanged(entry);
  }

  /** Removes the messages past the retention, unless they are retained. */
  void removeOld() {
    long limitSeconds = state.getLimitSeconds(clock.getConfirmedSeconds());
    long confirmedSeconds = clock.getConfirmedWallSeconds();
    // A shorter retention erases only the text, since the recipient may still lack the void.
    long voidLimitSeconds = confirmedSeconds - MessageHeader.MAX_AGE_SECONDS;
    List<OutboxEntry> old = listAll();
    byVoidId.clear();
    old.forEach(this::updateSets);
    old.removeIf(
        entry ->
            entry.getLatest().createdSeconds() >= limitSeconds
                || isRetained(entry, Math.min(confirmedSeconds, getEvictionSeconds(entry))));
    store.removeInParts(
        old,
        entry -> {
          if (!entry.hasVoid() || entry.getLatest().createdSeconds() < voidLimitSeconds) {
            remove(entry);
            identity.requestErasure();
          } else if (entry.isListed()) {
            delete(entry);
            identity.requestErasure();
          }
        });
  }

  /** Makes the messages that a clock ahead has ended due again. */
  void handleClockCorrection() {
    histories.values().forEach(history -> history.running.clear());
    listAll().stream().sorted(ORDER).forEach(this::updateSets);
  }

  void saveBody(OutboxEntry entry, byte[] text) {
    int previousBytes = entry.getRecordBytes(store);
    entry.save(store, text);
    recordBytes += entry.getRecordBytes(store) - previousBytes;
  }

  private void remove(OutboxEntry entry) {
    removeOldAttempts(entry, 1);
    boolean wasListed = entry.isListed();
    recordBytes -= entry.getRecordBytes(store);
    entry.remove(store);
    if (wasListed) {
      handleUnlisted(entry);
    }
    byShortId.remove((int) entry.getId());
    byShortId.remove((int) entry.getLatest().id());
    unsaved.remove(entry);
    state.handleRemoval(entry.getLatest().listNumber());
    updateSets(entry);
    History history = getHistory(entry);
    if (history.listed.findFirst() == null && history.voided.isEmpty()) {
      getTable(entry.getConversationId()).remove(store);
      tables.remove(entry.getConversationId());
    }
    markChanged(entry);
    if (entry.hasVoid() || entry.getDeliveries().hasAny(Deliveries.ACKNOWLEDGED)) {
      // Its void, or a query about it, may be due.
      listDeviceIds(entry).forEach(changes::markDevice);
    }
  }

  private void handleUnlisted(OutboxEntry entry) {
    cursors.removeHolds(entry.getLatest().listNumber());
    alarms.remove(entry);
    rows.handleRemoval();
    getHistory(entry).listed.handleRemoval();
    byIdempotencyHash.remove(entry.getIdempotencyHash());
  }

  /** Returns the devices to which the message or its void can be due. */
  List<Long> listDeviceIds(OutboxEntry entry) {
    List<Long> ids = new ArrayList<>(1);
    for (Directory.Recipient member : computeProgress(entry, 0).recipients()) {
      if (member.deviceId() != 0) {
        ids.add(member.deviceId());
      }
    }
    return ids;
  }

  private void index(OutboxEntry entry, Attempt attempt) {
    state.raiseListNumber(attempt.listNumber());
    byShortId.put((int) entry.getId(), entry);
    byShortId.put((int) attempt.id(), entry);
    if (entry.isListed()) {
      rows.add(Row.create(entry, attempt));
      if (entry.getAlarm() != null) {
        alarms.add(entry);
      }
      if (entry.getIdempotencyHash() != 0) {
        byIdempotencyHash.put(entry.getIdempotencyHash(), entry);
      }
    }
    History history = getHistory(entry);
    history.latestKey = Math.max(history.latestKey, entry.getHeader().orderKey());
    updateSets(entry);
  }

  private void updateSets(OutboxEntry entry) {
    History history = getHistory(entry);
    if (entry.isRunning(clock.getConfirmedWallSeconds())
        && (entry.isToGroup() || !entry.getDeliveries().isSettled(RecipientTable.CONTACT))) {
      history.running.add(entry);
    } else {
      history.running.remove(entry);
    }
    if (entry.isStored() && (entry.hasVoid() || !entry.isListed())) {
      history.voided.add(entry);
    } else {
      history.voided.remove(entry);
    }
    if (entry.isStored() && entry.hasVoid()) {
      byVoidId.put((int) computeVoidId(entry), entry);
    }
  }

  private List<OutboxEntry> select(
      long conversationId, Function<History, Collection<OutboxEntry>> selector) {
    List<OutboxEntry> entries = new ArrayList<>(0);
    List<History> merged = Aliases.selectValues(directory, histories, conversationId);
    merged.forEach(history -> entries.addAll(selector.apply(history)));
    if (merged.size() > 1) {
      entries.sort(ORDER);
    }
    return entries;
  }

  private History getHistory(OutboxEntry entry) {
    return histories.computeIfAbsent(entry.getConversationId(), id -> new History());
  }

  private void markChanged(OutboxEntry entry) {
    changes.markConversation(directory.resolveAlias(entry.getConversationId()));
  }

  private long getQuotaBytes() {
    return (long) (store.records.getLiveLimitBytes() * STORE_SHARE);
  }
}
