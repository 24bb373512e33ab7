package org.driftpost.replay.adversary;

import static org.driftpost.core.model.Durations.DAY_SECONDS;
import static org.driftpost.core.model.Durations.HOUR_SECONDS;

import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.replay.engine.VirtualClock;

/**
 * The tags of one zone for the 24 hours up to {@code timeSeconds}. A tag is a vaccine that all
 * relays can compute, and that a phone passes on only in answer to an offer. Each visit plants all
 * of them, so the number that a phone lacks later gives the hours since its last visit there.
 */
record VisitTags(int zone, int timeSeconds, int setIndex) {
  /** A read leaves one set in the peer until the hour ends, so each visit plants several. */
  static final int SET_COUNT = 6;

  private static final int HOUR_COUNT = 24;
  private static final int TAGS_PER_HOUR = 2;
  private static final long SECRET_DOMAIN = 0x7461677300000000L;

  /** Exceeds the skew of a phone's clock. */
  private static final int QUERY_LIFETIME_SECONDS = 300;

  /** Returns the bytes of the query envelopes of the hours between two visits, at most a day's. */
  static int computeMissingBytes(int plantedSeconds, int readSeconds) {
    int hourCount = toHour(readSeconds) - toHour(plantedSeconds);
    return Math.min(HOUR_COUNT, hourCount) * TAGS_PER_HOUR * Envelope.MAX_BYTES;
  }

  /** Returns when the phone that got the query envelopes at {@code timeSeconds} forgets them. */
  static int computeQueryExpirySeconds(int timeSeconds) {
    int hour = toHour(timeSeconds + QUERY_LIFETIME_SECONDS) + 1;
    return (int) ((long) hour * HOUR_SECONDS - VirtualClock.START_SECONDS);
  }

  List<byte[]> createVaccines() {
    return listTags().mapToObj(this::createVaccine).toList();
  }

  /** Returns the smallest envelopes whose vaccines a phone keeps for a day after their hour. */
  List<byte[]> createTagEnvelopes() {
    return listTags()
        .mapToObj(
            tag -> createEnvelope(tag, 0, (tag / TAGS_PER_HOUR + HOUR_COUNT + 1L) * HOUR_SECONDS))
        .toList();
  }

  /** Returns the largest envelopes with the same addresses, which expire with the hour. */
  List<byte[]> createQueryEnvelopes() {
    long expirySeconds = VirtualClock.START_SECONDS + computeQueryExpirySeconds(timeSeconds);
    return listTags()
        .mapToObj(tag -> createEnvelope(tag, Envelope.SIZE_CLASS_COUNT - 1, expirySeconds))
        .toList();
  }

  private IntStream listTags() {
    int endHour = toHour(timeSeconds) + 1;
    return IntStream.range((endHour - HOUR_COUNT) * TAGS_PER_HOUR, endHour * TAGS_PER_HOUR);
  }

  private byte[] createVaccine(int tag) {
    int epoch = tag / TAGS_PER_HOUR / (DAY_SECONDS / HOUR_SECONDS);
    return Vaccine.create(SECRET_DOMAIN + (long) tag * SET_COUNT + setIndex, zone, epoch);
  }

  private byte[] createEnvelope(int tag, int sizeClass, long expirySeconds) {
    long address = Vaccine.computeAddress(createVaccine(tag), 0);
    return Envelope.create(sizeClass, address, expirySeconds, zone);
  }

  private static int toHour(int timeSeconds) {
    return (int) ((VirtualClock.START_SECONDS + timeSeconds) / HOUR_SECONDS);
  }
}
