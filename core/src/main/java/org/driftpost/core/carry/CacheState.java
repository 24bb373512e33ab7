package org.driftpost.core.carry;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * The file that saves each copy's weight, hint, flags and label, which change too often to log.
 * Losing it costs no copy: an item that it does not cover is private and has a default weight.
 */
final class CacheState {
  /** What one cache copy adds to the file, unless it is over 2,000 bytes after the last. */
  static final int ENTRY_BYTES = 5;

  /** The attributes of an item that was garbage when the file was written. */
  static final int DEAD = 0;

  /** The attributes of an item that is newer than the file. */
  static final int UNKNOWN = -1;

  private static final String NAME = SharedStorage.CACHE_PREFIX + "state";
  private static final byte VERSION = 1;
  private static final int LONG_GAP = 0xff;

  /** Shorter than every item but a checksum, so a rounded offset still identifies its item. */
  private static final int OFFSET_UNIT_BYTES = 8;

  private static final int PRIVATE_BIT = 0x80;
  private static final int INDEX_SHIFT = CopyIndex.SLOT_BITS;

  /** By segment sequence above offset; for a counted copy by {@link #getCountedKey}. */
  private final LongIntHashMap attributesByKey = new LongIntHashMap();

  private final LongIntHashMap coveredBytesBySequence = new LongIntHashMap();
  private long stayId = Long.MIN_VALUE;
  private long endSequence;

  private CacheState() {}

  /** Returns the saved state, which is empty if the file is missing or damaged. */
  static CacheState load(SharedStorage storage) {
    byte[] content = new byte[(int) storage.getKnownSize(NAME)];
    CacheState state = new CacheState();
    try {
      if (content.length > Integer.BYTES) {
        storage.read(NAME, 0, content, 0, content.length);
        state.decode(ByteBuffer.wrap(content));
      }
      return state;
    } catch (IOException | BufferUnderflowException e) {
      return new CacheState();
    }
  }

  /** Replaces the file. {@code indexes} alternate between the local and the private label. */
  static void save(SharedStorage storage, CacheLog log, List<CopyIndex> indexes, long stayId) {
    LongArrayList cached = new LongArrayList(indexes.stream().mapToInt(CopyIndex::getSize).sum());
    LongArrayList counted = new LongArrayList();
    for (int i = 0; i < indexes.size(); i++) {
      CopyIndex index = indexes.get(i);
      for (int slot = 0; slot < index.getSize(); slot++) {
        long key = (long) index.getLocation(slot) << Integer.SIZE | (long) i << INDEX_SHIFT | slot;
        (index.hasFlag(slot, CopyIndex.COUNTED) ? counted : cached).add(key);
      }
    }
    Arrays.sort(cached.buffer, 0, cached.size());
    ByteBuffer output =
        ByteBuffer.allocate(
            32 + 16 * log.getSegments().size() + 9 * cached.size() + 12 * counted.size());
    output.put(VERSION).putLong(stayId).putInt(counted.size());
    for (int i = 0; i < counted.size(); i++) {
      long key = counted.get(i);
      long address = getIndex(indexes, key).getAddress(getSlot(key));
      output.putLong(getCountedKey(getLocation(key), address));
      output.putInt(encodeAttributes(indexes, key));
    }
    for (CacheLog.Segment segment : log.getSegments()) {
      encodeSegment(segment, cached, indexes, output);
    }
    output.putInt(computeChecksum(output.array(), output.position()));
    if (storage.getKnownSize(NAME) > 0) {
      log.deleteFile(NAME);
    }
    try {
      if (cached.size() + counted.size() > 0) {
        storage.append(NAME, output.array(), 0, output.position());
      }
      // Otherwise a power loss could bring back every cache file deleted since the last sync.
      storage.syncDirectory();
    } catch (IOException e) {
      log.deleteFile(NAME);
    }
  }

  long getStayId() {
    return stayId;
  }

  /** Returns the sequence from which a new segment cannot be taken for one that is covered. */
  long getEndSequence() {
    return endSequence;
  }

  /** Returns the saved attributes of an item, {@link #DEAD} or {@link #UNKNOWN}. */
  int getAttributes(CacheLog.Segment segment, int offset) {
    return offset >= coveredBytesBySequence.get(segment.sequence)
        ? UNKNOWN
        : attributesByKey.getOrDefault(segment.sequence << 24 | offset / OFFSET_UNIT_BYTES, DEAD);
  }

  int getCountedAttributes(int recordId, long address) {
    return attributesByKey.getOrDefault(getCountedKey(recordId, address), UNKNOWN);
  }

  static Label getLabel(int attributes) {
    return (attributes & PRIVATE_BIT) == 0 ? Label.LOCAL : Label.PRIVATE;
  }

  static int getFlags(int attributes) {
    return attributes & (PRIVATE_BIT - 1);
  }

  static void applyWeightAndHint(int attributes, CopyIndex index, int slot) {
    index.setWeight(slot, Weight.decode(attributes >>> Short.SIZE));
    index.setHint(slot, attributes >>> Byte.SIZE & 0xff);
  }

  private static void encodeSegment(
      CacheLog.Segment segment, LongArrayList cached, List<CopyIndex> indexes, ByteBuffer output) {
    int start = findFirst(cached, CacheLog.toLocation(segment, 0));
    int end = findFirst(cached, CacheLog.toLocation(segment, segment.size));
    output.putLong(segment.sequence).putInt(segment.size).putInt(end - start);
    int previousUnit = 0;
    for (int i = start; i < end; i++) {
      long key = cached.get(i);
      int unit = CacheLog.getOffset(getLocation(key)) / OFFSET_UNIT_BYTES;
      int gap = unit - previousUnit;
      output.put((byte) Math.min(gap, LONG_GAP));
      if (gap >= LONG_GAP) {
        output.putInt(gap);
      }
      output.putInt(encodeAttributes(indexes, key));
      previousUnit = unit;
    }
  }

  private void decode(ByteBuffer input) {
    int end = input.limit() - Integer.BYTES;
    if (input.getInt(end) != computeChecksum(input.array(), end) || input.get() != VERSION) {
      return;
    }
    attributesByKey.ensureCapacity(end / ENTRY_BYTES);
    stayId = input.getLong();
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      attributesByKey.put(input.getLong(), input.getInt());
    }
    while (input.position() < end) {
      long sequence = input.getLong();
      coveredBytesBySequence.put(sequence, input.getInt());
      endSequence = Math.max(endSequence, sequence + 1);
      int unit = 0;
      for (int remaining = input.getInt(); remaining > 0; remaining--) {
        int gap = input.get() & 0xff;
        unit += gap == LONG_GAP ? input.getInt() : gap;
        attributesByKey.put(sequence << 24 | unit, input.getInt());
      }
    }
  }

  private static int findFirst(LongArrayList sorted, int location) {
    int position = Arrays.binarySearch(sorted.buffer, 0, sorted.size(), (long) location << 32);
    return position < 0 ? ~position : position;
  }

  /** A record ID is reused, so the key includes part of the address. It is negative. */
  private static long getCountedKey(int recordId, long address) {
    return Long.MIN_VALUE | (long) recordId << Integer.SIZE | Integer.toUnsignedLong((int) address);
  }

  private static int encodeAttributes(List<CopyIndex> indexes, long key) {
    CopyIndex index = getIndex(indexes, key);
    int slot = getSlot(key);
    int label = ((int) key >>> INDEX_SHIFT) % 2 == 0 ? 0 : PRIVATE_BIT;
    return index.getWeightCode(slot) << Short.SIZE
        | index.getHint(slot) << Byte.SIZE
        | label
        | index.getFlags(slot);
  }

  private static CopyIndex getIndex(List<CopyIndex> indexes, long key) {
    return indexes.get((int) key >>> INDEX_SHIFT);
  }

  private static int getSlot(long key) {
    return (int) key & ((1 << INDEX_SHIFT) - 1);
  }

  private static int getLocation(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
