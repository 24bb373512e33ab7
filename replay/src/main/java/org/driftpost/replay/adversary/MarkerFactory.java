package org.driftpost.replay.adversary;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Share;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.RandomSource;

/** Creates the envelopes that a relay plants in one visit, all for one random other zone. */
final class MarkerFactory {
  /** A marker outlives the 24 hours of a trial by half a day. */
  static final int MIN_LIFETIME_HOURS = 36;

  private static final int EXPIRY_CHOICE_COUNT = 3;

  private final int nowHour;
  private final int destination;
  private final RandomSource random;

  MarkerFactory(Visit visit, Site site, int zoneCount, RandomSource random) {
    this.random = random;
    nowHour = visit.getHour();
    destination = (site.zone + 1 + random.nextInt(Math.max(1, zoneCount - 1))) % zoneCount;
  }

  /** Returns whether the envelope at {@code offset} is a marker, whose ciphertext is all zero. */
  static boolean isMarker(byte[] buffer, int offset) {
    return ByteBuffer.wrap(buffer).getLong(offset + Envelope.HEADER_BYTES) == 0;
  }

  /** Returns a header key with {@code sizeClass} and a random expiry that outlasts a trial. */
  int sampleHeaderKey(int sizeClass) {
    return HeaderHistogram.toHeaderKey(
        Envelope.getSizeClassBytes(sizeClass),
        nowHour
            + MIN_LIFETIME_HOURS
            + HeaderHistogram.COLUMN_HOURS * random.nextInt(EXPIRY_CHOICE_COUNT));
  }

  /** Returns an item of a record of cache copies. */
  byte[] createCopy(long address, int headerKey, float weight) {
    return createItem(Batch.COPY_PREFIX_BYTES, address, headerKey, weight);
  }

  /**
   * Returns an item of a handoff. With a count of 1 and the least weight, the phone neither evicts
   * nor offers it. Its expiry is the latest, which the baseline evicts last.
   */
  byte[] createHandoff(long address) {
    int headerKey = HeaderHistogram.toHeaderKey(0, nowHour + Envelope.MAX_TTL_SECONDS / 3600);
    byte[] item = createItem(Batch.HANDOFF_PREFIX_BYTES, address, headerKey, Float.MIN_NORMAL);
    item[0] = 1;
    return item;
  }

  private byte[] createItem(int prefixBytes, long address, int headerKey, float weight) {
    byte[] envelope =
        Envelope.create(
            headerKey % HeaderHistogram.SIZE_COUNT,
            address,
            HeaderHistogram.getExpiryHour(headerKey) * 3600L,
            destination);
    byte[] item =
        ByteBuffer.allocate(prefixBytes + envelope.length).put(prefixBytes, envelope).array();
    Batch.writeAttributes(
        item, prefixBytes, new Share(weight, true, false).encode(random), CopyIndex.NO_HINT);
    return item;
  }
}
