package org.driftpost.core.carry;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The saved attributes of the copies: back-off, weight, hint, label and flags. A save writes only
 * those that changed. Losing them costs no copy: an item that they do not cover is private and has
 * a default weight.
 *
 * <p>A batch has the stay's ID and state, the counted copies by record, and for each segment its
 * size and its items by offset. An item within that size that no batch lists is garbage.
 */
final class CacheState {
  /** What one cache copy adds to a batch, unless it is over 2,000 bytes after the last. */
  static final int ENTRY_BYTES = 6;

  /** The attributes of an item that was garbage at the last save. */
  static final long DEAD = 0;

  /** The attributes of an item that is newer than the last save. */
  static final long UNKNOWN = -1;

  private static final int LONG_GAP = 0xff;

  /** Shorter than every item but a checksum, so a rounded offset still identifies its item. */
  private static final int OFFSET_UNIT_BYTES = 8;

  private static final int PRIVATE_BIT = 0x80;
  private static final int INDEX_SHIFT = CopyIndex.SLOT_BITS;

  /** In place of the index and slot in the key of a removed item. */
  private static final int NO_SLOT = -1;

  private static final int COUNTED_ENTRY_BYTES = Long.BYTES + ENTRY_BYTES - 1;

  /** Changes may add half a snapshot and this much to the file, before a snapshot replaces it. */
  private static final int MIN_CHANGE_BYTES = 2048;

  /** The entries of one segment in each batch, and how much of the segment they cover. */
  private static final class SavedSegment {
    final List<StateLog.Batch> runs = new ArrayList<>();
    int coveredBytes;
  }

  private final LongLongHashMap attributesByCountedKey = new LongLongHashMap();
  private final TreeMap<Long, SavedSegment> segmentsBySequence = new TreeMap<>();
  private long stayId = Long.MIN_VALUE;
  private byte[] stayState = {};

  /** Reads the saved state, which is empty if the file is missing or damaged. */
  CacheState(StateLog file) {
    try {
      file.readBatches().forEach(this::decodeBatch);
    } catch (BufferUnderflowException malformed) {
      stayId = Long.MIN_VALUE;
      segmentsBySequence.clear();
    }
  }

  /** Saves the changes. {@code indexes} alternate between the local and the private label. */
  static void save(
      StateLog file, CacheLog log, List<CopyIndex> indexes, long stayId, byte[] stayState) {
    int copyCount = indexes.stream().mapToInt(CopyIndex::getSize).sum();
    int changeCount = indexes.stream().mapToInt(i -> i.getUnsavedSlots().cardinality()).sum();
    boolean snapshot =
        !file.canAppend(ENTRY_BYTES * (copyCount * 3L / 2 - changeCount) + MIN_CHANGE_BYTES);
    LongArrayList cached = new LongArrayList();
    LongArrayList counted = new LongArrayList();
    for (int i = 0; i < indexes.size(); i++) {
      CopyIndex index = indexes.get(i);
      BitSet slots = index.getUnsavedSlots();
      slots.set(0, snapshot ? index.getSize() : 0);
      for (int slot = slots.nextSetBit(0);
          slot >= 0 && slot < index.getSize();
          slot = slots.nextSetBit(slot + 1)) {
        (index.hasFlag(slot, CopyIndex.COUNTED) ? counted : cached)
            .add(toKey(index.getLocation(slot), i << INDEX_SHIFT | slot));
      }
      slots.clear();
    }
    for (CacheLog.Segment segment : log.getSegments()) {
      for (int i = 0; i < segment.removedLocations.size() && !snapshot; i++) {
        cached.add(toKey(segment.removedLocations.get(i), NO_SLOT));
      }
      segment.removedLocations.release();
      segment.savedSize = snapshot ? 0 : segment.savedSize;
    }
    Arrays.sort(cached.buffer, 0, cached.size());
    ByteBuffer output =
        StateLog.allocateBatch(
            16 * (1 + log.getSegments().size())
                + stayState.length
                + (ENTRY_BYTES + Integer.BYTES) * cached.size()
                + COUNTED_ENTRY_BYTES * counted.size());
    output.putLong(stayId).put((byte) stayState.length).put(stayState).putInt(counted.size());
    for (int i = 0; i < counted.size(); i++) {
      long key = counted.get(i);
      long address = getIndex(indexes, key).getAddress(getSlot(key));
      encodeAttributes(indexes, key, output.putLong(getCountedKey(getLocation(key), address)));
    }
    log.getSegments().forEach(segment -> encodeSegment(segment, cached, indexes, output));
    if (snapshot) {
      file.writeSnapshot(output);
    } else {
      file.appendChanges(output);
    }
  }

  long getStayId() {
    return stayId;
  }

  byte[] getStayState() {
    return stayState;
  }

  /** Returns the sequence from which a new segment cannot be taken for one that is covered. */
  long getEndSequence() {
    return segmentsBySequence.isEmpty() ? 0 : segmentsBySequence.lastKey() + 1;
  }

  /** Returns the attributes of a segment's items, {@link #DEAD} or {@link #UNKNOWN}, by offset. */
  IntToLongFunction getAttributes(CacheLog.Segment segment) {
    SavedSegment saved = segmentsBySequence.getOrDefault(segment.sequence, new SavedSegment());
    long[] attributesByUnit = new long[segment.size / OFFSET_UNIT_BYTES + 1];
    for (StateLog.Batch run : saved.runs) {
      int unit = 0;
      for (int remaining = run.body().getInt(); remaining > 0; remaining--) {
        unit += decodeGap(run.body());
        long attributes = decodeAttributes(run);
        // A power loss may have truncated the segment.
        if (unit >= 0 && unit < attributesByUnit.length) {
          attributesByUnit[unit] = attributes;
        }
      }
    }
    return offset ->
        offset < saved.coveredBytes ? attributesByUnit[offset / OFFSET_UNIT_BYTES] : UNKNOWN;
  }

  long getCountedAttributes(int recordId, long address) {
    return attributesByCountedKey.getOrDefault(getCountedKey(recordId, address), UNKNOWN);
  }

  static Label getLabel(long attributes) {
    return (attributes & PRIVATE_BIT) == 0 ? Label.LOCAL : Label.PRIVATE;
  }

  static int getFlags(long attributes) {
    return (int) attributes & (PRIVATE_BIT - 1);
  }

  /** Applies the back-off, the weight and the hint. */
  static void applyAttributes(long attributes, CopyIndex index, int slot) {
    index.setBackoff(slot, (int) (attributes >>> Integer.SIZE));
    index.setWeight(slot, Weight.decode((int) attributes >>> Short.SIZE));
    index.setHint(slot, (int) attributes >>> Byte.SIZE & 0xff);
  }

  private static void encodeSegment(
      CacheLog.Segment segment, LongArrayList cached, List<CopyIndex> indexes, ByteBuffer output) {
    int start = findFirst(cached, CacheLog.toLocation(segment, 0));
    int end = findFirst(cached, CacheLog.toLocation(segment, segment.size));
    if (start == end && segment.savedSize == segment.size) {
      return;
    }
    segment.savedSize = segment.size;
    output.putLong(segment.sequence).putInt(segment.size).putInt(end - start);
    int previousUnit = 0;
    for (int i = start; i < end; i++) {
      int unit = CacheLog.getOffset(getLocation(cached.get(i))) / OFFSET_UNIT_BYTES;
      int gap = unit - previousUnit;
      output.put((byte) Math.min(gap, LONG_GAP));
      if (gap >= LONG_GAP) {
        output.putInt(gap);
      }
      encodeAttributes(indexes, cached.get(i), output);
      previousUnit = unit;
    }
  }

  private static void encodeAttributes(List<CopyIndex> indexes, long key, ByteBuffer output) {
    if ((int) key == NO_SLOT) {
      output.put((byte) DEAD).putInt((int) DEAD);
      return;
    }
    CopyIndex index = getIndex(indexes, key);
    int slot = getSlot(key);
    int label = ((int) key >>> INDEX_SHIFT) % 2 == 0 ? 0 : PRIVATE_BIT;
    output.put((byte) index.getBackoff(slot)).putShort((short) index.getWeightCode(slot));
    output.put((byte) index.getHint(slot)).put((byte) (label | index.getFlags(slot)));
  }

  private void decodeBatch(StateLog.Batch batch) {
    ByteBuffer input = batch.body();
    stayId = input.getLong();
    stayState = new byte[batch.version() == 1 ? 0 : input.get() & 0xff];
    input.get(stayState);
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      attributesByCountedKey.put(input.getLong(), decodeAttributes(batch));
    }
    while (input.hasRemaining()) {
      SavedSegment saved =
          segmentsBySequence.computeIfAbsent(input.getLong(), sequence -> new SavedSegment());
      saved.coveredBytes = input.getInt();
      // The entries are decoded one segment at a time, which keeps the heap small.
      saved.runs.add(new StateLog.Batch(batch.version(), input.slice()));
      for (int remaining = input.getInt(); remaining > 0; remaining--) {
        decodeGap(input);
        decodeAttributes(batch);
      }
    }
  }

  private static int decodeGap(ByteBuffer input) {
    int gap = input.get() & 0xff;
    return gap == LONG_GAP ? input.getInt() : gap;
  }

  /** Version 1 has no back-off. */
  private static long decodeAttributes(StateLog.Batch batch) {
    int backoff = batch.version() == 1 ? 0 : batch.body().get() & 0xff;
    return toKey(backoff, batch.body().getInt());
  }

  private static int findFirst(LongArrayList sorted, int location) {
    int position = Arrays.binarySearch(sorted.buffer, 0, sorted.size(), toKey(location, 0));
    return position < 0 ? ~position : position;
  }

  /** A record ID is reused, so the key includes part of the address. */
  private static long getCountedKey(int recordId, long address) {
    return Long.MIN_VALUE | toKey(recordId, (int) address);
  }

  private static long toKey(int location, int lowBits) {
    return (long) location << Integer.SIZE | Integer.toUnsignedLong(lowBits);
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
}
