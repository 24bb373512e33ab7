package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.ChunkPool.CHUNK_BYTES;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** A growing sequence of bytes in the chunks of a pool. Not thread-safe. */
final class ChunkList {
  /** About the tokens of envelopes between two seek points. */
  private static final int PREFETCHED_BYTES = 40;

  private final MemoryChunks memory;
  private final SpillFile spill;

  private final int chunksPerExtent;

  /** A chunk in memory; or, for each chunk of a spilled extent, the complement of its slot. */
  private final IntArrayList chunks = new IntArrayList();

  int size;

  /** The spilled extents are the first ones. */
  private int spilledBytes;

  ChunkList(MemoryChunks memory, SpillFile spill) {
    this.memory = memory;
    this.spill = spill;
    chunksPerExtent = spill.extentBytes / CHUNK_BYTES;
  }

  void append(byte[] source, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int chunkOffset = size % CHUNK_BYTES;
      if (chunkOffset == 0) {
        chunks.add(memory.allocateChunk());
      }
      int chunk = chunks.get(chunks.size() - 1);
      int count = Math.min(length - copied, CHUNK_BYTES - chunkOffset);
      memory
          .getSlab(chunk)
          .put(MemoryChunks.getSlabOffset(chunk) + chunkOffset, source, offset + copied, count);
      copied += count;
      size = Math.addExact(size, count);
    }
  }

  /** Returns whether a full extent is in memory. */
  boolean canSpill() {
    return size - spilledBytes >= spill.extentBytes;
  }

  /** Moves the first full extent in memory to the spill file. */
  void spillExtent() {
    byte[] extent = new byte[spill.extentBytes];
    read(spilledBytes, extent, extent.length);
    int slot = spill.writeExtent(ByteBuffer.wrap(extent));
    for (int index = 0; index < chunksPerExtent; index++) {
      memory.releaseChunk(chunks.set(spilledBytes / CHUNK_BYTES + index, ~slot));
    }
    spilledBytes += extent.length;
  }

  /** Copies {@code length} bytes at {@code position} to the start of {@code target}. */
  void read(int position, byte[] target, int length) {
    for (int copied = 0; copied < length; ) {
      int chunk = chunks.get((position + copied) / CHUNK_BYTES);
      int unitBytes = chunk >= 0 ? CHUNK_BYTES : spill.extentBytes;
      int unitOffset = (position + copied) & (unitBytes - 1);
      int count = Math.min(length - copied, unitBytes - unitOffset);
      if (chunk >= 0) {
        memory
            .getSlab(chunk)
            .get(MemoryChunks.getSlabOffset(chunk) + unitOffset, target, copied, count);
      } else {
        spill.read(~chunk, unitOffset, ByteBuffer.wrap(target).slice(copied, count));
      }
      copied += count;
    }
  }

  /** Returns the buffer that has the byte at {@code position}, or null if that has spilled. */
  @Nullable ByteBuffer findSlab(int position) {
    int chunk = chunks.get(position / CHUNK_BYTES);
    return chunk < 0 ? null : memory.getSlab(chunk);
  }

  /** Returns the index of {@code position} in the result of {@link #findSlab}. */
  int getSlabOffset(int position) {
    return MemoryChunks.getSlabOffset(chunks.get(position / CHUNK_BYTES)) + position % CHUNK_BYTES;
  }

  /** Returns the little-endian word at {@code position}, padded with zeros beyond the size. */
  int readInt(int position) {
    byte[] bytes = new byte[Integer.BYTES];
    read(position, bytes, Math.min(bytes.length, size - position));
    return Pack.littleEndianToInt(bytes, 0);
  }

  /** Loads the first tokens from {@code position}, and returns a meaningless value. */
  int prefetchBytes(int position) {
    return prefetchByte(position) + prefetchByte(position + PREFETCHED_BYTES);
  }

  private int prefetchByte(int position) {
    ByteBuffer slab = position < size ? findSlab(position) : null;
    return slab == null ? 0 : slab.get(getSlabOffset(position));
  }

  /** {@code newSize} is at most the size. */
  void truncate(int newSize) {
    // The next append needs the last extent in memory.
    byte[] lastExtent = new byte[newSize % spill.extentBytes];
    read(newSize - lastExtent.length, lastExtent, lastExtent.length);
    size = newSize - lastExtent.length;
    spilledBytes = Math.min(spilledBytes, size);
    while (chunks.size() > size / CHUNK_BYTES) {
      int chunk = chunks.removeLast();
      if (chunk >= 0) {
        memory.releaseChunk(chunk);
      } else if (chunks.size() % chunksPerExtent == 0) {
        spill.releaseSlot(~chunk);
      }
    }
    append(lastExtent, 0, lastExtent.length);
  }
}
