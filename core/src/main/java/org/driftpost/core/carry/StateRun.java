package org.driftpost.core.carry;

import java.nio.Buffer;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Encodes the entries of one segment in one batch of {@link CacheState}. An entry is an item's
 * unit, which is its rounded offset, above its attributes.
 *
 * <p>A run is a count and that many long entries. If the count is negative, it is the complement,
 * and short entries follow: first their number in each block of 256 units, and then the entries by
 * block. A short entry has only the unit within its block, and no rare flag.
 *
 * <p>The writer calls {@link #countEntry} for each entry, then {@link #reserveSpace}, and then
 * {@link #putEntry} for the same entries.
 */
final class StateRun {
  static final int LONG_ENTRY_BYTES = 6;
  private static final int SHORT_ENTRY_BYTES = Integer.BYTES;

  /** Shorter than every item but a checksum, so a block has fewer than 256 items. */
  private static final int UNIT_BYTES = 16;

  private static final int BLOCK_BITS = Byte.SIZE;
  private static final int SHORT_ATTRIBUTE_BITS = Integer.SIZE - BLOCK_BITS;

  /** A short entry drops the flags, and has {@link CopyIndex#AT_RELAY} as the acknowledgment. */
  private static final int FLAG_BITS = Integer.numberOfTrailingZeros(CacheState.PRIVATE_BIT);

  private static final int RARE_BITS =
      ((CacheState.PRIVATE_BIT - 1) & ~CopyIndex.AT_RELAY) | CacheState.ACKNOWLEDGED_BIT;
  private static final int AT_RELAY_SHIFT =
      Integer.numberOfTrailingZeros(CacheState.ACKNOWLEDGED_BIT / CopyIndex.AT_RELAY);

  interface EntryHandler {
    void handleEntry(int unit, int attributes);
  }

  /** By block, the number of short entries; after {@link #reserveSpace}, the next position. */
  private final int[] blocks;

  private int entryCount;
  private int shortCount;
  private int longPosition;

  StateRun(int segmentBytes) {
    blocks = new int[getBlockCount(segmentBytes)];
  }

  static int getUnit(int offset) {
    return offset / UNIT_BYTES;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns what short entries save, which is nothing if too few share the blocks' counts. */
  int getSavedBytes() {
    return Math.max(0, (LONG_ENTRY_BYTES - SHORT_ENTRY_BYTES) * shortCount - blocks.length);
  }

  void countEntry(int offset, int attributes) {
    entryCount++;
    if ((attributes & RARE_BITS) == 0) {
      shortCount++;
      blocks[getUnit(offset) >>> BLOCK_BITS]++;
    }
  }

  /** Writes the counts, and skips the space of the entries. */
  void reserveSpace(ByteBuffer output) {
    shortCount = getSavedBytes() > 0 ? shortCount : 0;
    int longCount = entryCount - shortCount;
    longPosition = output.putInt(shortCount > 0 ? ~longCount : longCount).position();
    int end = longPosition + LONG_ENTRY_BYTES * longCount;
    if (shortCount > 0) {
      int countsStart = end;
      end += blocks.length;
      for (int block = 0; block < blocks.length; block++) {
        int count = blocks[block];
        output.put(countsStart + block, (byte) count);
        blocks[block] = end;
        end += SHORT_ENTRY_BYTES * count;
      }
    }
    ((Buffer) output).position(end);
  }

  void putEntry(ByteBuffer output, int offset, int attributes) {
    int unit = getUnit(offset);
    if (shortCount > 0 && (attributes & RARE_BITS) == 0) {
      int shortAttributes =
          (attributes | (attributes & CopyIndex.AT_RELAY) << AT_RELAY_SHIFT) >>> FLAG_BITS;
      output.putInt(blocks[unit >>> BLOCK_BITS], unit << SHORT_ATTRIBUTE_BITS | shortAttributes);
      blocks[unit >>> BLOCK_BITS] += SHORT_ENTRY_BYTES;
    } else {
      long entry = (long) unit << CacheState.ATTRIBUTE_BITS | attributes;
      output.putChar(longPosition, (char) (entry >>> Integer.SIZE));
      output.putInt(longPosition + Character.BYTES, (int) entry);
      longPosition += LONG_ENTRY_BYTES;
    }
  }

  /** Consumes a run and returns it, or throws {@link BufferUnderflowException}. */
  static ByteBuffer sliceRun(ByteBuffer input, int segmentBytes) {
    ByteBuffer run = input.slice();
    int count = input.getInt();
    skipBytes(input, (long) LONG_ENTRY_BYTES * getLongCount(count));
    long shortCount = 0;
    for (int block = 0; count < 0 && block < getBlockCount(segmentBytes); block++) {
      shortCount += input.get() & 0xff;
    }
    skipBytes(input, SHORT_ENTRY_BYTES * shortCount);
    ((Buffer) run).limit(run.limit() - input.remaining());
    return run;
  }

  /** Decodes the result of {@link #sliceRun} with the same {@code segmentBytes}. */
  static void forEachEntry(ByteBuffer run, int segmentBytes, EntryHandler handler) {
    int countsStart = Integer.BYTES + LONG_ENTRY_BYTES * getLongCount(run.getInt(0));
    for (int position = Integer.BYTES; position < countsStart; position += LONG_ENTRY_BYTES) {
      int lowBits = run.getInt(position + Character.BYTES);
      long entry = (long) run.getChar(position) << Integer.SIZE | Integer.toUnsignedLong(lowBits);
      handler.handleEntry(
          (int) (entry >>> CacheState.ATTRIBUTE_BITS), lowBits & CacheState.ATTRIBUTE_MASK);
    }
    int position = countsStart + getBlockCount(segmentBytes);
    for (int block = 0; position < run.limit(); block++) {
      int end = position + SHORT_ENTRY_BYTES * (run.get(countsStart + block) & 0xff);
      for (; position < end; position += SHORT_ENTRY_BYTES) {
        int entry = run.getInt(position);
        int bits = entry << FLAG_BITS & CacheState.ATTRIBUTE_MASK;
        int atRelay = bits & CacheState.ACKNOWLEDGED_BIT;
        handler.handleEntry(
            block << BLOCK_BITS | entry >>> SHORT_ATTRIBUTE_BITS,
            (bits ^ atRelay) | atRelay >>> AT_RELAY_SHIFT);
      }
    }
  }

  private static int getLongCount(int countField) {
    return countField < 0 ? ~countField : countField;
  }

  private static int getBlockCount(int segmentBytes) {
    return (getUnit(segmentBytes) >>> BLOCK_BITS) + 1;
  }

  private static void skipBytes(ByteBuffer input, long count) {
    if (count > input.remaining()) {
      throw new BufferUnderflowException();
    }
    ((Buffer) input).position(input.position() + (int) count);
  }
}
