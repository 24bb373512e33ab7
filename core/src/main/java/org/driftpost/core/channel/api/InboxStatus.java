package org.driftpost.core.channel.api;

/**
 * What the owner should know about the inbox.
 *
 * @param usedShare the share of the inbox that a new message cannot free; at 1, messages wait in
 *     the network
 * @param possibleDuplicateCount the unexpired possible duplicates that {@code receive} has not
 *     returned, and that have no read mark
 * @param blockingCursor the named cursor that keeps the most messages from being freed, or ""
 * @param openAlarmCount the alarms that await an acknowledgment
 */
public record InboxStatus(
    double usedShare, int possibleDuplicateCount, String blockingCursor, int openAlarmCount) {
  /** The {@link #usedShare} from which {@code status} warns. */
  public static final double WARNING_SHARE = 0.5;

  public boolean needsWarning() {
    return usedShare >= WARNING_SHARE;
  }
}
