package org.driftpost.host.storage;

import static org.driftpost.host.storage.FileCipher.NONCE_BYTES;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.platform.ForwardingStorage;
import org.driftpost.core.store.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts each file under a random nonce, which precedes the ciphertext. It gives confidentiality
 * only: the store's checksums find damage, but are no proof against forgery.
 *
 * <p>A nonce encrypts new bytes only in the instance that drew it, and only until a truncation or a
 * failure. Bytes beyond a file's end may otherwise have reached the disk once, so the file is
 * rewritten under a new nonce before the next append. See journal/store-encryption.md.
 */
final class EncryptedStorage extends ForwardingStorage {
  private record Keystream(FileCipher cipher, byte[] nonce) {}

  private final FileStorage files;
  private final NonceCopies nonceCopies;
  private final FileCipher cacheCipher;
  private final Map<String, Keystream> keystreams = new HashMap<>();
  private final Set<String> appendableNames = new HashSet<>();
  private KeyFile keyFile;
  private StoreKeys keys;
  private FileCipher logCipher;
  private @Nullable FileCipher previousLogCipher;

  EncryptedStorage(FileStorage files, KeyFile keyFile, StoreKeys keys) throws IOException {
    super(files);
    this.files = files;
    this.keyFile = keyFile;
    this.keys = keys;
    nonceCopies = files.openNonceCopies();
    cacheCipher = new FileCipher(keys.cacheKey());
    logCipher = new FileCipher(keys.logKey());
    byte[] previousKey = keys.previousLogKey();
    previousLogCipher = previousKey == null ? null : new FileCipher(previousKey);
  }

  void deleteNonceCopies() {
    nonceCopies.deleteAll();
  }

  /** Returns an independent view of {@code otherFiles} under the current keys. */
  EncryptedStorage createView(FileStorage otherFiles) throws IOException {
    return new EncryptedStorage(otherFiles, keyFile, keys);
  }

  @Override
  public long getSize(String name) throws IOException {
    return Math.max(0, files.getSize(name) - NONCE_BYTES);
  }

  @Override
  public void append(String name, byte[] source, int offset, int length) throws IOException {
    if (!appendableNames.remove(name)) {
      renewNonce(name);
    }
    byte[] ciphertext = Arrays.copyOfRange(source, offset, offset + length);
    applyKeystream(name, getSize(name), ciphertext, 0, length);
    files.append(name, ciphertext, 0, length);
    appendableNames.add(name);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    if (length > 0) {
      files.read(name, NONCE_BYTES + position, target, offset, length);
      applyKeystream(name, position, target, offset, length);
    }
  }

  @Override
  public void truncate(String name, long size) throws IOException {
    appendableNames.remove(name);
    files.truncate(name, NONCE_BYTES + size);
  }

  @Override
  public void sync(String name) throws IOException {
    boolean appendable = appendableNames.remove(name);
    files.sync(name);
    if (appendable) {
      appendableNames.add(name);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    appendableNames.remove(name);
    keystreams.remove(name);
    files.delete(name);
    nonceCopies.deleteNonce(name);
  }

  @Override
  public <T> T runRecovery(RecoveryTask<T> task) throws IOException {
    return files.runRecovery(
        requiresRepair -> {
          // An earlier attempt may have guessed the nonce of a file whose header it could not read.
          keystreams.keySet().retainAll(appendableNames);
          return task.run(requiresRepair);
        });
  }

  @Override
  public void rotateKey() throws IOException {
    startKeyRotation();
    finishRotation();
  }

  @Override
  public void startKeyRotation() throws IOException {
    finishRotation();
    StoreKeys rotating = keys.beginRotation();
    keyFile.write(rotating);
    startRotation(rotating);
  }

  /**
   * Moves the keys to {@code newKeyFile}'s wrapper. The same write starts a rotation, since an old
   * copy of the key file would otherwise open the current log. Call {@link #finishRotation} next.
   */
  void changeKeyFile(KeyFile newKeyFile) throws IOException {
    finishRotation();
    StoreKeys rotating = keys.beginRotation();
    newKeyFile.rewrap(rotating);
    keyFile = newKeyFile;
    startRotation(rotating);
  }

  private void startRotation(StoreKeys rotating) {
    keys = rotating;
    previousLogCipher = logCipher;
    logCipher = new FileCipher(keys.logKey());
  }

  /** Re-encrypts the files that still use the previous key, and then discards it. */
  void finishRotation() throws IOException {
    continueKeyRotation(Long.MAX_VALUE);
  }

  @Override
  public boolean continueKeyRotation(long maxBytes) throws IOException {
    // Each change of the key file starts here.
    files.checkAtItsPath();
    if (previousLogCipher == null) {
      return true;
    }
    long renewedBytes = 0;
    for (String name : listFiles()) {
      // Nothing reads the content of the reserve file.
      if (!FileStorage.isCacheFile(name)
          && !name.equals(RecordStore.RESERVE_FILE_NAME)
          && (getSize(name) == 0 || getKeystream(name).cipher() != logCipher)) {
        if (renewedBytes >= maxBytes) {
          return false;
        }
        renewedBytes += getSize(name);
        appendableNames.remove(name);
        renewNonce(name);
        appendableNames.add(name);
      }
    }
    keyFile.write(keys.endRotation());
    keys = keys.endRotation();
    previousLogCipher = null;
    return true;
  }

  private void renewNonce(String name) throws IOException {
    int size = files.hasFile(name) ? Math.toIntExact(getSize(name)) : 0;
    byte[] content = new byte[NONCE_BYTES + size];
    read(name, 0, content, NONCE_BYTES, size);
    FileCipher cipher = getNewestCipher(name);
    byte[] nonce = cipher.generateNonce();
    System.arraycopy(nonce, 0, content, 0, NONCE_BYTES);
    cipher.applyKeystream(nonce, 0, content, NONCE_BYTES, size);
    // After a failure the file has either nonce, so the next use reads it from disk.
    keystreams.remove(name);
    files.replaceFile(name, content);
    keystreams.put(name, new Keystream(cipher, nonce));
    nonceCopies.saveNonce(name, nonce);
  }

  private void applyKeystream(String name, long position, byte[] data, int offset, int length)
      throws IOException {
    Keystream keystream = getKeystream(name);
    keystream.cipher().applyKeystream(keystream.nonce(), position, data, offset, length);
  }

  private Keystream getKeystream(String name) throws IOException {
    Keystream keystream = keystreams.get(name);
    if (keystream == null) {
      byte[] stored = new byte[NONCE_BYTES];
      files.read(name, 0, stored, 0, NONCE_BYTES);
      keystream = findKeystream(name, stored);
      if (keystream == null) {
        // The header is damaged, or is one of release 0.1.0, which has no check value.
        byte[] copy = recoverNonce(name);
        byte[] nonce = copy == null ? stored : copy;
        keystream = findKeystream(name, nonce);
        keystream = keystream == null ? new Keystream(getOldestCipher(name), nonce) : keystream;
      }
      keystreams.put(name, keystream);
      nonceCopies.saveNonce(name, keystream.nonce());
    }
    return keystream;
  }

  /** The content comes first, because the copy is missing or stale after an upgrade or a crash. */
  private byte @Nullable [] recoverNonce(String name) throws IOException {
    if (!StoreSnapshot.isLogFile(name)) {
      return null;
    }
    byte[] file = new byte[Math.toIntExact(files.getSize(name))];
    files.read(name, 0, file, 0, file.length);
    byte[] nonce = getNewestCipher(name).recoverNonce(file);
    nonce = nonce == null ? getOldestCipher(name).recoverNonce(file) : nonce;
    return nonce == null ? nonceCopies.findNonce(name) : nonce;
  }

  /** Returns null unless the check value of {@code stored} identifies a key. */
  private @Nullable Keystream findKeystream(String name, byte[] stored) {
    for (FileCipher cipher : List.of(getNewestCipher(name), getOldestCipher(name))) {
      byte[] nonce = cipher.findNonce(stored);
      if (nonce != null) {
        return new Keystream(cipher, nonce);
      }
    }
    return null;
  }

  private FileCipher getNewestCipher(String name) {
    return FileStorage.isCacheFile(name) ? cacheCipher : logCipher;
  }

  private FileCipher getOldestCipher(String name) {
    return FileStorage.isCacheFile(name) || previousLogCipher == null
        ? getNewestCipher(name)
        : previousLogCipher;
  }
}
