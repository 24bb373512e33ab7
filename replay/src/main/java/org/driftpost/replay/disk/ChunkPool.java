package org.driftpost.replay.disk;

import com.carrotsearch.hppc.IntStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * Fixed-size chunks outside the Java heap, shared by all simulated disks of a process.
 *
 * <p>Chunks come from slabs that map a temporary sparse file. Up to the memory limit a slab is a
 * private mapping, which the kernel never writes back; above it a shared mapping, which the kernel
 * pages out to the file. Either way a read or an append is a plain copy. Thread-safe.
 */
public final class ChunkPool implements AutoCloseable {
  static final int CHUNK_BYTES = 1 << 12;

  private static final int CHUNKS_PER_SLAB = 1 << 13;
  private static final int SLAB_BYTES = CHUNK_BYTES * CHUNKS_PER_SLAB;

  /** A write to a mapping on a full file system is a fatal signal, so spilling stops earlier. */
  private static final long RESERVED_DISK_BYTES = 16L * SLAB_BYTES;

  private final Path spillDirectory;
  private final FileChannel file;
  private final long memorySlabCount;
  private final IntStack freeMemoryChunks = new IntStack();
  private final IntStack freeSpilledChunks = new IntStack();
  private volatile ByteBuffer[] slabs = new ByteBuffer[0];

  /** Keeps up to {@code memoryBytes} in memory, and the rest in {@code spillDirectory}. */
  public ChunkPool(long memoryBytes, Path spillDirectory) throws IOException {
    this.spillDirectory = Files.createDirectories(spillDirectory);
    memorySlabCount = memoryBytes / SLAB_BYTES;
    file =
        FileChannel.open(
            Files.createTempFile(spillDirectory, "disks", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns the most that the disks have occupied so far, in memory and spilled. */
  public long getMappedBytes() {
    return (long) slabs.length * SLAB_BYTES;
  }

  /** Frees every chunk. No disk that was created before may be used afterwards. */
  public synchronized void reset() {
    freeMemoryChunks.clear();
    freeSpilledChunks.clear();
    for (int slab = slabs.length - 1; slab >= 0; slab--) {
      releaseSlab(slab);
    }
  }

  synchronized int allocateChunk() {
    if (freeMemoryChunks.isEmpty() && freeSpilledChunks.isEmpty()) {
      addSlab();
    }
    return freeMemoryChunks.isEmpty() ? freeSpilledChunks.pop() : freeMemoryChunks.pop();
  }

  synchronized void releaseChunk(int chunk) {
    (chunk / CHUNKS_PER_SLAB < memorySlabCount ? freeMemoryChunks : freeSpilledChunks).push(chunk);
  }

  void write(int chunk, int chunkOffset, byte[] source, int offset, int length) {
    slabs[chunk / CHUNKS_PER_SLAB].put(getSlabOffset(chunk, chunkOffset), source, offset, length);
  }

  void read(int chunk, int chunkOffset, byte[] target, int offset, int length) {
    slabs[chunk / CHUNKS_PER_SLAB].get(getSlabOffset(chunk, chunkOffset), target, offset, length);
  }

  private static int getSlabOffset(int chunk, int chunkOffset) {
    return chunk % CHUNKS_PER_SLAB * CHUNK_BYTES + chunkOffset;
  }

  private void addSlab() {
    int slab = slabs.length;
    boolean spilled = slab >= memorySlabCount;
    ByteBuffer[] grown = Arrays.copyOf(slabs, slab + 1);
    try {
      if (spilled && Files.getFileStore(spillDirectory).getUsableSpace() < RESERVED_DISK_BYTES) {
        throw new IOException("no space left in " + spillDirectory + "; raise --memory");
      }
      // Private slabs all map the first slab of the file, which stays a hole.
      grown[slab] =
          spilled
              ? file.map(
                  FileChannel.MapMode.READ_WRITE,
                  (slab - memorySlabCount + 1) * SLAB_BYTES,
                  SLAB_BYTES)
              : file.map(FileChannel.MapMode.PRIVATE, 0, SLAB_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot grow the simulated disks: " + e.getMessage(), e);
    }
    slabs = grown;
    releaseSlab(slab);
  }

  private void releaseSlab(int slab) {
    for (int index = CHUNKS_PER_SLAB - 1; index >= 0; index--) {
      releaseChunk(slab * CHUNKS_PER_SLAB + index);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
