package org.driftpost.replay.engine;

import java.util.Arrays;

/** Counts durations in buckets that are 4% wide. Not thread-safe. */
public record DurationHistogram(long[] counts) {
  private static final int BUCKETS_PER_LOG = 25;

  /** The last bucket starts at about two days. */
  private static final int BUCKET_COUNT = 33 * BUCKETS_PER_LOG;

  public static DurationHistogram createEmpty() {
    return new DurationHistogram(new long[BUCKET_COUNT]);
  }

  void add(long nanos) {
    counts[Math.min(BUCKET_COUNT - 1, (int) (Math.log1p((double) nanos) * BUCKETS_PER_LOG))]++;
  }

  public DurationHistogram merge(DurationHistogram other) {
    long[] sums = counts.clone();
    Arrays.setAll(sums, bucket -> counts[bucket] + other.counts[bucket]);
    return new DurationHistogram(sums);
  }

  public long countAll() {
    return Arrays.stream(counts).sum();
  }

  /** Returns the duration that {@code share} of the entries do not exceed, or 0 without any. */
  public double computeQuantileNanos(double share) {
    long remainingCount = (long) Math.ceil(share * countAll());
    for (int bucket = 0; remainingCount > 0; bucket++) {
      remainingCount -= counts[bucket];
      if (remainingCount <= 0) {
        return Math.exp((bucket + 0.5) / BUCKETS_PER_LOG);
      }
    }
    return 0;
  }
}
