package org.driftpost.core.carry;

import com.carrotsearch.hppc.LongArrayDeque;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The inventory entries of the items that a relay has evicted, until they expire. Without them,
 * phones would upload each item again and again. A damaged entry only matches nothing.
 */
public final class EvictedTags {
  public static final int ENTRY_BYTES = 1 + Integer.BYTES;
  private static final String NAME = SharedStorage.CACHE_PREFIX + "evicted";

  /** The expiry hour above the entry, oldest eviction first. */
  private final LongArrayDeque entries = new LongArrayDeque(0);

  EvictedTags() {}

  public int getSize() {
    return entries.size();
  }

  /** Returns the disk space that {@link #save} takes. */
  public long getBytes() {
    return (long) ENTRY_BYTES * entries.size();
  }

  public int getEntry(int position) {
    return (int) entries.buffer[(entries.head + position) % entries.buffer.length];
  }

  public void add(int entry, int expiryHour) {
    entries.addLast((long) expiryHour << Integer.SIZE | Integer.toUnsignedLong(entry));
  }

  /** Forgets the oldest entries while they have expired, or are more than {@code maxSize}. */
  public void trim(int nowHour, int maxSize) {
    while (!entries.isEmpty()
        && (entries.size() > maxSize || entries.getFirst() >>> Integer.SIZE <= nowHour)) {
      entries.removeFirst();
    }
  }

  void load(SharedStorage storage, int nowHour) {
    ByteBuffer input = ByteBuffer.allocate((int) storage.getKnownSize(NAME));
    try {
      if (input.hasRemaining()) {
        storage.read(NAME, 0, input.array(), 0, input.capacity());
      }
    } catch (IOException unreadable) {
      return;
    }
    while (input.remaining() >= ENTRY_BYTES) {
      int expiryHour = nowHour + (byte) (input.get() - nowHour);
      add(input.getInt(), expiryHour);
    }
  }

  void save(SharedStorage storage, CacheLog log) {
    if (storage.getKnownSize(NAME) > 0) {
      log.deleteFile(NAME);
    }
    ByteBuffer output = ByteBuffer.allocate((int) getBytes());
    for (var cursor : entries) {
      output.put((byte) (cursor.value >>> Integer.SIZE)).putInt((int) cursor.value);
    }
    try {
      if (!entries.isEmpty()) {
        storage.append(NAME, output.array(), 0, output.capacity());
      }
    } catch (IOException e) {
      log.deleteFile(NAME);
    }
  }
}
