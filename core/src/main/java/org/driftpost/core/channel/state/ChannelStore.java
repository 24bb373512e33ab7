package org.driftpost.core.channel.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;

/** The channel layer's access to the record store: it alone reserves space and commits. */
public final class ChannelStore {
  /** The most by which one packet or timer can grow the stored state of a channel. */
  static final int CHANNEL_GROWTH_BYTES = 1536;

  /** More than one send, invitation or introduction stages. */
  private static final int MAX_CHANGE_BYTES = 32_000;

  /** A contact takes up to 6.5 kB, and the index of a full store a third of the default heap. */
  private static final int HEAP_BYTES_PER_CONTACT = 10_000;

  /** A reserve takes at most one part in this many, so that the smallest store still receives. */
  private static final int MAX_FREE_DIVISOR = 8;

  /** For reading and staging. */
  public final RecordStore records;

  public final MessageSpace messageSpace;

  private final IntPredicate spaceReserver;
  private final LongSupplier heapLimit;
  private int batchDepth;

  /** The store's counts when the running command last had no change of its own. */
  private long keptCommitCount;

  private long keptChangeCount;

  public ChannelStore(RecordStore records, Carrier carrier) {
    this(records, carrier::reserveSpace, carrier::getHeapBytes, carrier::computeOwnEnvelopeBytes);
  }

  /** {@code spaceReserver} does what {@link Carrier#reserveSpace} does. */
  public ChannelStore(RecordStore records, IntPredicate spaceReserver) {
    this(records, spaceReserver, () -> Long.MAX_VALUE, () -> 0);
  }

  private ChannelStore(
      RecordStore records,
      IntPredicate spaceReserver,
      LongSupplier heapLimit,
      LongSupplier ownEnvelopeBytes) {
    this.records = records;
    this.spaceReserver = spaceReserver;
    this.heapLimit = heapLimit;
    messageSpace = new MessageSpace(records, spaceReserver, ownEnvelopeBytes);
  }

  /** Frees space for a record of {@code bodyLength} and for a change of one channel. */
  public boolean reserveSpace(int bodyLength) {
    return reserveSpace(bodyLength, 0);
  }

  /** As {@link #reserveSpace(int)}, and keeps {@code freeBytes} of the store for later commits. */
  public boolean reserveSpace(int bodyLength, int freeBytes) {
    return reserveBytes(RecordStore.getRecordBytes(bodyLength) + CHANNEL_GROWTH_BYTES, freeBytes);
  }

  /** The first attempt evicts for both amounts, but also fails unless both fit in this commit. */
  private boolean reserveBytes(int recordBytes, int maxFreeBytes) {
    int freeBytes = (int) Math.min(maxFreeBytes, records.getLiveLimitBytes() / MAX_FREE_DIVISOR);
    return spaceReserver.test(recordBytes + freeBytes)
        || (freeBytes > 0
            && records.getLiveBytes() + recordBytes + freeBytes <= records.getLiveLimitBytes()
            && spaceReserver.test(recordBytes));
  }

  /** As {@link #reserveSpace} for a channel that a deletion changes, also on a full disk. */
  public boolean reserveSpaceForDeletion() {
    return reserveSpace(0) || canRewrite();
  }

  /** Returns whether a change of one channel fits without an eviction. */
  public boolean canRewrite() {
    return records.canStage(CHANNEL_GROWTH_BYTES)
        && records.getLiveBytes() + CHANNEL_GROWTH_BYTES <= records.getLiveLimitBytes();
  }

  /** As {@link #reserveSpace}, but leaves enough for receipts to arrive in a full store. */
  public void requireSpace(int bodyLength) {
    requireSpace(bodyLength, 0);
  }

  public void requireSpace(int bodyLength, int freeBytes) {
    requireBytes(RecordStore.getRecordBytes(bodyLength) + 2 * CHANNEL_GROWTH_BYTES, freeBytes);
  }

  /** Refuses unless {@code recordBytes} fit, for which it may use the space left for receipts. */
  public void requireBytes(int recordBytes) {
    requireBytes(recordBytes, 0);
  }

  private void requireBytes(int recordBytes, int freeBytes) {
    if (!records.hasDiskSpace()) {
      throw new RefusedException("store_full", "The disk is full: free some space, then try again");
    }
    if (!reserveBytes(recordBytes, freeBytes)) {
      throw new RefusedException(
          "store_full",
          "the store is full: its capacity is " + records.getCapacityBytes() + " bytes");
    }
  }

  /** Refuses unless the heap has space for {@code contactCount} contacts, and the store for one. */
  public void requireHeap(int contactCount) {
    long heapBytes = heapLimit.getAsLong();
    if (contactCount > heapBytes / HEAP_BYTES_PER_CONTACT) {
      throw new RefusedException(
          "store_full",
          "the Java heap of "
              + heapBytes / 1_000_000
              + " MB takes no more than "
              + heapBytes / HEAP_BYTES_PER_CONTACT
              + " contacts and groups; raise -Xmx in JAVA_OPTS by 10 MB for each 1,000 more");
    }
    messageSpace.requireContactSpace();
  }

  public boolean isInBatch() {
    return batchDepth > 0;
  }

  /** In a batch, commits only if the next change might otherwise be refused for lack of space. */
  public void commit() {
    if (batchDepth == 0 || !records.canStage(MAX_CHANGE_BYTES)) {
      records.commit();
    }
  }

  /** Commits, also in a batch. */
  public void commitNow() {
    records.commit();
  }

  /** Returns whether this commit can take an erased message's entry, and still a delivery. */
  public boolean canStageEviction() {
    return records.canStage(3 * CHANNEL_GROWTH_BYTES);
  }

  /** Splits a change of many records into commits that fit beside a full store, and on the disk. */
  public void commitIfStagingIsFull() {
    if (!records.canStage(2 * CHANNEL_GROWTH_BYTES) || !records.canDeferCommit()) {
      records.commit();
    }
  }

  /** Makes space, if possible, for one of many rewrites that each may enlarge a record slightly. */
  public void prepareRewrite() {
    commitIfStagingIsFull();
    reserveSpace(0);
  }

  /** Splits a removal of many records into commits that fit in a full store or on a full disk. */
  public <T> void removeInParts(List<T> items, Consumer<T> removal) {
    records.removeInParts(
        items,
        item -> {
          commitIfStagingIsFull();
          removal.accept(item);
        });
  }

  /**
   * Commits, then erases every replaced or removed body from the disk. Returns false if the erasure
   * must wait for disk space.
   */
  public boolean commitAndErase() {
    return records.eraseDeadRecords();
  }

  /** As {@link MessageSpace#restoreHeadroom}, and commits if the next change needs that space. */
  public void restoreHeadroom(long neededBytes) {
    if (messageSpace.restoreHeadroom(neededBytes) && !records.canStage(MAX_CHANGE_BYTES)) {
      records.commit();
    }
  }

  /**
   * Returns the result of {@code command}. If that throws, none of its staged changes may reach a
   * later commit, so they are discarded as by a crash, and the node reloads. A refusal that
   * precedes all changes, as most do, costs no reload.
   */
  public <T> T callAtomically(Supplier<T> command) {
    keepStagedChanges();
    try {
      return command.get();
    } catch (RuntimeException | Error e) {
      abortUnlessCleanRefusal(e);
      throw e;
    }
  }

  private void abortUnlessCleanRefusal(Throwable failure) {
    long keptCount = records.getCommitCount() == keptCommitCount ? keptChangeCount : 0;
    if (!(failure instanceof RefusedException || failure instanceof MalformedDataException)
        || records.getProtectedChangeCount() > keptCount) {
      records.abort(failure);
    }
  }

  /** Declares the staged changes complete: the running command's refusal need not discard them. */
  public void keepStagedChanges() {
    keptCommitCount = records.getCommitCount();
    keptChangeCount = records.getProtectedChangeCount();
  }

  public void runBatch(Runnable action) {
    RuntimeException failure = null;
    batchDepth++;
    try {
      action.run();
    } catch (RefusedException | MalformedDataException | StorageException e) {
      failure = e;
    } catch (RuntimeException | Error bug) {
      records.abort(bug);
      throw bug;
    } finally {
      batchDepth--;
    }
    // On a failed store this throws, also if the action has caught the first exception.
    commit();
    if (failure != null) {
      throw failure;
    }
  }

  /** Stages a record, new if {@code recordId} is negative, and returns its ID. */
  public int put(int recordId, RecordType type, byte[] body, long state) {
    if (recordId < 0) {
      return records.insert(type, body, 0, body.length, state);
    }
    records.replace(recordId, body);
    if (records.getState(recordId) != state) {
      records.setState(recordId, state);
    }
    return recordId;
  }

  public ByteBuffer readBody(int recordId) {
    byte[] body = new byte[records.getLength(recordId)];
    records.read(recordId, body, 0);
    return ByteBuffer.wrap(body);
  }

  public int getRecordBytes(int recordId) {
    return RecordStore.getRecordBytes(records.getLength(recordId));
  }

  /** Passes the body and the ID of each stored record of {@code type} to {@code loader}. */
  public void forEach(RecordType type, ObjIntConsumer<ByteBuffer> loader) {
    records.forEach(
        type,
        (id, bytes, offset, length) -> loader.accept(ByteBuffer.wrap(bytes, offset, length), id));
  }
}
