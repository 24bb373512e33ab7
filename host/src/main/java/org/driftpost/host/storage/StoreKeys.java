package org.driftpost.host.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an encrypted store.
 *
 * @param cacheKey never rotated, since cache files hold nothing that the owner wrote or received
 * @param previousLogKey present only during a rotation
 */
record StoreKeys(byte[] logKey, byte[] cacheKey, byte @Nullable [] previousLogKey) {
  static final int KEY_BYTES = 32;

  static StoreKeys generate() {
    return new StoreKeys(generateKey(), generateKey(), null);
  }

  static StoreKeys decode(byte[] bytes) {
    if (bytes.length == 0 || bytes.length % KEY_BYTES != 0 || bytes.length > 3 * KEY_BYTES) {
      throw new MalformedDataException(
          "the key file holds "
              + bytes.length
              + " bytes of keys; a newer version may have written it");
    }
    return new StoreKeys(
        getKey(bytes, 0),
        bytes.length > KEY_BYTES ? getKey(bytes, 1) : hashKey(bytes),
        bytes.length > 2 * KEY_BYTES ? getKey(bytes, 2) : null);
  }

  byte[] encode() {
    byte[] previous = previousLogKey == null ? new byte[0] : previousLogKey;
    return ByteBuffer.allocate(2 * KEY_BYTES + previous.length)
        .put(logKey)
        .put(cacheKey)
        .put(previous)
        .array();
  }

  StoreKeys beginRotation() {
    return new StoreKeys(generateKey(), cacheKey, logKey);
  }

  StoreKeys endRotation() {
    return new StoreKeys(logKey, cacheKey, null);
  }

  private static byte[] getKey(byte[] bytes, int index) {
    return Arrays.copyOfRange(bytes, index * KEY_BYTES, (index + 1) * KEY_BYTES);
  }

  private static byte[] hashKey(byte[] key) {
    SHA256Digest digest = new SHA256Digest();
    digest.update(key, 0, key.length);
    byte[] hash = new byte[KEY_BYTES];
    digest.doFinal(hash, 0);
    return hash;
  }

  private static byte[] generateKey() {
    return new SecureRandomSource().nextBytes(KEY_BYTES);
  }
}
