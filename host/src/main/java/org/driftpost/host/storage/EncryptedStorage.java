package org.driftpost.host.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.driftpost.core.platform.Storage;

/**
 * Encrypts each file with AES-256-CTR under a random nonce, which precedes the ciphertext. It gives
 * confidentiality only: the store's checksums find damage, but are no proof against forgery.
 *
 * <p>A nonce encrypts new bytes only in the instance that drew it, and only until a truncation or a
 * failure. Bytes beyond a file's end may otherwise have reached the disk once, so the file is
 * rewritten under a new nonce before the next append. See journal/store-encryption.md.
 */
final class EncryptedStorage implements Storage {
  static final int NONCE_BYTES = 12;
  private static final int BLOCK_BYTES = 16;

  private final FileStorage files;
  private final SecretKeySpec key;
  private final Cipher cipher;
  private final SecureRandom random = new SecureRandom();
  private final Map<String, byte[]> nonces = new HashMap<>();
  private final Set<String> appendableNames = new HashSet<>();

  EncryptedStorage(FileStorage files, byte[] key) {
    this.files = files;
    this.key = new SecretKeySpec(key, "AES");
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM lacks AES/CTR", e);
    }
  }

  @Override
  public boolean canRunOutOfSpace() {
    return true;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return files.listFiles();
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
    byte[] ciphertext = new byte[length];
    System.arraycopy(source, offset, ciphertext, 0, length);
    applyKeystream(getNonce(name), getSize(name), ciphertext, 0, length);
    files.append(name, ciphertext, 0, length);
    appendableNames.add(name);
  }

  @Override
  public void read(String name, long position, byte[] target, int offset, int length)
      throws IOException {
    if (length > 0) {
      files.read(name, NONCE_BYTES + position, target, offset, length);
      applyKeystream(getNonce(name), position, target, offset, length);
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
    nonces.remove(name);
    files.delete(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    files.syncDirectory();
  }

  private void renewNonce(String name) throws IOException {
    int size = files.hasFile(name) ? Math.toIntExact(getSize(name)) : 0;
    byte[] content = new byte[NONCE_BYTES + size];
    read(name, 0, content, NONCE_BYTES, size);
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    System.arraycopy(nonce, 0, content, 0, NONCE_BYTES);
    applyKeystream(nonce, 0, content, NONCE_BYTES, size);
    // After a failure the file has either nonce, so the next use reads it from disk.
    nonces.remove(name);
    files.replaceFile(name, content);
  }

  private byte[] getNonce(String name) throws IOException {
    byte[] nonce = nonces.get(name);
    if (nonce == null) {
      nonce = new byte[NONCE_BYTES];
      files.read(name, 0, nonce, 0, NONCE_BYTES);
      nonces.put(name, nonce);
    }
    return nonce;
  }

  private void applyKeystream(byte[] nonce, long position, byte[] data, int offset, int length) {
    int blockIndex = Math.toIntExact(position / BLOCK_BYTES);
    byte[] counter = ByteBuffer.allocate(BLOCK_BYTES).put(nonce).putInt(blockIndex).array();
    int skippedBytes = (int) (position % BLOCK_BYTES);
    byte[] aligned = new byte[skippedBytes + length];
    System.arraycopy(data, offset, aligned, skippedBytes, length);
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      System.arraycopy(cipher.doFinal(aligned), skippedBytes, data, offset, length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES/CTR rejected a valid key or counter", e);
    }
  }
}
