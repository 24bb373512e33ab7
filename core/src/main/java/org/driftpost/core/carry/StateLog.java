package org.driftpost.core.carry;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.bouncycastle.util.Pack;

/**
 * The file of {@link CacheState}: a snapshot, and then batches of changes. Each is a kind (1 byte),
 * a length (4), a body and a checksum (4). A new snapshot starts the next file. Only snapshots and
 * the first changes of a stay are synced unasked, and an I/O error never reaches the caller.
 */
final class StateLog {
  private static final String PREFIX = SharedStorage.CACHE_PREFIX + "state";
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final byte SAME_STAY = 2;
  private static final byte NEW_STAY = 3;

  private final SharedStorage storage;
  private long fileNumber;
  private String fileName = PREFIX;

  /** The size of the current file, or -1 until this instance has written it whole. */
  private long fileBytes = -1;

  /** What short entries have saved in the current file. */
  private long savedBytes;

  private boolean stayEnded;

  /** A filled buffer from {@link #allocateBatch}, and what short entries have saved in it. */
  record Output(ByteBuffer buffer, int savedBytes) {}

  /** One body, and whether a stay has ended since the previous one. */
  record Batch(boolean newStay, ByteBuffer body) {}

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

  /**
   * Returns whether the file can take changes: it is intact, and would be smaller than {@code
   * maxBytes} with long entries only. So the number of entries decides, whatever their flags.
   */
  boolean canAppend(long maxBytes) {
    // The durable log may have reclaimed the file.
    return fileBytes == storage.getKnownSize(fileName) && fileBytes + savedBytes < maxBytes;
  }

  /** Returns a buffer for a body of at most {@code maxBodyBytes}. */
  static ByteBuffer allocateBatch(int maxBodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + maxBodyBytes + Integer.BYTES)
        .put(SAME_STAY)
        .putInt(0);
  }

  /** Makes the next batch the first of a stay. */
  void markStayEnded() {
    stayEnded = true;
  }

  void appendChanges(Output batch) {
    try {
      batch.buffer.put(0, stayEnded ? NEW_STAY : SAME_STAY);
      appendBatch(batch);
      if (stayEnded) {
        // A power loss that undid the start of a stay would make its copies private.
        storage.sync(fileName);
        stayEnded = false;
      }
    } catch (IOException e) {
      fileBytes = -1;
    }
  }

  void syncFile() {
    try {
      storage.sync(fileName);
    } catch (IOException e) {
      fileBytes = -1;
    }
  }

  /** Writes the next file, and then deletes the earlier ones; before, if both do not fit. */
  void writeSnapshot(Output batch) {
    List<String> oldNames = storage.listCacheFiles(PREFIX);
    fileName = String.format(Locale.ROOT, "%s%010d", PREFIX, ++fileNumber);
    fileBytes = 0;
    savedBytes = 0;
    stayEnded = false;
    try {
      if (!storage.hasSpace(batch.buffer.position() + Integer.BYTES)) {
        oldNames.forEach(storage::tryDelete);
      }
      appendBatch(batch);
      storage.sync(fileName);
      storage.syncDirectory();
      oldNames.forEach(storage::tryDelete);
      // Until then, the deleted cache files occupy the disk, and a power loss brings them back.
      storage.syncDirectory();
    } catch (IOException e) {
      fileBytes = -1;
      storage.tryDelete(fileName);
    }
  }

  private void appendBatch(Output output) throws IOException {
    ByteBuffer batch = output.buffer;
    batch.putInt(1, batch.position() - HEADER_BYTES);
    batch.putInt(CacheLog.computeChecksum(batch.array(), 0, batch.position()));
    storage.append(fileName, batch.array(), 0, batch.position());
    fileBytes += batch.position();
    savedBytes += output.savedBytes;
  }

  private List<Batch> readFile(String name) {
    byte[] content = storage.readFile(name);
    List<Batch> batches = new ArrayList<>();
    int lastEnd = content.length - Integer.BYTES;
    for (int start = 0; start + HEADER_BYTES <= lastEnd; ) {
      byte kind = content[start];
      int bodyStart = start + HEADER_BYTES;
      int end = bodyStart + Pack.bigEndianToInt(content, start + 1);
      if ((kind != SAME_STAY && kind != NEW_STAY)
          || end < bodyStart
          || end > lastEnd
          || Pack.bigEndianToInt(content, end) != CacheLog.computeChecksum(content, start, end)) {
        break;
      }
      batches.add(
          new Batch(kind == NEW_STAY, ByteBuffer.wrap(content, bodyStart, end - bodyStart)));
      start = end + Integer.BYTES;
    }
    return batches;
  }
}
