package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongIntHashMap;

/** Limits requests per address, since a holder can withhold an envelope to see who asks again. */
final class RequestLimiter {
  private static final int DAILY_LIMIT = 2;
  private static final long DAY_SECONDS = 24 * 3600;

  private final LongIntHashMap requestCounts = new LongIntHashMap();
  private long day;

  /** Counts a request for {@code address}, and returns whether the limit allows it. */
  boolean tryAcquire(long address, long nowSeconds) {
    if (nowSeconds / DAY_SECONDS != day) {
      day = nowSeconds / DAY_SECONDS;
      requestCounts.release();
    }
    return requestCounts.addTo(address, 1) <= DAILY_LIMIT;
  }
}
