package org.driftpost.core.extension;

import static org.bouncycastle.util.Arrays.concatenate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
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

  private FountainCode() {}

  static int getBlockCount(int fileLength) {
    return (fileLength + BLOCK_BYTES - 1) / BLOCK_BYTES;
  }

  static byte[] encodeSymbol(byte[] file, int seed) {
    byte[] symbol = new byte[BLOCK_BYTES];
    BitSet blocks = selectBlocks(seed, getBlockCount(file.length));
    for (int block = blocks.nextSetBit(0); block >= 0; block = blocks.nextSetBit(block + 1)) {
      xorBlock(symbol, file, block * BLOCK_BYTES);
    }
    return symbol;
  }

  private static BitSet selectBlocks(int seed, int blockCount) {
    byte[] bits = new byte[0];
    for (int counter = 0; counter * Sha256.HASH_BYTES * Byte.SIZE < blockCount; counter++) {
      byte[] input = ByteBuffer.allocate(2 * Integer.BYTES).putInt(seed).putInt(counter).array();
      bits = concatenate(bits, Sha256.hash(input));
    }
    return BitSet.valueOf(bits).get(0, blockCount);
  }

  private static void xorBlock(byte[] target, byte[] source, int offset) {
    for (int i = Math.min(BLOCK_BYTES, source.length - offset) - 1; i >= 0; i--) {
      target[i] ^= source[offset + i];
    }
  }

  /** Incremental Gaussian elimination. It keeps at most one symbol per block. */
  static final class Decoder {
    private final int fileLength;

    /** Row i selects block i and only higher ones besides; it is null until a symbol fills it. */
    private final BitSet[] rows;

    private final byte[][] symbols;
    private int rank;

    Decoder(int fileLength) {
      this.fileLength = fileLength;
      rows = new BitSet[getBlockCount(fileLength)];
      symbols = new byte[rows.length][];
    }

    /** Takes ownership of {@code symbol}. Returns the file, and starts anew, once it decodes. */
    byte @Nullable [] addSymbol(int seed, byte[] symbol) {
      BitSet row = selectBlocks(seed, rows.length);
      for (int pivot = row.nextSetBit(0); pivot >= 0; pivot = row.nextSetBit(pivot + 1)) {
        if (rows[pivot] == null) {
          rows[pivot] = row;
          symbols[pivot] = symbol;
          return ++rank == rows.length ? solveFile() : null;
        }
        row.xor(rows[pivot]);
        xorBlock(symbol, symbols[pivot], 0);
      }
      return null;
    }

    private byte[] solveFile() {
      byte[] file = new byte[rows.length * BLOCK_BYTES];
      for (int block = rows.length - 1; block >= 0; block--) {
        BitSet row = rows[block];
        for (int known = row.nextSetBit(block + 1); known >= 0; known = row.nextSetBit(known + 1)) {
          xorBlock(symbols[block], file, known * BLOCK_BYTES);
        }
        System.arraycopy(symbols[block], 0, file, block * BLOCK_BYTES, BLOCK_BYTES);
      }
      Arrays.fill(rows, null);
      Arrays.fill(symbols, null);
      rank = 0;
      return Arrays.copyOf(file, fileLength);
    }
  }
}
