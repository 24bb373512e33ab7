package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.bouncycastle.util.io.StreamOverflowException;
import org.bouncycastle.util.io.Streams;
import org.driftpost.core.Node;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.Storage;

/**
 * The archive of a {@link StoreSnapshot}, in memory. A backup file is a line that names the format,
 * then the archive sealed by {@link PassphraseCipher}.
 */
public record Backup(byte[] archive) {
  private static final byte[] FILE_HEADER = "driftpost backup 1\n".getBytes(US_ASCII);
  private static final int COPY_BYTES = 64 * 1024;

  /** Returns the archive of a store that no call is changing. */
  public static byte[] createArchive(StoreFiles store) throws IOException {
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      long archiveBytes = snapshot.estimateArchiveBytes();
      if (archiveBytes > getMaxArchiveBytes()) {
        throw createSizeRefusal();
      }
      ByteArrayOutputStream bytes = new ByteArrayOutputStream((int) archiveBytes);
      snapshot.writeArchive(bytes);
      return bytes.toByteArray();
    }
  }

  /** Reads an archive to its end, unless it is too large for this process. */
  public static byte[] readArchive(InputStream input) throws IOException {
    try {
      return Streams.readAllLimited(input, getMaxArchiveBytes());
    } catch (StreamOverflowException e) {
      throw createSizeRefusal();
    }
  }

  private static RefusedException createSizeRefusal() {
    return new RefusedException(
        "backup_too_large",
        "this process can back up or restore at most "
            + getMaxArchiveBytes()
            + " bytes, a quarter of its heap, but the store is larger; raise -Xmx in JAVA_OPTS");
  }

  /** Sealing an archive copies it twice. */
  private static int getMaxArchiveBytes() {
    return (int) Math.min(Runtime.getRuntime().maxMemory() / 4, Integer.MAX_VALUE / 2);
  }

  public static Backup readFile(Path file, SecretSource secretSource) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return read(input, file.toString(), secretSource);
    }
  }

  /** Reads a backup file to its end; {@code description} names it in errors. */
  public static Backup read(InputStream input, String description, SecretSource secretSource)
      throws IOException {
    byte[] header = new byte[FILE_HEADER.length];
    Streams.readFully(input, header);
    if (!Arrays.equals(header, FILE_HEADER)) {
      throw new MalformedDataException(description + " is not a Driftpost backup of version 1");
    }
    byte[] secret = secretSource.getSecret();
    byte[] sealed = readArchive(input);
    try {
      return new Backup(PassphraseCipher.open(secret, sealed, description));
    } catch (RefusedException wrongSecret) {
      // The page trims a new passphrase, but a backup of another origin may have the spaces.
      String passphrase = new String(secret, UTF_8);
      String trimmed = passphrase.replaceAll("^[\\s\\p{Z}]+|[\\s\\p{Z}]+$", "");
      if (trimmed.equals(passphrase)) {
        throw wrongSecret;
      }
      return new Backup(PassphraseCipher.open(trimmed.getBytes(UTF_8), sealed, description));
    }
  }

  /** Writes a new file; an existing one is an error. */
  public void writeFile(Path file, byte[] secret) throws IOException {
    PrivateFiles.createFile(file, output -> write(output, secret));
  }

  /**
   * Writes a new file without holding the archive in memory. One call runs at a time, because the
   * key's derivation takes half of the smallest heap.
   */
  public static synchronized void writeFile(Path file, byte[] secret, StoreSnapshot snapshot)
      throws IOException {
    PassphraseCipher cipher = PassphraseCipher.create(secret);
    PrivateFiles.createFile(
        file,
        output -> {
          output.write(FILE_HEADER);
          snapshot.writeArchive(cipher.startEncryption(output));
        });
  }

  /** Writes the content of a backup file, and leaves {@code output} open. */
  public void write(OutputStream output, byte[] secret) throws IOException {
    output.write(FILE_HEADER);
    output.write(PassphraseCipher.seal(secret, archive));
  }

  public boolean isFromEncryptedStore() throws IOException {
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      ZipEntry first = zip.getNextEntry();
      return first != null && first.getName().equals(StoreSnapshot.ENCRYPTED_ENTRY);
    }
  }

  /** Writes and syncs the store's files in empty storage. */
  public void extractFiles(Storage storage) throws IOException {
    extractFiles(storage, 0);
  }

  /** Also raises the store's capacity to {@code minStorageBytes}. */
  void extractFiles(Storage storage, long minStorageBytes) throws IOException {
    byte[] buffer = new byte[COPY_BYTES];
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String name = Node.getResizedFileName(entry.getName(), minStorageBytes);
        if (name.equals(StoreSnapshot.ENCRYPTED_ENTRY)) {
          continue;
        }
        if (!name.matches("\\w[\\w.-]*")) {
          throw new MalformedDataException("the backup holds the invalid file name " + name);
        }
        int length;
        do {
          length = Streams.readFully(zip, buffer);
          storage.append(name, buffer, 0, length);
        } while (length == buffer.length);
        storage.sync(name);
      }
    }
    storage.syncDirectory();
  }
}
