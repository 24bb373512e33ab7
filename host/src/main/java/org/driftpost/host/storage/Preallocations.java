package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.platform.AlarmSpace;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link FileStorage} that have moved into a file of the {@link AlarmReserve}. Each
 * is longer on disk than its content. That length is only in memory: after a restart, the log
 * discards the rest as a torn write.
 */
final class Preallocations implements AlarmSpace {
  private final FileStorage files;
  private final Map<String, Long> contentBytesByName = new HashMap<>(0);
  private Access access = Access.NONE;
  @Nullable AlarmReserve reserve;

  Preallocations(FileStorage files) {
    this.files = files;
  }

  Preallocations copyFor(FileStorage view) {
    Preallocations copy = new Preallocations(view);
    copy.contentBytesByName.putAll(contentBytesByName);
    return copy;
  }

  @Override
  public boolean isAvailable(Access requested) {
    return reserve != null && reserve.findFile(requested) != null;
  }

  @Override
  public void setAccess(Access access) {
    this.access = access;
  }

  /** Returns whether the next write of a file without preallocated bytes uses the reserve. */
  boolean isMoveDue() {
    return isAvailable(access);
  }

  @Override
  public long getPreallocatedBytes(String name) throws IOException {
    Long contentBytes = contentBytesByName.get(name);
    return contentBytes == null ? 0 : files.getSizeOnDisk(name) - contentBytes;
  }

  @Override
  public void releasePreallocation(String name) throws IOException {
    Long contentBytes = contentBytesByName.get(name);
    if (contentBytes != null) {
      files.truncate(name, contentBytes);
    }
  }

  /** Returns null if the file ends with its content. */
  @Nullable Long findContentBytes(String name) {
    return contentBytesByName.get(name);
  }

  void setContentBytes(String name, long contentBytes) {
    contentBytesByName.put(name, contentBytes);
  }

  void forgetFile(String name) {
    contentBytesByName.remove(name);
  }

  /**
   * Makes a file of the reserve the {@code replacement}, and syncs {@code content} at its start.
   * Returns false if there is none, or if that needs new blocks, as on a copy-on-write file system.
   * The file is then deleted, which may free them.
   */
  boolean tryWriteIntoReserve(Path replacement, byte[] content) throws IOException {
    Path file = reserve == null ? null : reserve.findFile(access);
    if (file == null) {
      return false;
    }
    try {
      // First, so that a crash leaves no content outside the store.
      Files.move(file, replacement, StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.syncDirectory(file.resolveSibling("."));
      try (FileChannel channel = PrivateFiles.openOrCreate(replacement)) {
        PrivateFiles.writeFully(channel, ByteBuffer.wrap(content), 0);
        channel.force(false);
      }
      return true;
    } catch (IOException e) {
      Files.deleteIfExists(file);
      Files.deleteIfExists(replacement);
      return false;
    }
  }
}
