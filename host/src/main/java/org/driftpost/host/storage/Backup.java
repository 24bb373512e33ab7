package org.driftpost.host.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.bouncycastle.crypto.io.InvalidCipherTextIOException;
import org.bouncycastle.util.io.StreamOverflowException;
import org.bouncycastle.util.io.Streams;
import org.driftpost.core.Node;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.Storage;

/**
 * The archive of a {@link StoreSnapshot}, in memory or in its backup file. That file is a line that
 * names the format, then the archive sealed by {@link PassphraseCipher}.
 */
public final class Backup {
  /** Writes an archive, and closes {@code output} only after success. */
  public interface ArchiveWriter {
    void writeArchive(OutputStream output) throws IOException;
  }

  private interface Opener {
    Backup openBackup(byte[] secret) throws IOException;
  }

  private interface ArchiveSource {
    InputStream openArchive() throws IOException;
  }

  private static final byte[] FILE_HEADER = "driftpost backup 1\n".getBytes(US_ASCII);
  private static final int COPY_BYTES = 64 * 1024;

  private final ArchiveSource source;

  public Backup(byte[] archive) {
    this(() -> new ByteArrayInputStream(archive));
  }

  private Backup(ArchiveSource source) {
    this.source = source;
  }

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

  /** Verifies a backup file. A regular one is read again when needed, so it can have any size. */
  public static Backup readFile(Path file, SecretSource secretSource) throws IOException {
    String description = file.toString();
    byte[] start = new byte[PassphraseCipher.HEADER_BYTES + PassphraseCipher.TAG_BYTES];
    try (InputStream input = Files.newInputStream(file)) {
      if (!Files.isRegularFile(file)) {
        return read(input, description, secretSource);
      }
      skipFileHeader(input, description);
      start = Arrays.copyOf(start, Streams.readFully(input, start));
    }
    byte[] sealedStart = start;
    return openWithSecret(
        secretSource.getSecret(), secret -> verifyFile(file, sealedStart, secret));
  }

  /** The page trims a new passphrase, but a backup of another origin may have the spaces. */
  private static Backup openWithSecret(byte[] secret, Opener opener) throws IOException {
    try {
      return opener.openBackup(secret);
    } catch (RefusedException wrongSecret) {
      String passphrase = new String(secret, UTF_8);
      String trimmed = passphrase.replaceAll("^[\\s\\p{Z}]+|[\\s\\p{Z}]+$", "");
      if (trimmed.equals(passphrase)) {
        throw wrongSecret;
      }
      return opener.openBackup(trimmed.getBytes(UTF_8));
    }
  }

  private static Backup verifyFile(Path file, byte[] start, byte[] secret) throws IOException {
    String description = file.toString();
    PassphraseCipher cipher = PassphraseCipher.createForSealed(secret, start, description);
    byte[] header = Arrays.copyOf(start, PassphraseCipher.HEADER_BYTES);
    Backup backup = new Backup(() -> openPlaintext(file, cipher, header));
    try (InputStream plaintext = backup.source.openArchive()) {
      Streams.drain(plaintext);
    } catch (InvalidCipherTextIOException e) {
      throw PassphraseCipher.createRefusal(description);
    }
    return backup;
  }

  private static InputStream openPlaintext(Path file, PassphraseCipher cipher, byte[] header)
      throws IOException {
    InputStream input =
        Channels.newInputStream(
            Files.newByteChannel(file).position(FILE_HEADER.length + header.length));
    return new FilterInputStream(
        cipher.startDecryption(header, new BufferedInputStream(input, COPY_BYTES))) {
      @Override
      public void close() throws IOException {
        // Closing the cipher before its end would fail.
        input.close();
      }
    };
  }

  private static void skipFileHeader(InputStream input, String description) throws IOException {
    byte[] header = new byte[FILE_HEADER.length];
    Streams.readFully(input, header);
    if (!Arrays.equals(header, FILE_HEADER)) {
      throw new MalformedDataException(description + " is not a Driftpost backup of version 1");
    }
  }

  /** Reads a backup file into memory; {@code description} names it in errors. */
  public static Backup read(InputStream input, String description, SecretSource secretSource)
      throws IOException {
    skipFileHeader(input, description);
    byte[] typedSecret = secretSource.getSecret();
    byte[] sealed = readArchive(input);
    return openWithSecret(
        typedSecret, secret -> new Backup(PassphraseCipher.open(secret, sealed, description)));
  }

  /** Writes a new file; an existing one is an error. */
  public void writeFile(Path file, byte[] secret) throws IOException {
    writeFile(
        file,
        secret,
        output -> {
          try (InputStream input = source.openArchive()) {
            Streams.pipeAll(input, output);
          }
          output.close();
        });
  }

  /** Writes a new file, which appears only once it is whole. */
  public static void writeFile(Path file, byte[] secret, ArchiveWriter writer) throws IOException {
    PrivateFiles.createWholeFile(file, output -> write(output, secret, writer));
  }

  /**
   * Writes the content of a backup file without holding the archive in memory, and leaves {@code
   * output} open. The key's derivation takes half of the smallest heap, so it precedes {@code
   * writer}, and one call runs at a time.
   */
  public static synchronized void write(OutputStream output, byte[] secret, ArchiveWriter writer)
      throws IOException {
    PassphraseCipher cipher = PassphraseCipher.create(secret);
    output.write(FILE_HEADER);
    OutputStream unclosed =
        new BufferedOutputStream(output, COPY_BYTES) {
          @Override
          public void close() throws IOException {
            flush();
          }
        };
    writer.writeArchive(cipher.startEncryption(unclosed));
  }

  public boolean isFromEncryptedStore() throws IOException {
    try (ZipInputStream zip = new ZipInputStream(source.openArchive())) {
      ZipEntry first = zip.getNextEntry();
      return first != null && first.getName().equals(StoreSnapshot.ENCRYPTED_ENTRY);
    }
  }

  boolean isFromDamagedStore() throws IOException {
    try (ZipInputStream zip = new ZipInputStream(source.openArchive())) {
      ZipEntry entry = zip.getNextEntry();
      if (entry != null && entry.getName().equals(StoreSnapshot.ENCRYPTED_ENTRY)) {
        entry = zip.getNextEntry();
      }
      return entry != null && entry.getName().equals(StoreSnapshot.DAMAGED_ENTRY);
    }
  }

  /** Writes and syncs the store's files in empty storage. */
  public void extractFiles(Storage storage) throws IOException {
    extractFiles(storage, 0);
  }

  /** Also raises the store's capacity to {@code minStorageBytes}. */
  void extractFiles(Storage storage, long minStorageBytes) throws IOException {
    byte[] buffer = new byte[COPY_BYTES];
    try (InputStream input = source.openArchive();
        ZipInputStream zip = new ZipInputStream(input)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String name = Node.getResizedFileName(entry.getName(), minStorageBytes);
        if (name.equals(StoreSnapshot.ENCRYPTED_ENTRY)
            || name.equals(StoreSnapshot.DAMAGED_ENTRY)) {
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
      // The end verifies that the file is still the same.
      Streams.drain(input);
    }
    storage.syncDirectory();
  }
}
