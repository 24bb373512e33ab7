package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;

/**
 * Rebuilds the index from the log. It needs no free space, and each of its steps may be interrupted
 * and repeated.
 */
final class Recovery {
  /** Reads the log. */
  interface Task<T> {
    T run() throws IOException;
  }

  private final SegmentTable segments;
  private final RecordIndex index;
  private final Watermark watermark;
  private final Set<Segment> retiredSegments = new LinkedHashSet<>();

  private boolean indexStale;
  private byte[] buffer = new byte[0];
  private int damagedRegionCount;
  private boolean bytesSkipped;
  private boolean protectedEntryLost;
  private boolean rollbackPending;
  private int expectedSegmentCount;

  /** Whether the last commit marker is a seal, which follows only a successful sync. */
  private boolean sealed;

  Recovery(SegmentTable segments) {
    this.segments = segments;
    index = segments.index;
    watermark = segments.storage.readWatermark();
  }

  /** Runs {@code task} as a {@link Storage#runRecovery}. */
  static <T> T run(Storage storage, Task<T> task) throws IOException {
    return storage.runRecovery(
        requiresRepair -> {
          if (requiresRepair) {
            requireRepairableLog(SegmentTable.read(storage));
          }
          return task.run();
        });
  }

  private static void requireRepairableLog(SegmentTable segments) throws IOException {
    segments.parity.loadCheckpoints();
    byte[] buffer = new byte[0];
    for (Segment segment : segments.getAll()) {
      buffer = segments.readSegment(segment, buffer);
      segments.parity.repairSegment(segment, buffer);
      if (EntryScanner.findDamage(segment, buffer, 0, segment.sizeBytes) < segment.sizeBytes) {
        throw new IOException("The parity cannot restore store file " + segment.name);
      }
    }
  }

  /** Returns the segments in {@code storage}, oldest first. Other files are ignored. */
  static List<Segment> listSegments(Storage storage) throws IOException {
    List<Segment> found = new ArrayList<>();
    Set<Long> sequences = new HashSet<>();
    for (String name : storage.listFiles()) {
      Segment segment = Segment.parseName(name);
      if (segment == null) {
        continue;
      }
      Segment first = found.isEmpty() ? segment : found.get(0);
      if (segment.salt != first.salt) {
        throw new StorageException(
            String.format(
                "The files *-%08x-* and *-%08x-* belong to different stores, as after copying one"
                    + " node over another, and nothing was changed. To open one of the nodes, copy"
                    + " the data directory, and delete the other's files from 'store' in the copy."
                    + " An encrypted node also needs its own .encryption-key files",
                first.salt, segment.salt),
            null);
      }
      if (!sequences.add(segment.sequence)) {
        throw new StorageException(
            "Files " + first.name + " and " + name + " belong to different stores", null);
      }
      long sizeBytes = storage.getSize(name);
      if (sizeBytes >= 1 << RecordIndex.OFFSET_BITS) {
        throw new StorageException("Store file " + name + " has " + sizeBytes + " bytes", null);
      }
      segment.sizeBytes = (int) sizeBytes;
      found.add(segment);
    }
    found.sort(Comparator.comparingLong(segment -> segment.sequence));
    return found;
  }

  /** Recovers the log. Returns false, and changes no file, if the log has no commit. */
  boolean recoverLog() throws IOException {
    segments.parity.loadCheckpoints();
    if (!discardUncommittedTail()) {
      return false;
    }
    boolean headDurable = tryMakeHeadDurable();
    for (Segment segment : segments.getAll()) {
      replaySegment(segment);
    }
    segments.parity.finishRecovery();
    indexStale =
        headDurable && hasRevivedSegments() && new LogStates(segments).tryDeleteRevivedSegments();
    if (indexStale) {
      return true;
    }
    // The first commit then compacts it.
    segments.getHead().damaged |= !headDurable;
    for (Segment segment : retiredSegments) {
      // A damaged copy leaves the original in use.
      if (damagedRegionCount == 0 && headDurable && segment.liveBytes == 0) {
        buffer = segments.readSegment(segment, buffer);
        segments.parity.deleteSegment(segment, buffer);
      }
    }
    // A retired segment that a copy has brought back does not replace a missing one.
    long presentCount =
        segments.getAll().stream().filter(s -> !retiredSegments.contains(s)).count();
    if (presentCount < expectedSegmentCount) {
      damagedRegionCount += expectedSegmentCount - (int) presentCount;
      protectedEntryLost = true;
    }
    long logEnd = segments.getHead().toPosition(segments.getHead().sizeBytes);
    if (logEnd < watermark.commitEnd()) {
      damagedRegionCount++;
      protectedEntryLost |= logEnd < watermark.protectedEnd();
    }
    return true;
  }

  /** Returns whether revived segments were deleted, so that recovery must be repeated. */
  boolean isIndexStale() {
    return indexStale;
  }

  /** Returns whether a copy without its watermark may have brought back retired segments. */
  private boolean hasRevivedSegments() {
    return retiredSegments.stream()
        .anyMatch(segment -> segment.liveBytes > 0 || protectedEntryLost);
  }

  int getDamagedRegionCount() {
    return Math.max(damagedRegionCount, isRollbackPossible() ? 1 : 0);
  }

  boolean isRollbackPossible() {
    return protectedEntryLost || rollbackPending;
  }

  boolean isEntryLost() {
    return bytesSkipped || isRollbackPossible();
  }

  /** Rewrites a last commit whose sync may have failed just before a kill. */
  private boolean tryMakeHeadDurable() throws IOException {
    Storage storage = segments.storage;
    Segment head = segments.getHead();
    long logEnd = head.toPosition(head.sizeBytes);
    if (sealed || watermark.equals(Watermark.NONE) || logEnd <= watermark.commitEnd()) {
      return true;
    }
    if (!SegmentRewriter.tryRewrite(storage, head)) {
      new ReserveFile(storage).delete();
      if (!SegmentRewriter.tryRewrite(storage, head)) {
        return false;
      }
    }
    storage.writeWatermark(new Watermark(logEnd, watermark.protectedEnd()));
    return true;
  }

  private boolean discardUncommittedTail() throws IOException {
    for (int i = segments.getAll().size() - 1; i >= 0; i--) {
      Segment segment = segments.getAll().get(i);
      int committedBytes = findCommittedBytes(segment);
      if (committedBytes > 0) {
        // Also syncs a commit that a killed process wrote but did not sync.
        segments.discardTail(segment, committedBytes);
        return true;
      }
    }
    // One bad block can hold every marker of a new log. Its watermark proves the commit.
    return watermark.commitEnd() > 0 && hasValidEntry(segments.getHead());
  }

  private boolean hasValidEntry(Segment segment) throws IOException {
    return scanSegment(segment, segment.sizeBytes).moveToNext();
  }

  private int findCommittedBytes(Segment segment) throws IOException {
    int committedBytes = 0;
    EntryScanner scanner = scanSegment(segment, watermark.commitEnd() - segment.toPosition(0));
    while (scanner.moveToNext()) {
      int kind = scanner.getKind();
      if (kind == EntryFormat.COMMIT && scanner.getDamageEnd() <= scanner.getSyncedBytes()) {
        committedBytes = scanner.getEnd();
        sealed = scanner.getSyncedBytes() == scanner.getStart();
      } else if (kind == EntryFormat.COMMIT || kind == EntryFormat.END) {
        committedBytes = Math.max(committedBytes, scanner.getSyncedBytes());
      }
    }
    return committedBytes;
  }

  private void replaySegment(Segment segment) throws IOException {
    EntryScanner scanner = scanSegment(segment, segment.sizeBytes);
    int finalKind = segment == segments.getHead() ? EntryFormat.COMMIT : EntryFormat.END;
    boolean complete = false;
    int previousPutId = -1;
    while (scanner.moveToNext()) {
      int kind = scanner.getKind();
      complete = kind == finalKind && scanner.getEnd() == segment.sizeBytes;
      if (kind == EntryFormat.COMMIT || kind == EntryFormat.END) {
        replayMarker(segment, scanner);
        previousPutId = -1;
      } else if (kind == EntryFormat.RETIRE) {
        markRetired(scanner.getRetiredRange(), segment);
      } else if (kind != EntryFormat.PADDING) {
        if (scanner.isFlagged()) {
          segment.protectedEntryCount++;
          segments.parity.requireJournal(segment.toPosition(scanner.getStart()));
        }
        if (kind != EntryFormat.MIRROR || scanner.getId() != previousPutId) {
          replayRecordEntry(segment, scanner);
        }
        previousPutId = kind == EntryFormat.PUT ? scanner.getId() : -1;
      }
    }
    segment.checksum.update(buffer, 0, segment.sizeBytes);
    segments.parity.addBytes(segment, 0, buffer, segment.sizeBytes);
    int regionCount =
        Math.max(scanner.getDamagedRegionCount(), complete ? 0 : 1)
            + scanner.getCorrectedEntryCount()
            + (segment.repairs.isEmpty() ? 0 : 1);
    segment.damaged = regionCount > 0;
    damagedRegionCount += regionCount;
    bytesSkipped |= scanner.getDamagedRegionCount() > 0;
    protectedEntryLost |= !complete;
  }

  private void replayMarker(Segment segment, EntryScanner scanner) {
    protectedEntryLost |=
        scanner.getProtectedEntryCount() != (segment.protectedEntryCount & EntryFormat.COUNT_MASK);
    if (scanner.getKind() == EntryFormat.COMMIT) {
      expectedSegmentCount = scanner.getSegmentCount();
      rollbackPending = scanner.isFlagged();
    }
  }

  private void replayRecordEntry(Segment segment, EntryScanner scanner) {
    int id = scanner.getId();
    switch (scanner.getKind()) {
      case EntryFormat.STATE -> {
        segment.updateBytes += EntryFormat.STATE_BYTES;
        if (index.contains(id)) {
          index.setState(id, scanner.getUpdatedState());
        }
      }
      case EntryFormat.REMOVE -> {
        segment.updateBytes += EntryFormat.REMOVE_BYTES;
        index.remove(id);
      }
      default -> {
        int length = scanner.getBodyLength();
        int offset = scanner.getStart();
        if (RecordType.needsParity(scanner.getTypeCode(), true)) {
          segments.parity.requireCoverage(segment.toPosition(offset));
        }
        index.put(id, scanner.getTypeCode(), length, scanner.getPutState(), segment, offset);
      }
    }
  }

  private void markRetired(RetiredRange range, Segment current) {
    for (Segment segment : segments.getAll()) {
      if (range.contains(segment) && range.lastSequence() < current.sequence) {
        retiredSegments.add(segment);
      }
    }
  }

  private EntryScanner scanSegment(Segment segment, long durableBytes) throws IOException {
    buffer = segments.readSegment(segment, buffer);
    segments.parity.repairSegment(segment, buffer);
    return new EntryScanner(segment, buffer, durableBytes);
  }
}
