package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.ChunkPool.CHUNK_BYTES;

import com.carrotsearch.hppc.IntArrayList;

/** One append-only file of a simulated disk. Not thread-safe. */
final class ChunkFile {
  private final ChunkPool pool;
  private final IntArrayList chunks = new IntArrayList();
  private long size;
  private long syncedSize;

  ChunkFile(ChunkPool pool) {
    this.pool = pool;
  }

  long getSize() {
    return size;
  }

  long getSyncedSize() {
    return syncedSize;
  }

  void sync() {
    syncedSize = size;
  }

  void append(byte[] source, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int chunkOffset = (int) (size % CHUNK_BYTES);
      if (chunkOffset == 0) {
        chunks.add(pool.allocateChunk());
      }
      int count = Math.min(length - copied, CHUNK_BYTES - chunkOffset);
      pool.write(chunks.get(chunks.size() - 1), chunkOffset, source, offset + copied, count);
      copied += count;
      size += count;
    }
  }

  void read(long position, byte[] target, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int chunk = chunks.get((int) ((position + copied) / CHUNK_BYTES));
      int chunkOffset = (int) ((position + copied) % CHUNK_BYTES);
      int count = Math.min(length - copied, CHUNK_BYTES - chunkOffset);
      pool.read(chunk, chunkOffset, target, offset + copied, count);
      copied += count;
    }
  }

  void truncate(long newSize) {
    size = Math.min(size, newSize);
    syncedSize = Math.min(syncedSize, size);
    while (chunks.size() > (size + CHUNK_BYTES - 1) / CHUNK_BYTES) {
      pool.releaseChunk(chunks.removeLast());
    }
  }
}
