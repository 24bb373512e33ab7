package org.driftpost.core.extension;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.bouncycastle.util.Pack;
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

  /** Splits {@code file} into bit sets, whose XOR takes 64 bits at once. The work is quadratic. */
  static BitSet[] splitBlocks(byte[] file) {
    BitSet[] blocks = new BitSet[getBlockCount(file.length)];
    Arrays.setAll(
        blocks,
        i -> BitSet.valueOf(Arrays.copyOfRange(file, i * BLOCK_BYTES, (i + 1) * BLOCK_BYTES)));
    return blocks;
  }

  static byte[] encodeSymbol(BitSet[] blocks, int seed) {
    BitSet symbol = new BitSet();
    selectBlocks(seed, blocks.length).stream().forEach(block -> symbol.xor(blocks[block]));
    return toBytes(symbol);
  }

  private static byte[] toBytes(BitSet block) {
    return Arrays.copyOf(block.toByteArray(), BLOCK_BYTES);
  }

  /** Returns the first {@code blockCount} bits of the hashes of {@code seed} and a counter. */
  private static BitSet selectBlocks(int seed, int blockCount) {
    ByteBuffer hashes = ByteBuffer.allocate(blockCount / Byte.SIZE + Sha256.HASH_BYTES);
    for (int counter = 0; hashes.position() * Byte.SIZE < blockCount; counter++) {
      hashes.put(Sha256.hash(Pack.intToBigEndian(new int[] {seed, counter})));
    }
    return BitSet.valueOf(hashes.array()).get(0, blockCount);
  }

  /** Incremental Gaussian elimination. It keeps at most one symbol per block. */
  static final class Decoder {
    final int fileLength;

    /** Row i selects block i and only higher ones besides; it is null until a symbol fills it. */
    private final BitSet[] rows;

    private final BitSet[] symbols;
    private int rank;

    Decoder(int fileLength) {
      this.fileLength = fileLength;
      rows = new BitSet[getBlockCount(fileLength)];
      symbols = new BitSet[rows.length];
    }

    /** Returns the file, and starts anew, once it decodes. */
    byte @Nullable [] addSymbol(int seed, byte[] symbolBytes) {
      BitSet row = selectBlocks(seed, rows.length);
      BitSet symbol = BitSet.valueOf(symbolBytes);
      for (int pivot = row.nextSetBit(0); pivot >= 0; pivot = row.nextSetBit(pivot + 1)) {
        if (rows[pivot] == null) {
          rows[pivot] = row;
          symbols[pivot] = symbol;
          return ++rank == rows.length ? solveFile() : null;
        }
        row.xor(rows[pivot]);
        symbol.xor(symbols[pivot]);
      }
      return null;
    }

    private byte[] solveFile() {
      for (int block = rows.length - 1; block >= 0; block--) {
        BitSet symbol = symbols[block];
        rows[block].clear(block);
        rows[block].stream().forEach(known -> symbol.xor(symbols[known]));
      }
      ByteBuffer file = ByteBuffer.allocate(rows.length * BLOCK_BYTES);
      Arrays.stream(symbols).map(FountainCode::toBytes).forEachOrdered(file::put);
      Arrays.fill(rows, null);
      Arrays.fill(symbols, null);
      rank = 0;
      return Arrays.copyOf(file.array(), fileLength);
    }
  }
}
