package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongHashSet;

/** The copies that a link's peer has lately received and not stored, and that are withheld. */
final class DeclinedCopies {
  /** A declined copy is sent again after this many rounds, as the peer may have recovered. */
  private static final int RETRY_ROUND_COUNT = 32;

  /** The same in time, for a capped link, whose rounds are rare. */
  private static final long RETRY_MILLIS = 3_600_000;

  private final LongHashSet addresses = new LongHashSet();
  private long firstDeclineMillis;

  void startRound(int roundNumber, long nowMillis) {
    if (roundNumber % RETRY_ROUND_COUNT == 0 || nowMillis - firstDeclineMillis >= RETRY_MILLIS) {
      addresses.release();
    }
    if (addresses.isEmpty()) {
      firstDeclineMillis = nowMillis;
    }
  }

  void add(long address) {
    addresses.add(address);
  }

  boolean contains(long address) {
    return addresses.contains(address);
  }
}
