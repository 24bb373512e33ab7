package org.driftpost.host.storage;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.Bytes;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/**
 * AES-256-CTR under one key. A nonce ends in a check value, which shows the key of a file and
 * reveals a flipped bit. Not thread-safe.
 */
final class FileCipher {
  static final int NONCE_BYTES = 12;
  private static final int RANDOM_BYTES = 8;
  private static final int BLOCK_BYTES = 16;
  private static final int BATCH_BYTES = 4096;

  /** The block index of the check value. No file is long enough to reach it. */
  private static final int CHECK_BLOCK_INDEX = -1;

  private final SecretKeySpec key;
  private final Cipher cipher;
  private final SecureRandom random = new SecureRandom();
  private final byte[] counterBlocks = new byte[BATCH_BYTES];
  private final byte[] keystream = new byte[BATCH_BYTES];

  FileCipher(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
    // CTR mode would need an init for each position, and Android then builds a new engine.
    cipher = createCipher(Cipher.ENCRYPT_MODE, this.key);
  }

  private static Cipher createCipher(int mode, SecretKeySpec key) {
    try {
      Cipher created = Cipher.getInstance("AES/ECB/NoPadding");
      created.init(mode, key);
      return created;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM lacks AES", e);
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

  /**
   * Returns this key's nonce of a whole file whose header is lost, or null. A block of zeros is
   * stored as its keystream, and so decrypts to its counter; the log pads with such blocks.
   */
  byte @Nullable [] recoverNonce(byte[] file) {
    int blockCount = (file.length - NONCE_BYTES) / BLOCK_BYTES;
    if (blockCount <= 0) {
      return null;
    }
    byte[] counters =
        createCipher(Cipher.DECRYPT_MODE, key).update(file, NONCE_BYTES, blockCount * BLOCK_BYTES);
    for (int index = 0; index < blockCount; index++) {
      int start = index * BLOCK_BYTES;
      if (ByteBuffer.wrap(counters).getInt(start + NONCE_BYTES) == index) {
        byte[] nonce = Arrays.copyOfRange(counters, start, start + NONCE_BYTES);
        if (Arrays.equals(nonce, completeNonce(Arrays.copyOf(nonce, RANDOM_BYTES)))) {
          return nonce;
        }
      }
    }
    return null;
  }

  /** Encrypts or decrypts, in place, the bytes that belong at {@code position} of a file. */
  void applyKeystream(byte[] nonce, long position, byte[] data, int offset, int length) {
    for (int done = 0; done < length; ) {
      int skippedBytes = (int) ((position + done) % BLOCK_BYTES);
      int count = Math.min(length - done, BATCH_BYTES - skippedBytes);
      fillKeystream(nonce, Math.toIntExact((position + done) / BLOCK_BYTES), skippedBytes + count);
      Bytes.xorTo(count, keystream, skippedBytes, data, offset + done);
      done += count;
    }
  }

  private byte[] completeNonce(byte[] prefix) {
    byte[] nonce = Arrays.copyOf(prefix, NONCE_BYTES);
    fillKeystream(nonce, CHECK_BLOCK_INDEX, BLOCK_BYTES);
    System.arraycopy(keystream, 0, nonce, RANDOM_BYTES, NONCE_BYTES - RANDOM_BYTES);
    return nonce;
  }

  /** Computes the whole blocks that cover {@code length} bytes from {@code blockIndex}. */
  private void fillKeystream(byte[] nonce, int blockIndex, int length) {
    int blockCount = (length + BLOCK_BYTES - 1) / BLOCK_BYTES;
    for (int i = 0; i < blockCount; i++) {
      System.arraycopy(nonce, 0, counterBlocks, i * BLOCK_BYTES, NONCE_BYTES);
      Pack.intToBigEndian(blockIndex + i, counterBlocks, i * BLOCK_BYTES + NONCE_BYTES);
    }
    try {
      cipher.update(counterBlocks, 0, blockCount * BLOCK_BYTES, keystream, 0);
    } catch (ShortBufferException e) {
      throw new IllegalStateException("AES refused a buffer for " + blockCount + " blocks", e);
    }
  }
}
