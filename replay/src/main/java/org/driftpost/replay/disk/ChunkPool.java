package org.driftpost.replay.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The space of all simulated disks of a process, in fixed-size chunks outside the Java heap.
 *
 * <p>A chunk is filled in memory. While the pool is above its memory limit, each disk that grows
 * moves its oldest chunks to a temporary file, in extents that are larger for cold files. The last
 * extent of each file counts against the limit, but never moves. Thread-safe.
 */
public final class ChunkPool implements AutoCloseable {
  /** Each file wastes half of its last chunk. */
  static final int CHUNK_BYTES = 1 << 10;

  /** One page, so that the kernel writes an extent without reading it. */
  static final int EXTENT_BYTES = 1 << 12;

  /**
   * A disk moves large blocks faster, and files that a node reads only when it starts are read
   * whole.
   */
  private static final int COLD_EXTENT_BYTES = 8 * EXTENT_BYTES;

  final long memoryBytes;

  /** The lower limit for files that a node reads only when it starts, so that they spill first. */
  final long coldMemoryBytes;

  final MemoryChunks memory;
  final SpillFile spill;
  final SpillFile coldSpill;
  private volatile SharedItems items = new SharedItems();
  private final FileChannel emptyChannel;
  private final FileChannel spillChannel;
  private final FileChannel coldSpillChannel;

  /** Keeps up to {@code memoryBytes} in memory, and the rest in {@code spillDirectory}. */
  public ChunkPool(long memoryBytes, Path spillDirectory) throws IOException {
    this.memoryBytes = memoryBytes;
    coldMemoryBytes = memoryBytes - memoryBytes / 4;
    Files.createDirectories(spillDirectory);
    emptyChannel = openTemporaryFile(spillDirectory);
    spillChannel = openTemporaryFile(spillDirectory);
    coldSpillChannel = openTemporaryFile(spillDirectory);
    memory = new MemoryChunks(emptyChannel);
    spill = new SpillFile(spillChannel, spillDirectory, EXTENT_BYTES);
    coldSpill = new SpillFile(coldSpillChannel, spillDirectory, COLD_EXTENT_BYTES);
  }

  private static FileChannel openTemporaryFile(Path directory) throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, "disks", ".tmp"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  public SharedItems getItems() {
    return items;
  }

  /** Returns the largest size of the chunks in memory, plus that of the spilled ones. */
  public long getPeakBytes() {
    return memory.getPeakBytes() + spill.getPeakBytes() + coldSpill.getPeakBytes();
  }

  /** Returns the total wall time of the reads and writes of spilled chunks. */
  public long getSpillNanos() {
    return spill.callNanos.sum() + coldSpill.callNanos.sum();
  }

  /** Frees every chunk. No disk that was created before may be used afterwards. */
  public void reset() {
    items = new SharedItems();
    memory.releaseAll();
    spill.releaseAll();
    coldSpill.releaseAll();
  }

  @Override
  public void close() throws IOException {
    try (emptyChannel;
        coldSpillChannel) {
      spillChannel.close();
    }
  }
}
