package org.driftpost.replay.scenario;

import org.jspecify.annotations.Nullable;

/** Streams the rows of one scenario file in time order. Not thread-safe. */
public interface RowReader<T> extends AutoCloseable {
  /**
   * Returns the next row, or null at the end. Throws {@link MalformedDataException} on a bad row.
   */
  @Nullable T read();

  @Override
  void close();
}
