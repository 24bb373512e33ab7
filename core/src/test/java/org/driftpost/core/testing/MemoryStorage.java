package org.driftpost.core.testing;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.platform.AlarmSpace;
import org.driftpost.core.platform.Storage;

/** Storage in memory, with power loss, a size limit and injected failures. */
public final class MemoryStorage implements Storage {
  private static final class File {
    byte[] bytes = new byte[0];
    int size;
    int syncedSize;
  }

  private Map<String, File> files = new TreeMap<>();
  private Map<String, File> syncedFiles = new TreeMap<>();
  private long limitBytes = Long.MAX_VALUE;
  private long remainingOperationCount = Long.MAX_VALUE;
  private long tearBytes = Long.MAX_VALUE;
  private AlarmSpace alarmSpace = AlarmSpace.NONE;
  private AlarmSpace.Access widestAlarmAccess = AlarmSpace.Access.NONE;
  private boolean nextSyncFails;
  private long peakBytes;
  private long writtenBytes;
  private long readBytes;
  private long syncCount;

  /** Returns an independent copy in which everything is durable, like a disk image. */
  public MemoryStorage copy() {
    MemoryStorage copy = new MemoryStorage();
    files.forEach(
        (name, file) -> {
          File copiedFile = new File();
          copiedFile.bytes = Arrays.copyOf(file.bytes, file.size);
          copiedFile.size = file.size;
          copiedFile.syncedSize = file.size;
          copy.files.put(name, copiedFile);
        });
    copy.syncDirectoryEntries();
    return copy;
  }

  /** Drops every unsynced change, and ends the failures of {@link #failAfter}. */
  public void losePower() {
    files = new TreeMap<>(syncedFiles);
    files.values().forEach(file -> file.size = file.syncedSize);
    failAfter(Long.MAX_VALUE);
  }

  /** Returns the disk after a power loss that drops unsynced data, but undoes no deletion. */
  public MemoryStorage copyAfterPowerLossWithDeletions() {
    MemoryStorage copy = copy();
    copy.files.keySet().retainAll(syncedFiles.keySet());
    copy.files.forEach(
        (name, file) -> {
          file.size = files.get(name).syncedSize;
          file.syncedSize = file.size;
        });
    copy.syncDirectoryEntries();
    return copy;
  }

  /** Lets {@code operationCount} more modifying calls succeed, and fails all later ones. */
  public void failAfter(long operationCount) {
    remainingOperationCount = operationCount;
  }

  /** Stops the append that passes {@code totalBytes} there, and fails it and every later call. */
  public void tearAppendAt(long totalBytes) {
    tearBytes = totalBytes;
  }

  /** Makes the next {@link #sync} fail, and no other call. */
  public void failNextSync() {
    nextSyncFails = true;
  }

  /** Makes an append beyond {@code limitBytes} in total write a prefix and fail. */
  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Raises the limit by {@code reserveBytes} once the log claims them. */
  public void setAlarmReserveBytes(long reserveBytes) {
    setAlarmReserveBytes(reserveBytes, AlarmSpace.Access.INCOMING);
  }

  /** As {@link #setAlarmReserveBytes(long)}, for a claim with at least {@code minAccess}. */
  public void setAlarmReserveBytes(long reserveBytes, AlarmSpace.Access minAccess) {
    alarmSpace =
        new AlarmSpace() {
          private boolean isClaimed;

          @Override
          public boolean isAvailable(Access access) {
            return !isClaimed && access.compareTo(minAccess) >= 0;
          }

          @Override
          public void setAccess(Access access) {
            widestAlarmAccess = widestAlarmAccess.getUnion(access);
            boolean enabled = access.compareTo(minAccess) >= 0;
            limitBytes += enabled && !isClaimed ? reserveBytes : 0;
            isClaimed |= enabled;
          }

          @Override
          public long getPreallocatedBytes(String name) {
            return isClaimed ? limitBytes - getTotalBytes() : 0;
          }
        };
  }

  @Override
  public AlarmSpace getAlarmSpace() {
    return alarmSpace;
  }

  public AlarmSpace.Access getWidestAlarmAccess() {
    return widestAlarmAccess;
  }

  /** Inverts one stored byte. */
  public void corruptByte(String name, int position) throws IOException {
    getFile(name).bytes[position] ^= (byte) 0xff;
  }

  /** Deletes the log's parity, so that damage loses the records that it touches. */
  public void deleteParity() throws IOException {
    for (String name : listFiles()) {
      if (name.startsWith("parity-") || name.startsWith("diagonal-")) {
        delete(name);
      }
    }
    syncDirectory();
  }

  /** Returns whether any file contains {@code pattern}. */
  public boolean containsBytes(byte[] pattern) {
    for (File file : files.values()) {
      for (int i = 0; i + pattern.length <= file.size; i++) {
        if (Arrays.equals(file.bytes, i, i + pattern.length, pattern, 0, pattern.length)) {
          return true;
        }
      }
    }
    return false;
  }

  public long getTotalBytes() {
    return files.values().stream().mapToLong(file -> file.size).sum();
  }

  public long getPeakBytes() {
    return peakBytes;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getReadBytes() {
    return readBytes;
  }

  public long getSyncCount() {
    return syncCount;
  }

  @Override
  public List<String> listFiles() {
    return new ArrayList<>(files.keySet());
  }

  @Override
  public long getSize(String name) throws IOException {
    return getFile(name).size;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    countOperation();
    File file = files.computeIfAbsent(name, unused -> new File());
    long totalBytes = getTotalBytes();
    int acceptedLength =
        (int) Math.max(0, Math.min(length, Math.min(limitBytes, tearBytes) - totalBytes));
    if (file.size + acceptedLength > file.bytes.length) {
      file.bytes = Arrays.copyOf(file.bytes, 2 * (file.size + acceptedLength));
    }
    System.arraycopy(source, offset, file.bytes, file.size, acceptedLength);
    file.size += acceptedLength;
    writtenBytes += acceptedLength;
    peakBytes = Math.max(peakBytes, totalBytes + acceptedLength);
    if (totalBytes + length > tearBytes) {
      failAfter(0);
      throw new IOException("Injected torn write");
    }
    if (acceptedLength < length) {
      throw new IOException("No space left on device: limit " + limitBytes + " bytes");
    }
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    File file = getFile(name);
    if (position + length > file.size) {
      throw new EOFException(name + " ends at " + file.size + ", before " + (position + length));
    }
    readBytes += length;
    System.arraycopy(file.bytes, (int) position, target, offset, length);
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    countOperation();
    File file = getFile(name);
    file.size = (int) Math.min(file.size, size);
    file.syncedSize = Math.min(file.syncedSize, file.size);
  }

  @Override
  public void sync(String name) throws IOException {
    countOperation();
    File file = getFile(name);
    if (nextSyncFails) {
      nextSyncFails = false;
      throw new IOException("Injected sync failure");
    }
    file.syncedSize = file.size;
    syncCount++;
  }

  @Override
  public void delete(String name) throws IOException {
    countOperation();
    getFile(name);
    files.remove(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    countOperation();
    syncDirectoryEntries();
    syncCount++;
  }

  @Override
  public boolean canRunOutOfSpace() {
    return limitBytes != Long.MAX_VALUE;
  }

  private void syncDirectoryEntries() {
    syncedFiles = new TreeMap<>(files);
  }

  private void countOperation() throws IOException {
    if (remainingOperationCount-- <= 0) {
      throw new IOException("Injected I/O failure");
    }
  }

  private File getFile(String name) throws FileNotFoundException {
    File file = files.get(name);
    if (file == null) {
      throw new FileNotFoundException(name);
    }
    return file;
  }
}
