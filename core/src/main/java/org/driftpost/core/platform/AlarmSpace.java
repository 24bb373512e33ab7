package org.driftpost.core.platform;

import java.io.IOException;

/**
 * Disk blocks that a {@link Storage} owns, so that a full disk still takes an alarm. Deleting a
 * file would not do, since the freed blocks may go to another user. So the file of an alarm moves
 * into such blocks, and the rest of them is then preallocated for its later appends.
 */
public interface AlarmSpace {
  AlarmSpace NONE = new AlarmSpace() {};

  /** Which of the owned blocks the next append moves its file into, unless it has some already. */
  enum Access {
    NONE,

    /** Those for incoming alarms, since no encounter gets as far without its small commits. */
    INCOMING,
    ALL;

    public Access getUnion(Access other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** Returns whether a file can still move into owned blocks. */
  default boolean isAvailable(Access access) {
    return false;
  }

  default void setAccess(Access access) {}

  /** Returns the bytes that can be appended to the file without a new block. */
  default long getPreallocatedBytes(String name) throws IOException {
    return 0;
  }

  /** Frees those bytes. After a crash they would read as a torn write at the file's end. */
  default void releasePreallocation(String name) throws IOException {}
}
