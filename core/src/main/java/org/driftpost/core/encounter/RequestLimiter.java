package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongIntHashMap;
import org.driftpost.core.time.NodeClock;

/**
 * Limits requests per tag, since a relay can withhold an envelope to see who asks again. Tags
 * differ by site, so one relay cannot use up what the phone may request from the next.
 */
final class RequestLimiter {
  private static final int DAILY_LIMIT = 2;
  private static final long DAY_SECONDS = 24 * 3600;

  private final NodeClock clock;
  private final LongIntHashMap requestCounts = new LongIntHashMap();
  private long day;

  RequestLimiter(NodeClock clock) {
    this.clock = clock;
  }

  /** Counts a request for {@code tag}, and returns whether the limit allows it. */
  boolean tryAcquire(long tag) {
    if (clock.getNowSeconds() / DAY_SECONDS != day) {
      day = clock.getNowSeconds() / DAY_SECONDS;
      requestCounts.release();
    }
    return requestCounts.addTo(tag, 1) <= DAILY_LIMIT;
  }
}
