package org.driftpost.core.store;

import java.util.BitSet;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.StagedChanges.Change;
import org.jspecify.annotations.Nullable;

/**
 * The live records as callers see them: the staged changes over the committed index. It refuses a
 * change that the next commit could not hold. A method that takes an ID needs a live one.
 */
final class RecordTable {
  /** What {@link #canStage} leaves for the clock, the histories and the identity, in bytes. */
  private static final int SMALL_RECORDS_BYTES = 2000;

  private final SegmentLog log;
  private final SpaceBudget budget;
  private final RecordIndex index;
  private final BitSet liveIds;
  private @Nullable StagedChanges staged;

  RecordTable(SegmentLog log) {
    this.log = log;
    budget = log.budget;
    index = log.index;
    liveIds = new BitSet(index.getIdLimit());
    for (int id = 0; id < index.getIdLimit(); id++) {
      if (index.contains(id)) {
        liveIds.set(id);
      }
    }
  }

  /** Returns the lowest live ID from {@code firstId} on, or -1. */
  int findLiveId(int firstId) {
    return liveIds.nextSetBit(firstId);
  }

  boolean hasRecord(int id, RecordType type) {
    return liveIds.get(id) && getTypeCode(id) == type.code;
  }

  /** Keeps {@code body}, and returns the new record's ID. */
  int insert(RecordType type, byte[] body, long state) {
    log.checkNotFailed();
    int id = liveIds.nextClearBit(0);
    if (id > EntryFormat.MAX_ID) {
      throw new RefusedException("The store is full: it holds " + id + " records");
    }
    checkSpace(type.code, body.length, 0, 0);
    if ((type == RecordType.ENVELOPE || type == RecordType.OUTBOX) && !log.hasDiskSpace(true)) {
      throw new RefusedException("The disk is full");
    }
    Change change = stageChange(id, type.code);
    change.state = state;
    stageBody(change, body);
    liveIds.set(id);
    return id;
  }

  /** Keeps {@code body}. */
  void replace(int id, byte[] body) {
    int typeCode = getTypeCode(id);
    int oldBytes = budget.getChargedBytes(typeCode, getLength(id));
    checkSpace(typeCode, body.length, oldBytes, findStagedBody(id) == null ? 0 : oldBytes);
    stageBody(stageBodyRemoval(id), body);
  }

  void remove(int id) {
    stageBodyRemoval(id).typeCode = 0;
    liveIds.clear(id);
  }

  long getState(int id) {
    Change change = findChange(id);
    return change == null ? index.getState(id) : change.state;
  }

  void setState(int id, long state) {
    if (getState(id) != state) {
      stageChange(id, getTypeCode(id)).state = state;
    }
  }

  int getLength(int id) {
    byte[] body = findStagedBody(id);
    return body == null ? index.getLength(id) : body.length;
  }

  byte @Nullable [] findStagedBody(int id) {
    Change change = findChange(id);
    return change == null ? null : change.body;
  }

  boolean canStage(int recordBytes) {
    long stagedBytes = staged == null ? 0 : staged.bodyBytes;
    return fitsInCommit(stagedBytes + recordBytes + SMALL_RECORDS_BYTES);
  }

  long getLiveBytes() {
    return index.getChargedBytes() + (staged == null ? 0 : staged.liveBytesDelta);
  }

  /** Returns null if nothing is staged. */
  @Nullable StagedChanges findStagedChanges() {
    return staged;
  }

  /** Returns the staged changes, which start empty. */
  StagedChanges getStagedChanges() {
    if (staged == null) {
      staged = new StagedChanges();
    }
    return staged;
  }

  /** Forgets the staged changes, once they are committed. */
  void clearStagedChanges() {
    staged = null;
  }

  private int getTypeCode(int id) {
    Change change = findChange(id);
    return change == null ? index.getTypeCode(id) : change.typeCode;
  }

  private @Nullable Change findChange(int id) {
    log.checkNotFailed();
    if (id < 0 || !liveIds.get(id)) {
      throw new IllegalArgumentException("No live record has ID " + id);
    }
    return staged == null ? null : staged.find(id);
  }

  private Change stageChange(int id, int typeCode) {
    StagedChanges changes = getStagedChanges();
    changes.hasProtectedChange |= RecordType.isProtected(typeCode);
    Change change = changes.find(id);
    if (change == null) {
      change = changes.add(id);
      change.state = index.contains(id) ? index.getState(id) : 0;
    }
    change.typeCode = typeCode;
    return change;
  }

  private void stageBody(Change change, byte[] body) {
    int chargedBytes = budget.getChargedBytes(change.typeCode, body.length);
    getStagedChanges().bodyBytes += chargedBytes;
    getStagedChanges().liveBytesDelta += chargedBytes;
    change.body = body;
  }

  private Change stageBodyRemoval(int id) {
    int chargedBytes = budget.getChargedBytes(getTypeCode(id), getLength(id));
    Change change = stageChange(id, getTypeCode(id));
    getStagedChanges().bodyBytes -= change.body == null ? 0 : chargedBytes;
    getStagedChanges().liveBytesDelta -= chargedBytes;
    change.body = null;
    return change;
  }

  private void checkSpace(int typeCode, int length, int freedLiveBytes, int freedStagedBytes) {
    if (length > EntryFormat.MAX_BODY_BYTES) {
      throw new RefusedException(
          "A record of " + length + " bytes exceeds the limit of " + EntryFormat.MAX_BODY_BYTES);
    }
    int chargedBytes = budget.getChargedBytes(typeCode, length);
    long liveBytes = getLiveBytes() + chargedBytes - freedLiveBytes;
    long stagedBytes = (staged == null ? 0 : staged.bodyBytes) + chargedBytes - freedStagedBytes;
    if ((chargedBytes > freedLiveBytes && liveBytes > budget.liveLimitBytes)
        || !fitsInCommit(stagedBytes)) {
      throw new RefusedException(
          "The store is full: a record of "
              + length
              + " bytes does not fit in its capacity of "
              + budget.capacityBytes
              + " bytes");
    }
  }

  private boolean fitsInCommit(long stagedBodyBytes) {
    return index.getChargedBytes() + stagedBodyBytes
        <= budget.liveLimitBytes + budget.commitReserveBytes;
  }
}
