package org.driftpost.core.encounter;

/**
 * The envelopes that a phone may still upload at its site today. It is not a link's, because a
 * relay can open any number of links.
 */
final class UploadQuota {
  private static final long PERIOD_MILLIS = 24 * 3_600_000L;

  private int site;
  private int remainingCount;
  private long endMillis = Long.MIN_VALUE;

  /** Starts a period with {@code dailyCount} at a new site, or if the last one has ended. */
  void renewIfDue(int currentSite, long nowMillis, int dailyCount) {
    if (currentSite != site || nowMillis >= endMillis) {
      site = currentSite;
      endMillis = nowMillis + PERIOD_MILLIS;
      remainingCount = dailyCount;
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
