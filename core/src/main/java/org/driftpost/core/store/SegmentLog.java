package org.driftpost.core.store;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * The committed half of a store: its files and their index. The first I/O error rolls back the
 * commit in progress, and fails the log permanently.
 */
final class SegmentLog {
  final SpaceBudget budget;
  final RecordIndex index;

  private final Storage storage;
  private final SegmentTable segments;
  private final LogWriter writer;
  private final ReserveFile reserve;
  private final Compactor compactor;
  private int damagedRegionCount;
  private boolean rollbackPossible;
  private boolean committedSincePreparation;
  private @Nullable StorageException failure;

  private SegmentLog(Storage storage, SpaceBudget budget, SegmentTable segments, RecordIndex index)
      throws IOException {
    this.storage = storage;
    this.budget = budget;
    this.segments = segments;
    this.index = index;
    writer = new LogWriter(storage, budget, segments, index);
    reserve = new ReserveFile(storage);
    compactor = new Compactor(budget, segments, index, writer, reserve);
  }

  /** Returns an empty log, which exists once its first commit returns. */
  static SegmentLog create(Storage storage, long capacityBytes, int salt) throws IOException {
    SpaceBudget budget = new SpaceBudget(capacityBytes);
    if (recover(storage) != null) {
      throw new RefusedException("The storage already holds a store");
    }
    // An interrupted creation leaves files without a commit.
    for (Segment segment : Recovery.listSegments(storage)) {
      storage.delete(segment.name);
      storage.syncDirectory();
    }
    SegmentTable segments = new SegmentTable(storage);
    segments.add(Segment.create(capacityBytes, salt, 0));
    return new SegmentLog(storage, budget, segments, new RecordIndex(budget, segments));
  }

  /** Returns the log in {@code storage}, or null if it holds no commit. */
  static @Nullable SegmentLog recover(Storage storage) throws IOException {
    SegmentRewriter.finishRewrites(storage);
    List<Segment> found = Recovery.listSegments(storage);
    if (found.isEmpty()) {
      return null;
    }
    SpaceBudget budget = new SpaceBudget(found.get(0).capacityBytes);
    SegmentTable segments = new SegmentTable(storage);
    found.forEach(segments::add);
    RecordIndex index = new RecordIndex(budget, segments);
    Recovery recovery = new Recovery(segments, index, LogWriter.readWatermark(storage));
    if (!recovery.recoverLog()) {
      return null;
    }
    index.trimToSize();
    SegmentLog log = new SegmentLog(storage, budget, segments, index);
    log.damagedRegionCount = recovery.getDamagedRegionCount();
    log.setRollbackPossible(recovery.isRollbackPossible());
    return log;
  }

  RecordReader createReader() {
    return new RecordReader(storage, segments, index);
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
    try {
      long entryBytes = changes.getEntryBytes(budget, index);
      compactor.makeSpace(entryBytes, changes.getLargestRecordBytes(budget));
      writer.beginCommit(entryBytes);
      changes.writeTo(writer, index);
      writer.endCommit(0, false);
    } catch (IOException e) {
      throw recordFailure(e);
    }
    setRollbackPossible(false);
    committedSincePreparation = true;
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
  void collectGarbage() {
    try {
      compactor.collectGarbage();
    } catch (IOException e) {
      failure = recordFailure(e);
    }
  }

  void eraseDeadSecrets() {
    checkNotFailed();
    try {
      compactor.eraseDeadSecrets();
      if (storage instanceof ManagedStorage managed) {
        managed.rotateKey();
      }
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  boolean hasDiskSpace(boolean mayCompact) {
    checkNotFailed();
    try {
      return !storage.canRunOutOfSpace() || compactor.restoreReserve(mayCompact);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  long getDiskBytes() {
    return segments.getDiskBytes() + reserve.getSizeBytes();
  }

  int getDamagedRegionCount() {
    return damagedRegionCount;
  }

  boolean isRollbackPossible() {
    return rollbackPossible;
  }

  boolean isFailed() {
    return failure != null;
  }

  void checkNotFailed() {
    if (failure != null) {
      throw new StorageException(String.valueOf(failure.getMessage()), failure);
    }
  }

  private void setRollbackPossible(boolean possible) {
    rollbackPossible = possible;
    compactor.setRollbackPending(possible);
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
