package org.driftpost.host.storage;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * AES-256-CTR under one key. A nonce ends in a check value, which shows the key of a file and
 * reveals a flipped bit. Not thread-safe.
 */
final class FileCipher {
  static final int NONCE_BYTES = 12;
  private static final int RANDOM_BYTES = 8;
  private static final int BLOCK_BYTES = 16;

  /** The block index of the check value. No file is long enough to reach it. */
  private static final int CHECK_BLOCK_INDEX = -1;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private final SecureRandom random = new SecureRandom();

  FileCipher(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
    try {
      cipher = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM lacks AES/CTR", e);
    }
  }

  byte[] generateNonce() {
    byte[] prefix = new byte[RANDOM_BYTES];
    random.nextBytes(prefix);
    return completeNonce(prefix);
  }

  /** Returns this key's nonce that differs from {@code stored} in at most one bit, or null. */
  byte @Nullable [] findNonce(byte[] stored) {
    for (int bit = -1; bit < RANDOM_BYTES * Byte.SIZE; bit++) {
      byte[] prefix = Arrays.copyOf(stored, RANDOM_BYTES);
      if (bit >= 0) {
        prefix[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      }
      byte[] nonce = completeNonce(prefix);
      int distance = 0;
      for (int i = 0; i < NONCE_BYTES; i++) {
        distance += Integer.bitCount((nonce[i] ^ stored[i]) & 0xff);
      }
      if (distance <= 1) {
        return nonce;
      }
    }
    return null;
  }

  /** Encrypts or decrypts, in place, the bytes that belong at {@code position} of a file. */
  void applyKeystream(byte[] nonce, long position, byte[] data, int offset, int length) {
    int skippedBytes = (int) (position % BLOCK_BYTES);
    byte[] aligned = new byte[skippedBytes + length];
    System.arraycopy(data, offset, aligned, skippedBytes, length);
    byte[] result = encryptBlocks(nonce, Math.toIntExact(position / BLOCK_BYTES), aligned);
    System.arraycopy(result, skippedBytes, data, offset, length);
  }

  private byte[] completeNonce(byte[] prefix) {
    byte[] nonce = Arrays.copyOf(prefix, NONCE_BYTES);
    byte[] check = encryptBlocks(nonce, CHECK_BLOCK_INDEX, new byte[NONCE_BYTES - RANDOM_BYTES]);
    System.arraycopy(check, 0, nonce, RANDOM_BYTES, check.length);
    return nonce;
  }

  private byte[] encryptBlocks(byte[] nonce, int blockIndex, byte[] input) {
    byte[] counter = ByteBuffer.allocate(BLOCK_BYTES).put(nonce).putInt(blockIndex).array();
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      return input.length == 0 ? input : cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES/CTR rejected a valid key or counter", e);
    }
  }
}
