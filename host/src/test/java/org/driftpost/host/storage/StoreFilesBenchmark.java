package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/** Times commits, erasure and cache files in an encrypted store on the disk of java.io.tmpdir. */
public final class StoreFilesBenchmark {
  private interface Step {
    void run(int index) throws IOException;
  }

  private StoreFilesBenchmark() {}

  public static void main(String[] args) throws IOException {
    for (int run = 0; run < 3; run++) {
      for (boolean watermarked : new boolean[] {false, true}) {
        Path directory = Files.createTempDirectory("driftpost-benchmark");
        try (StoreFiles files =
            StoreFiles.create(directory, KeyWrapper.fromSecret(() -> new byte[32]))) {
          RecordStore store =
              RecordStore.create(files.getStorage(), 128_000_000, 0, NodeListener.NONE);
          if (watermarked) {
            files.renewMarker();
          }
          printTime("commit, watermark " + watermarked, 2000, i -> commitEnvelopes(store, 1));
          if (watermarked) {
            measureErasure(store);
            measureCache(files.getStorage());
          }
        } finally {
          PrivateFiles.deleteTree(directory);
        }
      }
    }
  }

  private static void measureErasure(RecordStore store) throws IOException {
    for (int megabytes : new int[] {1, 8, 64}) {
      while (store.getLiveBytes() < megabytes * 1_000_000L) {
        commitEnvelopes(store, 200);
      }
      printTime("erasure in " + megabytes + " MB", 1, i -> store.eraseDeadRecords());
    }
  }

  private static void measureCache(Storage storage) throws IOException {
    byte[] buffer = new byte[1 << 20];
    Random random = new Random(1);
    printTime(
        "new cache file of 1 MiB",
        100,
        i -> storage.append("cache-" + i, buffer, 0, buffer.length));
    printTime(
        "cache read of 200 bytes",
        200_000,
        i ->
            storage.read(
                "cache-" + random.nextInt(100), random.nextInt(1_000_000), buffer, 0, 200));
    printTime(
        "cache read of 1 MiB", 100, i -> storage.read("cache-" + i, 0, buffer, 0, buffer.length));
    printTime("cache deletion", 100, i -> storage.delete("cache-" + i));
  }

  private static void commitEnvelopes(RecordStore store, int count) {
    for (int i = 0; i < count; i++) {
      store.insert(RecordType.ENVELOPE, new byte[288], 0, 288, 0);
    }
    store.commit();
  }

  private static void printTime(String name, int count, Step step) throws IOException {
    long startNanos = System.nanoTime();
    for (int i = 0; i < count; i++) {
      step.run(i);
    }
    System.out.printf("%s: %.1f us%n", name, (System.nanoTime() - startNanos) / 1e3 / count);
  }
}
