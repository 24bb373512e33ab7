package org.driftpost.core.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.AlarmSpace;
import org.driftpost.core.platform.AlarmSpace.Access;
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

  /** Ends the name of a segment's copy, which may be its only whole version. */
  public static final String COPY_FILE_SUFFIX = ".copy";

  /** The largest read buffer that an idle store keeps, in bytes. */
  private static final int RETAINED_BUFFER_BYTES = 512;

  /** What {@link #canStage} leaves for the clock, the histories and the identity, in bytes. */
  private static final int SMALL_RECORDS_BYTES = 2000;

  /** {@link #removeInParts} checks the disk this often for each segment that it writes. */
  private static final int PARTS_PER_SEGMENT = 4;

  private final NodeListener listener;
  private final SegmentLog log;
  private final RecordIndex index;
  private final SpaceBudget budget;
  private final BitSet liveIds;
  private final RecordReader reader;
  private StagedChanges staged;

  /** Whether the staged changes quarantine a record whose loss is a rollback. */
  private boolean quarantinePending;

  private Access alarmAccess = Access.NONE;
  private long commitCount;

  /** An upper bound on what the commits since the opening have appended, in bytes. */
  private long committedBytes;

  /** The staged bytes for which a probe since the last commit has found disk space. */
  private long probedCommitBytes;

  private Runnable protectedCommitHook = () -> {};
  private @Nullable Runnable deferredChange;

  private RecordStore(SegmentLog log, NodeListener listener) {
    this.listener = listener;
    this.log = log;
    index = log.segments.index;
    budget = log.segments.budget;
    reader = new RecordReader(log.segments);
    staged = new StagedChanges(log.segments);
    liveIds = new BitSet(index.getIdLimit());
    for (int id = 0; id < index.getIdLimit(); id++) {
      liveIds.set(id, index.contains(id));
    }
  }

  /**
   * Creates a store in storage that holds none. It exists once its first commit returns. A random
   * {@code salt} keeps peers from composing a body that recovery could take for a log entry.
   */
  public static RecordStore create(
      Storage storage, long capacityBytes, int salt, NodeListener listener) {
    try {
      return new RecordStore(SegmentLog.create(storage, capacityBytes, salt), listener);
    } catch (IOException e) {
      throw new StorageException("Cannot create the store: " + e.getMessage(), e);
    }
  }

  /** Returns the capacity of the store without opening it, or Long.MAX_VALUE if there is none. */
  public static long readCapacityBytes(Storage storage) throws IOException {
    List<Segment> segments = Recovery.listSegments(storage);
    return segments.isEmpty() ? Long.MAX_VALUE : segments.get(segments.size() - 1).capacityBytes;
  }

  /** Only the files' names hold the capacity, and each entry is valid in a larger store. */
  public static String getResizedFileName(String fileName, long minCapacityBytes) {
    return Segment.getResizedFileName(fileName, minCapacityBytes);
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

  /** Returns {@link #getChargedBytes} for a record that is stored once, and fits in a segment. */
  public static int getRecordBytes(int bodyLength) {
    return EntryFormat.PUT_OVERHEAD_BYTES + bodyLength + EntryFormat.STATE_BYTES;
  }

  /** Returns the bytes that a live record counts against {@link #getLiveLimitBytes}. */
  public int getChargedBytes(RecordType type, int bodyLength) {
    return budget.getChargedBytes(type.code, bodyLength);
  }

  /** Returns whether a live record has one of {@code types}. */
  public boolean hasAny(Collection<RecordType> types) {
    log.checkNotFailed();
    long codeBits = types.stream().mapToLong(type -> 1L << type.code).sum();
    return liveIds.stream().anyMatch(id -> (codeBits >>> getTypeCode(id) & 1) != 0);
  }

  /** Returns the IDs of the live records of {@code type}, in ascending order. */
  public int[] listIds(RecordType type) {
    log.checkNotFailed();
    return liveIds.stream().filter(id -> getTypeCode(id) == type.code).toArray();
  }

  /**
   * Visits the live records of {@code type}: envelopes segment by segment, other types in ID order.
   * The visitor may change the store. If it fails to decode a body, the record becomes an {@code
   * UNDECODABLE} one, which counts as damage. That is a {@link StorageException} instead if the
   * node cannot start without the record, or a later release wrote it.
   */
  public void forEach(RecordType type, Visitor visitor) {
    boolean inBulk = type == RecordType.ENVELOPE;
    IntToLongFunction getSlot = id -> inBulk && index.contains(id) ? index.getSegment(id).slot : 0;
    LongStream keys =
        Arrays.stream(listIds(type)).mapToLong(id -> getSlot.applyAsLong(id) << Integer.SIZE | id);
    RecordReader visitReader = new RecordReader(log.segments);
    for (long key : keys.sorted().toArray()) {
      int id = (int) key;
      if (!liveIds.get(id) || getTypeCode(id) != type.code) {
        continue;
      }
      byte[] body = findStagedBody(id);
      try {
        if (body != null) {
          visitor.visitRecord(id, body, 0, body.length);
        } else {
          int offset = log.readRecord(visitReader, id, inBulk);
          visitor.visitRecord(id, visitReader.getBuffer(), offset, index.getLength(id));
        }
      } catch (RefusedException | StorageException e) {
        throw e;
      } catch (RuntimeException e) {
        if (!RecordType.isMirrored(type.code) && !RecordBody.isLaterVersion(e)) {
          quarantineRecord(id);
          continue;
        }
        throw new StorageException(
            String.format(
                "The store's %s record %s of %s bytes cannot be decoded; another release of"
                    + " Driftpost may have written it",
                type, id, getLength(id)),
            e instanceof MalformedDataException ? e : null);
      }
    }
  }

  /** Keeps the bytes, if they fit, so that the cause can be found and the data recovered. */
  private void quarantineRecord(int id) {
    int typeCode = getTypeCode(id);
    ByteBuffer body = ByteBuffer.allocate(1 + Long.BYTES + getLength(id));
    body.put((byte) typeCode).putLong(getState(id));
    read(id, body.array(), body.position());
    remove(id);
    tryPut(-1, RecordType.UNDECODABLE, body.array());
    quarantinePending |= RecordType.isProtected(typeCode);
  }

  public long getCommitCount() {
    return commitCount;
  }

  /** Returns how many changes have been staged since the store was opened. */
  public long getChangeCount() {
    return staged.getChangeCount();
  }

  /** Returns how many changes to records other than envelopes were staged since the last commit. */
  public long getProtectedChangeCount() {
    return staged.protectedChangeCount;
  }

  public int getUndecodableCount() {
    return listIds(RecordType.UNDECODABLE).length;
  }

  /**
   * Returns the decoded bodies of the records of {@code type}, in the order of {@link #forEach}.
   */
  public <T> List<T> readAll(RecordType type, Function<byte[], T> decoder) {
    List<T> values = new ArrayList<>();
    forEach(
        type,
        (id, buffer, offset, length) ->
            values.add(decoder.apply(Arrays.copyOfRange(buffer, offset, offset + length))));
    return values;
  }

  /** Returns the decoded body of a record of which a store has at most one. */
  public <T> Optional<T> readSingle(RecordType type, Function<byte[], T> decoder) {
    return readAll(type, decoder).stream().findFirst();
  }

  /**
   * Returns the new record's ID. Throws {@link RefusedException} above the live limit, or if the
   * staged bodies and the committed records would not fit on disk together. An envelope or an
   * outbox record is also refused without {@link #hasDiskSpace}, the latter unless {@link
   * #isOffsetByRemovals}.
   */
  public int insert(RecordType type, byte[] body, int offset, int length, long state) {
    log.checkNotFailed();
    int id = liveIds.nextClearBit(0);
    if (id > EntryFormat.MAX_ID) {
      throw new RefusedException("The store is full: it holds " + id + " records");
    }
    checkSpace(type.code, length, 0, 0);
    if ((type == RecordType.ENVELOPE
            || (type == RecordType.SENT_MESSAGE && !isOffsetByRemovals(length)))
        && !hasDiskSpace()) {
      throw new RefusedException("The disk is full");
    }
    Change change = staged.stageChange(id, type.code);
    change.state = state;
    staged.setBody(change, Arrays.copyOfRange(body, offset, offset + length));
    liveIds.set(id);
    return id;
  }

  /**
   * Returns whether bodies that count {@code recordBytes}, and a few small ones, can join the next
   * commit. A staged removal frees no space for them, because its record is on disk until then.
   */
  public boolean canStage(int recordBytes) {
    return staged.fitsInCommit((long) recordBytes + SMALL_RECORDS_BYTES);
  }

  /**
   * Returns false if the staged changes must be committed now, because the disk may not take more.
   * Only a small commit may use a reserve, so a larger one probes the disk whenever it has doubled.
   */
  public boolean canDeferCommit() {
    long stagedBytes = staged.getMaxEntryBytes();
    int segmentBytes = budget.getSegmentBytes(index.getChargedBytes());
    // The other half of a small commit is for the next change.
    int unprobedBytes = segmentBytes / LogWriter.SMALL_COMMIT_DIVISOR / 2;
    if (stagedBytes <= Math.max(unprobedBytes, probedCommitBytes)) {
      return true;
    }
    if (!hasDiskSpaceFor(2 * stagedBytes)) {
      return false;
    }
    probedCommitBytes = 2 * stagedBytes;
    return true;
  }

  /** Returns whether the staged changes free at least what a record of {@code bodyLength} takes. */
  public boolean isOffsetByRemovals(int bodyLength) {
    return getLiveBytes() + getRecordBytes(bodyLength) <= index.getChargedBytes();
  }

  /** Returns false if the disk is so full that what is left must be kept for removals. */
  public boolean hasDiskSpace() {
    return log.hasDiskSpace(true) || (alarmAccess != Access.NONE && log.hasAlarmSpace(alarmAccess));
  }

  /**
   * Returns the result of {@code task}, which stores an alarm, its envelope or its acknowledgment.
   * A full disk does not refuse its changes, and their commit may use that {@code access} to the
   * {@link AlarmSpace}.
   */
  public <T> T callForAlarm(Access access, Supplier<T> task) {
    Access outerAccess = alarmAccess;
    alarmAccess = outerAccess.getUnion(access);
    try {
      return task.get();
    } finally {
      if (!staged.isEmpty()) {
        staged.alarmAccess = staged.alarmAccess.getUnion(alarmAccess);
      }
      alarmAccess = outerAccess;
    }
  }

  /** Returns whether the log can grow by {@code addedBytes} on the disk, and still be compacted. */
  public boolean hasDiskSpaceFor(long addedBytes) {
    return log.hasFreeBytes(
        addedBytes + 2L * budget.getSegmentBytes(index.getChargedBytes() + addedBytes));
  }

  /** Returns whether the disk takes {@code bodyBytes} of replaced bodies, and a segment's copy. */
  public boolean hasDiskSpaceForRewrite(long bodyBytes) {
    return log.hasFreeBytes(bodyBytes + budget.getSegmentBytes(index.getChargedBytes()));
  }

  /** As {@link #hasDiskSpace}, for queries: a compaction can fail on a full disk. */
  public boolean hasDiskSpaceWithoutCompaction() {
    return log.hasDiskSpace(false);
  }

  /** Replaces the body and keeps the state. Refuses in the same cases as {@link #insert}. */
  public void replace(int id, byte[] body) {
    int typeCode = getTypeCode(id);
    int oldBytes = budget.getChargedBytes(typeCode, getLength(id));
    checkSpace(typeCode, body.length, oldBytes, findStagedBody(id) == null ? 0 : oldBytes);
    staged.setBody(staged.stageChange(id, typeCode), body.clone());
  }

  /** Replaces record {@code id}, or inserts one if {@code id} is negative, and returns the ID. */
  public int put(int id, RecordType type, byte[] body) {
    if (id < 0) {
      return insert(type, body, 0, body.length, 0);
    }
    replace(id, body);
    return id;
  }

  /**
   * As {@link #put}, but a full store stays unchanged: for state that each change rewrites whole.
   */
  public int tryPut(int id, RecordType type, byte[] body) {
    try {
      return put(id, type, body);
    } catch (RefusedException storeIsFull) {
      return id;
    }
  }

  /** Inserts or replaces a record of which a store has at most one. */
  public void putSingle(RecordType type, byte[] body) {
    put(Arrays.stream(listIds(type)).findFirst().orElse(-1), type, body);
  }

  public void removeAll(RecordType type) {
    Arrays.stream(listIds(type)).forEach(this::remove);
  }

  /** Never refused. */
  public void remove(int id) {
    staged.setBody(staged.stageChange(id, getTypeCode(id)), null);
    liveIds.clear(id);
  }

  public long getState(int id) {
    Change change = findChange(id);
    return change == null ? index.getState(id) : change.state;
  }

  /** Never refused. */
  public void setState(int id, long state) {
    if (getState(id) != state) {
      staged.stageChange(id, getTypeCode(id)).state = state;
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
    int bodyOffset = log.readRecord(reader, id, false);
    System.arraycopy(reader.getBuffer(), bodyOffset, target, offset, index.getLength(id));
    reader.trimBuffer(RETAINED_BUFFER_BYTES);
    return index.getLength(id);
  }

  /** Writes and syncs the staged changes atomically. Does nothing if there are none. */
  public void commit() {
    log.checkNotFailed();
    // The first commit must write, even if it has no change.
    if (!staged.isEmpty() || log.segments.getHead().sizeBytes == 0) {
      writeCommit();
    }
  }

  /** As {@link #commit}, but unless the disk is full, it writes and syncs without a change too. */
  public void commitEvenIfEmpty() {
    log.checkNotFailed();
    if (hasDiskSpaceWithoutCompaction()) {
      writeCommit();
    } else {
      commit();
    }
  }

  private void writeCommit() {
    if (staged.protectedChangeCount > 0) {
      protectedCommitHook.run();
    }
    staged.alarmAccess = staged.alarmAccess.getUnion(alarmAccess);
    if (deferredChange != null) {
      tryStageDeferredChange(deferredChange);
    }
    log.commit(staged);
    quarantinePending = false;
    probedCommitBytes = 0;
    commitCount++;
    long commitBytes = staged.getMaxEntryBytes() + LogWriter.TRAILER_BYTES;
    committedBytes += commitBytes;
    staged = new StagedChanges(log.segments);
    listener.onCommitted();
    log.collectGarbage(commitBytes);
  }

  /**
   * Commits, then erases from disk every replaced or removed body, except those of envelopes, the
   * clock and the network file. Rewrites the segments that hold such a body, and rotates the key of
   * an encrypted store, because flash keeps old pages. Returns false, with nothing erased, if that
   * would take the {@link AlarmSpace} of a full disk.
   */
  public boolean eraseDeadRecords() {
    return createErasure().runPart(Long.MAX_VALUE) == Erasure.Result.FINISHED;
  }

  public Erasure createErasure() {
    return new Erasure(this, log);
  }

  /**
   * Calls {@code removal} for each of {@code items}. A removal appends to the log, and many would
   * use the space that a compaction needs. So on a nearly full disk, this commits and compacts
   * between the calls. The caller requests the erasure before, and commits the last part.
   */
  public <T> void removeInParts(List<T> items, Consumer<T> removal) {
    long partStartBytes = committedBytes + staged.getMaxEntryBytes();
    for (T item : items) {
      int segmentBytes = budget.getSegmentBytes(index.getChargedBytes());
      long stagedBytes = staged.getMaxEntryBytes();
      if (committedBytes + stagedBytes - partStartBytes >= segmentBytes / PARTS_PER_SEGMENT) {
        // The erasure may have to copy the commit, which is large if it replaces bodies.
        if (!log.hasFreeBytes(2 * (stagedBytes + segmentBytes))) {
          commit();
          log.eraseDeadSecrets(Long.MAX_VALUE, Long.MAX_VALUE);
          log.hasDiskSpace(true);
        }
        partStartBytes = committedBytes + staged.getMaxEntryBytes();
      }
      removal.accept(item);
    }
  }

  /**
   * Returns how many of {@code count} states the next commit can change, so that the disk keeps the
   * space for a compaction. On a nearly full disk that is at least 512 with the usual segments.
   */
  public int limitUpdateCount(int count) {
    int segmentBytes = budget.getSegmentBytes(index.getChargedBytes());
    int partCount = segmentBytes / Compactor.PROBES_PER_SEGMENT / EntryFormat.STATE_BYTES;
    return count <= partCount || hasDiskSpaceFor((long) count * EntryFormat.STATE_BYTES)
        ? count
        : partCount;
  }

  /** Refuses a {@code capacityBytes} that {@link #raiseCapacity} cannot set. */
  public void checkRaisedCapacity(long capacityBytes) {
    if (capacityBytes < budget.capacityBytes || capacityBytes > SpaceBudget.MAX_CAPACITY_BYTES) {
      throw new RefusedException(
          String.format(
              "The storage capacity can only grow: it must be between %s and %s bytes, but is %s",
              budget.capacityBytes, SpaceBudget.MAX_CAPACITY_BYTES, capacityBytes));
    }
  }

  /** Commits, and raises the capacity atomically. The store must then be reopened. */
  public void raiseCapacity(long capacityBytes) {
    checkRaisedCapacity(capacityBytes);
    commit();
    log.checkNotFailed();
    log.raiseCapacity(capacityBytes);
  }

  /** Compacts a full store now, so that the next small commit need not. Changes no record. */
  public void prepareSpace() {
    log.prepareSpace();
  }

  /** Sets an action that may stage changes before each commit that changes more than envelopes. */
  public void setProtectedCommitHook(Runnable hook) {
    protectedCommitHook = hook;
  }

  /** As {@link #replace}, but it causes no commit: it joins the next one that has space for it. */
  public void replaceInNextCommit(int id, byte[] body) {
    deferredChange = () -> replace(id, body);
  }

  private void tryStageDeferredChange(Runnable change) {
    try {
      change.run();
      deferredChange = null;
    } catch (RefusedException ignored) {
      // The next commit tries again.
    }
  }

  /** Makes the next commit fail the store with {@code cause}, before it writes anything. */
  public void rejectCommits(StorageException cause) {
    log.commitRejection = cause;
  }

  public boolean rejectsCommits() {
    return log.commitRejection != null;
  }

  public long getLiveBytes() {
    return staged.getLiveBytes();
  }

  /** Returns what the committed envelopes count. */
  public long getEnvelopeBytes() {
    return index.getEnvelopeBytes();
  }

  /** Returns what the committed records count that are neither envelopes nor messages. */
  public long getMetadataBytes() {
    return index.getChargedBytes() - index.getEnvelopeBytes() - index.getMessageBytes();
  }

  /** Returns the number of committed invitations. */
  public int getInvitationCount() {
    return index.getInvitationCount();
  }

  /** Returns the most that live records may occupy: the cap less the space for compaction. */
  public long getLiveLimitBytes() {
    return budget.liveLimitBytes;
  }

  /** Returns the size to which compaction brings a log with {@code liveBytes}. */
  public long getCompactedDiskBytes(long liveBytes) {
    return budget.getCompactedDiskBytes(liveBytes);
  }

  public long getDiskBytes() {
    return log.getDiskBytes();
  }

  public long getCapacityBytes() {
    return budget.capacityBytes;
  }

  /** Returns the number of damaged regions that {@link #open} skipped, a torn tail aside. */
  public int getDamagedRegionCount() {
    return log.damagedRegionCount;
  }

  /**
   * Returns whether the damage may have undone a change to a record other than an envelope, such as
   * a deduplication entry. The caller must stage its response before the first commit, which ends
   * the report.
   */
  public boolean isRollbackPossible() {
    return log.isRollbackPossible() || quarantinePending;
  }

  /**
   * Returns whether the damage may have undone a change to any record, an envelope included. The
   * first commit ends this report too.
   */
  public boolean isEntryLost() {
    return log.isEntryLost();
  }

  /**
   * Discards the staged changes, which {@code cause} has interrupted. The store must be reopened.
   */
  public void abort(Throwable cause) {
    log.abort(cause);
  }

  public boolean isFailed() {
    return log.isFailed();
  }

  private byte @Nullable [] findStagedBody(int id) {
    Change change = findChange(id);
    return change == null ? null : change.body;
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
    return staged.find(id);
  }

  private void checkSpace(int typeCode, int length, int freedLiveBytes, int freedStagedBytes) {
    if (length > EntryFormat.MAX_BODY_BYTES) {
      throw new RefusedException(
          "A record of " + length + " bytes exceeds the limit of " + EntryFormat.MAX_BODY_BYTES);
    }
    int chargedBytes = budget.getChargedBytes(typeCode, length);
    long liveBytes = getLiveBytes() + chargedBytes - freedLiveBytes;
    if ((chargedBytes > freedLiveBytes && liveBytes > budget.liveLimitBytes)
        || !staged.fitsInCommit((long) chargedBytes - freedStagedBytes)) {
      throw new RefusedException(
          String.format(
              "The store is full: a record of %s bytes does not fit in its capacity of %s bytes",
              length, budget.capacityBytes));
    }
  }
}
