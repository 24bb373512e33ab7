package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** An open {@code store} directory: the node's storage, its encryption and its restore marker. */
public final class StoreFiles implements Closeable {
  private static final String KEY_NAME = ".encryption-key";

  private final Path directory;
  private final byte @Nullable [] key;
  private final FileStorage files;
  private final Storage storage;
  private final RestoreMarker marker;

  private StoreFiles(Path directory, byte @Nullable [] key) throws IOException {
    this.directory = directory;
    this.key = key;
    files = new FileStorage(directory);
    storage = key == null ? files : new EncryptedStorage(files, key);
    marker = new RestoreMarker(directory);
  }

  static StoreFiles create(Path directory, byte @Nullable [] secret) throws IOException {
    PrivateFiles.createDirectory(directory);
    if (secret == null) {
      return new StoreFiles(directory, null);
    }
    byte[] key = new byte[PassphraseCipher.KEY_BYTES];
    new SecureRandom().nextBytes(key);
    PrivateFiles.createFile(directory.resolve(KEY_NAME), PassphraseCipher.seal(secret, key));
    return new StoreFiles(directory, key);
  }

  static StoreFiles open(Path directory, SecretSource secretSource) throws IOException {
    Path keyFile = directory.resolve(KEY_NAME);
    if (!Files.exists(keyFile)) {
      return new StoreFiles(directory, null);
    }
    byte[] sealedKey = Files.readAllBytes(keyFile);
    return new StoreFiles(
        directory, PassphraseCipher.open(secretSource.getSecret(), sealedKey, keyFile.toString()));
  }

  public Storage getStorage() {
    return storage;
  }

  /** Captures the files. Call it between two calls on the node, and close the result. */
  public StoreSnapshot openSnapshot() throws IOException {
    return new StoreSnapshot(new StoreFiles(directory, key));
  }

  public long getUsableDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  public boolean isEncrypted() {
    return storage instanceof EncryptedStorage;
  }

  /** Returns whether the directory is a copy of the one that the node last used. */
  public boolean isRestored() throws IOException {
    return !marker.isIntact();
  }

  /** Marks the directory as the original, and so every earlier copy of it as old. */
  public void renewMarker() throws IOException {
    marker.renew();
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
