package org.driftpost.core.store;

import org.driftpost.core.model.RefusedException;

/**
 * Divides the capacity so that any accepted commit fits after compaction: live records, one commit,
 * a copy of one segment, markers, and the parity.
 */
final class SpaceBudget {
  static final long MIN_CAPACITY_BYTES = 32_000;
  static final long MAX_CAPACITY_BYTES = 64L << 30;

  static final int SECTOR_BYTES = 512;
  static final int BLOCK_BYTES = 4096;
  private static final int PREFERRED_SEGMENT_BYTES = 64 * 1024;
  private static final int MAX_SEGMENT_BYTES = 4 << 20;

  /** A full store keeps this fraction for each journal. */
  private static final int JOURNAL_DIVISOR = 512;

  /** Enough for a batch of short messages, unless the store is a small one. */
  private static final int MIN_JOURNAL_BYTES = 4 * BLOCK_BYTES;

  private static final int MAX_JOURNAL_BYTES = 1 << 20;

  /** Space for a send or a delivery with its channel record, in the smallest store. */
  private static final int MIN_COMMIT_BYTES = 8000;

  /** An upper bound on the markers that one compaction leaves in the log, in bytes. */
  private static final int COMPACTION_OVERHEAD_BYTES = 64;

  final long capacityBytes;
  final int minSegmentBytes;
  final int maxSegmentBytes;

  /** The new bodies that one commit may hold while the store is at its live limit. */
  final long commitReserveBytes;

  final long liveLimitBytes;

  /** The distance between a record and its mirror, so that one bad block spares one of them. */
  final int mirrorGapBytes;

  /** One sector more than the longest run of bad bytes that the {@link Parity} restores. */
  final int parityWidthBytes;

  /** The most that one journal of the parity takes from the space for carried copies. */
  final long maxJournalBytes;

  /** The part of the capacity for the parity's two present files, their journals included. */
  final long currentParityBytes;

  /** The space for the markers of compactions, and for the parity's files. */
  final long overheadReserveBytes;

  SpaceBudget(long capacityBytes) {
    if (capacityBytes < MIN_CAPACITY_BYTES || capacityBytes > MAX_CAPACITY_BYTES) {
      throw new RefusedException(
          "The storage capacity must be between "
              + MIN_CAPACITY_BYTES
              + " and "
              + MAX_CAPACITY_BYTES
              + " bytes, but is "
              + capacityBytes);
    }
    this.capacityBytes = capacityBytes;
    long smallStoreSegmentBytes = Math.min(capacityBytes / 16, PREFERRED_SEGMENT_BYTES);
    maxSegmentBytes =
        roundToBlocks(
            Math.min(Math.max(capacityBytes / 64, smallStoreSegmentBytes), MAX_SEGMENT_BYTES));
    minSegmentBytes = Math.min(maxSegmentBytes, PREFERRED_SEGMENT_BYTES);
    mirrorGapBytes = capacityBytes >= 1_000_000 ? BLOCK_BYTES : SECTOR_BYTES;
    parityWidthBytes = mirrorGapBytes + SECTOR_BYTES;
    long markerBytes = COMPACTION_OVERHEAD_BYTES * (2 * capacityBytes / minSegmentBytes + 2);
    long checkpointBytes = 0;
    for (ParityColumns.Layout layout : ParityColumns.Layout.values()) {
      checkpointBytes += layout.getWidth(parityWidthBytes) + ParityFile.CHECKPOINT_OVERHEAD_BYTES;
    }
    long keptJournalBytes = Math.min(capacityBytes / JOURNAL_DIVISOR, MAX_JOURNAL_BYTES);
    maxJournalBytes =
        Math.max(keptJournalBytes, mirrorGapBytes == BLOCK_BYTES ? MIN_JOURNAL_BYTES : 0);
    currentParityBytes = checkpointBytes + 2 * keptJournalBytes;
    overheadReserveBytes = markerBytes + currentParityBytes + checkpointBytes;
    commitReserveBytes = Math.max(Math.max(maxSegmentBytes, capacityBytes / 64), MIN_COMMIT_BYTES);
    liveLimitBytes =
        capacityBytes - maxSegmentBytes - commitReserveBytes - overheadReserveBytes - markerBytes;
  }

  /** Returns the size at which a segment is closed. It follows the live size, not the cap. */
  int getSegmentBytes(long liveBytes) {
    return roundToBlocks(Math.max(minSegmentBytes, Math.min(maxSegmentBytes, liveBytes / 32)));
  }

  long getCompactedDiskBytes(long liveBytes) {
    return liveBytes * 7 / 5 + minSegmentBytes;
  }

  /** Returns the bytes that a record occupies in a segment, its mirror included. */
  int getStoredBytes(int typeCode, int bodyLength) {
    int entryBytes = EntryFormat.PUT_OVERHEAD_BYTES + bodyLength;
    return RecordType.isMirrored(typeCode) ? 2 * entryBytes + mirrorGapBytes : entryBytes;
  }

  /**
   * Returns the bytes that a record counts against the live limit. They include one state or
   * removal entry, so that those never fail, and the space to move a record larger than a segment.
   */
  int getChargedBytes(int typeCode, int bodyLength) {
    int storedBytes = getStoredBytes(typeCode, bodyLength);
    return storedBytes + EntryFormat.STATE_BYTES + Math.max(0, storedBytes - maxSegmentBytes);
  }

  private static int roundToBlocks(long bytes) {
    return (int) (bytes < BLOCK_BYTES ? bytes : bytes - bytes % BLOCK_BYTES);
  }
}
