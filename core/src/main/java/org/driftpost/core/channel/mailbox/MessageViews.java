package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.QueuedReason;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.time.NodeClock;

/** Describes messages to the owner. It changes nothing. */
record MessageViews(
    ChannelStore store,
    NodeClock clock,
    Carrier carrier,
    Directory directory,
    MailboxState state,
    Gaps gaps,
    Inbox inbox,
    Outbox outbox,
    Composer composer) {
  /** Returns false if it is past the retention by the date that the owner has confirmed. */
  boolean isShown(InboxEntry entry) {
    return entry.getHeader().deliveredSeconds() >= state.getListingLimitSeconds(clock)
        || inbox.isExemptFromRetention(entry);
  }

  boolean isShown(OutboxEntry entry) {
    return entry.getLatest().createdSeconds() >= state.getListingLimitSeconds(clock)
        || outbox.isRetained(entry, clock.getWallSeconds());
  }

  ReceivedMessage describe(InboxEntry entry) {
    InboxEntry.Header header = entry.getHeader();
    long id = directory.resolveAlias(header.conversationId());
    String name = directory.getName(id);
    return new ReceivedMessage(
        header.id(),
        name,
        entry.readText(store),
        header.writtenSeconds(),
        header.deliveredSeconds(),
        header.expirySeconds(),
        entry.getListNumber(),
        id,
        header.orderKey(),
        gaps.countMissingBefore(entry),
        entry.hasAnyFlag(InboxEntry.LATE),
        entry.hasAnyFlag(InboxEntry.UNREAD),
        directory.getKind(id) == Directory.Kind.PRIVATE
            ? name
            : directory.getAuthorName(id, header.deviceId()),
        header.firstId(),
        entry.hasAnyFlag(InboxEntry.POSSIBLE_DUPLICATE),
        entry.hasAnyFlag(InboxEntry.URGENT),
        entry.isAlarm() ? entry.readAlarm(store).alarm() : null,
        entry.hasAnyFlag(InboxEntry.ACKNOWLEDGED_ALARM),
        directory.findStaffId(id));
  }

  State getState(Outbox.Row row) {
    State finalState = row.getAttempt().finalState();
    return finalState != null ? finalState : computeProgress(row.entry()).getState();
  }

  SentMessage describe(Outbox.Row row) {
    OutboxEntry entry = row.entry();
    Attempt attempt = row.getAttempt();
    Progress progress = computeProgress(entry);
    State finalState = attempt.finalState();
    State current = finalState != null ? finalState : progress.getState();
    long id = directory.resolveAlias(entry.getConversationId());
    int deliveredCount = finalState == State.CANCELLED ? 0 : progress.countDelivered();
    return new SentMessage(
        attempt.id(),
        directory.getName(id),
        entry.readText(store),
        entry.getHeader().writtenSeconds(),
        attempt.expirySeconds(),
        current,
        attempt.listNumber(),
        id,
        current == State.QUEUED ? getQueuedReason(id, progress) : null,
        !row.isLatest(),
        attempt.urgent(),
        progress.countRecipients(),
        deliveredCount,
        finalState == State.CANCELLED ? 0 : progress.countRefusals(),
        current != State.CANCELLED && entry.hasEverLeft(),
        progress.countMissed(),
        row.isLatest() && composer.canResend(progress),
        entry.getId(),
        entry.getAlarm(),
        progress.count(member -> entry.isAcknowledgedBy(member.subject())));
  }

  /** Returns the states of the message's latest attempt, unless this one never left. */
  List<SentMessage.Recipient> listRecipients(Outbox.Row row) {
    Progress progress = computeProgress(row.entry());
    boolean isCancelled = row.getAttempt().finalState() == State.CANCELLED;
    List<SentMessage.Recipient> recipients = new ArrayList<>();
    for (Directory.Recipient member : progress.recipients()) {
      recipients.add(
          new SentMessage.Recipient(
              member.contactId(),
              member.name(),
              isCancelled ? State.CANCELLED : progress.getState(member),
              !isCancelled && progress.isLost(member),
              row.entry().isAcknowledgedBy(member.subject())));
    }
    return recipients;
  }

  /** Returns whether a present recipient has refused or lost the latest attempt. */
  boolean isRefused(OutboxEntry entry) {
    return (entry.hasAnyFlag(OutboxEntry.REJECTED)
            || entry.getDeliveries().hasAny(Deliveries.REFUSED))
        && computeProgress(entry).countRefusals() > 0;
  }

  private Progress computeProgress(OutboxEntry entry) {
    return outbox.computeProgress(entry, clock.getWallSeconds());
  }

  private QueuedReason getQueuedReason(long conversationId, Progress progress) {
    Directory.Route route = directory.getRoute(conversationId);
    if (route == Directory.Route.HELD || route == Directory.Route.SUPERSEDED) {
      return QueuedReason.CONTACT_BLOCKED;
    }
    if (!clock.isTrusted()) {
      return QueuedReason.CLOCK_UNTRUSTED;
    }
    if (route != Directory.Route.OPEN
        || progress.count(member -> progress.isOutstanding(member) && canReach(member)) == 0) {
      return QueuedReason.NOT_CONNECTED;
    }
    // A full disk does not hold up an alarm.
    if (progress.entry().getAlarm() == null && !store.records.hasDiskSpaceWithoutCompaction()) {
      return QueuedReason.STORE_FULL;
    }
    return carrier.needsPosition() ? QueuedReason.NO_POSITION : QueuedReason.NO_PEER;
  }

  private boolean canReach(Directory.Recipient member) {
    return directory.findReachableDevice(member) != null;
  }
}
