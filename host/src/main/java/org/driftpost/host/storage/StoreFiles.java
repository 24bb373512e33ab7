package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** An open {@code store} directory: the node's storage, its encryption and its watermark. */
public final class StoreFiles implements Closeable {
  private final Path directory;
  private final boolean inMemory;
  private final WatermarkFile watermarkFile;
  private final Storage storage;
  private final FileStorage files;
  private final @Nullable EncryptedStorage encrypted;

  private StoreFiles(Path directory, @Nullable KeyFile keyFile, boolean inMemory)
      throws IOException {
    this.directory = directory;
    StoreKeys keys = keyFile == null ? null : keyFile.read();
    this.inMemory = inMemory;
    watermarkFile = new WatermarkFile(directory, !inMemory);
    if (!inMemory && watermarkFile.hasCopiedMarker()) {
      // That copy's nonces have no check value, so the replaced files' would override them.
      NonceCopies.deleteAll(directory);
    }
    files = new FileStorage(directory, watermarkFile, !inMemory);
    encrypted = keyFile == null || keys == null ? null : new EncryptedStorage(files, keyFile, keys);
    Storage onDisk = encrypted == null ? files : encrypted;
    storage = inMemory ? new MemoryCopy(onDisk) : onDisk;
    try {
      if (encrypted != null && !inMemory) {
        encrypted.finishRotation();
      }
    } catch (IOException ignored) {
      // Both keys stay valid on a full disk, and the next opening or deletion tries again.
    }
  }

  static StoreFiles create(Path directory, @Nullable KeyWrapper wrapper) throws IOException {
    PrivateFiles.createDirectory(directory);
    if (wrapper == null) {
      return new StoreFiles(directory, null, false);
    }
    KeyFile keyFile = new KeyFile(directory, wrapper);
    keyFile.write(StoreKeys.generate());
    return new StoreFiles(directory, keyFile, false);
  }

  /** With {@code inMemory}, the node gets a copy, and its changes are discarded. */
  static StoreFiles open(Path directory, KeyWrapper wrapper, boolean inMemory) throws IOException {
    return new StoreFiles(
        directory, KeyFile.exists(directory) ? new KeyFile(directory, wrapper) : null, inMemory);
  }

  public Storage getStorage() {
    return storage;
  }

  /** Captures the files. Call it between two calls on the node, and close the result. */
  public StoreSnapshot openSnapshot() throws IOException {
    FileStorage view = new FileStorage(files);
    if (storage instanceof MemoryCopy memoryCopy) {
      // The disk can hold other states, which recovery has deleted only in memory.
      return new StoreSnapshot(view, new MemoryCopy(memoryCopy), isEncrypted());
    }
    return new StoreSnapshot(
        view, encrypted == null ? view : encrypted.createView(view), isEncrypted());
  }

  public long getUsableDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  public boolean isEncrypted() {
    return encrypted != null;
  }

  /** Returns whether the directory is a copy of the one that the node last used. */
  public boolean isRestored() {
    return !inMemory && watermarkFile.isRestored();
  }

  /** Marks the directory as the original, and so every earlier copy of it as old. */
  public void renewMarker() throws IOException {
    if (!inMemory) {
      watermarkFile.markOriginal();
    }
  }

  /** Makes every append fail, or succeed again. */
  void setReadOnly(boolean readOnly) {
    files.readOnly = readOnly;
  }

  @Override
  public void close() throws IOException {
    try (watermarkFile) {
      files.close();
    }
  }
}
