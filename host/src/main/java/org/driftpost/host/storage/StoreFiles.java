package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** An open {@code store} directory: the node's storage, its encryption and its watermark. */
public final class StoreFiles implements Closeable {
  private final Path directory;
  private final WatermarkFile watermarkFile;
  private final FileStorage files;
  private final @Nullable EncryptedStorage encrypted;

  private StoreFiles(Path directory, @Nullable KeyFile keyFile) throws IOException {
    this.directory = directory;
    StoreKeys keys = keyFile == null ? null : keyFile.read();
    watermarkFile = new WatermarkFile(directory);
    files = new FileStorage(directory, watermarkFile);
    encrypted = keyFile == null || keys == null ? null : new EncryptedStorage(files, keyFile, keys);
    try {
      if (encrypted != null) {
        encrypted.finishRotation();
      }
    } catch (IOException ignored) {
      // Both keys stay valid on a full disk, and the next opening or deletion tries again.
    }
  }

  static StoreFiles create(Path directory, @Nullable KeyWrapper wrapper) throws IOException {
    PrivateFiles.createDirectory(directory);
    if (wrapper == null) {
      return new StoreFiles(directory, null);
    }
    KeyFile keyFile = new KeyFile(directory, wrapper);
    keyFile.write(StoreKeys.generate());
    return new StoreFiles(directory, keyFile);
  }

  static StoreFiles open(Path directory, KeyWrapper wrapper) throws IOException {
    return new StoreFiles(
        directory, KeyFile.exists(directory) ? new KeyFile(directory, wrapper) : null);
  }

  public Storage getStorage() {
    return encrypted == null ? files : encrypted;
  }

  /** Captures the files. Call it between two calls on the node, and close the result. */
  public StoreSnapshot openSnapshot() throws IOException {
    FileStorage view = new FileStorage(directory);
    return new StoreSnapshot(view, encrypted == null ? view : encrypted.createView(view));
  }

  public long getUsableDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  public boolean isEncrypted() {
    return encrypted != null;
  }

  /** Returns whether the directory is a copy of the one that the node last used. */
  public boolean isRestored() {
    return watermarkFile.isRestored();
  }

  /** Marks the directory as the original, and so every earlier copy of it as old. */
  public void renewMarker() throws IOException {
    watermarkFile.markOriginal();
  }

  /** Makes every append fail, or succeed again. */
  void setReadOnly(boolean readOnly) {
    files.setReadOnly(readOnly);
  }

  @Override
  public void close() throws IOException {
    try (watermarkFile) {
      files.close();
    }
  }
}
