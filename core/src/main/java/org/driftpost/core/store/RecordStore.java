package org.driftpost.core.store;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.StagedChanges.Change;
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

  /** What {@link #canStage} leaves for the clock, the histories and the identity, in bytes. */
  private static final int SMALL_RECORDS_BYTES = 2000;

  private final Storage storage;
  private final NodeListener listener;
  private final SpaceBudget budget;
  private final SegmentTable segments;
  private final RecordIndex index;
  private final RecordReader reader;
  private final LogWriter writer;
  private final ReserveFile reserve;
  private final Compactor compactor;
  private final BitSet liveIds = new BitSet();
  private int damagedRegionCount;
  private boolean rollbackPossible;
  private @Nullable StagedChanges staged;
  private @Nullable Runnable protectedCommitHook;
  private @Nullable StorageException failure;

  private RecordStore(
      Storage storage,
      NodeListener listener,
      SpaceBudget budget,
      SegmentTable segments,
      RecordIndex index)
      throws IOException {
    this.storage = storage;
    this.listener = listener;
    this.budget = budget;
    this.segments = segments;
    this.index = index;
    reader = new RecordReader(storage, segments, index);
    writer = new LogWriter(storage, budget, segments, index);
    reserve = new ReserveFile(storage);
    compactor = new Compactor(budget, segments, index, writer, reserve);
    for (int id = 0; id < index.getIdLimit(); id++) {
      if (index.contains(id)) {
        liveIds.set(id);
      }
    }
  }

  /** Creates a store with a salt of 0, for records that no stranger supplies. */
  public static RecordStore create(Storage storage, long capacityBytes, NodeListener listener) {
    return create(storage, capacityBytes, 0, listener);
  }

  /**
   * Creates a store in storage that holds none. It exists once its first commit returns. A random
   * {@code salt} keeps strangers from composing a body that recovery could take for a log entry.
   */
  public static RecordStore create(
      Storage storage, long capacityBytes, int salt, NodeListener listener) {
    SpaceBudget budget = new SpaceBudget(capacityBytes);
    try {
      if (recoverStore(storage, listener) != null) {
        throw new RefusedException("The storage already holds a store");
      }
      // An interrupted creation leaves files without a commit.
      for (Segment segment : Recovery.listSegments(storage)) {
        storage.delete(segment.name);
        storage.syncDirectory();
      }
      SegmentTable segments = new SegmentTable(storage);
      segments.add(Segment.create(capacityBytes, salt, 0));
      RecordStore store =
          new RecordStore(storage, listener, budget, segments, new RecordIndex(budget, segments));
      store.staged = new StagedChanges();
      return store;
    } catch (IOException e) {
      throw new StorageException("Cannot create the store: " + e.getMessage(), e);
    }
  }

  /** Opens a store, or throws {@link StorageException} if {@code storage} holds none. */
  public static RecordStore open(Storage storage, NodeListener listener) {
    try {
      RecordStore store = recoverStore(storage, listener);
      if (store == null) {
        throw new StorageException("The storage holds no store", null);
      }
      listener.onStoreOpened();
      return store;
    } catch (IOException e) {
      throw new StorageException("Cannot open the store: " + e.getMessage(), e);
    }
  }

  private static @Nullable RecordStore recoverStore(Storage storage, NodeListener listener)
      throws IOException {
    SegmentRewriter.finishRewrites(storage);
    List<Segment> found = Recovery.listSegments(storage);
    if (found.isEmpty()) {
      return null;
    }
    SpaceBudget budget = new SpaceBudget(found.get(0).capacityBytes);
    SegmentTable segments = new SegmentTable(storage);
    found.forEach(segments::add);
    RecordIndex index = new RecordIndex(budget, segments);
    Recovery recovery = new Recovery(segments, index);
    if (!recovery.recoverLog()) {
      return null;
    }
    RecordStore store = new RecordStore(storage, listener, budget, segments, index);
    store.damagedRegionCount = recovery.getDamagedRegionCount();
    store.rollbackPossible = recovery.isRollbackPossible();
    store.compactor.setRollbackPending(store.rollbackPossible);
    return store;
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
    checkNotFailed();
    boolean inBulk = type == RecordType.ENVELOPE;
    LongArrayList keys = new LongArrayList();
    for (int id = liveIds.nextSetBit(0); id >= 0; id = liveIds.nextSetBit(id + 1)) {
      if (getTypeCode(id) == type.code) {
        long slot = inBulk && index.contains(id) ? index.getSegment(id).slot : 0;
        keys.add(slot << Integer.SIZE | id);
      }
    }
    Arrays.sort(keys.buffer, 0, keys.size());
    RecordReader visitReader = new RecordReader(storage, segments, index);
    for (int i = 0; i < keys.size(); i++) {
      int id = (int) keys.get(i);
      if (!liveIds.get(id) || getTypeCode(id) != type.code) {
        continue;
      }
      byte[] body = findStagedBody(id);
      try {
        if (body != null) {
          visitor.visitRecord(id, body, 0, body.length);
        } else {
          int offset = readCommitted(visitReader, id, inBulk);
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
    checkNotFailed();
    int id = liveIds.nextClearBit(0);
    if (id > EntryFormat.MAX_ID) {
      throw new RefusedException("The store is full: it holds " + id + " records");
    }
    checkRoom(type.code, length, 0, 0);
    if ((type == RecordType.ENVELOPE || type == RecordType.OUTBOX) && !hasDiskSpace()) {
      throw new RefusedException("The disk is full");
    }
    Change change = stageChange(id, type.code);
    change.state = state;
    stageBody(change, Arrays.copyOfRange(body, offset, offset + length));
    liveIds.set(id);
    return id;
  }

  /**
   * Returns whether bodies that count {@code recordBytes}, and a few small ones, can join the next
   * commit. A staged removal frees no room for them, because its record is on disk until then.
   */
  public boolean canStage(int recordBytes) {
    long stagedBytes = staged == null ? 0 : staged.bodyBytes;
    return fitsInCommit(stagedBytes + recordBytes + SMALL_RECORDS_BYTES);
  }

  /** Returns false if the disk is so full that what is left must be kept for removals. */
  public boolean hasDiskSpace() {
    checkNotFailed();
    try {
      return !storage.canRunOutOfSpace() || compactor.restoreReserve();
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Replaces the body and keeps the state. Refuses in the same cases as {@link #insert}. */
  public void replace(int id, byte[] body) {
    int typeCode = getTypeCode(id);
    int oldBytes = budget.getChargedBytes(typeCode, getLength(id));
    checkRoom(typeCode, body.length, oldBytes, findStagedBody(id) == null ? 0 : oldBytes);
    stageBody(stageBodyRemoval(id), body.clone());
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
    stageBodyRemoval(id).typeCode = 0;
    liveIds.clear(id);
  }

  public long getState(int id) {
    Change change = findChange(id);
    return change == null ? index.getState(id) : change.state;
  }

  /** Never refused. */
  public void setState(int id, long state) {
    if (getState(id) != state) {
      stageChange(id, getTypeCode(id)).state = state;
    }
  }

  public int getLength(int id) {
    byte[] body = findStagedBody(id);
    return body == null ? index.getLength(id) : body.length;
  }

  /** Copies the body to {@code target} and returns its length. */
  public int read(int id, byte[] target, int offset) {
    byte[] body = findStagedBody(id);
    if (body != null) {
      System.arraycopy(body, 0, target, offset, body.length);
      return body.length;
    }
    int bodyOffset = readCommitted(reader, id, false);
    System.arraycopy(reader.getBuffer(), bodyOffset, target, offset, index.getLength(id));
    reader.trimBuffer(RETAINED_BUFFER_BYTES);
    return index.getLength(id);
  }

  /** Writes and syncs the staged changes atomically. Does nothing if there are none. */
  public void commit() {
    checkNotFailed();
    StagedChanges changes = staged;
    if (changes == null) {
      return;
    }
    if (changes.hasProtectedChange && protectedCommitHook != null) {
      protectedCommitHook.run();
    }
    try {
      long entryBytes = changes.getEntryBytes(budget, index);
      compactor.makeRoom(entryBytes, changes.getLargestRecordBytes(budget));
      writer.beginCommit(entryBytes);
      changes.writeTo(writer, index);
      writer.endCommit(0, false);
    } catch (IOException e) {
      throw recordFailure(e);
    }
    staged = null;
    rollbackPossible = false;
    compactor.setRollbackPending(false);
    listener.onCommitted();
    try {
      compactor.collectGarbage();
    } catch (IOException e) {
      // The commit is durable, so the next call reports the failure.
      failure = recordFailure(e);
    }
  }

  /**
   * Commits, then erases from disk every replaced or removed body, except those of envelopes, the
   * clock and the network file. Rewrites only the segments that hold such a body.
   */
  public void eraseDeadRecords() {
    commit();
    checkNotFailed();
    try {
      compactor.eraseDeadSecrets();
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Sets an action that may stage changes before each commit that changes more than envelopes. */
  public void setProtectedCommitHook(Runnable hook) {
    protectedCommitHook = hook;
  }

  public long getLiveBytes() {
    return index.getChargedBytes() + (staged == null ? 0 : staged.liveBytesDelta);
  }

  /** Returns the most that live records may occupy: the cap less the room for compaction. */
  public long getLiveLimitBytes() {
    return budget.liveLimitBytes;
  }

  public long getDiskBytes() {
    return segments.getDiskBytes() + reserve.getSizeBytes();
  }

  public long getCapacityBytes() {
    return budget.capacityBytes;
  }

  /** Returns the number of damaged regions that {@link #open} skipped, a torn tail aside. */
  public int getDamagedRegionCount() {
    return damagedRegionCount;
  }

  /**
   * Returns whether the damage may have undone a change to a record other than an envelope, such as
   * a deduplication entry. The caller must stage its response before the first commit, which ends
   * the report.
   */
  public boolean isRollbackPossible() {
    return rollbackPossible;
  }

  public boolean isFailed() {
    return failure != null;
  }

  private int getTypeCode(int id) {
    Change change = findChange(id);
    return change == null ? index.getTypeCode(id) : change.typeCode;
  }

  private @Nullable Change findChange(int id) {
    checkNotFailed();
    if (id < 0 || !liveIds.get(id)) {
      throw new IllegalArgumentException("No live record has ID " + id);
    }
    return staged == null ? null : staged.find(id);
  }

  private byte @Nullable [] findStagedBody(int id) {
    Change change = findChange(id);
    return change == null ? null : change.body;
  }

  private StagedChanges getStagedChanges() {
    if (staged == null) {
      staged = new StagedChanges();
    }
    return staged;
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

  private void checkRoom(int typeCode, int length, int freedLiveBytes, int freedStagedBytes) {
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

  private int readCommitted(RecordReader recordReader, int id, boolean inBulk) {
    try {
      return inBulk ? recordReader.readRecordInBulk(id) : recordReader.readRecord(id);
    } catch (IOException e) {
      throw recordFailure(e);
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

  private void checkNotFailed() {
    if (failure != null) {
      throw new StorageException(String.valueOf(failure.getMessage()), failure);
    }
  }
}
