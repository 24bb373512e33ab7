package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.ChunkPool.CHUNK_BYTES;
import static org.driftpost.replay.disk.MemoryChunks.getSlabOffset;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;

/** A growing sequence of bytes in the chunks of a pool. Not thread-safe. */
final class ChunkList {
  private final MemoryChunks memory;
  private final SpillFile spill;
  private final long memoryBytes;
  private final IntArrayList chunks = new IntArrayList();
  int size;

  /** A full chunk is spilled if the pool has more than {@code memoryBytes} in memory. */
  ChunkList(ChunkPool pool, long memoryBytes) {
    memory = pool.memory;
    spill = pool.spill;
    this.memoryBytes = memoryBytes;
  }

  void append(byte[] source, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int chunkOffset = size % CHUNK_BYTES;
      if (chunkOffset == 0) {
        chunks.add(memory.allocateChunk());
      }
      int chunk = chunks.get(chunks.size() - 1);
      int count = Math.min(length - copied, CHUNK_BYTES - chunkOffset);
      memory.getSlab(chunk).put(getSlabOffset(chunk) + chunkOffset, source, offset + copied, count);
      copied += count;
      size = Math.addExact(size, count);
      if (size % CHUNK_BYTES == 0 && memory.getUsedBytes() > memoryBytes) {
        chunks.set(chunks.size() - 1, ~spill.writeChunk(memory.sliceChunk(chunk)));
        memory.releaseChunk(chunk);
      }
    }
  }

  /** Copies {@code length} bytes at {@code position} to the start of {@code target}. */
  void read(int position, byte[] target, int length) {
    for (int copied = 0; copied < length; ) {
      int chunk = chunks.get((position + copied) / CHUNK_BYTES);
      int chunkOffset = (position + copied) % CHUNK_BYTES;
      int count = Math.min(length - copied, CHUNK_BYTES - chunkOffset);
      if (chunk >= 0) {
        memory.getSlab(chunk).get(getSlabOffset(chunk) + chunkOffset, target, copied, count);
      } else {
        spill.read(~chunk, chunkOffset, ByteBuffer.wrap(target).slice(copied, count));
      }
      copied += count;
    }
  }

  /** {@code newSize} is at most the size. */
  void truncate(int newSize) {
    size = newSize;
    while (chunks.size() > (size + CHUNK_BYTES - 1) / CHUNK_BYTES) {
      int chunk = chunks.removeLast();
      if (chunk >= 0) {
        memory.releaseChunk(chunk);
      } else {
        spill.releaseSlot(~chunk);
      }
    }
    // The next append needs the last chunk in memory.
    if (size % CHUNK_BYTES != 0 && chunks.get(chunks.size() - 1) < 0) {
      int chunk = memory.allocateChunk();
      int slot = ~chunks.set(chunks.size() - 1, chunk);
      spill.read(slot, 0, memory.sliceChunk(chunk));
      spill.releaseSlot(slot);
    }
  }
}
