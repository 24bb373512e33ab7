package org.driftpost.core.crypto;

import java.security.MessageDigest;
import org.bouncycastle.util.Pack;

/** The platform's SHA-256. Thread-safe. */
public final class Sha256 {
  public static final int HASH_BYTES = 32;

  private static final ThreadLocal<MessageDigest> DIGESTS =
      Backend.cachePerThread(() -> MessageDigest.getInstance("SHA-256"));

  private Sha256() {}

  /** Returns the hash of the concatenation of {@code parts}. */
  public static byte[] hash(byte[]... parts) {
    MessageDigest digest = DIGESTS.get();
    for (byte[] part : parts) {
      digest.update(part);
    }
    return digest.digest();
  }

  /** Returns the first 8 bytes of the hash, read as big-endian. */
  public static long hash64(byte[] buffer, int offset, int length) {
    MessageDigest digest = DIGESTS.get();
    digest.update(buffer, offset, length);
    return Pack.bigEndianToLong(digest.digest(), 0);
  }
}
