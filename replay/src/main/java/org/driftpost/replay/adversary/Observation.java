package org.driftpost.replay.adversary;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a box learns from one encounter. It does not say who the phone was.
 *
 * @param shown the envelopes that the phone offered or sent as replies
 * @param received the envelopes that the box offered to the phone, planted ones included
 * @param fetched the envelopes that the phone requested
 * @param traits one value for each {@link Trait}
 */
record Observation(
    int box,
    int timeSeconds,
    EnvelopeList shown,
    EnvelopeList received,
    EnvelopeList fetched,
    List<Announcement> announcements,
    float[] traits) {
  /** The numbers that describe a phone's behaviour in one encounter. */
  enum Trait {
    AIRTIME_BYTES,
    AGE_BAND,
    /** The departure and likelihood bits, or -1 without a routing claim. */
    CLAIM_LEVEL,
    /** -1 unless the claim names a zone. */
    CLAIM_ZONE,
    ANNOUNCEMENT_BYTES,
    DIRECT_BYTES,
    EXTENSION_BYTES,
    REQUEST_COUNT,
    MEAN_REQUEST_SIZE,
    MAX_REQUEST_SIZE,
    /**
     * The share of the requested entries that are in the first page, which has the newest
     * envelopes.
     */
    FIRST_PAGE_SHARE,
    /** The share of the requested entries whose page came before the phone's previous request. */
    LATE_REQUEST_SHARE,
    ACCEPTED_COUNT,
    KEPT_SHARE
  }

  /** Identity, which is cheap and exact: there is one instance for each encounter. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return 31 * box + timeSeconds;
  }

  float get(Trait trait) {
    return traits[trait.ordinal()];
  }

  boolean isAnnounced() {
    return !announcements.isEmpty();
  }

  /** Returns whether any of the phone's announcements matches each address. */
  boolean[] testAnnouncements(long[] addresses) {
    boolean[] matches = new boolean[addresses.length];
    for (Announcement announcement : announcements) {
      boolean[] found = announcement.test(addresses);
      for (int i = 0; i < found.length; i++) {
        matches[i] |= found[i];
      }
    }
    return matches;
  }
}
