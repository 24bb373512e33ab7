package org.driftpost.core.extension;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.driftpost.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * A random linear fountain code over GF(2). A symbol is the XOR of the blocks that its seed
 * selects. Any n + k symbols of a file of n blocks decode it with probability above 1 - 2^-k,
 * whoever sent them, so a receiver never has to say which parts it has.
 */
final class FountainCode {
  /** With its record header, a symbol fits one LoRa frame. */
  static final int BLOCK_BYTES = 208;

  /** The work is quadratic in the block count, so every XOR takes 64 bits. */
  private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;

  private FountainCode() {}

  static int getBlockCount(int fileLength) {
    return (fileLength + BLOCK_BYTES - 1) / BLOCK_BYTES;
  }

  static byte[] encodeSymbol(byte[] file, int seed) {
    int blockCount = getBlockCount(file.length);
    long[] selection = selectBlocks(seed, blockCount);
    ByteBuffer fileBuffer = ByteBuffer.wrap(file);
    long[] symbol = new long[BLOCK_WORDS];
    for (int block = findSetBit(selection, 0);
        block >= 0;
        block = findSetBit(selection, block + 1)) {
      int offset = block * BLOCK_BYTES;
      if (block < blockCount - 1) {
        xorBlock(symbol, fileBuffer, offset);
      } else {
        xorBlock(
            symbol, ByteBuffer.wrap(Arrays.copyOfRange(file, offset, offset + BLOCK_BYTES)), 0);
      }
    }
    ByteBuffer result = ByteBuffer.allocate(BLOCK_BYTES);
    result.asLongBuffer().put(symbol);
    return result.array();
  }

  /** Returns a bit set of {@code blockCount} bits, with block 0 in the lowest bit of word 0. */
  private static long[] selectBlocks(int seed, int blockCount) {
    long[] selection = new long[(blockCount + Long.SIZE - 1) / Long.SIZE];
    int hashWordCount = Sha256.HASH_BYTES / Long.BYTES;
    for (int start = 0; start < selection.length; start += hashWordCount) {
      ByteBuffer input = ByteBuffer.allocate(2 * Integer.BYTES);
      ByteBuffer.wrap(Sha256.hash(input.putInt(seed).putInt(start / hashWordCount).array()))
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(selection, start, Math.min(hashWordCount, selection.length - start));
    }
    selection[selection.length - 1] &= -1L >>> (selection.length * Long.SIZE - blockCount);
    return selection;
  }

  /** Returns the index of the first set bit at or after {@code startIndex}, or -1. */
  private static int findSetBit(long[] bits, int startIndex) {
    long mask = -1L << (startIndex % Long.SIZE);
    for (int i = startIndex / Long.SIZE; i < bits.length; i++, mask = -1L) {
      if ((bits[i] & mask) != 0) {
        return i * Long.SIZE + Long.numberOfTrailingZeros(bits[i] & mask);
      }
    }
    return -1;
  }

  private static void xorBlock(long[] target, ByteBuffer source, int offset) {
    for (int i = 0; i < BLOCK_WORDS; i++) {
      target[i] ^= source.getLong(offset + i * Long.BYTES);
    }
  }

  private static void xorWords(long[] target, long[] source, int startIndex) {
    for (int i = startIndex; i < target.length; i++) {
      target[i] ^= source[i];
    }
  }

  /** Incremental Gaussian elimination. It keeps at most one symbol per block. */
  static final class Decoder {
    private final int fileLength;

    /** Row i selects block i and only higher ones besides; it is null until a symbol fills it. */
    private final long[][] rows;

    private final long[][] symbols;
    private int rank;

    Decoder(int fileLength) {
      this.fileLength = fileLength;
      rows = new long[getBlockCount(fileLength)][];
      symbols = new long[rows.length][];
    }

    /** Returns the file, and starts anew, once it decodes. */
    byte @Nullable [] addSymbol(int seed, byte[] symbolBytes) {
      long[] row = selectBlocks(seed, rows.length);
      long[] symbol = new long[BLOCK_WORDS];
      ByteBuffer.wrap(symbolBytes).asLongBuffer().get(symbol);
      for (int pivot = findSetBit(row, 0); pivot >= 0; pivot = findSetBit(row, pivot + 1)) {
        if (rows[pivot] == null) {
          rows[pivot] = row;
          symbols[pivot] = symbol;
          return ++rank == rows.length ? solveFile() : null;
        }
        xorWords(row, rows[pivot], pivot / Long.SIZE);
        xorWords(symbol, symbols[pivot], 0);
      }
      return null;
    }

    private byte[] solveFile() {
      for (int block = rows.length - 1; block >= 0; block--) {
        long[] row = rows[block];
        for (int known = findSetBit(row, block + 1);
            known >= 0;
            known = findSetBit(row, known + 1)) {
          xorWords(symbols[block], symbols[known], 0);
        }
      }
      ByteBuffer file = ByteBuffer.allocate(rows.length * BLOCK_BYTES);
      Arrays.stream(symbols).forEachOrdered(file.asLongBuffer()::put);
      Arrays.fill(rows, null);
      Arrays.fill(symbols, null);
      rank = 0;
      return Arrays.copyOf(file.array(), fileLength);
    }
  }
}
