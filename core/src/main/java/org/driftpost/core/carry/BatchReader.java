package org.driftpost.core.carry;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.platform.FileRanges;

/**
 * Reads the envelopes or vaccines of one outgoing record in one call of the storage, which can then
 * overlap their latencies. The store may change until {@link #finishReads}. Not thread-safe.
 */
public final class BatchReader {
  /** What a thread's readers need only within {@link #finishReads}. */
  private static final class Scratch {
    final FileRanges ranges = new FileRanges();
    final byte[] item = new byte[CacheItem.MAX_BYTES];
    byte[] content = {};
  }

  private static final ThreadLocal<Scratch> SCRATCHES = ThreadLocal.withInitial(Scratch::new);
  private static final int NO_RANGE = -1;

  private final CopyStore store;
  private final int prefixBytes;

  // By scheduled read, in the order of their offsets.
  private final List<CopyIndex> indexes = new ArrayList<>();
  private final LongArrayList addresses = new LongArrayList();
  private final IntArrayList slots = new IntArrayList();
  private final IntArrayList offsets = new IntArrayList();
  private final IntArrayList lengths = new IntArrayList();

  /** In the record, {@code prefixBytes} precede each item. */
  public BatchReader(CopyStore store, int prefixBytes) {
    this.store = store;
    this.prefixBytes = prefixBytes;
  }

  /**
   * Returns the length that an envelope, or a vaccine without its expiry, takes at {@code offset}
   * of {@code record}. A counted copy is read at once, and has the length 0 if that fails. Any
   * other item needs {@link #finishReads} on the same array.
   */
  public int scheduleRead(CopyIndex index, int slot, byte[] record, int offset) {
    if (index.hasFlag(slot, CopyIndex.COUNTED)) {
      return store.read(index, slot, record, offset);
    }
    int length = getRecordBytes(index, slot);
    indexes.add(index);
    addresses.add(index.getAddress(slot));
    slots.add(slot);
    offsets.add(offset);
    lengths.add(length);
    return length;
  }

  /**
   * Fills the scheduled items into the first {@code size} bytes of {@code record}. It cuts out each
   * that is unreadable or no longer stored, with its prefix, and returns the number of such bytes.
   */
  public int finishReads(byte[] record, int size) {
    if (indexes.isEmpty()) {
      return 0;
    }
    Scratch scratch = SCRATCHES.get();
    int[] rangeNumbers = readRanges(scratch);
    int end = size;
    for (int i = indexes.size() - 1; i >= 0; i--) {
      if (!tryCopyItem(i, rangeNumbers[i], scratch, record)) {
        int itemEnd = offsets.get(i) + lengths.get(i);
        System.arraycopy(record, itemEnd, record, offsets.get(i) - prefixBytes, end - itemEnd);
        end -= prefixBytes + lengths.get(i);
      }
    }
    indexes.clear();
    addresses.elementsCount = 0;
    slots.elementsCount = 0;
    offsets.elementsCount = 0;
    lengths.elementsCount = 0;
    return size - end;
  }

  /** Updates the slots, and returns for each item its range of the scratch's content, if any. */
  private int[] readRanges(Scratch scratch) {
    FileRanges ranges = scratch.ranges;
    ranges.clear();
    int[] rangeNumbers = new int[indexes.size()];
    for (int i = 0; i < rangeNumbers.length; i++) {
      indexes.get(i).prefetchPayload(slots.get(i));
    }
    for (int i = 0; i < rangeNumbers.length; i++) {
      CopyIndex index = indexes.get(i);
      int slot = index.find(addresses.get(i), slots.get(i));
      boolean stored =
          slot != CopyIndex.ABSENT
              && !index.hasFlag(slot, CopyIndex.COUNTED)
              && getRecordBytes(index, slot) == lengths.get(i);
      slots.set(i, stored ? slot : CopyIndex.ABSENT);
      rangeNumbers[i] =
          stored && store.log.tryAddRange(index, slot, ranges) ? ranges.getSize() - 1 : NO_RANGE;
    }
    int contentBytes = ranges.getOffset(ranges.getSize());
    if (scratch.content.length < contentBytes) {
      scratch.content = new byte[2 * contentBytes];
    }
    try {
      store.storage.readRanges(ranges, scratch.content);
    } catch (IOException e) {
      // Single reads find the segments that have failed.
      Arrays.fill(rangeNumbers, NO_RANGE);
    }
    return rangeNumbers;
  }

  private boolean tryCopyItem(int item, int range, Scratch scratch, byte[] record) {
    CopyIndex index = indexes.get(item);
    int slot = slots.get(item);
    byte[] source = range == NO_RANGE ? scratch.item : scratch.content;
    int start = range == NO_RANGE ? 0 : scratch.ranges.getOffset(range);
    boolean intact =
        range == NO_RANGE
            ? slot != CopyIndex.ABSENT && store.log.read(index, slot, source, start)
            : store.log.verifyItem(index, slot, source, start);
    int kindBytes = index.holdsVaccines() ? 1 : 0;
    System.arraycopy(source, start + kindBytes, record, offsets.get(item), lengths.get(item));
    return intact;
  }

  private static int getRecordBytes(CopyIndex index, int slot) {
    return index.holdsVaccines() ? Vaccine.BYTES : index.getLength(slot);
  }
}
