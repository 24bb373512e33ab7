package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.Buffer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * The saved attributes of the copies: back-off, weight, hint, label and flags. A save writes only
 * those that {@link CopyIndex} marks as changed. Losing them costs no copy: an item that they do
 * not cover is private and has a default weight.
 *
 * <p>A batch has the stay's ID and state, the counted copies by record, for each segment its size
 * and its items by offset, and the sizes of the indexes. An item within that size that no batch
 * lists is garbage. The first batch of a stay makes all earlier entries private, so a change of
 * zone rewrites none for that.
 */
final class CacheState {
  /** What one cache copy adds to a batch. */
  static final int ENTRY_BYTES = 6;

  /** The attributes of an item that was garbage at the last save. */
  static final int DEAD = 0;

  /** The attributes of an item that is newer than the last save. */
  static final int UNKNOWN = -1;

  /** Shorter than every item but a checksum, so a rounded offset still identifies its item. */
  private static final int OFFSET_UNIT_BYTES = 16;

  // Attributes have the flags in their low bits, and then these fields.
  private static final int PRIVATE_BIT = 1 << 7;
  private static final int HINT_SHIFT = 8;
  private static final int WEIGHT_SHIFT = 16;
  private static final int ACKNOWLEDGED_BIT = 1 << 28;
  private static final int BACKOFF_SHIFT = 29;
  private static final int ATTRIBUTE_BITS = 31;
  private static final int ATTRIBUTE_MASK = -1 >>> (Integer.SIZE - ATTRIBUTE_BITS);

  private static final int SIZE_UNIT_COUNT = 128;
  private static final int COUNTED_GROUP = CacheLog.MAX_SEGMENT_COUNT;
  private static final int SEGMENT_HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int COUNTED_ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** The changes that a file may always take before a snapshot replaces it. */
  private static final int MIN_CHANGE_BYTES = 2048;

  /** The entries of one segment in one batch, and whether a stay has ended since. */
  private record Run(ByteBuffer entries, boolean earlierStay) {}

  /** The entries of one segment, and how much of the segment they cover. */
  private static final class SavedSegment {
    final List<Run> runs = new ArrayList<>();
    int coveredBytes;
  }

  private final LongIntHashMap attributesByCountedKey = new LongIntHashMap();
  private final TreeMap<Long, SavedSegment> segmentsBySequence = new TreeMap<>();
  private int[] attributesByUnit = {};
  private CharBuffer indexSizes = CharBuffer.allocate(0);
  long stayId = Long.MIN_VALUE;
  byte[] stayState = {};

  /** Reads the saved state, which is empty if the file is missing or damaged. */
  CacheState(StateLog file) {
    try {
      List<StateLog.Batch> batches = file.readBatches();
      int stayStart = 0;
      for (int i = 0; i < batches.size(); i++) {
        stayStart = batches.get(i).newStay() ? i : stayStart;
      }
      for (int i = 0; i < batches.size(); i++) {
        decodeBatch(batches.get(i).body(), i < stayStart);
      }
    } catch (BufferUnderflowException malformed) {
      stayId = Long.MIN_VALUE;
      segmentsBySequence.clear();
    }
  }

  /** Saves the changes. {@code indexes} alternate between the local and the private label. */
  static void save(
      StateLog file, CacheLog log, List<CopyIndex> indexes, long stayId, byte[] stayState) {
    long copyCount = indexes.stream().mapToInt(CopyIndex::getSize).sum();
    int changeCount = indexes.stream().mapToInt(i -> i.unsavedSlots.countSlots()).sum();
    // A longer file needs fewer snapshots, but would displace copies from a full store.
    long maxEntryCount = log.isMostlyEmpty() ? 2 * copyCount : copyCount * 3 / 2;
    boolean snapshot =
        !file.canAppend(ENTRY_BYTES * (maxEntryCount - changeCount) + MIN_CHANGE_BYTES);
    if (snapshot) {
      log.getSegments().forEach(segment -> segment.releasedLocations.release());
      indexes.forEach(index -> index.unsavedSlots.setBelow(index.getSize()));
      indexes.forEach(index -> index.reweightedSlots.clear());
    }
    ByteBuffer batch = encodeBatch(log, indexes, stayId, stayState, snapshot);
    if (snapshot) {
      file.writeSnapshot(batch);
    } else {
      file.appendChanges(batch);
    }
  }

  /** Encodes the unsaved entries, and marks them as saved. */
  private static ByteBuffer encodeBatch(
      CacheLog log, List<CopyIndex> indexes, long stayId, byte[] stayState, boolean snapshot) {
    int[] entryCounts = new int[COUNTED_GROUP + 1];
    List<IntArrayList> unsavedSlots = new ArrayList<>();
    for (CopyIndex index : indexes) {
      IntArrayList slots = index.unsavedSlots.listSlots();
      index.unsavedSlots.clear();
      unsavedSlots.add(slots);
      for (int i = 0; i < slots.size(); i++) {
        index.prefetchAttributes(slots.buffer[i]);
        entryCounts[getGroup(index, slots.buffer[i])]++;
      }
    }
    int entryCount = Arrays.stream(entryCounts).sum();
    int releasedCount = log.getSegments().stream().mapToInt(s -> s.releasedLocations.size()).sum();
    ByteBuffer output =
        StateLog.allocateBatch(
            SEGMENT_HEADER_BYTES * (1 + log.getSegments().size())
                + stayState.length
                + Character.BYTES * indexes.size()
                + ENTRY_BYTES * (entryCount + releasedCount)
                + (COUNTED_ENTRY_BYTES - ENTRY_BYTES) * entryCounts[COUNTED_GROUP]);
    output.putLong(stayId).put((byte) stayState.length).put(stayState);
    int[] positions = new int[entryCounts.length];
    positions[COUNTED_GROUP] =
        reserveEntries(output, entryCounts[COUNTED_GROUP], COUNTED_ENTRY_BYTES);
    for (CacheLog.Segment segment : log.getSegments()) {
      int count = entryCounts[segment.slot] + segment.releasedLocations.size();
      if (snapshot || count > 0 || segment.savedSize != segment.size) {
        int position =
            reserveEntries(
                output.putLong(segment.sequence).putInt(segment.size), count, ENTRY_BYTES);
        for (int i = 0; i < segment.releasedLocations.size(); i++, position += ENTRY_BYTES) {
          putEntry(output, position, segment.releasedLocations.get(i), DEAD);
        }
        positions[segment.slot] = position;
        segment.releasedLocations.release();
        segment.savedSize = segment.size;
      }
    }
    for (int i = 0; i < indexes.size(); i++) {
      putEntries(
          indexes.get(i), unsavedSlots.get(i), i % 2 == 0 ? 0 : PRIVATE_BIT, output, positions);
      output.putChar((char) ((indexes.get(i).getSize() + SIZE_UNIT_COUNT - 1) / SIZE_UNIT_COUNT));
    }
    return output;
  }

  /** Returns the sequence from which a new segment cannot be taken for one that is covered. */
  long getEndSequence() {
    return segmentsBySequence.isEmpty() ? 0 : segmentsBySequence.lastKey() + 1;
  }

  /**
   * Returns the attributes of a segment's items, {@link #DEAD} or {@link #UNKNOWN}, by offset. The
   * function is valid until the next call.
   */
  IntUnaryOperator getAttributes(CacheLog.Segment segment) {
    SavedSegment saved = segmentsBySequence.getOrDefault(segment.sequence, new SavedSegment());
    int unitCount = segment.size / OFFSET_UNIT_BYTES + 1;
    if (attributesByUnit.length < unitCount) {
      int maxBytes =
          segmentsBySequence.values().stream().mapToInt(s -> s.coveredBytes).max().orElse(0);
      attributesByUnit = new int[Math.max(unitCount, maxBytes / OFFSET_UNIT_BYTES + 1)];
    }
    Arrays.fill(attributesByUnit, 0, unitCount, DEAD);
    for (Run run : saved.runs) {
      ByteBuffer input = run.entries;
      for (int position = 0; position < input.limit(); position += ENTRY_BYTES) {
        long entry = toLong(input.getChar(position), input.getInt(position + Character.BYTES));
        int unit = (int) (entry >>> ATTRIBUTE_BITS);
        int attributes = (int) entry & ATTRIBUTE_MASK;
        // A power loss may have truncated the segment.
        if (unit < unitCount) {
          attributesByUnit[unit] = run.earlierStay ? applyStayEnd(attributes) : attributes;
        }
      }
    }
    return offset ->
        offset < saved.coveredBytes ? attributesByUnit[offset / OFFSET_UNIT_BYTES] : UNKNOWN;
  }

  /** Returns the size that the index numbered {@code number} had at the last save, rounded up. */
  int getIndexSize(int number) {
    return number < indexSizes.limit() ? SIZE_UNIT_COUNT * indexSizes.get(number) : 0;
  }

  int getCountedAttributes(int recordId, long address) {
    return attributesByCountedKey.getOrDefault(getCountedKey(recordId, address), UNKNOWN);
  }

  static Label getLabel(int attributes) {
    return (attributes & PRIVATE_BIT) == 0 ? Label.LOCAL : Label.PRIVATE;
  }

  static int getFlags(int attributes) {
    return attributes & (PRIVATE_BIT - 1);
  }

  /** Applies the back-off, the weight, the hint and a gateway's acknowledgment. */
  static void applyAttributes(int attributes, CopyIndex index, int slot) {
    index.setBackoff(slot, attributes >>> BACKOFF_SHIFT);
    int packedWeight = attributes >>> WEIGHT_SHIFT & ((1 << Weight.PACKED_BITS) - 1);
    index.setWeight(slot, Weight.decode(Weight.unpack(packedWeight)));
    if ((attributes & ACKNOWLEDGED_BIT) != 0) {
      index.setAcknowledged(slot, true);
    }
    index.setHint(slot, attributes >>> HINT_SHIFT & CopyIndex.NO_HINT);
  }

  /** Returns the slot of the copy's segment, or {@link #COUNTED_GROUP}. */
  private static int getGroup(CopyIndex index, int slot) {
    return index.hasFlag(slot, CopyIndex.COUNTED)
        ? COUNTED_GROUP
        : CacheLog.getSegmentSlot(index.getLocation(slot));
  }

  /** Writes {@code count}, skips that many entries, and returns the position of the first. */
  private static int reserveEntries(ByteBuffer output, int count, int entryBytes) {
    int position = output.putInt(count).position();
    ((Buffer) output).position(position + count * entryBytes);
    return position;
  }

  /** Writes each copy at the next of its group's {@code positions}. */
  private static void putEntries(
      CopyIndex index, IntArrayList slots, int labelBit, ByteBuffer output, int[] positions) {
    for (int i = 0; i < slots.size(); i++) {
      int slot = slots.buffer[i];
      int location = index.getLocation(slot);
      int attributes =
          (index.isAcknowledged(slot) ? ACKNOWLEDGED_BIT : 0)
              | index.getPackedWeight(slot) << WEIGHT_SHIFT
              | index.getHint(slot) << HINT_SHIFT
              | labelBit
              | index.getFlags(slot);
      int group = getGroup(index, slot);
      int position = positions[group];
      if (group == COUNTED_GROUP) {
        output.putLong(position, getCountedKey(location, index.getAddress(slot)));
        output.putInt(position + Long.BYTES, attributes);
        positions[group] += COUNTED_ENTRY_BYTES;
      } else {
        putEntry(output, position, location, index.getBackoff(slot) << BACKOFF_SHIFT | attributes);
        positions[group] += ENTRY_BYTES;
      }
    }
  }

  /** The entry of a cache item is its rounded offset above its attributes. */
  private static void putEntry(ByteBuffer output, int position, int location, int attributes) {
    long entry =
        (long) (CacheLog.getOffset(location) / OFFSET_UNIT_BYTES) << ATTRIBUTE_BITS | attributes;
    output.putChar(position, (char) (entry >>> Integer.SIZE));
    output.putInt(position + Character.BYTES, (int) entry);
  }

  private void decodeBatch(ByteBuffer input, boolean earlierStay) {
    stayId = input.getLong();
    stayState = new byte[input.get() & 0xff];
    input.get(stayState);
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      long key = input.getLong();
      int attributes = input.getInt() & ATTRIBUTE_MASK;
      attributesByCountedKey.put(key, earlierStay ? applyStayEnd(attributes) : attributes);
    }
    while (input.remaining() >= SEGMENT_HEADER_BYTES) {
      SavedSegment saved =
          segmentsBySequence.computeIfAbsent(input.getLong(), sequence -> new SavedSegment());
      saved.coveredBytes = input.getInt();
      long entryBytes = ENTRY_BYTES * Integer.toUnsignedLong(input.getInt());
      if (entryBytes > input.remaining()) {
        throw new BufferUnderflowException();
      }
      // The entries are decoded one segment at a time, which keeps the heap small.
      ByteBuffer entries = input.slice();
      ((Buffer) entries).limit((int) entryBytes);
      saved.runs.add(new Run(entries, earlierStay));
      ((Buffer) input).position(input.position() + entries.limit());
    }
    indexSizes = input.asCharBuffer();
  }

  /** Changes saved attributes as {@link CopyIndex#resetStayAttributes} changes those in memory. */
  private static int applyStayEnd(int attributes) {
    int clearedFlag = (attributes & CopyIndex.AUTHORED) == 0 ? CopyIndex.AT_RELAY : 0;
    int clearedBits = Attributes.MAX_BACKOFF << BACKOFF_SHIFT | clearedFlag;
    return attributes == DEAD ? DEAD : (attributes & ~clearedBits) | PRIVATE_BIT;
  }

  /** A record ID is reused, so the key includes part of the address. */
  private static long getCountedKey(int recordId, long address) {
    return Long.MIN_VALUE | toLong(recordId, (int) address);
  }

  private static long toLong(int highBits, int lowBits) {
    return (long) highBits << Integer.SIZE | Integer.toUnsignedLong(lowBits);
  }
}
