package org.driftpost.core.platform;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of append-only files, owned by one node. Appended bytes are durable only after
 * {@link #sync}; a created or deleted file only after {@link #syncDirectory}.
 */
public interface Storage {
  List<String> listFiles() throws IOException;

  long getSize(String name) throws IOException;

  /** Appends to the file, creating it if needed. A failed call may have appended a prefix. */
  void append(String name, byte[] source, int offset, int length) throws IOException;

  /** Reads exactly {@code length} bytes at {@code position}. */
  void read(String name, long position, byte[] target, int offset, int length) throws IOException;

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

  /** Returns the last watermark written, an earlier one, or {@link Watermark#NONE}. */
  default Watermark readWatermark() {
    return Watermark.NONE;
  }

  /** Follows each commit. Best effort: an earlier watermark is still a valid lower bound. */
  default void writeWatermark(Watermark watermark) {}

  /** Makes deleted files undecryptable with the stored key. Does nothing without encryption. */
  default void rotateKey() throws IOException {}
}
