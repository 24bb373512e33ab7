package org.driftpost.replay.fault;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * A disk that keeps only what {@link Storage} guarantees. Any modifying call can crash or fail, and
 * a read of the log can fail. Power loss drops, tears and reorders unsynced writes, truncations,
 * creations and deletions.
 */
final class FaultyStorage implements Storage {
  enum Fault {
    CRASH,
    IO_ERROR,

    /** Fails one read of the log, and counts only those. */
    READ_ERROR
  }

  /** Each starts the names of one of the log's two parities. */
  static final List<String> PARITY_PREFIXES = List.of("parity-", "diagonal-");

  final long capacityBytes;
  private final SimulationContext context;
  private final boolean canRunOutOfSpace;
  private TreeMap<String, FaultyFile> files = new TreeMap<>();
  private TreeMap<String, FaultyFile> durableFiles = new TreeMap<>();
  private @Nullable Fault scheduledFault;
  private int remainingOperationCount;
  private long limitBytes = Long.MAX_VALUE;
  private List<String> damagedParityPrefixes = List.of();

  /** Set when a call fails on purpose. The device clears it. */
  boolean errorInjected;

  FaultyStorage(SimulationContext context, long capacityBytes, boolean canRunOutOfSpace) {
    this.context = context;
    this.capacityBytes = capacityBytes;
    this.canRunOutOfSpace = canRunOutOfSpace;
  }

  FaultyStorage createEmpty() {
    return new FaultyStorage(context, capacityBytes, canRunOutOfSpace);
  }

  /** Returns an image of the files as they read now, with no fault scheduled. */
  FaultyStorage copy() {
    FaultyStorage copy = createEmpty();
    files.forEach((name, file) -> copy.files.put(name, file.copy()));
    copy.durableFiles.putAll(copy.files);
    copy.damagedParityPrefixes = damagedParityPrefixes;
    return copy;
  }

  /** Makes the modifying call after the next {@code operationCount} ones fault. */
  void scheduleFault(Fault fault, int operationCount) {
    scheduledFault = fault;
    remainingOperationCount = operationCount;
  }

  boolean hasScheduledFault() {
    return scheduledFault != null;
  }

  /** Returns the fault that was still scheduled, if any. */
  @Nullable Fault cancelFault() {
    Fault fault = scheduledFault;
    scheduledFault = null;
    return fault;
  }

  void limitFreeSpace(int freeBytes) {
    limitBytes = getTotalBytes() + freeBytes;
  }

  boolean hasSpaceLimit() {
    return limitBytes != Long.MAX_VALUE;
  }

  void removeSpaceLimit() {
    limitBytes = Long.MAX_VALUE;
  }

  void losePower() {
    TreeMap<String, FaultyFile> candidates = new TreeMap<>(durableFiles);
    candidates.putAll(files);
    TreeMap<String, FaultyFile> survivors = new TreeMap<>();
    for (String name : candidates.keySet()) {
      FaultyFile file = (context.random.nextBoolean() ? files : durableFiles).get(name);
      if (file != null) {
        file.losePower(context.random);
        survivors.put(name, file);
      }
    }
    files = survivors;
    durableFiles = new TreeMap<>(survivors);
  }

  /** Overwrites part of a log file, short of its last commit. Returns false if it has none. */
  boolean damageRegion() {
    List<FaultyFile> candidates =
        listFiles(false).stream().map(files::get).filter(file -> file.settledBytes > 0).toList();
    FaultyFile file = candidates.isEmpty() ? null : context.drawElement(candidates);
    return file != null && file.damagePrefix(file.settledBytes, context);
  }

  /**
   * Makes each file of those parities read as zeros, also a later one: a running node would
   * otherwise write a new checkpoint from its memory, and repair the log after all.
   */
  void damageParities(List<String> prefixes) {
    damagedParityPrefixes = prefixes;
  }

  /** Overwrites part of a cache file. Returns false if there is none. */
  boolean damageCacheFile() {
    List<String> names = listFiles(true);
    FaultyFile file = names.isEmpty() ? null : files.get(context.drawElement(names));
    return file != null && file.damagePrefix(file.cached.length, context);
  }

  /** Deletes about half of the cache files, as a cleaner does while no process runs. */
  void loseCacheFiles() {
    for (String name : listFiles(true)) {
      if (context.random.nextBoolean()) {
        context.count(Statistic.LOST_CACHE_FILES);
        files.remove(name);
        durableFiles.remove(name);
      }
    }
  }

  private List<String> listFiles(boolean cache) {
    return files.keySet().stream()
        .filter(name -> name.startsWith(SharedStorage.CACHE_PREFIX) == cache)
        .toList();
  }

  /** Returns whether {@code text} is in a file, now or after a power loss. */
  boolean containsText(String text) {
    return Stream.concat(files.values().stream(), durableFiles.values().stream())
        .anyMatch(file -> file.containsText(text));
  }

  private long getTotalBytes() {
    return files.values().stream().mapToLong(file -> file.cached.length).sum();
  }

  @Override
  public List<String> listFiles() {
    return new ArrayList<>(files.keySet());
  }

  @Override
  public long getSize(String name) throws IOException {
    return getFile(name).cached.length;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    long totalBytes = getTotalBytes();
    if (totalBytes + length > capacityBytes) {
      throw new Violation(
          "store", "%s bytes exceed the capacity of %s", totalBytes + length, capacityBytes);
    }
    Fault fault = pollFault();
    int offeredLength = fault == null ? length : context.random.nextInt(length + 1);
    int writtenLength = (int) Math.max(0, Math.min(offeredLength, limitBytes - totalBytes));
    files.computeIfAbsent(name, unused -> new FaultyFile()).append(source, offset, writtenLength);
    raiseFault(fault, Statistic.FAILED_WRITES);
    raiseFault(writtenLength < length ? Fault.IO_ERROR : null, Statistic.WRITES_TO_A_FULL_DISK);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    if (scheduledFault == Fault.READ_ERROR
        && !name.startsWith(SharedStorage.CACHE_PREFIX)
        && remainingOperationCount-- == 0) {
      cancelFault();
      raiseFault(Fault.IO_ERROR, Statistic.FAILED_READS);
    }
    byte[] bytes = getFile(name).cached;
    if (position + length > bytes.length) {
      throw new EOFException(name + " ends at " + bytes.length + ", before " + (position + length));
    }
    System.arraycopy(bytes, (int) position, target, offset, length);
    if (damagedParityPrefixes.stream().anyMatch(name::startsWith)) {
      Arrays.fill(target, offset, offset + length, (byte) 0);
    }
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    raiseFault(pollFault(), Statistic.FAILED_WRITES);
    getFile(name).truncate((int) size);
  }

  @Override
  public void sync(String name) throws IOException {
    Fault fault = pollFault();
    if (fault == Fault.IO_ERROR) {
      getFile(name).failSync();
    }
    raiseFault(fault, Statistic.FAILED_SYNCS);
    getFile(name).sync();
  }

  @Override
  public void delete(String name) throws IOException {
    raiseFault(pollFault(), Statistic.FAILED_WRITES);
    files.remove(name, getFile(name));
    context.count(Statistic.FILES_DELETED);
  }

  @Override
  public void syncDirectory() throws IOException {
    raiseFault(pollFault(), Statistic.FAILED_SYNCS);
    durableFiles = new TreeMap<>(files);
  }

  @Override
  public boolean canRunOutOfSpace() {
    return canRunOutOfSpace;
  }

  private @Nullable Fault pollFault() {
    return scheduledFault != null
            && scheduledFault != Fault.READ_ERROR
            && remainingOperationCount-- == 0
        ? cancelFault()
        : null;
  }

  private void raiseFault(@Nullable Fault fault, Statistic errorStatistic) throws IOException {
    if (fault == Fault.CRASH) {
      context.count(Statistic.CRASHES_INSIDE_A_DISK_OPERATION);
      throw new Crash();
    }
    if (fault == Fault.IO_ERROR) {
      errorInjected = true;
      context.count(errorStatistic);
      throw new IOException("injected error: " + errorStatistic);
    }
  }

  private FaultyFile getFile(String name) throws FileNotFoundException {
    FaultyFile file = files.get(name);
    if (file == null) {
      throw new FileNotFoundException(name);
    }
    return file;
  }
}
