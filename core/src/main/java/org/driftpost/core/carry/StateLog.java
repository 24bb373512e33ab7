package org.driftpost.core.carry;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.bouncycastle.util.Pack;

/**
 * The file of {@link CacheState}: a snapshot, and then batches of changes. Each is a version (1
 * byte), a length (4), a body and a checksum (4). A new snapshot starts the next file. Only
 * snapshots and requested changes are synced, and an I/O error never reaches the caller.
 */
final class StateLog {
  /** The name that release 0.2.0 used, for one snapshot without a length. Later names extend it. */
  private static final String PREFIX = SharedStorage.CACHE_PREFIX + "state";

  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final byte VERSION = 2;

  private final SharedStorage storage;
  private long fileNumber;
  private String fileName = PREFIX;

  /** The size of the current file, or -1 until this instance has written it whole. */
  private long fileBytes = -1;

  private boolean syncRequested;

  /** One body, and the version of its format. */
  record Batch(int version, ByteBuffer body) {}

  StateLog(SharedStorage storage) {
    this.storage = storage;
  }

  /** Returns the batches of the newest file with an intact snapshot, up to any damaged one. */
  List<Batch> readBatches() {
    List<Batch> batches = List.of();
    for (String name : storage.listCacheFiles(PREFIX)) {
      String digits = name.substring(PREFIX.length());
      fileNumber = digits.matches("[0-9]{10}") ? Long.parseLong(digits) : fileNumber;
      List<Batch> found = readFile(name);
      batches = found.isEmpty() ? batches : found;
    }
    return batches;
  }

  /** Returns whether the file can take changes: it is intact, and smaller than {@code maxBytes}. */
  boolean canAppend(long maxBytes) {
    // The durable log may have reclaimed the file.
    return fileBytes == storage.getKnownSize(fileName) && fileBytes < maxBytes;
  }

  /** Returns a buffer for a body of at most {@code maxBodyBytes}. */
  static ByteBuffer allocateBatch(int maxBodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + maxBodyBytes + Integer.BYTES).put(VERSION).putInt(0);
  }

  /** Makes the next changes durable, as a snapshot always is. */
  void requestSync() {
    syncRequested = true;
  }

  void appendChanges(ByteBuffer batch) {
    try {
      appendBatch(batch);
      if (syncRequested) {
        storage.sync(fileName);
        syncRequested = false;
      }
    } catch (IOException e) {
      fileBytes = -1;
    }
  }

  /** Writes the next file, and then deletes the earlier ones; before, if both do not fit. */
  void writeSnapshot(ByteBuffer batch) {
    List<String> oldNames = storage.listCacheFiles(PREFIX);
    fileName = String.format(Locale.ROOT, "%s%010d", PREFIX, ++fileNumber);
    fileBytes = 0;
    try {
      if (!storage.hasSpace(batch.position() + Integer.BYTES)) {
        oldNames.forEach(storage::tryDelete);
      }
      appendBatch(batch);
      storage.sync(fileName);
      // Also keeps a power loss from bringing back the cache files deleted since the last sync.
      storage.syncDirectory();
      oldNames.forEach(storage::tryDelete);
    } catch (IOException e) {
      fileBytes = -1;
      storage.tryDelete(fileName);
    }
  }

  private void appendBatch(ByteBuffer batch) throws IOException {
    batch.putInt(1, batch.position() - HEADER_BYTES);
    batch.putInt(CacheLog.computeChecksum(batch.array(), 0, batch.position()));
    storage.append(fileName, batch.array(), 0, batch.position());
    fileBytes += batch.position();
  }

  private List<Batch> readFile(String name) {
    byte[] content = storage.readFile(name);
    List<Batch> batches = new ArrayList<>();
    int lastEnd = content.length - Integer.BYTES;
    for (int start = 0; start + HEADER_BYTES <= lastEnd; ) {
      int version = content[start];
      int bodyStart = start + (version == 1 ? 1 : HEADER_BYTES);
      int end = version == 1 ? lastEnd : bodyStart + Pack.bigEndianToInt(content, start + 1);
      if ((version != 1 && version != VERSION)
          || end < bodyStart
          || end > lastEnd
          || Pack.bigEndianToInt(content, end) != CacheLog.computeChecksum(content, start, end)) {
        break;
      }
      batches.add(new Batch(version, ByteBuffer.wrap(content, bodyStart, end - bodyStart)));
      start = end + Integer.BYTES;
    }
    return batches;
  }
}
