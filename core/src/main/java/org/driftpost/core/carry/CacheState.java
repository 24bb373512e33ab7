package org.driftpost.core.carry;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The saved attributes of the copies: back-off, weight, hint, label and flags. A save writes only
 * those that {@link CopyIndex} marks as changed. Losing them costs no copy: an item that they do
 * not cover is private and has a default weight.
 *
 * <p>A batch has the stay's ID and state, the counted copies by record, and for each segment its
 * size and its items by offset. An item within that size that no batch lists is garbage.
 */
final class CacheState {
  /** What one cache copy adds to a batch. */
  static final int ENTRY_BYTES = 7;

  /** The attributes of an item that was garbage at the last save. */
  static final long DEAD = 0;

  /** The attributes of an item that is newer than the last save. */
  static final long UNKNOWN = -1;

  /** Version 1 stores the gaps between sorted offsets, in a byte or after this one in four. */
  private static final int LONG_GAP = 0xff;

  /** Shorter than every item but a checksum, so a rounded offset still identifies its item. */
  private static final int OFFSET_UNIT_BYTES = 8;

  private static final int PRIVATE_BIT = 0x80;

  /** Above the weight code, which has 15 bits. */
  private static final int ACKNOWLEDGED_BIT = 1 << 31;

  private static final int BACKOFF_BITS = 3;
  private static final int UNIT_SHIFT = BACKOFF_BITS + Integer.SIZE;
  private static final int SEGMENT_HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int COUNTED_ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** The changes that a file may always take before a snapshot replaces it. */
  private static final int MIN_CHANGE_BYTES = 2048;

  /** The entries of one segment in each batch, and how much of the segment they cover. */
  private static final class SavedSegment {
    final List<StateLog.Batch> runs = new ArrayList<>();
    int coveredBytes;
  }

  private final LongLongHashMap attributesByCountedKey = new LongLongHashMap();
  private final TreeMap<Long, SavedSegment> segmentsBySequence = new TreeMap<>();
  long stayId = Long.MIN_VALUE;
  byte[] stayState = {};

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
    long copyCount = indexes.stream().mapToInt(CopyIndex::getSize).sum();
    int changeCount = indexes.stream().mapToInt(i -> i.unsavedSlots.cardinality()).sum();
    // A longer file needs fewer snapshots, but would displace copies from a full store.
    long maxEntryCount = log.isMostlyEmpty() ? 4 * copyCount : copyCount * 3 / 2;
    boolean snapshot =
        !file.canAppend(ENTRY_BYTES * (maxEntryCount - changeCount) + MIN_CHANGE_BYTES);
    LongArrayList counted = new LongArrayList();
    if (snapshot) {
      log.getSegments().forEach(segment -> segment.unsavedEntries.clear());
    }
    for (int i = 0; i < indexes.size(); i++) {
      CopyIndex index = indexes.get(i);
      index.unsavedSlots.set(0, snapshot ? index.getSize() : 0);
      collectEntries(index, i % 2 == 0 ? 0 : PRIVATE_BIT, log, counted);
    }
    int entryCount = log.getSegments().stream().mapToInt(s -> s.unsavedEntries.size()).sum();
    int entryBytes = ENTRY_BYTES * entryCount + COUNTED_ENTRY_BYTES * counted.size() / 2;
    int headerBytes = SEGMENT_HEADER_BYTES * (1 + log.getSegments().size()) + stayState.length;
    ByteBuffer output = StateLog.allocateBatch(headerBytes + entryBytes);
    output.putLong(stayId).put((byte) stayState.length).put(stayState).putInt(counted.size() / 2);
    for (int i = 0; i < counted.size(); i += 2) {
      output.putLong(counted.get(i)).putInt((int) counted.get(i + 1));
    }
    for (CacheLog.Segment segment : log.getSegments()) {
      if (snapshot || !segment.unsavedEntries.isEmpty() || segment.savedSize != segment.size) {
        encodeSegment(segment, output);
      }
    }
    if (snapshot) {
      file.writeSnapshot(output);
    } else {
      file.appendChanges(output);
    }
  }

  /** Returns the entry of a cache item: its rounded offset above its attributes. */
  static long createEntry(int location, long attributes) {
    long unit = CacheLog.getOffset(location) / OFFSET_UNIT_BYTES;
    return unit << UNIT_SHIFT | attributes;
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
      ByteBuffer input = run.body();
      long entry = 0;
      for (int remaining = input.getInt(); remaining > 0; remaining--) {
        entry = decodeEntry(input, run.version(), entry);
        int unit = (int) (entry >>> UNIT_SHIFT);
        // A power loss may have truncated the segment.
        if (unit < attributesByUnit.length) {
          attributesByUnit[unit] = entry & ((1L << UNIT_SHIFT) - 1);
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

  /** Applies the back-off, the weight, the hint and a gateway's acknowledgment. */
  static void applyAttributes(long attributes, CopyIndex index, int slot) {
    index.setBackoff(slot, (int) (attributes >>> Integer.SIZE));
    index.setWeight(slot, Weight.decode(((int) attributes & ~ACKNOWLEDGED_BIT) >>> Short.SIZE));
    if (((int) attributes & ACKNOWLEDGED_BIT) != 0) {
      index.setAcknowledged(slot, true);
    }
    index.setHint(slot, (int) attributes >>> Byte.SIZE & 0xff);
  }

  /** Adds the unsaved cache copies to their segments, and the others' keys and attributes. */
  private static void collectEntries(
      CopyIndex index, int labelBit, CacheLog log, LongArrayList counted) {
    BitSet slots = index.unsavedSlots;
    for (int slot = slots.nextSetBit(0);
        slot >= 0 && slot < index.getSize();
        slot = slots.nextSetBit(slot + 1)) {
      int location = index.getLocation(slot);
      int lowBits = index.getHint(slot) << Byte.SIZE | labelBit | index.getFlags(slot);
      int highBits =
          index.getWeightCode(slot) << Short.SIZE
              | (index.isAcknowledged(slot) ? ACKNOWLEDGED_BIT : 0);
      long attributes = toLong(index.getBackoff(slot), highBits | lowBits);
      if (index.hasFlag(slot, CopyIndex.COUNTED)) {
        counted.add(getCountedKey(location, index.getAddress(slot)), attributes);
      } else {
        log.getSegment(location).unsavedEntries.add(createEntry(location, attributes));
      }
    }
    slots.clear();
  }

  private static void encodeSegment(CacheLog.Segment segment, ByteBuffer output) {
    LongArrayList entries = segment.unsavedEntries;
    output.putLong(segment.sequence).putInt(segment.size).putInt(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      long entry = entries.get(i);
      output.put((byte) (entry >>> 48)).putChar((char) (entry >>> 32)).putInt((int) entry);
    }
    entries.release();
    segment.savedSize = segment.size;
  }

  private void decodeBatch(StateLog.Batch batch) {
    ByteBuffer input = batch.body();
    stayId = input.getLong();
    stayState = new byte[batch.version() == 1 ? 0 : input.get() & 0xff];
    input.get(stayState);
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      attributesByCountedKey.put(input.getLong(), toLong(0, input.getInt()));
    }
    while (input.hasRemaining()) {
      SavedSegment saved =
          segmentsBySequence.computeIfAbsent(input.getLong(), sequence -> new SavedSegment());
      saved.coveredBytes = input.getInt();
      // The entries are decoded one segment at a time, which keeps the heap small.
      saved.runs.add(new StateLog.Batch(batch.version(), input.slice()));
      for (int remaining = input.getInt(); remaining > 0; remaining--) {
        decodeEntry(input, batch.version(), 0);
      }
    }
  }

  private static long decodeEntry(ByteBuffer input, int version, long previousEntry) {
    int firstByte = input.get() & 0xff;
    if (version != 1) {
      return toLong(firstByte << Character.SIZE | input.getChar(), input.getInt());
    }
    long unit =
        (previousEntry >>> UNIT_SHIFT) + (firstByte == LONG_GAP ? input.getInt() : firstByte);
    return unit << UNIT_SHIFT | toLong(0, input.getInt());
  }

  /** A record ID is reused, so the key includes part of the address. */
  private static long getCountedKey(int recordId, long address) {
    return Long.MIN_VALUE | toLong(recordId, (int) address);
  }

  private static long toLong(int highBits, int lowBits) {
    return (long) highBits << Integer.SIZE | Integer.toUnsignedLong(lowBits);
  }
}
