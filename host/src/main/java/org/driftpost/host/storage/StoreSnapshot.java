package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.driftpost.core.Node;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;

/**
 * A store's files as they were at one moment. The node only appends to its files and unlinks them,
 * so open descriptors and their sizes preserve that moment while the node goes on. Not thread-safe,
 * but independent of the node's thread.
 */
public final class StoreSnapshot implements Closeable {
  /** An empty first entry of the archive, present if the store was encrypted. */
  static final String ENCRYPTED_ENTRY = ".encrypted";

  /** An empty entry before the files, present if the opening had found damage. */
  static final String DAMAGED_ENTRY = ".damaged";

  private static final int ENTRY_OVERHEAD_BYTES = 1024;
  private static final int COPY_BYTES = 16 * 1024;

  private final FileStorage files;
  private final Storage storage;
  private final boolean encrypted;
  private final boolean damaged;
  private final Map<String, Long> sizesByName = new LinkedHashMap<>();

  /** Takes ownership of {@code files}, which {@code storage} reads and no call is changing. */
  StoreSnapshot(FileStorage files, Storage storage, boolean encrypted, boolean damaged)
      throws IOException {
    this.damaged = damaged;
    this.encrypted = encrypted;
    this.files = files;
    this.storage = storage;
    try {
      for (String name : storage.listFiles()) {
        if (isLogFile(name)) {
          // This also opens the file.
          sizesByName.put(name, storage.getSize(name));
        }
      }
    } catch (IOException e) {
      files.close();
      throw e;
    }
  }

  static boolean isLogFile(String name) {
    return !name.equals(RecordStore.RESERVE_FILE_NAME) && !FileStorage.isCacheFile(name);
  }

  /** Returns an upper bound on the size of the archive. */
  long estimateArchiveBytes() {
    return sizesByName.values().stream().mapToLong(size -> size + ENTRY_OVERHEAD_BYTES).sum();
  }

  /** Writes a ZIP archive of the plaintext files. Only success closes {@code output}. */
  public void writeArchive(OutputStream output) throws IOException {
    ZipOutputStream zip = new ZipOutputStream(output);
    // Most of a store is ciphertext.
    zip.setLevel(Deflater.NO_COMPRESSION);
    if (encrypted) {
      zip.putNextEntry(new ZipEntry(ENCRYPTED_ENTRY));
    }
    if (damaged) {
      zip.putNextEntry(new ZipEntry(DAMAGED_ENTRY));
    }
    byte[] buffer = new byte[COPY_BYTES];
    for (var file : sizesByName.entrySet()) {
      zip.putNextEntry(new ZipEntry(file.getKey()));
      for (long position = 0; position < file.getValue(); position += COPY_BYTES) {
        zip.write(buffer, 0, readChunk(file.getKey(), position, buffer));
      }
    }
    zip.close();
  }

  /**
   * Fails if a restore would lose records, which a running node notices only when it reads them.
   * Call it before a transfer starts.
   */
  public void checkIntact() throws IOException {
    Storage captured =
        new ForwardingStorage(storage) {
          @Override
          public List<String> listFiles() {
            return new ArrayList<>(sizesByName.keySet());
          }

          @Override
          public long getSize(String name) {
            return sizesByName.getOrDefault(name, 0L);
          }

          @Override
          public <T> T runRecovery(RecoveryTask<T> task) throws IOException {
            // The archive can skip only the sectors that the node has declared lost.
            return task.run(false);
          }
        };
    try {
      if (Node.hasLostRecords(new MemoryCopy(captured))) {
        throw createFailure("the store", new IOException("part of it is damaged"));
      }
    } catch (StorageException e) {
      throw createFailure("the store", e);
    }
  }

  private static IOException createFailure(String description, Exception cause) {
    return new IOException(
        String.format(
            "cannot read %s for the backup: %s; if that lasts, keep your earlier backups, stop the"
                + " node, and run 'driftpost backup export', which saves what remains",
            description, cause.getMessage()),
        cause);
  }

  /** Fills {@code buffer}, or reads to the end of the file, and returns the length. */
  private int readChunk(String name, long position, byte[] buffer) throws IOException {
    int length = (int) Math.min(buffer.length, sizesByName.getOrDefault(name, 0L) - position);
    try {
      storage.read(name, position, buffer, 0, length);
    } catch (EOFException truncated) {
      throw truncated;
    } catch (IOException e) {
      throw createFailure(name, e);
    }
    return length;
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
