package org.driftpost.host.storage;

import org.bouncycastle.util.Arrays;
import org.driftpost.core.crypto.Sha256;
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
      String problem = "the key file holds " + bytes.length + " bytes of keys";
      throw new MalformedDataException(problem + "; a newer version may have written it");
    }
    return new StoreKeys(
        getKey(bytes, 0),
        bytes.length > KEY_BYTES ? getKey(bytes, 1) : Sha256.hash(bytes),
        bytes.length > 2 * KEY_BYTES ? getKey(bytes, 2) : null);
  }

  byte[] encode() {
    return Arrays.concatenate(logKey, cacheKey, previousLogKey);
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

  private static byte[] generateKey() {
    return new SecureRandomSource().nextBytes(KEY_BYTES);
  }
}
