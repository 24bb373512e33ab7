package org.driftpost.core.store;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * Typed records in a crash-safe segment log under a hard cap. A record has a body, which stays on
 * disk, and a 64-bit state that is cheap to change. Record IDs are small, dense and reused.
 *
 * <p>Changes are visible at once and become durable together, at the next {@link #commit}. After a
 * {@link StorageException} every read or change fails, and the store must be reopened. Not
 * thread-safe.
 */
public final class RecordStore {
  /** Receives one live record. The buffer is valid only during the call, and is read-only. */
  public interface Visitor {
    void visitRecord(int id, byte[] buffer, int offset, int length);
  }

  /** The file that holds disk space and no data, so a backup can omit it. */
  public static final String RESERVE_FILE_NAME = "reserve";

  /** The largest read buffer that an idle store keeps, in bytes. */
  private static final int RETAINED_BUFFER_BYTES = 512;

  private final NodeListener listener;
  private final SegmentLog log;
  private final RecordIndex index;
  private final RecordTable table;
  private final RecordReader reader;
  private @Nullable Runnable protectedCommitHook;

  private RecordStore(SegmentLog log, NodeListener listener) {
    this.listener = listener;
    this.log = log;
    index = log.index;
    table = new RecordTable(log);
    reader = log.createReader();
  }

  /** Creates a store with a salt of 0, for records that no peer supplies. */
  public static RecordStore create(Storage storage, long capacityBytes, NodeListener listener) {
    return create(storage, capacityBytes, 0, listener);
  }

  /**
   * Creates a store in storage that holds none. It exists once its first commit returns. A random
   * {@code salt} keeps peers from composing a body that recovery could take for a log entry.
   */
  public static RecordStore create(
      Storage storage, long capacityBytes, int salt, NodeListener listener) {
    try {
      RecordStore store =
          new RecordStore(SegmentLog.create(storage, capacityBytes, salt), listener);
      // The first commit must write, even if it has no change.
      store.table.getStagedChanges();
      return store;
    } catch (IOException e) {
      throw new StorageException("Cannot create the store: " + e.getMessage(), e);
    }
  }

  /** Returns the capacity of the store without opening it, or Long.MAX_VALUE if there is none. */
  public static long readCapacityBytes(Storage storage) throws IOException {
    List<Segment> segments = Recovery.listSegments(storage);
    return segments.isEmpty() ? Long.MAX_VALUE : segments.get(0).capacityBytes;
  }

  /** Opens a store, or throws {@link StorageException} if {@code storage} holds none. */
  public static RecordStore open(Storage storage, NodeListener listener) {
    try {
      SegmentLog log = SegmentLog.recover(storage);
      if (log == null) {
        throw new StorageException("The storage holds no store", null);
      }
      listener.onStoreOpened();
      return new RecordStore(log, listener);
    } catch (IOException e) {
      throw new StorageException("Cannot open the store: " + e.getMessage(), e);
    }
  }

  /**
   * Returns the bytes that a live record counts against {@link #getLiveLimitBytes}. A record that
   * is stored twice, or is larger than a segment, counts more.
   */
  public static int getRecordBytes(int bodyLength) {
    return EntryFormat.PUT_OVERHEAD_BYTES + bodyLength + EntryFormat.STATE_BYTES;
  }

  /**
   * Visits the live records of {@code type}: envelopes segment by segment, other types in ID order.
   * The visitor may change the store. Its failure to decode a body is a {@link StorageException}.
   */
  public void forEach(RecordType type, Visitor visitor) {
    log.checkNotFailed();
    boolean inBulk = type == RecordType.ENVELOPE;
    LongArrayList keys = new LongArrayList();
    for (int id = table.findLiveId(0); id >= 0; id = table.findLiveId(id + 1)) {
      if (table.hasRecord(id, type)) {
        long slot = inBulk && index.contains(id) ? index.getSegment(id).slot : 0;
        keys.add(slot << Integer.SIZE | id);
      }
    }
    Arrays.sort(keys.buffer, 0, keys.size());
    RecordReader visitReader = log.createReader();
    for (int i = 0; i < keys.size(); i++) {
      int id = (int) keys.get(i);
      if (!table.hasRecord(id, type)) {
        continue;
      }
      byte[] body = table.findStagedBody(id);
      try {
        if (body != null) {
          visitor.visitRecord(id, body, 0, body.length);
        } else {
          int offset = log.readRecord(visitReader, id, inBulk);
          visitor.visitRecord(id, visitReader.getBuffer(), offset, index.getLength(id));
        }
      } catch (BufferUnderflowException | IndexOutOfBoundsException | MalformedDataException e) {
        throw new StorageException(
            "The store's "
                + type
                + " record "
                + id
                + " of "
                + getLength(id)
                + " bytes cannot be decoded; another release of Driftpost may have written it",
            e instanceof MalformedDataException ? e : null);
      }
    }
  }

  /**
   * Returns the new record's ID. Throws {@link RefusedException} above the live limit, or if the
   * staged bodies and the committed records would not fit on disk together. An envelope or an
   * outbox record is also refused without {@link #hasDiskSpace}.
   */
  public int insert(RecordType type, byte[] body, int offset, int length, long state) {
    return table.insert(type, Arrays.copyOfRange(body, offset, offset + length), state);
  }

  /**
   * Returns whether bodies that count {@code recordBytes}, and a few small ones, can join the next
   * commit. A staged removal frees no space for them, because its record is on disk until then.
   */
  public boolean canStage(int recordBytes) {
    return table.canStage(recordBytes);
  }

  /** Returns false if the disk is so full that what is left must be kept for removals. */
  public boolean hasDiskSpace() {
    return log.hasDiskSpace(true);
  }

  /** As {@link #hasDiskSpace}, for queries: a compaction can fail on a full disk. */
  public boolean hasDiskSpaceWithoutCompaction() {
    return log.hasDiskSpace(false);
  }

  /** Replaces the body and keeps the state. Refuses in the same cases as {@link #insert}. */
  public void replace(int id, byte[] body) {
    table.replace(id, body.clone());
  }

  /**
   * Replaces record {@code id}, or inserts one if {@code id} is negative, and returns the ID. A
   * full store is left unchanged, which suits state that is rewritten whole at its next change.
   */
  public int tryPut(int id, RecordType type, byte[] body) {
    try {
      if (id < 0) {
        return insert(type, body, 0, body.length, 0);
      }
      replace(id, body);
      return id;
    } catch (RefusedException storeIsFull) {
      return id;
    }
  }

  /** Never refused. */
  public void remove(int id) {
    table.remove(id);
  }

  public long getState(int id) {
    return table.getState(id);
  }

  /** Never refused. */
  public void setState(int id, long state) {
    table.setState(id, state);
  }

  public int getLength(int id) {
    return table.getLength(id);
  }

  /** Copies the body to {@code target} and returns its length. */
  public int read(int id, byte[] target, int offset) {
    byte[] body = table.findStagedBody(id);
    if (body != null) {
      System.arraycopy(body, 0, target, offset, body.length);
      return body.length;
    }
    int bodyOffset = log.readRecord(reader, id, false);
    System.arraycopy(reader.getBuffer(), bodyOffset, target, offset, index.getLength(id));
    reader.trimBuffer(RETAINED_BUFFER_BYTES);
    return index.getLength(id);
  }

  /** Writes and syncs the staged changes atomically. Does nothing if there are none. */
  public void commit() {
    log.checkNotFailed();
    StagedChanges changes = table.findStagedChanges();
    if (changes == null) {
      return;
    }
    if (changes.hasProtectedChange && protectedCommitHook != null) {
      protectedCommitHook.run();
    }
    log.commit(changes);
    table.clearStagedChanges();
    listener.onCommitted();
    log.collectGarbage();
  }

  /**
   * Commits, then erases from disk every replaced or removed body, except those of envelopes, the
   * clock and the network file. Rewrites the segments that hold such a body, and rotates the key of
   * an encrypted store, because flash keeps old pages.
   */
  public void eraseDeadRecords() {
    commit();
    log.eraseDeadSecrets();
  }

  /** Compacts a full store now, so that the next small commit need not. Changes no record. */
  public void prepareSpace() {
    log.prepareSpace();
  }

  /** Sets an action that may stage changes before each commit that changes more than envelopes. */
  public void setProtectedCommitHook(Runnable hook) {
    protectedCommitHook = hook;
  }

  public long getLiveBytes() {
    return table.getLiveBytes();
  }

  /** Returns the most that live records may occupy: the cap less the space for compaction. */
  public long getLiveLimitBytes() {
    return log.budget.liveLimitBytes;
  }

  /** Returns the size to which compaction brings a log with {@code liveBytes}. */
  public long getCompactedDiskBytes(long liveBytes) {
    return log.budget.getCompactedDiskBytes(liveBytes);
  }

  public long getDiskBytes() {
    return log.getDiskBytes();
  }

  public long getCapacityBytes() {
    return log.budget.capacityBytes;
  }

  /** Returns the number of damaged regions that {@link #open} skipped, a torn tail aside. */
  public int getDamagedRegionCount() {
    return log.getDamagedRegionCount();
  }

  /**
   * Returns whether the damage may have undone a change to a record other than an envelope, such as
   * a deduplication entry. The caller must stage its response before the first commit, which ends
   * the report.
   */
  public boolean isRollbackPossible() {
    return log.isRollbackPossible();
  }

  public boolean isFailed() {
    return log.isFailed();
  }
}
