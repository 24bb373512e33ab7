package org.driftpost.core.store;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.jspecify.annotations.Nullable;

/** The changes since the last commit, at most one per record ID, in the order of first change. */
final class StagedChanges {
  /** The new value of a record. */
  static final class Change {
    final int id;
    int typeCode;
    long state;

    /** Null if the committed body stays, or the record is removed. */
    byte @Nullable [] body;

    /** What the record counts against the live limit; 0 if it is removed. */
    private int chargedBytes;

    private Change(int id) {
      this.id = id;
    }
  }

  private final SpaceBudget budget;
  private final RecordIndex index;
  private final IntObjectHashMap<Change> changesById = new IntObjectHashMap<>(16);
  private final List<Change> changes = new ArrayList<>();

  /** What the staged bodies count against the live limit, in bytes. */
  private long bodyBytes;

  private long liveBytesDelta;
  long protectedChangeCount;

  /** The part of the alarm space that the commit may use at once. */
  Access alarmAccess = Access.NONE;

  private long changeCount;

  StagedChanges(SegmentTable segments) {
    budget = segments.budget;
    index = segments.index;
  }

  long getChangeCount() {
    return changeCount;
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  @Nullable Change find(int id) {
    return changesById.get(id);
  }

  /** Returns the change of record {@code id}, which starts with its committed value. */
  Change stageChange(int id, int typeCode) {
    changeCount++;
    protectedChangeCount += RecordType.isProtected(typeCode) ? 1 : 0;
    Change change = find(id);
    if (change == null) {
      change = new Change(id);
      changesById.put(id, change);
      changes.add(change);
      if (index.contains(id)) {
        change.state = index.getState(id);
        change.chargedBytes = budget.getChargedBytes(index.getTypeCode(id), index.getLength(id));
      }
    }
    change.typeCode = typeCode;
    return change;
  }

  /** Keeps {@code body}. Null removes the record. */
  void setBody(Change change, byte @Nullable [] body) {
    int chargedBytes = body == null ? 0 : budget.getChargedBytes(change.typeCode, body.length);
    bodyBytes += chargedBytes - (change.body == null ? 0 : change.chargedBytes);
    liveBytesDelta += chargedBytes - change.chargedBytes;
    change.chargedBytes = chargedBytes;
    change.body = body;
  }

  long getLiveBytes() {
    return index.getChargedBytes() + liveBytesDelta;
  }

  /**
   * Returns whether the committed records, the staged bodies and {@code extraBytes} fit on disk.
   */
  boolean fitsInCommit(long extraBytes) {
    return index.getChargedBytes() + bodyBytes + extraBytes
        <= budget.liveLimitBytes + budget.commitReserveBytes;
  }

  /** Returns an upper bound on {@link #getEntryBytes} in constant time. */
  long getMaxEntryBytes() {
    return bodyBytes + (long) changes.size() * EntryFormat.STATE_BYTES;
  }

  /** Returns an upper bound on the bytes that {@link #writeTo} appends, markers aside. */
  long getEntryBytes() {
    long entryBytes = 0;
    for (Change change : changes) {
      if (change.body != null) {
        entryBytes += budget.getStoredBytes(change.typeCode, change.body.length);
      } else if (index.contains(change.id)) {
        entryBytes += EntryFormat.STATE_BYTES;
      }
    }
    return entryBytes;
  }

  int getLargestRecordBytes() {
    int largestBytes = 0;
    for (Change change : changes) {
      if (change.body != null) {
        largestBytes =
            Math.max(largestBytes, budget.getStoredBytes(change.typeCode, change.body.length));
      }
    }
    return largestBytes;
  }

  void writeTo(LogWriter writer) throws IOException {
    for (Change change : changes) {
      if (change.body != null) {
        writer.writePut(
            change.id, change.typeCode, change.state, change.body, 0, change.body.length);
      } else if (change.chargedBytes > 0) {
        writer.writeState(change.id, change.state);
      } else if (index.contains(change.id)) {
        writer.writeRemove(change.id);
      }
    }
  }
}
