package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongHashSet;

/** What the earlier rounds of one link have sent, so that later ones do not repeat it. */
final class LinkHistory {
  /** A declined copy is sent again after this many rounds, as the peer may have recovered. */
  private static final int RETRY_ROUND_COUNT = 32;

  /** The same in time, for a link with a duty cycle, whose rounds are rare. */
  private static final long RETRY_MILLIS = 3_600_000;

  private static final int MAX_SENT_COUNT = 65_536;

  /** A whole announcement can take seconds, and the copies that arrive in between are offered. */
  private static final long WHOLE_ANNOUNCEMENT_INTERVAL_MILLIS = 15 * 60_000;

  /** A peer that hides its store wants every entry of every offer. */
  private final LongHashSet sentAddresses = new LongHashSet();

  private final LongHashSet declinedAddresses = new LongHashSet();
  private long firstDeclineMillis;
  private long wholeAnnouncementMillis = Long.MIN_VALUE;

  void startRound(int roundNumber, long nowMillis) {
    if (roundNumber % RETRY_ROUND_COUNT == 0 || nowMillis - firstDeclineMillis >= RETRY_MILLIS) {
      declinedAddresses.release();
    }
    if (declinedAddresses.isEmpty()) {
      firstDeclineMillis = nowMillis;
    }
    if (sentAddresses.size() > MAX_SENT_COUNT) {
      sentAddresses.release();
    }
  }

  void markSent(long address) {
    sentAddresses.add(address);
  }

  void markDeclined(long address) {
    sentAddresses.remove(address);
    declinedAddresses.add(address);
  }

  /** Returns whether the copy stays here although the peer wants it. */
  boolean isWithheld(long address) {
    return sentAddresses.contains(address) || declinedAddresses.contains(address);
  }

  /** Returns whether this side may ask for a whole announcement now, and if so records that. */
  boolean tryRequestWholeAnnouncement(long nowMillis) {
    boolean due = nowMillis >= wholeAnnouncementMillis;
    if (due) {
      wholeAnnouncementMillis = nowMillis + WHOLE_ANNOUNCEMENT_INTERVAL_MILLIS;
    }
    return due;
  }
}
