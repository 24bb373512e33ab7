package org.driftpost.core.encounter;

/**
 * A count that a phone may use up in each period. It is not a link's, because a relay can open any
 * number of links.
 */
final class PeriodicQuota {
  private final long periodMillis;
  private int site;
  private int remainingCount;
  private long endMillis = Long.MIN_VALUE;

  PeriodicQuota(long periodMillis) {
    this.periodMillis = periodMillis;
  }

  /** Starts a period with {@code count} at a new site, or if the last one has ended. */
  void renewIfDue(int currentSite, long nowMillis, int count) {
    if (currentSite != site || nowMillis >= endMillis) {
      site = currentSite;
      endMillis = nowMillis + periodMillis;
      remainingCount = count;
    }
  }

  /** Ends the period, so that a drained quota does not mark the phone in its next stay. */
  void clear() {
    endMillis = Long.MIN_VALUE;
  }

  int getRemainingCount() {
    return remainingCount;
  }

  boolean tryTake() {
    boolean allowed = remainingCount > 0;
    remainingCount -= allowed ? 1 : 0;
    return allowed;
  }
}
