package org.driftpost.replay.disk;

import com.carrotsearch.hppc.IntStack;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;

/**
 * Extents of full chunks in a file, one per slot. Each is written once and whole, so the kernel
 * neither reads a page in order to change it, nor writes it back twice. Thread-safe.
 */
final class SpillFile {
  final int extentBytes;
  final LongAdder callNanos = new LongAdder();

  private final FileChannel file;
  private final Path directory;
  private final IntStack freeSlots = new IntStack();
  private int slotCount;

  /** {@code directory} is the location of {@code file}, for error messages. */
  SpillFile(FileChannel file, Path directory, int extentBytes) {
    this.extentBytes = extentBytes;
    this.file = file;
    this.directory = directory;
  }

  synchronized long getUsedBytes() {
    return (long) (slotCount - freeSlots.size()) * extentBytes;
  }

  synchronized long getPeakBytes() {
    return (long) slotCount * extentBytes;
  }

  /** Stores an extent, which fills {@code source}, and returns its slot. */
  int writeExtent(ByteBuffer source) {
    int slot = allocateSlot();
    long startNanos = System.nanoTime();
    try {
      while (source.hasRemaining()) {
        file.write(source, (long) slot * extentBytes + source.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot spill the simulated disks to %s: %s; free disk space or raise --memory"
              .formatted(directory, e.getMessage()),
          e);
    }
    callNanos.add(System.nanoTime() - startNanos);
    return slot;
  }

  /** Fills {@code target}, whose position is 0, from {@code extentOffset} of the slot. */
  void read(int slot, int extentOffset, ByteBuffer target) {
    long startNanos = System.nanoTime();
    try {
      while (target.hasRemaining()) {
        if (file.read(target, (long) slot * extentBytes + extentOffset + target.position()) < 0) {
          throw new EOFException("the file ends before slot " + slot);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot read the simulated disks in " + directory + ": " + e.getMessage(), e);
    }
    callNanos.add(System.nanoTime() - startNanos);
  }

  synchronized void releaseSlot(int slot) {
    freeSlots.push(slot);
  }

  synchronized void releaseAll() {
    freeSlots.clear();
    slotCount = 0;
    callNanos.reset();
  }

  private synchronized int allocateSlot() {
    return freeSlots.isEmpty() ? slotCount++ : freeSlots.pop();
  }
}
