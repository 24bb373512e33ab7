package org.driftpost.core.store;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.AlarmSpace;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.LogWriter.Purpose;
import org.jspecify.annotations.Nullable;

/**
 * The committed half of a store: its files and their index. The first I/O error rolls back the
 * commit in progress, and fails the log permanently.
 */
final class SegmentLog {
  /** More than the commit of an alarm to a team takes. */
  private static final int MIN_ALARM_BYTES = 64_000;

  final SegmentTable segments;
  final int damagedRegionCount;

  /** If set, the next commit fails the log. */
  @Nullable StorageException commitRejection;

  private final LogWriter writer;
  private final ReserveFile reserve;
  private final Compactor compactor;
  private boolean rollbackPossible;
  private boolean committedSincePreparation;
  private @Nullable StorageException failure;

  private SegmentLog(SegmentTable segments, int damagedRegionCount) throws IOException {
    this.segments = segments;
    this.damagedRegionCount = damagedRegionCount;
    reserve = new ReserveFile(segments.storage);
    writer = new LogWriter(segments, reserve);
    compactor = new Compactor(segments, writer, reserve);
  }

  /** Returns an empty log, which exists once its first commit returns. */
  static SegmentLog create(Storage storage, long capacityBytes, int salt) throws IOException {
    SegmentTable segments = new SegmentTable(storage, capacityBytes);
    if (recover(storage) != null) {
      throw new RefusedException("The storage already holds a store");
    }
    // An interrupted creation leaves files without a commit.
    for (Segment segment : Recovery.listSegments(storage)) {
      storage.delete(segment.name);
      storage.syncDirectory();
    }
    segments.add(Segment.create(capacityBytes, salt, 0));
    segments.parity.loadCheckpoints();
    return new SegmentLog(segments, 0);
  }

  /** Returns the log in {@code storage}, or null if it holds no commit. */
  static @Nullable SegmentLog recover(Storage storage) throws IOException {
    return Recovery.run(storage, () -> Optional.ofNullable(replayLog(storage))).orElse(null);
  }

  private static @Nullable SegmentLog replayLog(Storage storage) throws IOException {
    SegmentRewriter.finishRewrites(storage);
    SegmentTable segments = SegmentTable.read(storage);
    if (segments.getAll().isEmpty()) {
      return null;
    }
    Recovery recovery = new Recovery(segments);
    if (!recovery.recoverLog()) {
      return null;
    }
    if (recovery.isIndexStale()) {
      SegmentLog remaining = Objects.requireNonNull(replayLog(storage));
      remaining.rollbackPossible = true;
      remaining.compactor.entryLost = true;
      return remaining;
    }
    if (segments.getHead().capacityBytes != segments.budget.capacityBytes) {
      // The discarded tail held the start of a higher capacity.
      return replayLog(storage);
    }
    segments.index.trimToSize();
    SegmentLog log = new SegmentLog(segments, recovery.getDamagedRegionCount());
    log.rollbackPossible = recovery.isRollbackPossible();
    log.compactor.entryLost = recovery.isEntryLost();
    return log;
  }

  /** Reads a record, and returns the offset of its body in the buffer of {@code reader}. */
  int readRecord(RecordReader reader, int id, boolean inBulk) {
    try {
      return inBulk ? reader.readRecordInBulk(id) : reader.readRecord(id);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Writes and syncs {@code changes} atomically. */
  void commit(StagedChanges changes) {
    if (commitRejection != null) {
      failure = commitRejection;
      checkNotFailed();
    }
    try {
      long entryBytes = changes.getEntryBytes();
      compactor.makeSpace(entryBytes, changes.getLargestRecordBytes());
      Purpose alarmPurpose = compactor.isDiskFull() ? Purpose.ALARM_ON_FULL_DISK : Purpose.ALARM;
      writer.beginCommit(
          entryBytes,
          changes.alarmAccess == Access.NONE ? Purpose.CHANGES : alarmPurpose,
          changes.alarmAccess);
      changes.writeTo(writer);
      writer.endCommit(null, false);
    } catch (IOException e) {
      throw recordFailure(e);
    }
    rollbackPossible = false;
    compactor.entryLost = false;
    committedSincePreparation = true;
  }

  /** Commits a head segment with that capacity. The log must then be reopened. */
  void raiseCapacity(long capacityBytes) {
    try {
      compactor.makeSpace(LogWriter.TRAILER_BYTES, 0);
      writer.beginCommit(0, Purpose.CHANGES);
      writer.startSegment(capacityBytes);
      writer.endCommit(null, rollbackPossible);
    } catch (IOException e) {
      throw recordFailure(e);
    }
    failure = new StorageException("The store has a new capacity, and must be reopened", null);
  }

  /** Does nothing twice between two commits, so an idle store writes nothing. */
  void prepareSpace() {
    if (committedSincePreparation && failure == null) {
      committedSincePreparation = false;
      try {
        compactor.prepareSpace();
      } catch (IOException e) {
        throw recordFailure(e);
      }
    }
  }

  /** Follows a commit. That commit is durable, so the next call reports a failure of this one. */
  void collectGarbage(long commitBytes) {
    try {
      compactor.collectGarbage(commitBytes);
      segments.parity.protectCommit(compactor.hasSpaceForJournals());
    } catch (IOException e) {
      failure = recordFailure(e);
    }
  }

  /** Frees the space of the reserve file, and returns whether there was one. */
  boolean deleteReserve() {
    checkNotFailed();
    boolean exists = reserve.getSizeBytes() > 0;
    try {
      reserve.delete();
    } catch (IOException e) {
      throw recordFailure(e);
    }
    return exists;
  }

  /**
   * Returns whether the disk has {@code freeBytes}, or all that the cap leaves. If not, the reserve
   * file is deleted.
   */
  boolean hasFreeBytes(long freeBytes) {
    checkNotFailed();
    try {
      return !segments.storage.canRunOutOfSpace()
          || reserve.hasFreeBytes(
              Math.max(0, Math.min(freeBytes, segments.budget.capacityBytes - getDiskBytes())));
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  long getHeadSequence() {
    return segments.getHead().sequence;
  }

  /** Erases a part of at most about {@code maxBytes}, from segments up to {@code lastSequence}. */
  Erasure.Result eraseDeadSecrets(long lastSequence, long maxBytes) {
    checkNotFailed();
    try {
      if (compactor.doesErasureNeedAlarmSpace()) {
        return Erasure.Result.NO_DISK_SPACE;
      }
      return compactor.eraseDeadSecrets(lastSequence, maxBytes)
          ? Erasure.Result.FINISHED
          : Erasure.Result.UNFINISHED;
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Returns whether the rotation has finished. */
  boolean rotateKey(boolean isFirstPart, long maxBytes) {
    try {
      if (isFirstPart) {
        segments.storage.startKeyRotation();
      }
      return segments.storage.continueKeyRotation(maxBytes);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  boolean hasDiskSpace(boolean mayCompact) {
    checkNotFailed();
    try {
      return !segments.storage.canRunOutOfSpace() || compactor.restoreReserve(mayCompact);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Returns whether a full disk takes an alarm, and a compaction after it. */
  boolean hasAlarmSpace(Access access) {
    AlarmSpace space = segments.storage.getAlarmSpace();
    int segmentBytes = segments.budget.getSegmentBytes(segments.index.getChargedBytes());
    try {
      return space.isAvailable(access)
          || space.getPreallocatedBytes(segments.getHead().name) > MIN_ALARM_BYTES
          || hasFreeBytes(segmentBytes * 3L / 2);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  long getDiskBytes() {
    return segments.getDiskBytes() + reserve.getSizeBytes() + segments.parity.getDiskBytes();
  }

  boolean isRollbackPossible() {
    return rollbackPossible;
  }

  boolean isEntryLost() {
    return compactor.entryLost;
  }

  /** Makes every later read or change fail, as after a disk error. */
  void abort(Throwable cause) {
    if (failure == null) {
      failure = new StorageException("An internal error has discarded the latest changes", cause);
    }
  }

  boolean isFailed() {
    return failure != null;
  }

  void checkNotFailed() {
    if (failure != null) {
      throw new StorageException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private StorageException recordFailure(IOException cause) {
    failure = new StorageException("Storage failed: " + cause.getMessage(), cause);
    try {
      writer.rollBack();
      reserve.delete();
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    return failure;
  }
}
