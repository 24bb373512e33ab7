package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.channel.contact.AlarmRouter;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.time.NodeClock;

/**
 * Copies an undelivered alarm to the present team, supervisor or office, once a fact shows that the
 * one that it was for is gone. The author learns of such a change days after the others may have.
 */
final class AlarmForwarder {
  /** One request stores an alarm for all its recipients within this time. */
  private static final int BATCH_SECONDS = 5;

  private final ChannelStore store;
  private final NodeClock clock;
  private final Directory directory;
  private final MailboxState state;
  private final Outbox outbox;
  private final Composer composer;

  private boolean isDue;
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

  /** Records that a contact or a group has changed. */
  void markDue() {
    isDue = true;
  }

  /** Only stages. It needs a trusted clock. */
  void runDueTasks() {
    if (!isDue && clock.getNowSeconds() < retrySeconds) {
      return;
    }
    isDue = false;
    retrySeconds = Long.MAX_VALUE;
    if (state.getAlarmChoices().choices().isEmpty()) {
      return;
    }
    AlarmRouter router = new AlarmRouter(directory, state.getAlarmChoices());
    Map<Long, List<Long>> replacementIds = new HashMap<>();
    for (OutboxEntry entry : outbox.listAlarms()) {
      if (isUndelivered(entry)) {
        try {
          forwardAlarm(
              entry,
              replacementIds.computeIfAbsent(
                  directory.resolveAlias(entry.getConversationId()), router::listReplacementIds));
        } catch (RefusedException noSpace) {
          retrySeconds = clock.getNowSeconds() + Scheduler.RETRY_SECONDS;
        }
      }
    }
  }

  private boolean isUndelivered(OutboxEntry entry) {
    long nowSeconds = clock.getWallSeconds();
    return entry.isListed()
        && !entry.hasAnyFlag(OutboxEntry.STOPPED | OutboxEntry.FORWARDED)
        && entry.getLatest().expirySeconds() > nowSeconds
        && outbox.computeProgress(entry, nowSeconds).countDelivered() == 0;
  }

  private void forwardAlarm(OutboxEntry entry, List<Long> replacementIds) {
    if (replacementIds.isEmpty()) {
      return;
    }
    byte[] text = entry.readText(store);
    List<Long> ids = new ArrayList<>(replacementIds);
    for (OutboxEntry copy : listCopies(entry, text)) {
      if (!copy.isOpenAlarm()) {
        return;
      }
      ids.remove(Long.valueOf(directory.resolveAlias(copy.getConversationId())));
    }
    int ttlSeconds = (int) entry.getLatest().getTtlSeconds();
    for (long id : ids) {
      store.records.callForAlarm(
          Access.ALL, () -> composer.send(id, text, ttlSeconds, null, true, entry.getAlarm()));
    }
    if (!ids.isEmpty()) {
      // Without the flag, a copy that the owner deletes would return.
      entry.addFlags(OutboxEntry.FORWARDED);
      outbox.saveProgress(entry);
    }
  }

  /**
   * Returns the alarms with the entry's text and position, from the same request or a later one.
   */
  private List<OutboxEntry> listCopies(OutboxEntry entry, byte[] text) {
    long firstSeconds = entry.getHeader().writtenSeconds() - BATCH_SECONDS;
    List<OutboxEntry> copies = outbox.listAlarms();
    copies.removeIf(
        other ->
            !other.isListed()
                || other.getHeader().writtenSeconds() < firstSeconds
                || !Objects.equals(other.getAlarm(), entry.getAlarm())
                || !Arrays.equals(other.readText(store), text));
    return copies;
  }
}
