package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Exclusive use of a data directory. The operating system releases it when the process dies. */
public final class DirectoryLock implements Closeable {
  static final String FILE_NAME = "lock";

  // Closing any descriptor of a file drops the process's POSIX locks on it, so a second user in
  // this process must not open the file at all.
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;
  private final long position;

  private DirectoryLock(Path file, FileChannel channel, long position) {
    this.position = position;
    this.file = file;
    this.channel = channel;
  }

  /** Returns null if the directory is in use. */
  public static @Nullable DirectoryLock tryAcquire(Path directory) throws IOException {
    return tryAcquire(directory, false);
  }

  /** A {@code shared} lock excludes only writers, and can be taken on a read-only disk. */
  static @Nullable DirectoryLock tryAcquire(Path directory, boolean shared) throws IOException {
    Path file = directory.toRealPath().resolve(FILE_NAME);
    if (!LOCKED_FILES.add(file)) {
      return null;
    }
    FileChannel channel = null;
    boolean locked = false;
    try {
      channel = shared ? FileChannel.open(file) : PrivateFiles.openOrCreate(file);
      // A snapshot by cp -al shares the file, so each directory locks the byte at its inode number.
      long inode = (Long) Files.getAttribute(directory, "unix:ino");
      long position = Math.floorMod(inode, Long.MAX_VALUE);
      locked = channel.tryLock(position, 1, shared) != null;
      return locked ? new DirectoryLock(file, channel, position) : null;
    } finally {
      if (!locked) {
        if (channel != null) {
          channel.close();
        }
        LOCKED_FILES.remove(file);
      }
    }
  }

  /** Returns whether a directory that shares the lock file, as a snapshot does, is in use. */
  boolean isOtherDirectoryLocked() throws IOException {
    return isRangeLocked(0, position) || isRangeLocked(position + 1, Long.MAX_VALUE);
  }

  private boolean isRangeLocked(long start, long end) throws IOException {
    if (start == end) {
      return false;
    }
    try (FileLock probe = channel.tryLock(start, end - start, true)) {
      return probe == null;
    } catch (OverlappingFileLockException lockedByThisProcess) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try {
        channel.close();
      } finally {
        LOCKED_FILES.remove(file);
      }
    }
  }
}
