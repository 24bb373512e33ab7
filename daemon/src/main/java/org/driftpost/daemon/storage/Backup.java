package org.driftpost.daemon.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.store.RecordStore;

/**
 * A snapshot of a store: a ZIP archive of its plaintext files. A backup file is a line that names
 * the format, then the archive sealed by {@link PassphraseCipher}.
 */
public final class Backup {
  private static final byte[] FILE_HEADER = "driftpost backup 1\n".getBytes(US_ASCII);
  // An empty entry, present if the source store was encrypted.
  private static final String ENCRYPTED_ENTRY = ".encrypted";
  private static final int ENTRY_OVERHEAD_BYTES = 1024;
  private static final int COPY_BYTES = 64 * 1024;

  private final byte[] archive;

  /** Wraps the result of {@link #createArchive}. */
  public Backup(byte[] archive) {
    this.archive = archive;
  }

  /** Returns the archive of a store that no call is changing. */
  public static byte[] createArchive(StoreFiles store) throws IOException {
    Storage storage = store.getStorage();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(estimateArchiveBytes(storage));
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      // Most of a store is ciphertext, and the node waits while this runs.
      zip.setLevel(Deflater.NO_COMPRESSION);
      if (store.isEncrypted()) {
        zip.putNextEntry(new ZipEntry(ENCRYPTED_ENTRY));
      }
      for (String name : storage.listFiles()) {
        if (name.equals(RecordStore.RESERVE_FILE_NAME)) {
          continue;
        }
        byte[] content = new byte[Math.toIntExact(storage.getSize(name))];
        storage.read(name, 0, content, 0, content.length);
        zip.putNextEntry(new ZipEntry(name));
        zip.write(content);
      }
    }
    return bytes.toByteArray();
  }

  /** Refuses a store whose archive, which exists twice for a moment, could exhaust the heap. */
  private static int estimateArchiveBytes(Storage storage) throws IOException {
    long archiveBytes = 0;
    for (String name : storage.listFiles()) {
      archiveBytes += storage.getSize(name) + ENTRY_OVERHEAD_BYTES;
    }
    long limitBytes = Math.min(Runtime.getRuntime().maxMemory() / 4, Integer.MAX_VALUE / 2);
    if (archiveBytes > limitBytes) {
      throw new RefusedException(
          "the store has "
              + archiveBytes
              + " bytes, but this process can back up at most "
              + limitBytes
              + ", a quarter of its heap; stop the daemon and repeat the command, or raise -Xmx in JAVA_OPTS");
    }
    return (int) archiveBytes;
  }

  public static Backup readFile(Path file, SecretSource secretSource) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      if (!Arrays.equals(input.readNBytes(FILE_HEADER.length), FILE_HEADER)) {
        throw new MalformedDataException(file + " is not a Driftpost backup of version 1");
      }
      return new Backup(
          PassphraseCipher.open(secretSource.getSecret(), input.readAllBytes(), file.toString()));
    }
  }

  /** Writes a new file; an existing one is an error. */
  public void writeFile(Path file, byte[] secret) throws IOException {
    byte[] sealed = PassphraseCipher.seal(secret, archive);
    PrivateFiles.createFile(
        file,
        ByteBuffer.allocate(FILE_HEADER.length + sealed.length)
            .put(FILE_HEADER)
            .put(sealed)
            .array());
  }

  public boolean isFromEncryptedStore() throws IOException {
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      ZipEntry first = zip.getNextEntry();
      return first != null && first.getName().equals(ENCRYPTED_ENTRY);
    }
  }

  /** Writes and syncs the store's files in empty storage. */
  public void extractFiles(Storage storage) throws IOException {
    byte[] buffer = new byte[COPY_BYTES];
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String name = entry.getName();
        if (name.equals(ENCRYPTED_ENTRY)) {
          continue;
        }
        if (!name.matches("\\w[\\w.-]*")) {
          throw new MalformedDataException("the backup holds the invalid file name " + name);
        }
        int length;
        do {
          length = zip.readNBytes(buffer, 0, buffer.length);
          storage.append(name, buffer, 0, length);
        } while (length == buffer.length);
        storage.sync(name);
      }
    }
    storage.syncDirectory();
  }
}
