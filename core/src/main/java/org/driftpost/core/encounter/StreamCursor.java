package org.driftpost.core.encounter;

import org.driftpost.core.policy.RelayCache;

/** How far one relay's stream has been read. It lapses, so that older items come again. */
final class StreamCursor {
  private static final long LIFETIME_MILLIS = 12 * 3_600_000L;

  private int site;
  private long value = RelayCache.NO_CURSOR;
  private long endMillis = Long.MIN_VALUE;

  long get(int currentSite, long nowMillis) {
    if (currentSite != site || nowMillis >= endMillis) {
      site = currentSite;
      clear();
    }
    return value;
  }

  void set(int currentSite, long newValue, long nowMillis) {
    if (get(currentSite, nowMillis) == RelayCache.NO_CURSOR) {
      endMillis = nowMillis + LIFETIME_MILLIS;
    }
    value = newValue;
  }

  void clear() {
    value = RelayCache.NO_CURSOR;
  }
}
