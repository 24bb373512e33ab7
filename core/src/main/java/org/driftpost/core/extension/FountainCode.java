package org.driftpost.core.extension;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * A random linear fountain code over GF(2). A symbol is the XOR of the blocks that its seed selects
 * from one chunk. Any n + k symbols of a chunk of n blocks decode it with probability above 1 -
 * 2^-k, whoever sent them, so a receiver never has to say which parts it has.
 */
final class FountainCode {
  /** With its record header, a symbol fits one LoRa frame. */
  static final int BLOCK_BYTES = 208;

  /** Decoding a chunk takes cubic time. A network of 300 relays has one chunk. */
  private static final int MAX_CHUNK_BLOCK_COUNT = 1024;

  /** The symbols of a chunk beyond its block count: under 1 request in 256 falls short. */
  private static final int EXTRA_SYMBOL_COUNT = 8;

  private FountainCode() {}

  private static int getChunkCount(int blockCount) {
    return (blockCount + MAX_CHUNK_BLOCK_COUNT - 1) / MAX_CHUNK_BLOCK_COUNT;
  }

  /** Block i belongs to chunk i modulo the chunk count, so chunk 0 is the largest. */
  private static int getChunkBlockCount(int blockCount, int chunk) {
    return (blockCount - 1 - chunk) / getChunkCount(blockCount) + 1;
  }

  /** Returns how many symbols answer one request. Each chunk gets an equal number. */
  static int getSymbolCount(int fileLength) {
    int blockCount = getBlockCount(fileLength);
    int chunkCount = getChunkCount(blockCount);
    int extraCount =
        EXTRA_SYMBOL_COUNT + Integer.SIZE - Integer.numberOfLeadingZeros(chunkCount - 1);
    return chunkCount * (getChunkBlockCount(blockCount, 0) + extraCount);
  }

  /** Returns a random seed. Consecutive values of {@code symbolIndex} select the chunks in turn. */
  static int createSeed(int randomBits, int blockCount, int symbolIndex) {
    int chunkCount = getChunkCount(blockCount);
    return randomBits / chunkCount / 2 * chunkCount + symbolIndex % chunkCount;
  }

  static int getBlockCount(int fileLength) {
    return (fileLength + BLOCK_BYTES - 1) / BLOCK_BYTES;
  }

  /** Splits {@code file} into bit sets, whose XOR takes 64 bits at once. */
  static BitSet[] splitBlocks(byte[] file) {
    BitSet[] blocks = new BitSet[getBlockCount(file.length)];
    Arrays.setAll(
        blocks,
        i -> BitSet.valueOf(Arrays.copyOfRange(file, i * BLOCK_BYTES, (i + 1) * BLOCK_BYTES)));
    return blocks;
  }

  static byte[] encodeSymbol(BitSet[] blocks, int seed) {
    BitSet symbol = new BitSet();
    int chunkCount = getChunkCount(blocks.length);
    int chunk = Math.floorMod(seed, chunkCount);
    selectBlocks(seed, getChunkBlockCount(blocks.length, chunk)).stream()
        .forEach(index -> symbol.xor(blocks[index * chunkCount + chunk]));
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

  /** Collects the symbols of one file. It keeps at most one symbol per block. */
  static final class Decoder {
    final int fileLength;

    private final ChunkDecoder[] chunks;
    private int missingCount;

    Decoder(int fileLength) {
      this.fileLength = fileLength;
      chunks = new ChunkDecoder[getChunkCount(getBlockCount(fileLength))];
      discardSymbols();
    }

    /** Returns the file, and starts anew, once it decodes. */
    byte @Nullable [] addSymbol(int seed, byte[] symbolBytes) {
      if (!chunks[Math.floorMod(seed, chunks.length)].tryAddSymbol(seed, symbolBytes)
          || --missingCount > 0) {
        return null;
      }
      Arrays.stream(chunks).forEach(ChunkDecoder::solveBlocks);
      ByteBuffer file = ByteBuffer.allocate(getBlockCount(fileLength) * BLOCK_BYTES);
      for (int block = 0; file.hasRemaining(); block++) {
        file.put(toBytes(chunks[block % chunks.length].symbols[block / chunks.length]));
      }
      discardSymbols();
      return Arrays.copyOf(file.array(), fileLength);
    }

    private void discardSymbols() {
      missingCount = getBlockCount(fileLength);
      Arrays.setAll(chunks, chunk -> new ChunkDecoder(getChunkBlockCount(missingCount, chunk)));
    }
  }

  /** Incremental Gaussian elimination. */
  private static final class ChunkDecoder {
    /** Row i selects block i and only higher ones besides; it is null until a symbol fills it. */
    private final BitSet[] rows;

    private final BitSet[] symbols;

    ChunkDecoder(int blockCount) {
      rows = new BitSet[blockCount];
      symbols = new BitSet[blockCount];
    }

    /** Returns false if the symbol follows from the earlier ones. */
    boolean tryAddSymbol(int seed, byte[] symbolBytes) {
      BitSet row = selectBlocks(seed, rows.length);
      BitSet symbol = BitSet.valueOf(symbolBytes);
      for (int pivot = row.nextSetBit(0); pivot >= 0; pivot = row.nextSetBit(pivot + 1)) {
        if (rows[pivot] == null) {
          rows[pivot] = row;
          symbols[pivot] = symbol;
          return true;
        }
        row.xor(rows[pivot]);
        symbol.xor(symbols[pivot]);
      }
      return false;
    }

    /** Turns each symbol into its block. Every row must be filled. */
    void solveBlocks() {
      for (int block = rows.length - 1; block >= 0; block--) {
        BitSet symbol = symbols[block];
        rows[block].clear(block);
        rows[block].stream().forEach(known -> symbol.xor(symbols[known]));
      }
    }
  }
}
