package org.driftpost.core.channel.mailbox;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.TeamOrder;
import org.driftpost.core.time.NodeClock;

/**
 * Dates the pending messages back that a clock far ahead has dated, because their recipients ignore
 * them. The correction may itself be the mistake, so it is undone if the clock jumps to the
 * withdrawn date again. Every method only stages.
 */
final class AttemptDates {
  /** A recipient whose clock is behind by the usual skew accepts this lead. */
  private static final int MAX_LEAD_SECONDS = Epochs.MAX_FUTURE_SECONDS - Epochs.CLOCK_SKEW_SECONDS;

  /** More than a new date adds to a record. */
  private static final int GROWTH_BYTES = 32;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Outbox outbox;
  private final Composer composer;
  private long scanSeconds;
  private int scanIntervalSeconds;

  AttemptDates(ChannelStore store, NodeClock clock, Outbox outbox, Composer composer) {
    this.store = store;
    this.clock = clock;
    this.outbox = outbox;
    this.composer = composer;
  }

  /** Needs a trusted clock. Cheap unless the clock has moved by hours since the last scan. */
  void runDueTasks() {
    long nowSeconds = clock.getWallSeconds();
    if (Math.abs(nowSeconds - scanSeconds) < scanIntervalSeconds) {
      return;
    }
    List<OutboxEntry> entries = outbox.listAllRunning();
    entries.removeIf(
        entry -> !isInFuture(entry.getLatest().createdSeconds()) && !hasClockReturned(entry));
    entries.sort(Comparator.comparingLong(OutboxEntry::getListNumber));
    Map<Long, Long> keysByTeam = new HashMap<>();
    boolean isComplete = true;
    for (OutboxEntry entry : entries) {
      store.commitIfStagingIsFull();
      if (!store.reserveSpace(entry.getRecordBytes(store) + GROWTH_BYTES)) {
        isComplete = false;
      } else if (!isInFuture(entry.getLatest().createdSeconds())) {
        restoreDate(entry);
      } else {
        if (entry.getHeader().sequence() == 0 && isInFuture(entry.getHeader().writtenSeconds())) {
          correctTeamOrder(entry, keysByTeam);
        }
        // A message whose TTL has passed in uptime under the withdrawn date stays expired.
        Attempt attempt = entry.getLatest();
        boolean hasExpired =
            attempt.expirySeconds() <= clock.getWithdrawnEvictionSeconds(attempt.getTtlSeconds());
        correctDate(entry, nowSeconds - (hasExpired ? attempt.getTtlSeconds() : 0));
      }
    }
    scanSeconds = nowSeconds;
    scanIntervalSeconds = isComplete ? Epochs.CLOCK_SKEW_SECONDS : Scheduler.RETRY_SECONDS;
  }

  private boolean isInFuture(long seconds) {
    return seconds > clock.getWallSeconds() + MAX_LEAD_SECONDS;
  }

  /**
   * Returns whether the wall clock, but not the uptime, has reached the withdrawn date. Downtime
   * looks the same, and is the likelier cause if the correction only undid a jump.
   */
  private boolean hasClockReturned(OutboxEntry entry) {
    long seconds = entry.getLatest().withdrawnSeconds() - Epochs.CLOCK_SKEW_SECONDS;
    long elapsedSeconds =
        entry.getLatest().isWithdrawnJump()
            ? clock.getEstimatedSeconds()
            : clock.getConfirmedSeconds();
    return elapsedSeconds < seconds && seconds <= clock.getWallSeconds();
  }

  /**
   * A packet states a team's position as a limited lead over the time of writing. One within that
   * limit stays, since a member may have accepted the message under the withdrawn date.
   */
  private void correctTeamOrder(OutboxEntry entry, Map<Long, Long> keysByTeam) {
    if (TeamOrder.canEncode(entry.getHeader().orderKey(), clock.getWallSeconds())) {
      return;
    }
    long teamId = entry.getConversationId();
    long latestKey = keysByTeam.computeIfAbsent(teamId, this::findLatestPresentKey);
    long orderKey = composer.takeTeamKey(teamId, latestKey, clock.getWallSeconds());
    keysByTeam.put(teamId, orderKey);
    entry.setOrderKey(orderKey);
  }

  private long findLatestPresentKey(long teamId) {
    return outbox.listMessages(teamId).stream()
        .map(OutboxEntry::getHeader)
        .filter(header -> !isInFuture(header.writtenSeconds()))
        .mapToLong(OutboxEntry.Header::orderKey)
        .reduce(0, Math::max);
  }

  private void correctDate(OutboxEntry entry, long seconds) {
    Attempt attempt = entry.getLatest();
    save(
        entry,
        Math.min(entry.getHeader().writtenSeconds(), seconds),
        seconds,
        Math.max(attempt.withdrawnSeconds(), attempt.createdSeconds()));
  }

  /** A recipient may remember the ID by the corrected time of writing, which then has to stay. */
  private void restoreDate(OutboxEntry entry) {
    Attempt attempt = entry.getLatest();
    long writtenSeconds = entry.getHeader().writtenSeconds();
    long seconds = attempt.withdrawnSeconds();
    if (!entry.hasEverLeft() && writtenSeconds == attempt.createdSeconds()) {
      save(entry, seconds, seconds, 0);
    } else if (seconds < writtenSeconds + MessageHeader.MAX_AGE_SECONDS) {
      save(entry, writtenSeconds, seconds, 0);
    }
  }

  private void save(OutboxEntry entry, long writtenSeconds, long seconds, long withdrawnSeconds) {
    long maxExpirySeconds = writtenSeconds + MessageHeader.MAX_AGE_SECONDS;
    entry.setDates(
        writtenSeconds,
        entry
            .getLatest()
            .withDate(
                seconds,
                maxExpirySeconds,
                withdrawnSeconds,
                clock.isWithdrawnJump(withdrawnSeconds)));
    outbox.saveBody(entry, entry.readText(store));
    outbox.saveProgress(entry);
    composer.markDue(entry);
  }
}
