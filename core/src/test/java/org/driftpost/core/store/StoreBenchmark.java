package org.driftpost.core.store;

import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;

/**
 * Prints the store's space and write costs in steady state. journal/store-segment-log.md runs it.
 */
public final class StoreBenchmark {
  private static final int ENVELOPE_BYTES = 288;
  private static final int INSERT_COUNT = 200_000;
  private static final int INSERTS_PER_COMMIT = 8;
  private static final int OPEN_COUNT = 500;

  private StoreBenchmark() {}

  public static void main(String[] args) {
    System.out.println("live,removal,disk/live,written/body,syncs/commit,open_ms");
    for (int liveCount : new int[] {2500, 22_500, 23_800}) {
      measureWorkload(liveCount, false);
      measureWorkload(liveCount, true);
    }
  }

  /** Each insertion removes one envelope and changes the state of another. */
  private static void measureWorkload(int liveCount, boolean randomRemoval) {
    MemoryStorage storage = new MemoryStorage();
    RecordStore store = RecordStore.create(storage, 8_000_000, 0, NodeListener.NONE);
    Random random = new Random(1);
    byte[] body = new byte[ENVELOPE_BYTES];
    for (int i = 0; i < liveCount; i++) {
      store.insert(RecordType.ENVELOPE, body, 0, body.length, 0);
    }
    store.commit();
    long initialBytes = storage.getWrittenBytes();
    long initialSyncCount = storage.getSyncCount();
    for (int i = 1; i <= INSERT_COUNT; i++) {
      store.remove(randomRemoval ? random.nextInt(liveCount) : i % liveCount);
      store.insert(RecordType.ENVELOPE, body, 0, body.length, 0);
      store.setState(random.nextInt(liveCount), i);
      if (i % INSERTS_PER_COMMIT == 0) {
        store.commit();
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%d,%s,%.2f,%.2f,%.2f,%.2f%n",
        liveCount,
        randomRemoval ? "random" : "oldest",
        (double) storage.getPeakBytes() / store.getLiveBytes(),
        (double) (storage.getWrittenBytes() - initialBytes) / INSERT_COUNT / ENVELOPE_BYTES,
        (double) (storage.getSyncCount() - initialSyncCount) * INSERTS_PER_COMMIT / INSERT_COUNT,
        measureOpenMillis(storage));
  }

  /** Returns the median time to open the store and visit its envelopes. */
  private static double measureOpenMillis(MemoryStorage storage) {
    long[] durationsNanos = new long[OPEN_COUNT];
    for (int i = 0; i < OPEN_COUNT; i++) {
      long startNanos = System.nanoTime();
      RecordStore.open(storage, NodeListener.NONE)
          .forEach(RecordType.ENVELOPE, (id, buffer, offset, length) -> {});
      durationsNanos[i] = System.nanoTime() - startNanos;
    }
    Arrays.sort(durationsNanos);
    return durationsNanos[OPEN_COUNT / 2] / 1e6;
  }
}
