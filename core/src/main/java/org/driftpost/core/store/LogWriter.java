package org.driftpost.core.store;

import static org.driftpost.core.store.EntryFormat.COUNT_BYTES;
import static org.driftpost.core.store.EntryFormat.ID_BYTES;
import static org.driftpost.core.store.EntryFormat.LENGTH_BYTES;
import static org.driftpost.core.store.EntryFormat.MARKER_BYTES;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.driftpost.core.platform.AlarmSpace;
import org.driftpost.core.platform.AlarmSpace.Access;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Appends commits to the log and applies their entries to the index. After an exception the index
 * is ahead of the disk: call {@link #rollBack} and discard both.
 */
final class LogWriter {
  /** Decides which reserves a commit may use on a full disk. */
  enum Purpose {
    CHANGES,
    COMPACTION,
    ALARM,

    /** It uses the alarm's space at once, which the commits that pass the alarm on also need. */
    ALARM_ON_FULL_DISK
  }

  private static final byte[] NO_BYTES = new byte[0];

  /** Space for a digest, a commit marker, its seal and an end marker, in bytes. */
  static final int TRAILER_BYTES = EntryFormat.DIGEST_BYTES + 3 * MARKER_BYTES;

  /** Ordinary changes may use a reserve if they take at most this fraction of a segment. */
  static final int SMALL_COMMIT_DIVISOR = 4;

  private final CRC32 crc = new CRC32();
  private final Storage storage;
  private final SpaceBudget budget;
  private final SegmentTable segments;
  private final RecordIndex index;
  private final ReserveFile reserve;

  private final long diskLimitBytes;

  private Segment head;
  private int syncedBytes;
  private boolean headNameSynced;
  private long protectedEnd;

  /** The segment in which the commit in progress starts, and its durable size at that time. */
  private @Nullable Segment rollbackSegment;

  private int rollbackBytes;
  private boolean needsSeal;

  private Purpose purpose = Purpose.CHANGES;
  private Access alarmAccess = Access.NONE;

  /** False for ordinary changes that would leave too little of the reserve for a compaction. */
  private boolean mayUseReserve;

  /** Whether the buffer, which starts after a marker, has a protected entry. */
  private boolean needsDigest;

  /** Whether losing the buffer's bytes would be a rollback. */
  private boolean needsJournal;

  private byte[] seal = NO_BYTES;
  private byte[] buffer = NO_BYTES;
  private int bufferedBytes;
  private int entryStart;

  /** The head of {@code segments} must be durable, or empty and not yet created. */
  LogWriter(SegmentTable segments, ReserveFile reserve) {
    this.segments = segments;
    this.reserve = reserve;
    storage = segments.storage;
    budget = segments.budget;
    index = segments.index;
    // A copy that was put back adds old segments, and only a compaction can remove them.
    long diskBytes = segments.getDiskBytes();
    boolean overfull = diskBytes + budget.maxSegmentBytes > budget.capacityBytes;
    diskLimitBytes = budget.capacityBytes + (overfull ? diskBytes : 0);
    head = segments.getHead();
    syncedBytes = head.sizeBytes;
    headNameSynced = head.sizeBytes > 0;
    protectedEnd = Math.min(storage.readWatermark().protectedEnd(), head.toPosition(syncedBytes));
  }

  void beginCommit(long expectedBytes, Purpose purpose) {
    beginCommit(expectedBytes, purpose, Access.NONE);
  }

  void beginCommit(long expectedBytes, Purpose purpose, Access alarmAccess) {
    this.purpose = purpose;
    this.alarmAccess = alarmAccess;
    mayUseReserve =
        purpose != Purpose.CHANGES
            || expectedBytes
                <= budget.getSegmentBytes(index.getChargedBytes()) / SMALL_COMMIT_DIVISOR;
    rollbackSegment = head;
    rollbackBytes = syncedBytes;
    needsSeal = false;
    buffer = new byte[(int) Math.min(expectedBytes, budget.maxSegmentBytes) + TRAILER_BYTES];
  }

  void writePut(int id, int typeCode, long state, byte[] body, int offset, int length)
      throws IOException {
    reserveInHead(budget.getStoredBytes(typeCode, length));
    int entryOffset = head.sizeBytes + bufferedBytes;
    if (RecordType.needsParity(typeCode, !index.hasType(id, typeCode))) {
      segments.parity.requireCoverage(head.toPosition(entryOffset));
    }
    index.put(id, typeCode, length, state, head, entryOffset);
    writeBodyEntry(EntryFormat.PUT, id, body, offset);
    if (RecordType.isMirrored(typeCode)) {
      beginEntry(EntryFormat.PADDING, budget.mirrorGapBytes);
      writeField(LENGTH_BYTES, budget.mirrorGapBytes);
      int paddingEnd = entryStart + budget.mirrorGapBytes - EntryFormat.CHECKSUM_BYTES;
      Arrays.fill(buffer, bufferedBytes, paddingEnd, (byte) 0);
      bufferedBytes = paddingEnd;
      endEntry();
      writeBodyEntry(EntryFormat.MIRROR, id, body, offset);
    }
  }

  void writeState(int id, long state) throws IOException {
    beginUpdateEntry(EntryFormat.STATE, id, EntryFormat.STATE_BYTES);
    writeField(Long.BYTES, state);
    endEntry();
    index.setState(id, state);
  }

  void writeRemove(int id) throws IOException {
    beginUpdateEntry(EntryFormat.REMOVE, id, EntryFormat.REMOVE_BYTES);
    endEntry();
    index.remove(id);
  }

  void writeRetire(RetiredRange range) throws IOException {
    reserveInHead(EntryFormat.RETIRE_BYTES);
    beginEntry(
        EntryFormat.RETIRE | (range.includesOlder() ? EntryFormat.FLAG : 0),
        EntryFormat.RETIRE_BYTES);
    writeField(Long.BYTES, range.encode());
    endEntry();
    needsSeal = true;
  }

  /** Closes the head segment, and continues the commit in a new one. */
  void startSegment() throws IOException {
    startSegment(head.capacityBytes);
  }

  void startSegment(long capacityBytes) throws IOException {
    writeMarker(EntryFormat.END, 0);
    needsJournal = true;
    flushBuffer();
    storage.getAlarmSpace().releasePreallocation(head.name);
    syncHead();
    head = Segment.create(capacityBytes, head.salt, head.sequence + 1);
    segments.add(head);
    syncedBytes = 0;
    headNameSynced = false;
  }

  /** Makes the commit durable. A {@code retired} segment is about to be deleted. */
  void endCommit(@Nullable Segment retired, boolean rollbackPending) throws IOException {
    int tag = EntryFormat.COMMIT | (rollbackPending ? EntryFormat.FLAG : 0);
    int segmentCount = segments.getAll().size() - (retired == null ? 0 : 1);
    if (retired != null || head != rollbackSegment) {
      writeFingerprint(retired);
    }
    writeMarker(tag, segmentCount);
    flushBuffer();
    syncHead();
    rollbackSegment = null;
    long commitEnd = head.toPosition(syncedBytes);
    if (needsSeal) {
      protectedEnd = commitEnd;
      writeSeal(tag, segmentCount);
    }
    storage.writeWatermark(new Watermark(commitEnd, protectedEnd));
    buffer = NO_BYTES;
  }

  /**
   * Removes the commit in progress from the files. After a failed sync its pages may be readable
   * yet never reach the disk, and a later open must not find them.
   */
  void rollBack() throws IOException {
    if (rollbackSegment != null) {
      segments.discardTail(rollbackSegment, rollbackBytes);
    }
  }

  /**
   * Appends an empty commit without a sync. It proves that the commit before it was durable, so
   * that recovery reports damage there instead of dropping it as a torn tail.
   */
  private void writeSeal(int tag, int segmentCount) throws IOException {
    writeMarker(tag, segmentCount);
    seal = Arrays.copyOf(buffer, bufferedBytes);
    try {
      flushBuffer();
    } catch (IOException e) {
      // The commit is durable without its seal. The next commit reports a lasting failure.
      bufferedBytes = 0;
      segments.discardTail(head, syncedBytes);
    }
  }

  private void writeFingerprint(@Nullable Segment retired) {
    long fingerprint = 0;
    for (Segment segment : segments.getAll()) {
      fingerprint ^= segment == head || segment == retired ? 0 : segment.checksum.getValue();
    }
    beginEntry(EntryFormat.PADDING, EntryFormat.FINGERPRINT_BYTES);
    writeField(LENGTH_BYTES, EntryFormat.FINGERPRINT_BYTES);
    writeField(1 + EntryFormat.CHECKSUM_BYTES, fingerprint);
    endEntry();
  }

  private void writeBodyEntry(int kind, int id, byte[] body, int offset) {
    int length = index.getLength(id);
    beginRecordEntry(kind, id, EntryFormat.PUT_OVERHEAD_BYTES + length);
    writeField(1, index.getTypeCode(id));
    writeField(LENGTH_BYTES, length);
    writeField(Long.BYTES, index.getState(id));
    System.arraycopy(body, offset, buffer, bufferedBytes, length);
    bufferedBytes += length;
    endEntry();
  }

  private void writeMarker(int tag, int segmentCount) {
    if (needsDigest) {
      needsDigest = false;
      int digest = EntryFormat.computeDigest(buffer, 0, bufferedBytes);
      beginEntry(EntryFormat.PADDING, EntryFormat.DIGEST_BYTES);
      writeField(LENGTH_BYTES, EntryFormat.DIGEST_BYTES);
      writeField(EntryFormat.CHECKSUM_BYTES, digest);
      endEntry();
    }
    beginEntry(tag, MARKER_BYTES);
    writeField(LENGTH_BYTES, syncedBytes);
    writeField(COUNT_BYTES, head.protectedEntryCount);
    writeField(COUNT_BYTES, segmentCount);
    endEntry();
  }

  private void reserveInHead(int length) throws IOException {
    int usedBytes = head.sizeBytes + bufferedBytes;
    int neededBytes = usedBytes + length + TRAILER_BYTES;
    if (usedBytes > 0
        && neededBytes > budget.getSegmentBytes(index.getChargedBytes())
        && !isPreallocated(neededBytes)) {
      startSegment();
    }
  }

  /** Such a head stays open for longer, because the disk may have no block for the next. */
  private boolean isPreallocated(int sizeBytes) throws IOException {
    AlarmSpace space = storage.getAlarmSpace();
    return sizeBytes <= budget.maxSegmentBytes
        && (sizeBytes <= head.sizeBytes + space.getPreallocatedBytes(head.name)
            || (purpose == Purpose.ALARM_ON_FULL_DISK && space.isAvailable(alarmAccess)));
  }

  private void beginUpdateEntry(int kind, int id, int length) throws IOException {
    reserveInHead(length);
    head.updateBytes += length;
    beginRecordEntry(kind, id, length);
  }

  private void beginRecordEntry(int kind, int id, int length) {
    boolean isProtected = index.isProtected(id);
    if (isProtected) {
      head.protectedEntryCount++;
      needsSeal = true;
      needsDigest = true;
      needsJournal = true;
    }
    beginEntry(isProtected ? kind | EntryFormat.FLAG : kind, length);
    writeField(ID_BYTES, id);
  }

  private void beginEntry(int tag, int length) {
    if (bufferedBytes + length > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(bufferedBytes + length, 2 * buffer.length));
    }
    entryStart = bufferedBytes;
    writeField(EntryFormat.TAG_BYTES, tag);
  }

  private void writeField(int byteCount, long value) {
    bufferedBytes = EntryFormat.writeInteger(buffer, bufferedBytes, byteCount, value);
  }

  private void endEntry() {
    bufferedBytes += EntryFormat.CHECKSUM_BYTES;
    int mask = head.getChecksumMask(head.sizeBytes + entryStart);
    EntryFormat.writeChecksum(crc, buffer, entryStart, bufferedBytes - entryStart, mask);
  }

  private void syncHead() throws IOException {
    storage.sync(head.name);
    if (!headNameSynced) {
      storage.syncDirectory();
      headNameSynced = true;
    }
    syncedBytes = head.sizeBytes;
    head.unsyncedBytes = 0;
  }

  private void flushBuffer() throws IOException {
    if (segments.getDiskBytes() + bufferedBytes > diskLimitBytes) {
      throw new IOException("The write would exceed the capacity of " + budget.capacityBytes);
    }
    try {
      appendBuffer(purpose == Purpose.ALARM_ON_FULL_DISK ? alarmAccess : Access.NONE);
    } catch (IOException e) {
      retryAppend(e);
    }
    head.checksum.update(buffer, 0, bufferedBytes);
    segments.parity.addBytes(head, head.sizeBytes, buffer, bufferedBytes);
    if (needsJournal && purpose != Purpose.COMPACTION) {
      addToJournal();
    }
    needsJournal = false;
    head.sizeBytes += bufferedBytes;
    head.unsyncedBytes += bufferedBytes;
    bufferedBytes = 0;
  }

  /**
   * The seal before the buffer becomes durable with it, and its loss would look like a torn write.
   */
  private void addToJournal() {
    int sealBytes = head.unsyncedBytes;
    byte[] bytes = Arrays.copyOf(seal, sealBytes + bufferedBytes);
    System.arraycopy(buffer, 0, bytes, sealBytes, bufferedBytes);
    segments.parity.addToJournal(head.toPosition(head.sizeBytes - sealBytes), bytes);
  }

  /** The disk may be full. Unlike a second sync, a second append cannot hide lost pages. */
  private void retryAppend(IOException failure) throws IOException {
    Access access = alarmAccess.getUnion(Access.INCOMING);
    if (mayUseReserve && reserve.getSizeBytes() > 0) {
      reserve.delete();
      discardPartialAppend();
      try {
        appendBuffer(alarmAccess);
        return;
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    if (!mayUseReserve || !storage.getAlarmSpace().isAvailable(access)) {
      throw failure;
    }
    discardPartialAppend();
    appendBuffer(access);
  }

  private void discardPartialAppend() throws IOException {
    if (storage.listFiles().contains(head.name) && storage.getSize(head.name) > head.sizeBytes) {
      storage.truncate(head.name, head.sizeBytes);
    }
  }

  private void appendBuffer(Access access) throws IOException {
    storage.getAlarmSpace().setAccess(access);
    try {
      storage.append(head.name, buffer, 0, bufferedBytes);
    } finally {
      storage.getAlarmSpace().setAccess(Access.NONE);
    }
  }
}
