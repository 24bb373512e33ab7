package org.driftpost.core.store;

import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;

/**
 * Typed records in a crash-safe segment log under a hard cap. A record has a body, which stays on
 * disk, and a 64-bit state that is cheap to change. Record IDs are small, dense and reused.
 *
 * <p>Changes are visible at once and become durable together, at the next {@link #commit}. After a
 * {@link StorageException} every call fails, and the store must be reopened. Not thread-safe.
 */
public final class RecordStore {
  /** Receives one live record. The buffer is valid only during the call. */
  public interface Visitor {
    void visitRecord(int id, byte[] buffer, int offset, int length);
  }

  /** Creates a store in empty storage. It exists once its first commit returns. */
  public static RecordStore create(Storage storage, long capacityBytes, NodeListener listener) {
    throw new UnsupportedOperationException();
  }

  public static RecordStore open(Storage storage, NodeListener listener) {
    throw new UnsupportedOperationException();
  }

  /** Returns the bytes that a live record counts against {@link #getLiveLimitBytes}. */
  public static int getRecordBytes(int bodyLength) {
    throw new UnsupportedOperationException();
  }

  /** Visits the live records of {@code type} in ID order. */
  public void forEach(RecordType type, Visitor visitor) {
    throw new UnsupportedOperationException();
  }

  /** Returns the new record's ID, or throws {@link RefusedException} above the live limit. */
  public int insert(RecordType type, byte[] body, int offset, int length, long state) {
    throw new UnsupportedOperationException();
  }

  public void replace(int id, byte[] body) {
    throw new UnsupportedOperationException();
  }

  public void remove(int id) {
    throw new UnsupportedOperationException();
  }

  public long getState(int id) {
    throw new UnsupportedOperationException();
  }

  public void setState(int id, long state) {
    throw new UnsupportedOperationException();
  }

  public int getLength(int id) {
    throw new UnsupportedOperationException();
  }

  /** Copies the body to {@code target} and returns its length. */
  public int read(int id, byte[] target, int offset) {
    throw new UnsupportedOperationException();
  }

  /** Writes and syncs the staged changes atomically. Does nothing if there are none. */
  public void commit() {
    throw new UnsupportedOperationException();
  }

  /** Commits, then erases from disk every replaced or removed body. */
  public void eraseDeadRecords() {
    throw new UnsupportedOperationException();
  }

  public long getLiveBytes() {
    throw new UnsupportedOperationException();
  }

  /** Returns the most that live records may occupy: the cap less the room for compaction. */
  public long getLiveLimitBytes() {
    throw new UnsupportedOperationException();
  }

  public long getDiskBytes() {
    throw new UnsupportedOperationException();
  }

  public long getCapacityBytes() {
    throw new UnsupportedOperationException();
  }

  /** Returns the number of damaged regions that {@link #open} skipped, a torn tail aside. */
  public int getDamagedRegionCount() {
    throw new UnsupportedOperationException();
  }

  public boolean isFailed() {
    throw new UnsupportedOperationException();
  }
}
