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
  /** The most that one cache copy adds to a batch. */
  static final int ENTRY_BYTES = StateRun.LONG_ENTRY_BYTES;

  /** The attributes of an item that was garbage at the last save. */
  static final int DEAD = 0;

  /** The attributes of an item that is newer than the last save. */
  static final int UNKNOWN = -1;

  // Attributes have the flags in their low bits, and then these fields.
  static final int PRIVATE_BIT = 1 << 7;
  private static final int HINT_SHIFT = 8;
  private static final int WEIGHT_SHIFT = 16;
  static final int ACKNOWLEDGED_BIT = 1 << 28;
  private static final int BACKOFF_SHIFT = 29;
  static final int ATTRIBUTE_BITS = 31;
  static final int ATTRIBUTE_MASK = -1 >>> (Integer.SIZE - ATTRIBUTE_BITS);

  private static final int SIZE_UNIT_COUNT = 128;
  private static final int SEGMENT_HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int COUNTED_ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** The changes that a file may always take before a snapshot replaces it. */
  private static final int MIN_CHANGE_BYTES = 2048;

  /** A {@link StateRun}, the size that its segment had, and whether a stay has ended since. */
  private record Run(ByteBuffer entries, int segmentBytes, boolean earlierStay) {}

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
    StateLog.Output batch = encodeBatch(log, indexes, stayId, stayState, snapshot);
    if (snapshot) {
      file.writeSnapshot(batch);
    } else {
      file.appendChanges(batch);
    }
  }

  /** Encodes the unsaved entries, and marks them as saved. */
  private static StateLog.Output encodeBatch(
      CacheLog log, List<CopyIndex> indexes, long stayId, byte[] stayState, boolean snapshot) {
    StateRun[] runs = new StateRun[CacheLog.MAX_SEGMENT_COUNT];
    for (CacheLog.Segment segment : log.getSegments()) {
      runs[segment.slot] = new StateRun(segment.size);
      for (int i = 0; i < segment.releasedLocations.size(); i++) {
        runs[segment.slot].countEntry(CacheLog.getOffset(segment.releasedLocations.get(i)), DEAD);
      }
    }
    List<IntArrayList> unsavedSlots = new ArrayList<>();
    int countedCount = 0;
    for (CopyIndex index : indexes) {
      IntArrayList slots = index.unsavedSlots.listSlots();
      index.unsavedSlots.clear();
      unsavedSlots.add(slots);
      countedCount += countEntries(index, slots, runs);
    }
    int entryCount = log.getSegments().stream().mapToInt(s -> runs[s.slot].getEntryCount()).sum();
    int savedBytes = log.getSegments().stream().mapToInt(s -> runs[s.slot].getSavedBytes()).sum();
    ByteBuffer output =
        StateLog.allocateBatch(
            SEGMENT_HEADER_BYTES * (1 + log.getSegments().size())
                + stayState.length
                + Character.BYTES * indexes.size()
                + (ENTRY_BYTES * entryCount - savedBytes)
                + COUNTED_ENTRY_BYTES * countedCount);
    output.putLong(stayId).put((byte) stayState.length).put(stayState).putInt(countedCount);
    ByteBuffer countedOutput = output.slice();
    ((Buffer) output).position(output.position() + COUNTED_ENTRY_BYTES * countedCount);
    for (CacheLog.Segment segment : log.getSegments()) {
      StateRun run = runs[segment.slot];
      if (snapshot || run.getEntryCount() > 0 || segment.savedSize != segment.size) {
        run.reserveSpace(output.putLong(segment.sequence).putInt(segment.size));
        for (int i = 0; i < segment.releasedLocations.size(); i++) {
          run.putEntry(output, CacheLog.getOffset(segment.releasedLocations.get(i)), DEAD);
        }
        segment.releasedLocations.release();
        segment.savedSize = segment.size;
      }
    }
    for (int i = 0; i < indexes.size(); i++) {
      int labelBit = i % 2 == 0 ? 0 : PRIVATE_BIT;
      putEntries(indexes.get(i), unsavedSlots.get(i), labelBit, runs, output, countedOutput);
      output.putChar((char) ((indexes.get(i).getSize() + SIZE_UNIT_COUNT - 1) / SIZE_UNIT_COUNT));
    }
    return new StateLog.Output(output, savedBytes);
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
    int unitCount = StateRun.getUnit(segment.size) + 1;
    if (attributesByUnit.length < unitCount) {
      int maxBytes =
          segmentsBySequence.values().stream().mapToInt(s -> s.coveredBytes).max().orElse(0);
      attributesByUnit = new int[Math.max(unitCount, StateRun.getUnit(maxBytes) + 1)];
    }
    Arrays.fill(attributesByUnit, 0, unitCount, DEAD);
    for (Run run : saved.runs) {
      StateRun.forEachEntry(
          run.entries,
          run.segmentBytes,
          (unit, attributes) -> {
            // A power loss may have truncated the segment.
            if (unit < unitCount) {
              attributesByUnit[unit] = run.earlierStay ? applyStayEnd(attributes) : attributes;
            }
          });
    }
    return offset ->
        offset < saved.coveredBytes ? attributesByUnit[StateRun.getUnit(offset)] : UNKNOWN;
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

  /** Counts each cache copy in the run of its segment, and returns the number of the others. */
  private static int countEntries(CopyIndex index, IntArrayList slots, StateRun[] runs) {
    int countedCount = 0;
    for (int i = 0; i < slots.size(); i++) {
      int slot = slots.buffer[i];
      int flags = getSavedFlags(index, slot);
      int location = index.getLocation(slot);
      if ((flags & CopyIndex.COUNTED) != 0) {
        countedCount++;
      } else {
        runs[CacheLog.getSegmentSlot(location)].countEntry(CacheLog.getOffset(location), flags);
      }
    }
    return countedCount;
  }

  private static void putEntries(
      CopyIndex index,
      IntArrayList slots,
      int labelBit,
      StateRun[] runs,
      ByteBuffer output,
      ByteBuffer countedOutput) {
    for (int i = 0; i < slots.size(); i++) {
      int slot = slots.buffer[i];
      int location = index.getLocation(slot);
      int attributes =
          index.getPackedWeight(slot) << WEIGHT_SHIFT
              | index.getHint(slot) << HINT_SHIFT
              | labelBit
              | getSavedFlags(index, slot);
      if ((attributes & CopyIndex.COUNTED) != 0) {
        countedOutput.putLong(getCountedKey(location, index.getAddress(slot))).putInt(attributes);
      } else {
        attributes |= index.getBackoff(slot) << BACKOFF_SHIFT;
        runs[CacheLog.getSegmentSlot(location)].putEntry(
            output, CacheLog.getOffset(location), attributes);
      }
    }
  }

  private static int getSavedFlags(CopyIndex index, int slot) {
    return (index.isAcknowledged(slot) ? ACKNOWLEDGED_BIT : 0) | index.getFlags(slot);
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
      // The entries are decoded one segment at a time, which keeps the heap small.
      ByteBuffer entries = StateRun.sliceRun(input, saved.coveredBytes);
      saved.runs.add(new Run(entries, saved.coveredBytes, earlierStay));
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
    return Long.MIN_VALUE | (long) recordId << Integer.SIZE | Integer.toUnsignedLong((int) address);
  }
}
