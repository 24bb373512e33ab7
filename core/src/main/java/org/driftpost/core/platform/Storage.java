package org.driftpost.core.platform;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of append-only files, owned by one node. Appended bytes are durable only after
 * {@link #sync}; a created or deleted file only after {@link #syncDirectory}.
 */
public interface Storage {
  /** Reads the whole log, and may be repeated after a failure. */
  interface RecoveryTask<T> {
    /** With {@code requiresRepair}, it must fail unchanged unless it can repair all damage. */
    T run(boolean requiresRepair) throws IOException;
  }

  List<String> listFiles() throws IOException;

  long getSize(String name) throws IOException;

  /** Appends to the file, creating it if needed. A failed call may have appended a prefix. */
  void append(String name, byte[] source, int offset, int length) throws IOException;

  /** Reads exactly {@code length} bytes at {@code position}. */
  void read(String name, long position, byte[] target, int offset, int length) throws IOException;

  /**
   * Reads the concatenation of {@code ranges} to the start of {@code target}. A storage may overlap
   * the reads. {@link ForwardingStorage} does not forward this, since a decorator may change what
   * {@link #read} returns.
   */
  default void readRanges(FileRanges ranges, byte[] target) throws IOException {
    for (int i = 0; i < ranges.getSize(); i++) {
      read(
          ranges.getName(i),
          ranges.getPosition(i),
          target,
          ranges.getOffset(i),
          ranges.getLength(i));
    }
  }

  void truncate(String name, long size) throws IOException;

  void sync(String name) throws IOException;

  void delete(String name) throws IOException;

  void syncDirectory() throws IOException;

  /**
   * Returns whether the disk can fill up before the store reaches its capacity. The store then
   * keeps a reserve file, within its capacity, so that it can still remove records.
   */
  default boolean canRunOutOfSpace() {
    return false;
  }

  default AlarmSpace getAlarmSpace() {
    return AlarmSpace.NONE;
  }

  /**
   * Runs {@code task}. Only this call may declare an unreadable sector lost, which reads as zeros
   * from then on. Any other read of such a sector fails, so no caller takes zeros for content.
   */
  default <T> T runRecovery(RecoveryTask<T> task) throws IOException {
    return task.run(false);
  }

  /** Returns the last watermark written, an earlier one, or {@link Watermark#NONE}. */
  default Watermark readWatermark() {
    return Watermark.NONE;
  }

  /** Follows each commit. Best effort: an earlier watermark is still a valid lower bound. */
  default void writeWatermark(Watermark watermark) {}

  /** Makes deleted files undecryptable with the stored key. Does nothing without encryption. */
  default void rotateKey() throws IOException {}

  /**
   * As {@link #rotateKey}, but may leave the work to {@link #continueKeyRotation}. {@link
   * ForwardingStorage} forwards neither, since a decorator may have a key of its own.
   */
  default void startKeyRotation() throws IOException {
    rotateKey();
  }

  /** Re-encrypts files until it has done {@code maxBytes}. Returns whether the old key is gone. */
  default boolean continueKeyRotation(long maxBytes) throws IOException {
    return true;
  }
}
