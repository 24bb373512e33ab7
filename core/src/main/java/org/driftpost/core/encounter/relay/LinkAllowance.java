package org.driftpost.core.encounter.relay;

import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.Clock;

/** What one relay link may carry. It follows from the link's type and age, and nothing else. */
final class LinkAllowance {
  private static final double UPLOAD_SECONDS = 3;
  private static final int MAX_UPLOAD_COUNT = 120;

  /** A link that stays up earns a block in this time, for the messages that the owner writes. */
  private static final long RENEWAL_MILLIS = 5 * 60_000;

  /** Those blocks take at most this fraction of a duty cycle, which other encounters need. */
  private static final int RENEWAL_AIRTIME_DIVISOR = 5;

  /**
   * The airtime for blocks beyond each round's new ones. A renewal adds it, times the duty cycle.
   */
  private static final double BACKLOG_SECONDS = 30;

  /** A slow link's backlog is mostly decoys, so only a phone that stays this long gets it. */
  private static final long SLOW_BACKLOG_DELAY_MILLIS = 60_000;

  private final Clock clock;
  private final long startMillis;
  private final double bytesPerSecond;
  private final double dutyCycle;
  private final long backlogStartMillis;
  private final long uploadRenewalMillis;
  private int usedCount;
  private double backlogBlockCount;
  private long backlogRenewalCount;

  LinkAllowance(LinkProperties link, Clock clock) {
    this.clock = clock;
    startMillis = clock.getMonotonicMillis();
    bytesPerSecond = link.getBudgetedBytesPerSecond();
    dutyCycle = link.dutyCycle();
    double blockMillis = 1000.0 * BlockFormat.BLOCK_BYTES / link.bytesPerSecond();
    uploadRenewalMillis =
        Math.max(RENEWAL_MILLIS, (long) (RENEWAL_AIRTIME_DIVISOR * blockMillis / dutyCycle));
    backlogStartMillis = startMillis + (link.isFast() ? 0 : SLOW_BACKLOG_DELAY_MILLIS);
    backlogBlockCount = countItems(BACKLOG_SECONDS, BlockFormat.BLOCK_BYTES);
  }

  /** Returns how many items of {@code itemBytes} fit in {@code seconds} of airtime; at least 1. */
  int countItems(double seconds, int itemBytes) {
    return (int) Math.max(1, bytesPerSecond * seconds / itemBytes);
  }

  /** Returns the blocks that a new link may upload. */
  int getVisitCount() {
    return Math.min(MAX_UPLOAD_COUNT, countItems(UPLOAD_SECONDS, BlockFormat.BLOCK_BYTES));
  }

  /** Takes up to {@code maxCount} of the blocks that may be uploaded now; returns their number. */
  int takeUploads(int maxCount) {
    int count =
        Math.min(maxCount, getVisitCount() + (int) countRenewals(uploadRenewalMillis) - usedCount);
    usedCount += count;
    return count;
  }

  /** Returns whether the link may send a block of its {@link Backlog} now. */
  boolean canSendBacklog() {
    int maxCount = countItems(BACKLOG_SECONDS, BlockFormat.BLOCK_BYTES);
    long renewalCount = countRenewals(RENEWAL_MILLIS);
    double earnedCount = (renewalCount - backlogRenewalCount) * maxCount * dutyCycle;
    backlogBlockCount = Math.min(maxCount, backlogBlockCount + earnedCount);
    backlogRenewalCount = renewalCount;
    return backlogBlockCount >= 1 && clock.getMonotonicMillis() >= backlogStartMillis;
  }

  void chargeBacklog(double blockCount) {
    backlogBlockCount -= blockCount;
  }

  private long countRenewals(long intervalMillis) {
    return (clock.getMonotonicMillis() - startMillis) / intervalMillis;
  }
}
