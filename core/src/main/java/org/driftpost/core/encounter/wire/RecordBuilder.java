package org.driftpost.core.encounter.wire;

import java.util.Arrays;
import org.driftpost.core.carry.BatchReader;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.jspecify.annotations.Nullable;

/** Collects items into one record, which callers write in place. */
public final class RecordBuilder {
  private static final int MAX_ITEM_BYTES = CacheItem.MAX_BYTES + Batch.HANDOFF_PREFIX_BYTES;

  /** A record takes about this long on air, which bounds what a cut link wastes. */
  private static final double RECORD_SECONDS = 0.3;

  private final int targetBytes;
  private int size = 1;

  /** It grows at the first item, since most rounds have no record of some kind. */
  private byte[] buffer;

  public RecordBuilder(byte kind, LinkProperties link) {
    int maxBytes = Link.MAX_RECORD_BYTES - MAX_ITEM_BYTES;
    int airtimeBytes = (int) (link.bytesPerSecond() * RECORD_SECONDS);
    targetBytes = Math.max(MAX_ITEM_BYTES, Math.min(maxBytes, airtimeBytes));
    buffer = new byte[] {kind};
  }

  /** Returns the array to write to. Unless the record is full, any item fits at its size. */
  public byte[] getBuffer() {
    if (buffer.length == 1) {
      buffer = Arrays.copyOf(buffer, targetBytes + MAX_ITEM_BYTES);
    }
    return buffer;
  }

  public int getSize() {
    return size;
  }

  public boolean isFull() {
    return size >= targetBytes;
  }

  /** Includes the {@code length} bytes that the caller has written. */
  public void addBytes(int length) {
    size += length;
  }

  /** Completes the items that {@code reader} has scheduled; returns false if it removed any. */
  public boolean tryFinishReads(BatchReader reader) {
    int removedBytes = reader.finishReads(buffer, size);
    size -= removedBytes;
    return removedBytes == 0;
  }

  /** Returns the record, or null if it has no item, and empties the builder. */
  public byte @Nullable [] poll() {
    byte[] record = size == 1 ? null : Arrays.copyOf(buffer, size);
    size = 1;
    return record;
  }
}
