package org.driftpost.replay.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.bouncycastle.util.Pack;
import org.driftpost.core.platform.FileRanges;
import org.driftpost.core.platform.Storage;

/**
 * A node's disk in a replay. A power loss drops every append, creation and deletion that was not
 * synced. Not thread-safe.
 */
public final class SimulatedDisk implements Storage {
  private final ChunkPool pool;

  /** In the order of their creation, which an image keeps. */
  private Map<String, SimulatedFile> files = new LinkedHashMap<>();

  private Map<String, SimulatedFile> durableFiles = new LinkedHashMap<>();

  private long usedBytes;
  private long peakBytes;

  /** Never read: it keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  public SimulatedDisk(ChunkPool pool) {
    this.pool = pool;
  }

  /** Returns the largest sum of the file sizes since the last call. */
  public long takePeakBytes() {
    long result = peakBytes;
    peakBytes = usedBytes;
    return result;
  }

  public SharedItems getItems() {
    return pool.getItems();
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  @Override
  public List<String> listFiles() {
    return new ArrayList<>(new TreeSet<>(files.keySet()));
  }

  @Override
  public long getSize(String name) throws IOException {
    return getFile(name).size;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) {
    SimulatedFile file = files.computeIfAbsent(name, unused -> new SimulatedFile(pool, name));
    int oldTokenBytes = file.tokens.size;
    file.append(source, offset, length);
    usedBytes += length;
    peakBytes = Math.max(peakBytes, usedBytes);
    while (file.cold
        && file.tokens.canSpill()
        && pool.memory.getUsedBytes() > pool.coldMemoryBytes) {
      file.tokens.spillExtent();
    }
    spillOldest(1 + (file.tokens.size - oldTokenBytes) / ChunkPool.EXTENT_BYTES);
  }

  /** Spills while the pool is above its limit. The cache's oldest segments are rarely read. */
  private void spillOldest(int maxExtentCount) {
    for (int i = 0; i < maxExtentCount && pool.memory.getUsedBytes() > pool.memoryBytes; i++) {
      files.values().stream()
          .filter(file -> file.tokens.canSpill())
          .min(Comparator.comparing(file -> !file.cacheFile))
          .ifPresent(file -> file.tokens.spillExtent());
    }
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    getFile(name, position, length).read(position, target, offset, length);
  }

  /** An item takes three dependent cache misses, so each has a loop in which they overlap. */
  @Override
  public void readRanges(FileRanges ranges, byte[] target) throws IOException {
    SimulatedFile[] rangeFiles = new SimulatedFile[ranges.getSize()];
    for (int i = 0; i < rangeFiles.length; i++) {
      rangeFiles[i] = getFile(ranges.getName(i), ranges.getPosition(i), ranges.getLength(i));
    }
    int[] references = new int[rangeFiles.length];
    for (int i = 0; i < rangeFiles.length; i++) {
      references[i] = rangeFiles[i].prefetchSeekPoint(ranges.getPosition(i));
    }
    for (int i = 0; i < rangeFiles.length; i++) {
      prefetchedSum += rangeFiles[i].tokens.prefetchBytes(references[i]);
    }
    for (int i = 0; i < rangeFiles.length; i++) {
      references[i] = rangeFiles[i].findItem(ranges.getPosition(i), ranges.getLength(i));
    }
    SharedItems items = getItems();
    prefetchedSum += items.prefetchContent(references, references.length);
    for (int i = 0; i < rangeFiles.length; i++) {
      if (references[i] == SharedItems.ABSENT) {
        rangeFiles[i].read(ranges.getPosition(i), target, ranges.getOffset(i), ranges.getLength(i));
      } else {
        items.read(references[i], 0, target, ranges.getOffset(i), ranges.getLength(i));
      }
    }
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    SimulatedFile file = getFile(name);
    usedBytes -= Math.max(0, file.size - size);
    file.truncate(size);
  }

  @Override
  public void sync(String name) throws IOException {
    getFile(name).sync();
  }

  @Override
  public void delete(String name) throws IOException {
    SimulatedFile file = getFile(name);
    files.remove(name);
    usedBytes -= file.size;
    if (!file.equals(durableFiles.get(name))) {
      file.truncate(0);
    }
  }

  @Override
  public void syncDirectory() {
    releaseFilesMissingFrom(durableFiles, files);
    durableFiles = new LinkedHashMap<>(files);
  }

  /** Drops everything that is not durable. */
  public void losePower() {
    releaseFilesMissingFrom(files, durableFiles);
    files = new LinkedHashMap<>(durableFiles);
    usedBytes = 0;
    for (SimulatedFile file : files.values()) {
      file.truncate(file.syncedSize);
      usedBytes += file.size;
    }
  }

  /** Makes everything durable, as an orderly shutdown of the operating system does. */
  public void syncAll() {
    files.values().forEach(SimulatedFile::sync);
    syncDirectory();
  }

  /** Deletes every file. */
  public void erase() {
    syncDirectory();
    files.clear();
    syncDirectory();
    usedBytes = 0;
  }

  /** Returns the number of bytes that {@link #writeImage} writes. */
  public int getImageBytes() {
    long total = Integer.BYTES + usedBytes;
    for (String name : files.keySet()) {
      total += 2L * Integer.BYTES + name.getBytes(StandardCharsets.UTF_8).length;
    }
    return Math.toIntExact(total);
  }

  /** Writes the name and the content of each file. */
  public void writeImage(ContentSink sink) {
    sink.putLiteral(Pack.intToBigEndian(files.size()), 0, Integer.BYTES);
    files.forEach(
        (name, file) -> {
          byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
          ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES + nameBytes.length);
          header.putInt(nameBytes.length).put(nameBytes).putInt(file.size);
          sink.putLiteral(header.array(), 0, header.position());
          file.writeContent(sink);
        });
  }

  /** Adds the files of an image, all durable. */
  public void readImage(ByteBuffer image) {
    for (int fileCount = image.getInt(); fileCount > 0; fileCount--) {
      byte[] nameBytes = new byte[image.getInt()];
      int size = image.get(nameBytes).getInt();
      append(new String(nameBytes, StandardCharsets.UTF_8), image.array(), image.position(), size);
      image.position(image.position() + size);
    }
    syncAll();
  }

  private static void releaseFilesMissingFrom(
      Map<String, SimulatedFile> candidates, Map<String, SimulatedFile> retained) {
    candidates.forEach(
        (name, file) -> {
          if (!file.equals(retained.get(name))) {
            file.truncate(0);
          }
        });
  }

  private SimulatedFile getFile(String name, long position, int length) throws IOException {
    SimulatedFile file = getFile(name);
    if (position < 0 || position + length > file.size) {
      throw new EOFException(
          "%s has %d bytes; cannot read %d at %d".formatted(name, file.size, length, position));
    }
    return file;
  }

  private SimulatedFile getFile(String name) throws NoSuchFileException {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }
}
