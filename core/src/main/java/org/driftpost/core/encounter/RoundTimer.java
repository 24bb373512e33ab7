package org.driftpost.core.encounter;

import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.MalformedDataException;

/** Decides when two nodes that stay in range start another round. */
final class RoundTimer {
  private static final long MIN_INTERVAL_MILLIS = 1_000;
  private static final long MAX_INTERVAL_MILLIS = 64_000;

  /** Repeated announcements may take at most this fraction of a link's time. */
  private static final int AIRTIME_DIVISOR = 5;

  /** The rounds that a peer may start beyond one per {@link #MIN_INTERVAL_MILLIS}. */
  private static final int BURST_ROUND_COUNT = 8;

  /** About what a round takes besides its announcements, in both directions. */
  private static final int ROUND_OVERHEAD_BYTES = 500;

  /** The same on a fast link, whose direct slots have a summary and a request. */
  private static final int FAST_ROUND_OVERHEAD_BYTES = 1000;

  /** The interval while the owner's daily limit is used up. */
  private static final long EXHAUSTED_INTERVAL_MILLIS = 30 * 60_000;

  private final LinkProperties link;
  private long roundStartMillis;
  private long rateLimitMillis = Long.MIN_VALUE;
  private long idleIntervalMillis = MIN_INTERVAL_MILLIS;
  private long roundBytes;

  RoundTimer(LinkProperties link) {
    this.link = link;
  }

  void handleRoundStarted(long nowMillis, boolean afterChange) {
    rateLimitMillis = Math.max(rateLimitMillis, nowMillis) + MIN_INTERVAL_MILLIS / 2;
    if (rateLimitMillis - nowMillis > BURST_ROUND_COUNT * MIN_INTERVAL_MILLIS) {
      throw new MalformedDataException("the peer starts more than 2 rounds a second");
    }
    roundStartMillis = nowMillis;
    roundBytes = 0;
    idleIntervalMillis =
        Math.min(MAX_INTERVAL_MILLIS, 2 * (afterChange ? MIN_INTERVAL_MILLIS : idleIntervalMillis));
  }

  /** Counts a record of either side that another round would repeat. */
  void handleRecord(byte kind, int length, Revision revision) {
    switch (kind) {
      case RecordKind.PAGE, RecordKind.QUERY, RecordKind.OFFER -> roundBytes += length;
      // Any other peer must see the timing of release 0.5.0, which skips these kinds.
      case RecordKind.EXTENDED_QUERY, RecordKind.COMPACT_OFFER ->
          roundBytes += revision == Revision.EXTENDED ? length : 0;
      default -> {}
    }
  }

  /**
   * Returns when the next round is due. Rounds also come without a change, ever more rarely: they
   * fetch the matches that a limited request had no space for, without disclosing that there are
   * any.
   */
  long getDeadlineMillis(boolean changed) {
    long airtimeMillis = roundBytes * 1000 / link.bytesPerSecond() * AIRTIME_DIVISOR;
    if (link.dutyCycle() < 1) {
      // Rounds that may find nothing must not use up the allowance that later encounters need.
      long allowanceMillis = getAllowanceMillis() * (changed ? 1 : AIRTIME_DIVISOR);
      airtimeMillis = Math.max(airtimeMillis, allowanceMillis);
    }
    return roundStartMillis
        + Math.max(airtimeMillis, changed ? MIN_INTERVAL_MILLIS : idleIntervalMillis);
  }

  /** Returns when the next round is due while the owner's daily limit is used up. */
  long getExhaustedDeadlineMillis() {
    return Math.max(roundStartMillis + EXHAUSTED_INTERVAL_MILLIS, getDeadlineMillis(true));
  }

  /** Returns the time in which the duty cycle allows what a repetition of this round takes. */
  private long getAllowanceMillis() {
    long bytes = roundBytes + getOverheadBytes();
    return (long) (bytes * 1000.0 / link.bytesPerSecond() / link.dutyCycle());
  }

  private int getOverheadBytes() {
    return link.isFast() ? FAST_ROUND_OVERHEAD_BYTES : ROUND_OVERHEAD_BYTES;
  }
}
