package org.driftpost.core.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32;
import org.driftpost.core.platform.Storage;

/**
 * The XOR of all bytes of the log, by their file offset modulo a width that exceeds a disk block. A
 * checkpoint stores it in a file, and can restore one run of bad bytes among those that it covers.
 * See journal/log-parity.md.
 */
final class Parity {
  /** The bytes of a checkpoint besides its columns: a position, a sequence and a checksum. */
  static final int CHECKPOINT_OVERHEAD_BYTES = 2 * Long.BYTES + EntryFormat.CHECKSUM_BYTES;

  private static final long NONE = -1;

  /** It covers the log before {@code endPosition}, without the segment {@code omittedSequence}. */
  private record Checkpoint(String name, long endPosition, long omittedSequence, byte[] columns) {
    int getCoveredBytes(Segment segment) {
      long precedingBytes = Math.max(0, endPosition - segment.toPosition(0));
      return segment.sequence == omittedSequence
          ? 0
          : (int) Math.min(segment.sizeBytes, precedingBytes);
    }
  }

  private final SegmentTable segments;
  private final Storage storage;
  private final byte[] columns;
  private String namePrefix = "";

  /** The files that exist. The first holds the checkpoint that is certainly durable. */
  private final List<String> storedNames = new ArrayList<>(2);

  /** The checkpoints that {@link #repairSegment} has yet to try. */
  private final List<Checkpoint> loaded = new ArrayList<>(0);

  /** The end of the stored checkpoint, or {@link #NONE} if the next commit must replace it. */
  private long checkpointEnd = NONE;

  /** Whether the log has had a record that {@link RecordType#needsParity}. */
  private boolean isRequired;

  Parity(SegmentTable segments) {
    this.segments = segments;
    storage = segments.storage;
    columns = new byte[segments.budget.parityWidthBytes];
  }

  /** Reads the stored checkpoints, before recovery changes any file. */
  void loadCheckpoints() throws IOException {
    namePrefix = String.format("parity-%08x-", segments.getHead().salt);
    storedNames.addAll(storage.listFiles());
    storedNames.retainAll(Arrays.asList(getFileName(0), getFileName(1)));
    for (String name : storedNames) {
      byte[] file = SegmentRewriter.readFile(storage, name);
      if (file.length > CHECKPOINT_OVERHEAD_BYTES
          && EntryFormat.hasValidChecksum(new CRC32(), file, 0, file.length, 0)) {
        ByteBuffer input = ByteBuffer.wrap(file);
        byte[] stored =
            Arrays.copyOfRange(file, 2 * Long.BYTES, file.length - EntryFormat.CHECKSUM_BYTES);
        loaded.add(new Checkpoint(name, input.getLong(), input.getLong(), stored));
      }
    }
    loaded.sort(Comparator.comparingLong(Checkpoint::endPosition));
    if (!loaded.isEmpty()) {
      Checkpoint oldest = loaded.get(0);
      storedNames.sort(Comparator.comparing(name -> !name.equals(oldest.name)));
      checkpointEnd = storedNames.size() == 1 ? oldest.endPosition : NONE;
    }
  }

  /**
   * Corrects {@code content} and the later reads of {@code segment}, if it has one run of bad bytes
   * and the rest of the log has none.
   */
  void repairSegment(Segment segment, byte[] content) throws IOException {
    for (int i = loaded.size() - 1; i >= 0 && segment.repair == null; i--) {
      int coveredBytes = loaded.get(i).getCoveredBytes(segment);
      int damageStart = EntryScanner.findDamage(segment, content, 0, coveredBytes);
      if (damageStart < coveredBytes) {
        // A checkpoint that fails has met further damage, so it would fail for any segment.
        byte[] syndrome = computeSyndrome(loaded.remove(i));
        tryRepair(segment, content, syndrome, damageStart, coveredBytes);
      }
    }
  }

  /** Returns the XOR of the bad bytes and the true ones, by column. */
  private byte[] computeSyndrome(Checkpoint checkpoint) throws IOException {
    byte[] buffer = new byte[0];
    for (Segment segment : segments.getAll()) {
      buffer = segments.readSegment(segment, buffer);
      xorIntoColumns(checkpoint.columns, 0, buffer, checkpoint.getCoveredBytes(segment));
    }
    return checkpoint.columns;
  }

  /**
   * The bad run starts somewhere in the entry at {@code damageStart}. The width exceeds it by a
   * sector, so a window that starts at a multiple of a sector from there contains it.
   */
  private static void tryRepair(
      Segment segment, byte[] content, byte[] syndrome, int damageStart, int coveredBytes) {
    int entryLimit = damageStart + EntryFormat.PUT_OVERHEAD_BYTES + EntryFormat.MAX_BODY_BYTES;
    for (int start = damageStart;
        start < Math.min(coveredBytes, entryLimit);
        start += SpaceBudget.SECTOR_BYTES) {
      int end = Math.min(coveredBytes, start + syndrome.length);
      xorFromColumns(syndrome, content, start, end);
      if (EntryScanner.findDamage(segment, content, damageStart, coveredBytes) == coveredBytes) {
        segment.repair = new Segment.Repair(start, Arrays.copyOfRange(content, start, end));
        return;
      }
      xorFromColumns(syndrome, content, start, end);
    }
  }

  /** Frees what only {@link #repairSegment} needs. */
  void finishRecovery() {
    loaded.clear();
  }

  long getDiskBytes() {
    return (long) storedNames.size() * (columns.length + CHECKPOINT_OVERHEAD_BYTES);
  }

  /** Adds the first {@code length} of {@code bytes}, which have {@code offset} in their segment. */
  void addBytes(int offset, byte[] bytes, int length) {
    xorIntoColumns(columns, offset, bytes, length);
  }

  /** Makes a checkpoint due, unless the stored one covers the entry at {@code position}. */
  void requireCoverage(long position) {
    isRequired = true;
    if (checkpointEnd <= position) {
      checkpointEnd = NONE;
    }
  }

  /** Stores a checkpoint if one is due, or if the stored one omits a whole closed segment. */
  void writeCheckpointIfDue() throws IOException {
    Segment head = segments.getHead();
    if (checkpointEnd == NONE
        || checkpointEnd >> RecordIndex.OFFSET_BITS < head.sequence - 1
        || checkpointEnd > head.toPosition(head.sizeBytes)) {
      tryWriteCheckpoint(NONE);
    }
  }

  /**
   * Deletes a retired segment, whose bytes are {@code content}. The checkpoint without it comes
   * first, so that a crash leaves a valid one.
   */
  void deleteSegment(Segment segment, byte[] content) throws IOException {
    addBytes(0, content, segment.sizeBytes);
    if (!tryWriteCheckpoint(segment.sequence)) {
      // With the remaining segments, the stored one would reveal the deleted bytes.
      deleteFiles(0, storedNames.size());
    }
    segments.delete(segment);
    writeCheckpointIfDue();
  }

  /** Returns false, and keeps the stored checkpoint, if the disk is full or none is required. */
  private boolean tryWriteCheckpoint(long omittedSequence) throws IOException {
    if (!isRequired) {
      return false;
    }
    Segment head = segments.getHead();
    // It ends before the seal, which a power loss can drop.
    int coveredBytes = head.sizeBytes - head.unsyncedBytes;
    byte[] seal = new byte[head.unsyncedBytes];
    storage.read(head.name, coveredBytes, seal, 0, seal.length);
    byte[] file = new byte[columns.length + CHECKPOINT_OVERHEAD_BYTES];
    addBytes(coveredBytes, seal, seal.length);
    ByteBuffer.wrap(file)
        .putLong(head.toPosition(coveredBytes))
        .putLong(omittedSequence)
        .put(columns);
    addBytes(coveredBytes, seal, seal.length);
    EntryFormat.writeChecksum(new CRC32(), file, 0, file.length, 0);

    checkpointEnd = NONE;
    int keptCount = Math.min(1, storedNames.size());
    deleteFiles(keptCount, storedNames.size());
    String name = getFileName(storedNames.contains(getFileName(0)) ? 1 : 0);
    try {
      storage.append(name, file, 0, file.length);
    } catch (IOException diskIsFull) {
      if (storage.listFiles().contains(name)) {
        storage.delete(name);
      }
      return false;
    }
    storedNames.add(name);
    storage.sync(name);
    storage.syncDirectory();
    deleteFiles(0, keptCount);
    checkpointEnd = head.toPosition(coveredBytes);
    return true;
  }

  private void deleteFiles(int fromIndex, int toIndex) throws IOException {
    for (int i = toIndex - 1; i >= fromIndex; i--) {
      storage.delete(storedNames.get(i));
      storedNames.remove(i);
    }
  }

  /** Checkpoints alternate between two files, so that a crash leaves one. */
  private String getFileName(int index) {
    return namePrefix + index;
  }

  private static void xorIntoColumns(byte[] columns, int offset, byte[] bytes, int length) {
    for (int done = 0; done < length; ) {
      int column = (offset + done) % columns.length;
      int count = Math.min(length - done, columns.length - column);
      for (int i = 0; i < count; i++) {
        columns[column + i] ^= bytes[done + i];
      }
      done += count;
    }
  }

  private static void xorFromColumns(byte[] columns, byte[] content, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      content[offset] ^= columns[offset % columns.length];
    }
  }
}
