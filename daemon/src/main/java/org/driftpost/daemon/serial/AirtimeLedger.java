package org.driftpost.daemon.serial;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the airtime of every sliding hour within a limit, across restarts and crashes. Airtime is
 * saved before it is spent. A relay's wall clock may be wrong, so downtime counts only after a
 * normal stop in the same boot, where the monotonic clock measures it. Not thread-safe.
 */
final class AirtimeLedger {
  private static final byte VERSION = 1;
  private static final byte TIMESTAMPED_VERSION = 2;
  private static final byte[] NO_TIMESTAMP = {};
  private static final int BUCKET_MILLIS = 60_000;

  /** An hour, the current minute, and a minute for frames that wait in the modem's queue. */
  private static final int BUCKET_COUNT = 62;

  private static final int TIMESTAMP_OFFSET = 1 + BUCKET_COUNT * Integer.BYTES;
  private static final int MIN_FILE_BYTES = TIMESTAMP_OFFSET + Integer.BYTES;

  /** Each save covers this fraction of the limit in advance, which a crash forfeits. */
  private static final int SAVES_PER_LIMIT = 32;

  /** Replaces the saved state, durably and atomically. */
  interface Saver {
    void save(byte[] state) throws IOException;
  }

  private final int limitMillis;
  private final Saver saver;
  private final byte[] bootId;

  /** Airtime by age in minutes. The first bucket began at {@code bucketStartMillis}. */
  private final int[] buckets = new int[BUCKET_COUNT];

  private final boolean damaged;
  private long bucketStartMillis;
  private int creditMillis;

  /**
   * A null {@code savedState} is a first start. A damaged one counts as an exhausted limit. {@code
   * bootId} identifies the origin of {@code nowMillis}, and is empty if that is unknown.
   */
  AirtimeLedger(
      int limitMillis, byte @Nullable [] savedState, Saver saver, String bootId, long nowMillis) {
    this.limitMillis = limitMillis;
    this.saver = saver;
    this.bootId = bootId.getBytes(UTF_8);
    bucketStartMillis = nowMillis;
    byte[] timestamp = NO_TIMESTAMP;
    if (savedState != null && savedState.length >= MIN_FILE_BYTES) {
      ByteBuffer.wrap(savedState, 1, TIMESTAMP_OFFSET - 1).asIntBuffer().get(buckets);
      timestamp =
          Arrays.copyOfRange(savedState, TIMESTAMP_OFFSET, savedState.length - Integer.BYTES);
    }
    damaged = savedState != null && !Arrays.equals(savedState, encodeState(0, timestamp));
    if (damaged) {
      Arrays.fill(buckets, 0);
      buckets[0] = limitMillis;
    } else if (timestamp.length >= Long.BYTES) {
      long savedStartMillis = ByteBuffer.wrap(timestamp).getLong();
      if (Arrays.equals(timestamp, encodeTimestamp(savedStartMillis))) {
        bucketStartMillis = Math.min(savedStartMillis, nowMillis);
      }
    }
  }

  boolean wasDamaged() {
    return damaged;
  }

  int getLimitMillis() {
    return limitMillis;
  }

  long getUsedMillis(long nowMillis) {
    return getRecentMillis(BUCKET_COUNT, nowMillis);
  }

  /** Returns the airtime of the current minute and the {@code minuteCount} - 1 before it. */
  long getRecentMillis(int minuteCount, long nowMillis) {
    advanceTo(nowMillis);
    return Arrays.stream(buckets, 0, minuteCount).asLongStream().sum();
  }

  /** Returns the earliest time, from {@code nowMillis}, at which the limit allows the airtime. */
  long getAvailableMillis(int airtimeMillis, long nowMillis) {
    long excessMillis = getUsedMillis(nowMillis) + airtimeMillis - limitMillis;
    int expiredCount = 0;
    while (excessMillis > 0 && expiredCount < BUCKET_COUNT) {
      excessMillis -= buckets[BUCKET_COUNT - ++expiredCount];
    }
    return Math.max(nowMillis, bucketStartMillis + (long) expiredCount * BUCKET_MILLIS);
  }

  /** Records a transmission. If this throws, the frame must not be sent. */
  void recordAirtime(int airtimeMillis, long nowMillis) throws IOException {
    advanceTo(nowMillis);
    if (airtimeMillis > creditMillis) {
      int newCreditMillis = Math.max(airtimeMillis, limitMillis / SAVES_PER_LIMIT);
      // The credit may be spent at any later time, so this state must not age after a crash.
      saver.save(encodeState(newCreditMillis, NO_TIMESTAMP));
      creditMillis = newCreditMillis;
    }
    creditMillis -= airtimeMillis;
    buckets[0] += airtimeMillis;
  }

  /** Saves the exact state, which returns the unspent credit. */
  void saveExactState(long nowMillis) throws IOException {
    advanceTo(nowMillis);
    creditMillis = 0;
    saver.save(encodeState(0, encodeTimestamp(bucketStartMillis)));
  }

  private void advanceTo(long nowMillis) {
    long elapsedCount = Math.max(0, nowMillis - bucketStartMillis) / BUCKET_MILLIS;
    int shift = (int) Math.min(elapsedCount, BUCKET_COUNT);
    System.arraycopy(buckets, 0, buckets, shift, BUCKET_COUNT - shift);
    Arrays.fill(buckets, 0, shift, 0);
    bucketStartMillis += elapsedCount * BUCKET_MILLIS;
  }

  private byte[] encodeTimestamp(long monotonicMillis) {
    return bootId.length == 0
        ? NO_TIMESTAMP
        : ByteBuffer.allocate(Long.BYTES + bootId.length)
            .putLong(monotonicMillis)
            .put(bootId)
            .array();
  }

  private byte[] encodeState(int extraMillis, byte[] timestamp) {
    ByteBuffer state = ByteBuffer.allocate(MIN_FILE_BYTES + timestamp.length);
    state.put(timestamp.length == 0 ? VERSION : TIMESTAMPED_VERSION);
    for (int age = 0; age < BUCKET_COUNT; age++) {
      state.putInt(buckets[age] + (age == 0 ? extraMillis : 0));
    }
    state.put(timestamp);
    CRC32 checksum = new CRC32();
    checksum.update(state.array(), 0, state.position());
    return state.putInt((int) checksum.getValue()).array();
  }
}
