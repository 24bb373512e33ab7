package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.model.MixedStoreException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StoreState;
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

  /** Whether the node's opening has found damage, of which its first commit removes each trace. */
  boolean damaged;

  private StoreFiles(Path directory, @Nullable KeyFile keyFile, boolean inMemory)
      throws IOException {
    this.directory = directory;
    StoreKeys keys = keyFile == null ? null : keyFile.read();
    this.inMemory = inMemory;
    watermarkFile = new WatermarkFile(directory, !inMemory);
    files = new FileStorage(directory, watermarkFile, !inMemory);
    files.pinDirectory();
    encrypted = keyFile == null || keys == null ? null : new EncryptedStorage(files, keyFile, keys);
    if (encrypted != null && watermarkFile.hasCopiedMarker()) {
      // That copy's nonces have no check value, so the replaced files' would override them.
      encrypted.deleteNonceCopies();
    }
    Storage onDisk = encrypted == null ? files : encrypted;
    storage = inMemory ? new MemoryCopy(onDisk) : onDisk;
    try {
      // A rotation would garble the segments of another copy that are under another key.
      if (encrypted != null && !inMemory && !watermarkFile.isOverwritten()) {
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

  static boolean isCopy(Path directory) throws IOException {
    try (WatermarkFile watermarkFile = new WatermarkFile(directory, false)) {
      return watermarkFile.isRestored();
    }
  }

  public Storage getStorage() {
    return storage;
  }

  /** Captures the files. Call it between two calls on the node, and close the result. */
  public StoreSnapshot openSnapshot() throws IOException {
    files.checkAtItsPath();
    FileStorage view = new FileStorage(files);
    if (inMemory) {
      // Recovery has changed the files only in memory.
      return new StoreSnapshot(view, new MemoryCopy(storage), isEncrypted(), damaged);
    }
    return new StoreSnapshot(
        view, encrypted == null ? view : encrypted.createView(view), isEncrypted(), damaged);
  }

  void setAlarmReserve(AlarmReserve reserve) {
    files.setAlarmReserve(reserve);
  }

  long getLargestLogFileBytes() throws IOException {
    long largestBytes = 0;
    for (String name : files.listFiles()) {
      if (StoreSnapshot.isLogFile(name)) {
        largestBytes = Math.max(largestBytes, files.getSize(name));
      }
    }
    return largestBytes;
  }

  public long getUsableDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Returns false once the directory has been moved or wiped. Any thread may call this. */
  public boolean isAtItsPath() {
    return files.isAtItsPath();
  }

  public boolean isEncrypted() {
    return encrypted != null;
  }

  /**
   * Wraps the keys with {@code newWrapper}, and re-encrypts the log under a new key. Returns false
   * if only the second step has failed, which the next opening then finishes.
   *
   * @param oldWrapper must open the keys, unless it is null
   */
  public boolean changeWrapper(@Nullable KeyWrapper oldWrapper, KeyWrapper newWrapper)
      throws IOException {
    if (encrypted == null) {
      throw new RefusedException(
          "not_encrypted", "the store is not encrypted; restore its backup with --encrypt");
    }
    if (oldWrapper != null) {
      new KeyFile(directory, oldWrapper).read();
    }
    encrypted.changeKeyFile(new KeyFile(directory, newWrapper));
    try {
      encrypted.finishRotation();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns whether the directory is a copy of the one that the node last used. */
  public boolean isRestored() {
    return watermarkFile.isRestored();
  }

  /** Returns whether the node's changes are discarded. */
  public boolean isInMemory() {
    return inMemory;
  }

  /** Returns whether the watermark files show several copies that do not form one whole state. */
  boolean holdsSeveralCopies() throws IOException {
    if (!watermarkFile.isOverwritten()) {
      return false;
    }
    List<StoreState> states = Node.listStoreStates(storage);
    // Segments of two histories can join to a state that only seems whole.
    return watermarkFile.isDiverged() || states.size() != 1 || !states.get(0).whole();
  }

  void checkNotMixed() throws IOException {
    if (holdsSeveralCopies()) {
      throw new MixedStoreException();
    }
  }

  /** Deletes the other states. The store then counts as restored. */
  void keepState(long stateId) throws IOException {
    Node.keepStoreState(storage, stateId);
    watermarkFile.deleteMarks();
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
