package org.driftpost.core.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.driftpost.core.platform.AlarmSpace;

/** Deletes segments after copying what is still needed. It sees committed records only. */
final class Compactor {
  /** Bounds the latency that compaction adds to a commit while the log is under its cap. */
  private static final int MAX_SEGMENTS_PER_COMMIT = 3;

  /** The free space that an idle store prepares: enough for a send with its channel record. */
  private static final int PREPARED_COMMIT_BYTES = 4000;

  /** Without its reserve, a log probes the disk this often for each segment that it writes. */
  static final int PROBES_PER_SEGMENT = 8;

  /** More than the markers and retire entries that a compacted segment still has, in bytes. */
  private static final int SEGMENT_OVERHEAD_BYTES = 160;

  private final SpaceBudget budget;
  private final SegmentTable segments;
  private final RecordIndex index;
  private final LogWriter writer;
  private final ReserveFile reserve;

  /**
   * Set from the loss of an entry until the next commit of changes. A compaction in that interval
   * deletes the evidence, so it records a possible rollback, whichever entry was lost.
   */
  boolean entryLost;

  /** The bytes that may be committed before the next probe of the disk. */
  private long unprobedLimitBytes;

  private boolean isDiskFull;

  Compactor(SegmentTable segments, LogWriter writer, ReserveFile reserve) {
    this.segments = segments;
    this.writer = writer;
    this.reserve = reserve;
    budget = segments.budget;
    index = segments.index;
  }

  /** Compacts until a commit of {@code commitBytes} leaves space for the next compaction. */
  void makeSpace(long commitBytes, int largestRecordBytes) throws IOException {
    int remainingAttempts = 4 * segments.getAll().size() + 4;
    while (!hasSpace(commitBytes, largestRecordBytes)) {
      if (remainingAttempts-- == 0) {
        throw new IOException("Compaction found no free space for " + commitBytes + " bytes");
      }
      if (reserve.getSizeBytes() > 0) {
        reserve.delete();
      } else if (segments.parity.getExcessBytes() > 0) {
        segments.parity.freeJournals();
      } else {
        compactSegment(selectSegment());
      }
    }
  }

  /** Compacts one segment if a small commit would otherwise have to. */
  void prepareSpace() throws IOException {
    if (reserve.getSizeBytes() == 0 && !hasSpace(PREPARED_COMMIT_BYTES, 0)) {
      compactSegment(selectSegment());
    }
  }

  /**
   * Brings the reserve file to its full size, unless the log needs that space under the cap.
   * Returns false if the disk is too full for it, after a compaction if {@code mayCompact} is set.
   */
  boolean restoreReserve(boolean mayCompact) throws IOException {
    if (!isReserveMissing() || growReserve()) {
      return true;
    }
    if (!mayCompact) {
      return false;
    }
    compactOnFullDisk(getAdmittedBytes());
    return growReserve();
  }

  /**
   * Returns the size of the log that a full disk must hold before it takes new records. The slack
   * is for their changes of state, each of which would otherwise soon cost a pass over the log.
   */
  private long getAdmittedBytes() {
    return index.getChargedBytes() * 11 / 10 + budget.minSegmentBytes / 2;
  }

  private boolean growReserve() throws IOException {
    long slackBytes = isDiskFull ? getAdmittedBytes() - segments.getDiskBytes() : 0;
    long probedBytes = getReserveBytes() * 3L / 2 + slackBytes;
    if (slackBytes > 0 && hasSpace(probedBytes, 0) && !reserve.hasFreeBytes(probedBytes)) {
      return false;
    }
    isDiskFull = !reserve.growTo(getReserveBytes());
    return !isDiskFull;
  }

  /** Returns whether the parity's journals can grow, and leave the space for a compaction. */
  boolean hasSpaceForJournals() {
    return !isDiskFull()
        && (segments.parity.getExcessBytes() == 0 || hasSpace(budget.commitReserveBytes, 0));
  }

  /** Returns the result of the latest probe. */
  boolean isDiskFull() {
    return isDiskFull && reserve.getSizeBytes() == 0;
  }

  private int getReserveBytes() {
    return 2 * budget.getSegmentBytes(index.getChargedBytes());
  }

  private boolean isReserveMissing() {
    int targetBytes = getReserveBytes();
    return reserve.getSizeBytes() < targetBytes
        && hasSpace(targetBytes + budget.commitReserveBytes, 0);
  }

  private void compactOnFullDisk(long targetBytes) throws IOException {
    if (segments.storage.getAlarmSpace().getPreallocatedBytes(segments.getHead().name) > 0) {
      // It would use up those blocks, or give them to whatever has filled the disk.
      return;
    }
    for (int i = segments.getAll().size(); i > 0 && segments.getDiskBytes() > targetBytes; i--) {
      Segment segment = selectSegment();
      // Others may have taken the reserve's space, and a failed write would fail the store.
      if (!reserve.hasFreeBytes(getCompactionBytes(segment))) {
        break;
      }
      compactSegment(segment);
    }
  }

  /**
   * Follows a commit of {@code commitBytes}. Compacts damaged segments, and keeps the log near 1.5
   * times its live size, or on a full disk near that size itself.
   */
  void collectGarbage(long commitBytes) throws IOException {
    for (int i = 0; i < segments.getAll().size(); i++) {
      if (segments.getAll().get(i).damaged) {
        compactSegment(segments.getAll().get(i--));
      }
    }
    if (segments.storage.canRunOutOfSpace() && reserve.getSizeBytes() == 0 && isReserveMissing()) {
      keepCompactionPossible(commitBytes);
      if (isDiskFull) {
        return;
      }
    } else {
      unprobedLimitBytes = 0;
    }
    long targetBytes = budget.getCompactedDiskBytes(index.getChargedBytes());
    for (int i = 0; i < MAX_SEGMENTS_PER_COMMIT && segments.getDiskBytes() > targetBytes; i++) {
      compactSegment(selectSegment());
    }
  }

  /**
   * Changes of state and removals are never refused, and each appends an entry. They use the space
   * of the deleted reserve, so it is regained while a segment's copy still fits.
   */
  private void keepCompactionPossible(long commitBytes) throws IOException {
    unprobedLimitBytes -= commitBytes;
    if (unprobedLimitBytes > 0) {
      return;
    }
    int partBytes = budget.getSegmentBytes(index.getChargedBytes()) / PROBES_PER_SEGMENT;
    unprobedLimitBytes = partBytes;
    isDiskFull = !reserve.hasFreeBytes(getReserveBytes() * 3L / 2);
    long compactedBytes = 0;
    for (Segment segment : segments.getAll()) {
      compactedBytes += segment.liveBytes + SEGMENT_OVERHEAD_BYTES;
    }
    if (isDiskFull && segments.getDiskBytes() > compactedBytes + partBytes) {
      compactOnFullDisk(compactedBytes);
    }
  }

  /** Returns whether the log owns blocks for alarms, and the disk has no others for an erasure. */
  boolean doesErasureNeedAlarmSpace() throws IOException {
    AlarmSpace space = segments.storage.getAlarmSpace();
    if (!space.isAvailable(AlarmSpace.Access.INCOMING)
        && space.getPreallocatedBytes(segments.getHead().name) == 0) {
      return false;
    }
    int copyBytes = 0;
    for (Segment segment : listSegmentsToErase(Long.MAX_VALUE)) {
      copyBytes = Math.max(copyBytes, getCompactionBytes(segment));
    }
    return !reserve.hasFreeBytes(copyBytes);
  }

  private List<Segment> listSegmentsToErase(long lastSequence) {
    List<Segment> selected = new ArrayList<>(segments.getAll());
    selected.removeIf(
        segment ->
            segment.sequence > lastSequence || (!segment.hasDeadSecrets && !segment.damaged));
    return selected;
  }

  /**
   * Compacts the segments up to {@code lastSequence} that have a dead secret, until it has read
   * {@code maxBytes}. Returns whether none remains.
   */
  boolean eraseDeadSecrets(long lastSequence, long maxBytes) throws IOException {
    List<Segment> selected = listSegmentsToErase(lastSequence);
    // The head goes first, or the copies from the other segments would be copied again.
    if (selected.remove(segments.getHead())) {
      selected.add(0, segments.getHead());
    }
    long readBytes = 0;
    for (Segment segment : selected) {
      if (readBytes >= maxBytes) {
        return false;
      }
      readBytes += segment.sizeBytes;
      compactSegment(segment);
    }
    if (lastSequence == Long.MAX_VALUE || listSegmentsToErase(Long.MAX_VALUE).isEmpty()) {
      index.resetProtectedIds();
    }
    return true;
  }

  private boolean hasSpace(long commitBytes, int largestRecordBytes) {
    int copyBytes = Math.max(budget.maxSegmentBytes, largestRecordBytes);
    List<Segment> all = segments.getAll();
    for (int i = 0; i < all.size(); i++) {
      copyBytes = Math.max(copyBytes, all.get(i).liveBytes);
    }
    return segments.getDiskBytes()
            + reserve.getSizeBytes()
            + segments.parity.getExcessBytes()
            + commitBytes
            + copyBytes
            + budget.overheadReserveBytes
        <= budget.capacityBytes;
  }

  /**
   * Returns the segment that certainly frees the largest share of its size. If that share is small,
   * most garbage is in update entries, which only the oldest segment can drop.
   */
  private Segment selectSegment() {
    Segment oldest = segments.getAll().get(0);
    Segment best = oldest;
    double bestShare = 0;
    long garbageBytes = 0;
    for (Segment segment : segments.getAll()) {
      int deadBytes = segment.sizeBytes - segment.liveBytes;
      garbageBytes += deadBytes;
      int freedBytes = segment == oldest ? deadBytes : deadBytes - segment.updateBytes;
      double share = (double) freedBytes / Math.max(segment.sizeBytes, budget.minSegmentBytes);
      if (share > bestShare && segment != segments.getHead()) {
        best = segment;
        bestShare = share;
      }
    }
    return bestShare * segments.getDiskBytes() >= garbageBytes / 2.0 ? best : oldest;
  }

  /** Returns about how much the compaction of {@code segment} writes. */
  private int getCompactionBytes(Segment segment) {
    int updateBytes = segment == segments.getAll().get(0) ? 0 : segment.updateBytes;
    return segment.liveBytes + updateBytes + EntryFormat.RETIRE_BYTES + LogWriter.TRAILER_BYTES;
  }

  private void compactSegment(Segment segment) throws IOException {
    boolean isOldest = segment == segments.getAll().get(0);
    writer.beginCommit(getCompactionBytes(segment), LogWriter.Purpose.COMPACTION);
    if (segment == segments.getHead()) {
      writer.startSegment();
    }
    byte[] bytes = segments.readSegment(segment, new byte[segment.sizeBytes]);
    copyEntries(segment, bytes, isOldest);
    writer.writeRetire(findGap(segment.sequence, segment));
    writer.endCommit(segment, entryLost);
    segments.parity.deleteSegment(segment, bytes);
  }

  /** Returns the unused sequences around {@code sequence} once {@code compacted} is deleted. */
  private RetiredRange findGap(long sequence, Segment compacted) {
    long firstSequence = 0;
    for (Segment segment : segments.getAll()) {
      if (segment.sequence > sequence) {
        if (segment != compacted) {
          return new RetiredRange(firstSequence, segment.sequence - 1);
        }
      } else if (segment != compacted) {
        firstSequence = segment.sequence + 1;
      }
    }
    throw new IllegalStateException("No segment follows sequence " + sequence);
  }

  private void copyEntries(Segment segment, byte[] bytes, boolean isOldest) throws IOException {
    EntryScanner scanner = new EntryScanner(segment, bytes, segment.sizeBytes);
    BitSet updatedIds = new BitSet();
    List<RetiredRange> retiredRanges = new ArrayList<>();
    while (scanner.moveToNext()) {
      int kind = scanner.getKind();
      int id = scanner.getId();
      if (kind == EntryFormat.STATE || kind == EntryFormat.REMOVE) {
        if (!isOldest) {
          updatedIds.set(id);
        }
      } else if (kind == EntryFormat.RETIRE
          && scanner.getRetiredRange().lastSequence() < segment.sequence) {
        retiredRanges.add(scanner.getRetiredRange());
      } else if ((kind == EntryFormat.PUT || kind == EntryFormat.MIRROR)
          && index.isStoredAt(id, segment, scanner.getStart())) {
        int bodyOffset = scanner.getStart() + EntryFormat.BODY_OFFSET;
        writer.writePut(
            id, index.getTypeCode(id), index.getState(id), bytes, bodyOffset, index.getLength(id));
      }
    }
    if (segment.liveBytes != 0 || (scanner.getDamagedRegionCount() > 0 && !segment.damaged)) {
      throw new IOException("Store file " + segment.name + " was damaged after it was opened");
    }
    // A file copy can bring back retired segments, so each gap keeps the entry that spans it.
    for (RetiredRange range : retiredRanges) {
      RetiredRange gap = findGap(range.lastSequence(), segment);
      if (!gap.contains(segment) && (range.includesOlder() || range.equals(gap))) {
        writer.writeRetire(range);
      }
    }
    // An update still matters if it may override a body in an older segment.
    for (int id = updatedIds.nextSetBit(0); id >= 0; id = updatedIds.nextSetBit(id + 1)) {
      if (!index.contains(id)) {
        writer.writeRemove(id);
      } else if (index.getSegment(id).sequence < segment.sequence) {
        writer.writeState(id, index.getState(id));
      }
    }
  }
}
