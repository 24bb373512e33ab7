package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.driftpost.core.channel.contact.AlarmRouter;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Recipient;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: while an unexpired alarm has reached nobody, it is pending for everyone who
 * now has the role that it was for, as the team, the supervisor or the office. The author learns of
 * a change days after the others may have, so this is decided from the present state alone.
 */
final class AlarmForwarder {
  /** One request stores an alarm for all its recipients within this time. */
  private static final int BATCH_SECONDS = 5;

  /** The wait before a refused alarm is repeated without a new fact. Each attempt doubles it. */
  private static final long REFUSAL_RETRY_SECONDS = 900;

  private static final int MAX_BACKOFF_EXPONENT = 16;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Directory directory;
  private final MailboxState state;
  private final Outbox outbox;
  private final Composer composer;

  private boolean isDue;
  private int alarmChangeCount;
  private long retrySeconds = Long.MAX_VALUE;

  AlarmForwarder(
      ChannelStore store,
      NodeClock clock,
      Directory directory,
      MailboxState state,
      Outbox outbox,
      Composer composer) {
    this.store = store;
    this.clock = clock;
    this.directory = directory;
    this.state = state;
    this.outbox = outbox;
    this.composer = composer;
  }

  /** Records that a contact, a device or a group has changed. */
  void markDue() {
    isDue = true;
  }

  /** Only stages. It needs a trusted clock. */
  void runDueTasks() {
    if (store.isInBatch()) {
      // The batch may yet send the alarm to a holder of the role.
      return;
    }
    if (!isDue
        && alarmChangeCount == outbox.getAlarmChangeCount()
        && clock.getNowSeconds() < retrySeconds) {
      return;
    }
    isDue = false;
    retrySeconds = Long.MAX_VALUE;
    if (!state.getAlarmChoices().choices().isEmpty()) {
      forwardAlarms();
    }
    alarmChangeCount = outbox.getAlarmChangeCount();
  }

  private void forwardAlarms() {
    AlarmRouter router = new AlarmRouter(directory, state.getAlarmChoices());
    Map<Long, List<Long>> holderIds = new HashMap<>();
    for (OutboxEntry entry : outbox.listAlarms()) {
      if (entry.isListed()
          && !entry.hasAnyFlag(OutboxEntry.FORWARDED)
          && entry.getLatest().expirySeconds() > clock.getWallSeconds()
          && isUndelivered(entry)) {
        try {
          forwardAlarm(
              entry,
              holderIds.computeIfAbsent(getConversationId(entry), router::listRoleHolderIds));
        } catch (RefusedException noSpace) {
          scheduleRetry(Scheduler.RETRY_SECONDS);
        }
      }
    }
  }

  private boolean isUndelivered(OutboxEntry entry) {
    long nowSeconds = clock.getWallSeconds();
    return !entry.hasAnyFlag(OutboxEntry.STOPPED)
        && !entry.isTooOldToResend(nowSeconds)
        && outbox.computeProgress(entry, nowSeconds).countDelivered() == 0;
  }

  private void forwardAlarm(OutboxEntry entry, List<Long> holderIds) {
    long ownId = getConversationId(entry);
    if (holderIds.isEmpty() || (holderIds.equals(List.of(ownId)) && !entry.isToGroup())) {
      return;
    }
    List<OutboxEntry> copies = listCopies(entry);
    if (isAnyAcknowledged(copies) || passToHolders(entry, copies, holderIds)) {
      // The copies follow later changes. Without the flag, one that the owner deletes would return.
      entry.addFlags(OutboxEntry.FORWARDED);
      outbox.saveProgress(entry);
    }
  }

  /** Returns whether the entry is an alarm, and a person has acknowledged it or a copy of it. */
  boolean isAcknowledgedAlarm(OutboxEntry entry) {
    return entry.getAlarm() != null && isAnyAcknowledged(listCopies(entry));
  }

  private static boolean isAnyAcknowledged(List<OutboxEntry> copies) {
    return !copies.stream().allMatch(OutboxEntry::isOpenAlarm);
  }

  /** Returns whether a copy in another conversation now stands for the entry. */
  private boolean passToHolders(OutboxEntry entry, List<OutboxEntry> copies, List<Long> holderIds) {
    long ownId = getConversationId(entry);
    boolean isPassed = false;
    for (long id : holderIds) {
      OutboxEntry copy = id == ownId ? entry : findLatest(copies, id);
      boolean isSent = store.records.callForAlarm(Access.ALL, () -> sendIfNeeded(entry, copy, id));
      isPassed |= id != ownId && (copy == null ? isSent : canReplace(copy, entry));
    }
    return isPassed;
  }

  /**
   * Two copies that stood for each other would follow no further change. One that expires first
   * needs the {@code alarm} for its resend.
   */
  private boolean canReplace(OutboxEntry copy, OutboxEntry alarm) {
    return !copy.hasAnyFlag(OutboxEntry.FORWARDED)
        && (!isUndelivered(copy)
            || copy.getLatest().expirySeconds() + BATCH_SECONDS
                >= alarm.getLatest().expirySeconds());
  }

  /** Returns whether it has made the alarm pending in the conversation {@code id}. */
  private boolean sendIfNeeded(OutboxEntry alarm, @Nullable OutboxEntry copy, long id) {
    if (copy == null) {
      composer.copyAlarm(alarm, id);
      return true;
    }
    if (directory.getRoute(id) != Directory.Route.OPEN || !isUndelivered(copy)) {
      return false;
    }
    Progress progress = outbox.computeProgress(copy, clock.getWallSeconds());
    long expirySeconds = copy.getLatest().expirySeconds();
    if (progress.isPending() && expirySeconds < alarm.getLatest().expirySeconds()) {
      scheduleRetry(expirySeconds - progress.nowSeconds());
    }
    if (directory.getKind(id) == Directory.Kind.TEAM) {
      return readdressIfNeeded(progress, id);
    }
    if (copy.equals(alarm) || !composer.canResend(progress)) {
      return false;
    }
    int ttlSeconds = Math.max(copy.getChosenTtlSeconds(), alarm.getChosenTtlSeconds());
    composer.resend(Outbox.Row.create(copy, copy.getLatest()), ttlSeconds);
    return true;
  }

  private boolean readdressIfNeeded(Progress progress, long id) {
    GroupHead head = directory.getHead(id);
    List<Recipient> members = new ArrayList<>(directory.listRecipients(id, head));
    members.removeIf(member -> member.standing() != Recipient.Standing.PRESENT);
    if (isPendingForAll(progress, members) || mustDelayResend(progress, head)) {
      return false;
    }
    composer.readdressAlarm(progress, members);
    return true;
  }

  private static boolean isPendingForAll(Progress progress, List<Recipient> members) {
    Set<Long> subjects = new HashSet<>();
    if (progress.isPending()) {
      progress.recipients().stream()
          .filter(progress::isOutstanding)
          .forEach(member -> subjects.add(member.subject()));
    }
    return members.stream().allMatch(member -> subjects.contains(member.subject()));
  }

  /** A refusal names no attempt, so it may be of an earlier one, or be repeated for good. */
  private boolean mustDelayResend(Progress progress, GroupHead head) {
    OutboxEntry copy = progress.entry();
    if (!copy.getLatestHead().log().equals(head.log())) {
      return false;
    }
    int exponent = Math.min(copy.getAttempts().size() - 1, MAX_BACKOFF_EXPONENT);
    long dueSeconds = copy.getLatest().createdSeconds() + (REFUSAL_RETRY_SECONDS << exponent);
    long delaySeconds = dueSeconds - progress.nowSeconds();
    if (delaySeconds > 0) {
      scheduleRetry(delaySeconds);
    }
    return delaySeconds > 0;
  }

  private void scheduleRetry(long delaySeconds) {
    retrySeconds = Math.min(retrySeconds, clock.getNowSeconds() + delaySeconds);
  }

  private @Nullable OutboxEntry findLatest(List<OutboxEntry> copies, long conversationId) {
    OutboxEntry latest = null;
    for (OutboxEntry copy : copies) {
      latest = getConversationId(copy) == conversationId ? copy : latest;
    }
    return latest;
  }

  private long getConversationId(OutboxEntry entry) {
    return directory.resolveAlias(entry.getConversationId());
  }

  /**
   * Returns the alarms with the entry's text and position, from the same request or a later one.
   */
  private List<OutboxEntry> listCopies(OutboxEntry entry) {
    byte[] text = entry.readText(store);
    List<OutboxEntry> copies = outbox.listAlarms();
    copies.removeIf(
        other ->
            !other.isListed()
                || isFromEarlierRequest(other, entry)
                || !Objects.equals(other.getAlarm(), entry.getAlarm())
                || !Arrays.equals(other.readText(store), text));
    return copies;
  }

  /** One that was stored first but has a later time was dated by a clock that was ahead. */
  private static boolean isFromEarlierRequest(OutboxEntry other, OutboxEntry entry) {
    long leadSeconds = other.getHeader().writtenSeconds() - entry.getHeader().writtenSeconds();
    return leadSeconds < -BATCH_SECONDS
        || (leadSeconds > BATCH_SECONDS && other.getListNumber() < entry.getListNumber());
  }
}
