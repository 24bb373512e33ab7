package org.driftpost.host.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.platform.AlarmSpace;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * A node's files in one directory. Names that start with a dot belong to the host, and are not
 * listed. Only the {@link BadSectors} read as zeros, which the log takes for damage. Not
 * thread-safe; interrupting the calling thread closes the file in use.
 */
public class FileStorage implements Storage, Closeable {
  private static final String REPLACEMENT_NAME = ".replacement";

  private static final String CACHE_PREFIX = "cache-";

  /** A quarter of the usual limit on a process's descriptors. */
  private static final int MAX_OPEN_CACHE_FILES = 256;

  private final Path directory;
  private final boolean writable;

  private final @Nullable WatermarkFile watermarkFile;

  /** A log file stays open, so that a snapshot can read it after its deletion. */
  private final Map<String, FileChannel> logChannels = new HashMap<>();

  /** Least recently used first. */
  private final Map<String, FileChannel> cacheChannels = new LinkedHashMap<>(16, 0.75f, true);

  /** The cache files that had no other hard link at their first change. */
  private final Set<String> unsharedNames = new HashSet<>();

  /** In a file with one, a write to part of a block would fail. */
  private final BadSectors badSectors;

  private final Preallocations preallocations;

  /** Null unless {@link #pinDirectory} was called. */
  private @Nullable Object directoryKey;

  /** While set, every append fails. */
  boolean readOnly;

  /** Opens an existing directory, which no other process may be using. */
  public FileStorage(Path directory) throws IOException {
    this(directory, null, true);
  }

  FileStorage(Path directory, @Nullable WatermarkFile watermarkFile, boolean writable)
      throws IOException {
    this.directory = directory;
    this.watermarkFile = watermarkFile;
    this.writable = writable;
    badSectors = new BadSectors(this, writable);
    preallocations = new Preallocations(this);
    if (writable) {
      Files.deleteIfExists(directory.resolve(REPLACEMENT_NAME));
    }
  }

  /**
   * Opens a read-only view, in which only the known bad sectors of {@code source} read as zeros.
   */
  FileStorage(FileStorage source) {
    directory = source.directory;
    watermarkFile = null;
    writable = false;
    badSectors = source.badSectors.copyFor(this);
    preallocations = source.preallocations.copyFor(this);
  }

  /** From now on, refuses to use another directory at the same path, as after a rename. */
  void pinDirectory() {
    directoryKey = PrivateFiles.findFileKey(directory);
  }

  boolean isAtItsPath() {
    return directoryKey == null || directoryKey.equals(PrivateFiles.findFileKey(directory));
  }

  void checkAtItsPath() throws IOException {
    if (!isAtItsPath()) {
      throw new IOException(directory + " was moved or deleted while the node was open");
    }
  }

  /** Returns whether the file holds only disposable cache copies. */
  static boolean isCacheFile(String name) {
    return name.startsWith(CACHE_PREFIX);
  }

  @Override
  public boolean canRunOutOfSpace() {
    return true;
  }

  @Override
  public List<String> listFiles() throws IOException {
    checkAtItsPath();
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> !name.startsWith("."))
          .sorted()
          .collect(Collectors.toList());
    }
  }

  @Override
  public long getSize(String name) throws IOException {
    Long contentBytes = preallocations.findContentBytes(name);
    return contentBytes == null ? getSizeOnDisk(name) : contentBytes;
  }

  long getSizeOnDisk(String name) throws IOException {
    return callForReading(name, FileChannel::size);
  }

  @Override
  public AlarmSpace getAlarmSpace() {
    return preallocations;
  }

  void setAlarmReserve(AlarmReserve reserve) {
    preallocations.reserve = reserve;
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    if (readOnly) {
      throw new IOException("the store is a copy, and is read-only until the disk has free space");
    }
    prepareChange(name);
    FileChannel channel = getChannel(name, true);
    long size = getSize(name);
    boolean isPreallocated = preallocations.findContentBytes(name) != null;
    if (!isPreallocated && preallocations.isMoveDue()) {
      byte[] content = new byte[Math.toIntExact(size + length)];
      read(name, 0, content, 0, (int) size);
      System.arraycopy(source, offset, content, (int) size, length);
      replaceFile(name, content);
      return;
    }
    // After a failure the size must include any prefix that was written, so the caller truncates.
    preallocations.forgetFile(name);
    PrivateFiles.writeFully(channel, ByteBuffer.wrap(source, offset, length), size);
    if (isPreallocated) {
      preallocations.setContentBytes(name, size + length);
    }
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    badSectors.read(name, position, target, offset, length);
  }

  @Override
  public <T> T runRecovery(RecoveryTask<T> task) throws IOException {
    return badSectors.runRecovery(task);
  }

  long getMonotonicNanos() {
    return System.nanoTime();
  }

  void readFully(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
    while (buffer.hasRemaining()) {
      long filePosition = position + buffer.position() - offset;
      if (callForReading(name, channel -> channel.read(buffer, filePosition)) < 0) {
        throw new EOFException(name + " ends before byte " + (position + length));
      }
    }
  }

  private interface ReadOperation {
    long apply(FileChannel channel) throws IOException;
  }

  /** A disk that has become read-only no longer opens a closed cache file for writing. */
  private long callForReading(String name, ReadOperation operation) throws IOException {
    FileChannel channel;
    try {
      channel = getChannel(name, false);
    } catch (FileSystemException e) {
      if (!isCacheFile(name)) {
        throw e;
      }
      try (FileChannel temporary = FileChannel.open(directory.resolve(name), READ)) {
        return operation.apply(temporary);
      }
    }
    return operation.apply(channel);
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    prepareChange(name);
    getChannel(name, false).truncate(Math.min(size, getSize(name)));
    preallocations.forgetFile(name);
  }

  @Override
  public void sync(String name) throws IOException {
    // fdatasync covers a change of size, and skips only the timestamps.
    getChannel(name, false).force(false);
  }

  @Override
  public void delete(String name) throws IOException {
    checkAtItsPath();
    Path file = directory.resolve(name);
    boolean existed = Files.deleteIfExists(file);
    // Not earlier: if the disk has become read-only, the channel cannot be opened again.
    closeChannel(name);
    unsharedNames.remove(name);
    badSectors.forgetFile(name);
    preallocations.forgetFile(name);
    if (!existed) {
      throw new NoSuchFileException(file.toString());
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    PrivateFiles.syncDirectory(directory);
  }

  @Override
  public Watermark readWatermark() {
    return watermarkFile == null ? Watermark.NONE : watermarkFile.getWatermark();
  }

  @Override
  public void writeWatermark(Watermark watermark) {
    if (watermarkFile != null) {
      watermarkFile.setWatermark(watermark);
    }
  }

  @Override
  public void close() throws IOException {
    for (Map<String, FileChannel> channels : List.of(logChannels, cacheChannels)) {
      for (String name : List.copyOf(channels.keySet())) {
        closeChannel(name);
      }
    }
  }

  boolean hasFile(String name) {
    return Files.exists(directory.resolve(name));
  }

  NonceCopies openNonceCopies() throws IOException {
    return new NonceCopies(directory, writable);
  }

  /** Replaces a file's content: atomically and durably, unless it is a cache file. */
  void replaceFile(String name, byte[] content) throws IOException {
    checkAtItsPath();
    Path file = directory.resolve(name);
    if (isCacheFile(name)) {
      closeChannel(name);
      Files.deleteIfExists(file);
      PrivateFiles.writeFully(getChannel(name, true), ByteBuffer.wrap(content), 0);
    } else {
      Path replacement = directory.resolve(REPLACEMENT_NAME);
      boolean isPreallocated = writeReplacement(replacement, content);
      // Not earlier: if the disk has become read-only, the channel cannot be opened again.
      closeChannel(name);
      Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
      preallocations.forgetFile(name);
      if (isPreallocated) {
        preallocations.setContentBytes(name, content.length);
      }
      syncDirectory();
    }
    badSectors.forgetFile(name);
  }

  /** Returns whether it has used the reserve. */
  private boolean writeReplacement(Path replacement, byte[] content) throws IOException {
    if (preallocations.tryWriteIntoReserve(replacement, content)) {
      return true;
    }
    PrivateFiles.writeReplacement(replacement, REPLACEMENT_NAME, content);
    return false;
  }

  /** Copies a file that has a bad sector, or whose inode a snapshot by {@code cp -al} shares. */
  private void prepareChange(String name) throws IOException {
    if (unsharedNames.contains(name)) {
      return;
    }
    checkAtItsPath();
    if (badSectors.hasFile(name) || PrivateFiles.hasOtherLink(directory.resolve(name))) {
      byte[] content = new byte[Math.toIntExact(getSize(name))];
      read(name, 0, content, 0, content.length);
      replaceFile(name, content);
    }
    if (isCacheFile(name)) {
      unsharedNames.add(name);
    }
  }

  private FileChannel getChannel(String name, boolean create) throws IOException {
    Map<String, FileChannel> channels = getChannels(name);
    FileChannel channel = channels.get(name);
    if (channel == null) {
      checkAtItsPath();
      Path file = directory.resolve(name);
      channel = create ? PrivateFiles.openOrCreate(file) : openExisting(file);
      channels.put(name, channel);
      if (cacheChannels.size() > MAX_OPEN_CACHE_FILES) {
        closeChannel(cacheChannels.keySet().iterator().next());
      }
    }
    return channel;
  }

  FileChannel openExisting(Path file) throws IOException {
    return FileChannel.open(file, READ, writable ? WRITE : READ);
  }

  private Map<String, FileChannel> getChannels(String name) {
    return isCacheFile(name) ? cacheChannels : logChannels;
  }

  private void closeChannel(String name) throws IOException {
    FileChannel channel = getChannels(name).remove(name);
    if (channel != null) {
      channel.close();
    }
  }
}
