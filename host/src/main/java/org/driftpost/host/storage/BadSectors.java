package org.driftpost.host.storage;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.platform.Storage.RecoveryTask;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * The unreadable sectors that the latest recovery has declared lost. They read as zeros, and every
 * other read error stays an error, so nothing writes zeros back unless the log has accounted for
 * them. See journal/read-errors.md. Not thread-safe.
 */
final class BadSectors {
  /** How long read errors must last before a running node discards the records behind them. */
  static final long GRACE_PERIOD_SECONDS = 30;

  private static final int SECTOR_BYTES = 512;
  private static final int BLOCK_BYTES = 4096;
  private static final int SCAN_BYTES = 16 * BLOCK_BYTES;
  private static final int READ_ATTEMPT_COUNT = 3;

  /** More read errors suggest a failing cable or controller, which leaves the data intact. */
  private static final int MAX_SECTOR_COUNT = 8 * BLOCK_BYTES / SECTOR_BYTES;

  private final FileStorage files;

  /** If not, the zeros never reach the disk, so a recovery salvages whatever can be read. */
  private final boolean writable;

  private final Map<String, BitSet> indexesByName = new HashMap<>();

  /** What the latest successful recovery has given up. The grace period does not apply again. */
  private final Map<String, BitSet> lostIndexesByName = new HashMap<>();

  private boolean hasRecovered;

  /** When the first recovery since the last successful one met a read error. */
  private @Nullable Long firstErrorNanos;

  BadSectors(FileStorage files, boolean writable) {
    this.files = files;
    this.writable = writable;
  }

  BadSectors copyFor(FileStorage view) {
    BadSectors copy = new BadSectors(view, false);
    indexesByName.forEach(
        (name, indexes) -> copy.indexesByName.put(name, (BitSet) indexes.clone()));
    return copy;
  }

  boolean hasFile(String name) {
    return indexesByName.containsKey(name);
  }

  void forgetFile(String name) {
    indexesByName.remove(name);
    lostIndexesByName.remove(name);
  }

  /** A lost sector stays zeros even if the disk recovers, since the log's parity counts on them. */
  void read(String name, long position, byte[] target, int offset, int length) throws IOException {
    BitSet indexes = indexesByName.get(name);
    if (indexes == null || position + length > files.getSize(name)) {
      files.readFully(name, position, target, offset, length);
      return;
    }
    for (int done = 0; done < length; ) {
      int count = (int) Math.min(length - done, SECTOR_BYTES - (position + done) % SECTOR_BYTES);
      if (indexes.get((int) ((position + done) / SECTOR_BYTES))) {
        Arrays.fill(target, offset + done, offset + done + count, (byte) 0);
      } else {
        files.readFully(name, position + done, target, offset + done, count);
      }
      done += count;
    }
  }

  /** Runs {@code task} on the files as they are, and after a read error without the bad sectors. */
  <T> T runRecovery(RecoveryTask<T> task) throws IOException {
    indexesByName.clear();
    T result;
    try {
      result = task.run(false);
      lostIndexesByName.clear();
    } catch (IOException failure) {
      result = retryWithoutBadSectors(task, failure);
    }
    hasRecovered = true;
    firstErrorNanos = null;
    return result;
  }

  private <T> T retryWithoutBadSectors(RecoveryTask<T> task, IOException failure)
      throws IOException {
    boolean requiresRepair = false;
    try {
      boolean hasReadableEnds = scanFiles(failure);
      requiresRepair = writable && ((isInGracePeriod() && hasNewBadSector()) || !hasReadableEnds);
      T result = task.run(requiresRepair);
      lostIndexesByName.clear();
      if (!requiresRepair) {
        lostIndexesByName.putAll(indexesByName);
      }
      return result;
    } catch (IOException e) {
      indexesByName.clear();
      throw requiresRepair ? failure : e;
    }
  }

  private boolean hasNewBadSector() {
    for (var file : indexesByName.entrySet()) {
      BitSet lostIndexes = lostIndexesByName.get(file.getKey());
      if (lostIndexes == null || !file.getValue().stream().allMatch(lostIndexes::get)) {
        return true;
      }
    }
    return false;
  }

  private boolean isInGracePeriod() {
    long nowNanos = files.getMonotonicNanos();
    long startNanos = firstErrorNanos == null ? nowNanos : firstErrorNanos;
    firstErrorNanos = startNanos;
    return hasRecovered && nowNanos - startNanos < TimeUnit.SECONDS.toNanos(GRACE_PERIOD_SECONDS);
  }

  /**
   * Finds the bad sectors of all log files before any is changed, and returns whether each file of
   * several blocks has a readable end. Throws {@code failure} if they are too many, or none.
   */
  private boolean scanFiles(IOException failure) throws IOException {
    boolean hasReadableEnds = true;
    boolean hasReadableSector = false;
    int badCount = 0;
    for (String name : files.listFiles()) {
      if (StoreSnapshot.isLogFile(name) && !name.endsWith(RecordStore.COPY_FILE_SUFFIX)) {
        long size = files.getSize(name);
        int sectorCount = (int) ((size + SECTOR_BYTES - 1) / SECTOR_BYTES);
        int maxCount = writable ? MAX_SECTOR_COUNT - badCount : Integer.MAX_VALUE;
        BitSet indexes = scanFile(name, size, maxCount);
        if (indexes.cardinality() > maxCount) {
          throw failure;
        } else if (!indexes.isEmpty()) {
          indexesByName.put(name, indexes);
        }
        badCount += indexes.cardinality();
        hasReadableSector |= indexes.cardinality() < sectorCount;
        hasReadableEnds &= size <= BLOCK_BYTES || !indexes.get(0) || !indexes.get(sectorCount - 1);
      }
    }
    if (badCount == 0 || !hasReadableSector) {
      throw failure;
    }
    return hasReadableEnds;
  }

  /** Returns the indexes of the file's bad sectors, but stops once it has over {@code maxCount}. */
  private BitSet scanFile(String name, long size, int maxCount) {
    BitSet indexes = new BitSet();
    byte[] buffer = new byte[SCAN_BYTES];
    for (long start = 0; start < size && indexes.cardinality() <= maxCount; start += SCAN_BYTES) {
      long end = Math.min(size, start + SCAN_BYTES);
      if (!tryRead(name, start, end, buffer, 1)) {
        for (long position = start; position < end; position += SECTOR_BYTES) {
          long sectorEnd = Math.min(end, position + SECTOR_BYTES);
          boolean isReadable = tryRead(name, position, sectorEnd, buffer, READ_ATTEMPT_COUNT);
          indexes.set((int) (position / SECTOR_BYTES), !isReadable);
        }
      }
    }
    return indexes;
  }

  private boolean tryRead(String name, long start, long end, byte[] buffer, int attemptCount) {
    try {
      files.readFully(name, start, buffer, 0, (int) (end - start));
      return true;
    } catch (IOException unreadable) {
      return attemptCount > 1 && tryRead(name, start, end, buffer, attemptCount - 1);
    }
  }
}
