package org.driftpost.replay.disk;

import static org.driftpost.replay.disk.ChunkPool.CHUNK_BYTES;

import com.carrotsearch.hppc.IntStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/**
 * Chunks of memory outside the Java heap. They come from private mappings, which the kernel never
 * writes back and which, unlike direct buffers, no JVM option limits. Thread-safe.
 */
final class MemoryChunks {
  private static final int CHUNKS_PER_SLAB = 1 << 15;
  private static final int SLAB_BYTES = CHUNK_BYTES * CHUNKS_PER_SLAB;

  /** Chunk numbers must fit an int. */
  private static final int MAX_SLAB_COUNT = Integer.MAX_VALUE / CHUNKS_PER_SLAB;

  private final FileChannel emptyFile;
  private final IntStack freeChunks = new IntStack();
  private volatile ByteBuffer[] slabs = new ByteBuffer[0];
  private volatile long usedBytes;
  private int chunkCount;

  /** Every slab maps the start of {@code emptyFile}, which stays a hole. */
  MemoryChunks(FileChannel emptyFile) {
    this.emptyFile = emptyFile;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  synchronized long getPeakBytes() {
    return (long) chunkCount * CHUNK_BYTES;
  }

  synchronized int allocateChunk() {
    if (freeChunks.isEmpty() && chunkCount == slabs.length * CHUNKS_PER_SLAB) {
      addSlab();
    }
    usedBytes += CHUNK_BYTES;
    return freeChunks.isEmpty() ? chunkCount++ : freeChunks.pop();
  }

  synchronized void releaseChunk(int chunk) {
    usedBytes -= CHUNK_BYTES;
    freeChunks.push(chunk);
  }

  synchronized void releaseAll() {
    usedBytes = 0;
    freeChunks.clear();
    chunkCount = 0;
  }

  /**
   * Returns the little-endian buffer that holds {@code chunk}. It is shared, so use absolute access
   * only.
   */
  ByteBuffer getSlab(int chunk) {
    return slabs[chunk / CHUNKS_PER_SLAB];
  }

  static int getSlabOffset(int chunk) {
    return chunk % CHUNKS_PER_SLAB * CHUNK_BYTES;
  }

  private void addSlab() {
    ByteBuffer[] grown = Arrays.copyOf(slabs, slabs.length + 1);
    try {
      if (slabs.length == MAX_SLAB_COUNT) {
        throw new IOException("the limit is " + (long) MAX_SLAB_COUNT * SLAB_BYTES + " bytes");
      }
      grown[slabs.length] =
          emptyFile.map(FileChannel.MapMode.PRIVATE, 0, SLAB_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot allocate memory for the simulated disks; lower --memory: " + e.getMessage(), e);
    }
    slabs = grown;
  }
}
