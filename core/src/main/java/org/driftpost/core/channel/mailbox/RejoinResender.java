package org.driftpost.core.channel.mailbox;

import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.time.NodeClock;

/**
 * Resends what an office's team has refused because the office had removed the author, once the
 * office has added the author again. The worker could not know of that removal when writing.
 */
record RejoinResender(
    NodeClock clock, Directory directory, Outbox outbox, Composer composer, AlarmForwarder alarms) {
  /** A refusal names no attempt, so a late one for the first can end a resend. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** Only stages. */
  void reconcileGroup(long groupId) {
    if (directory.getKind(groupId) != Directory.Kind.TEAM
        || !directory.isOffice(directory.getDeviceId(groupId))
        || !clock.isTrusted()) {
      return;
    }
    long removalPosition = directory.getOwnMembershipPosition(groupId);
    if (removalPosition == 0 || directory.getRoute(groupId) != Directory.Route.OPEN) {
      return;
    }
    long nowSeconds = clock.getWallSeconds();
    for (OutboxEntry entry : outbox.listMessages(groupId)) {
      if (entry.getLatest().expirySeconds() > nowSeconds
          && !entry.hasAnyFlag(OutboxEntry.STOPPED | OutboxEntry.FORWARDED)
          && entry.getAudience().log().position() < removalPosition
          && entry.getAttempts().size() < MAX_ATTEMPT_COUNT
          && isRefusedForTheRemoval(outbox.computeProgress(entry, nowSeconds))
          && !alarms.isAcknowledgedAlarm(entry)) {
        composer.continueAttempt(outbox.computeProgress(entry, nowSeconds));
      }
    }
  }

  /** The owner decides on a member that has lost the message in a restore. */
  private boolean isRefusedForTheRemoval(Progress progress) {
    return progress.countRefusals() > 0
        && progress.count(progress::isLost) == 0
        && composer.canResend(progress);
  }
}
