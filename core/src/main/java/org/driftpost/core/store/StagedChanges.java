package org.driftpost.core.store;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes since the last commit, at most one per record ID, in the order of first change. */
final class StagedChanges {
  /** The new value of a record. */
  static final class Change {
    final int id;

    /** 0 if the record is removed. */
    int typeCode;

    long state;

    /** Null if the committed body stays, or the record is removed. */
    byte @Nullable [] body;

    private Change(int id) {
      this.id = id;
    }
  }

  private final IntObjectHashMap<Change> changesById = new IntObjectHashMap<>(16);
  private final List<Change> changes = new ArrayList<>();

  /** What the staged bodies count against the live limit, in bytes. */
  long bodyBytes;

  /** The change in live bytes. */
  long liveBytesDelta;

  boolean hasProtectedChange;

  @Nullable Change find(int id) {
    return changesById.get(id);
  }

  Change add(int id) {
    Change change = new Change(id);
    changesById.put(id, change);
    changes.add(change);
    return change;
  }

  /** Returns an upper bound on the bytes that {@link #writeTo} appends, markers aside. */
  long getEntryBytes(SpaceBudget budget, RecordIndex index) {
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

  int getLargestRecordBytes(SpaceBudget budget) {
    int largestBytes = 0;
    for (Change change : changes) {
      if (change.body != null) {
        largestBytes =
            Math.max(largestBytes, budget.getStoredBytes(change.typeCode, change.body.length));
      }
    }
    return largestBytes;
  }

  void writeTo(LogWriter writer, RecordIndex index) throws IOException {
    for (Change change : changes) {
      if (change.body != null) {
        writer.writePut(
            change.id, change.typeCode, change.state, change.body, 0, change.body.length);
      } else if (change.typeCode != 0) {
        writer.writeState(change.id, change.state);
      } else if (index.contains(change.id)) {
        writer.writeRemove(change.id);
      }
    }
  }
}
