package org.driftpost.replay.engine;

import java.util.concurrent.TimeUnit;
import org.driftpost.core.model.RefusedException;

/**
 * Ends a replay whose Java heap is too small. The JVM itself gives up only at 98% of the time in
 * garbage collection, which a slowly growing replay approaches for hours. Not thread-safe.
 */
final class HeapWatchdog {
  private static final long WINDOW_MILLIS = 60_000;

  /** A replay with enough heap spends under a tenth of its time in collections. */
  private static final double MAX_COLLECTION_SHARE = 0.6;

  private long windowStartMillis;
  private long windowStartCollectionMillis;

  HeapWatchdog() {
    this(getNowMillis(), getCollectionMillis());
  }

  HeapWatchdog(long nowMillis, long collectionMillis) {
    windowStartMillis = nowMillis;
    windowStartCollectionMillis = collectionMillis;
  }

  /** Throws {@link RefusedException} if collections took most of the last minute. */
  void checkHeap() {
    checkHeap(getNowMillis(), getCollectionMillis());
  }

  /** {@code collectionMillis} is the total of all pauses so far. */
  void checkHeap(long nowMillis, long collectionMillis) {
    long elapsedMillis = nowMillis - windowStartMillis;
    if (elapsedMillis < WINDOW_MILLIS) {
      return;
    }
    double share = (double) (collectionMillis - windowStartCollectionMillis) / elapsedMillis;
    if (share > MAX_COLLECTION_SHARE) {
      String message =
          "the Java heap of %d MiB is too small for this scenario: garbage collection took %d%% of"
              + " the last %d s; raise -Xmx in JAVA_OPTS, or use --workers (docs/replay.md has the sizes)";
      long heapMebibytes = Runtime.getRuntime().maxMemory() >> 20;
      throw new RefusedException(
          message.formatted(heapMebibytes, Math.round(100 * share), elapsedMillis / 1000));
    }
    windowStartMillis = nowMillis;
    windowStartCollectionMillis = collectionMillis;
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static long getCollectionMillis() {
    return TimeUnit.NANOSECONDS.toMillis(JvmMeters.getCollectionNanos());
  }
}
