package org.driftpost.core.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.InvalidKeyException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.Pack;

/** Key derivation with the platform's HMAC-SHA-256. Thread-safe. */
public final class Kdf {
  private static final String ALGORITHM = "HmacSHA256";
  private static final ThreadLocal<Mac> MACS =
      Backend.cachePerThread(() -> Mac.getInstance(ALGORITHM));

  private Kdf() {}

  /**
   * Returns 32 bytes: the HMAC, under {@code key}, of {@code label} in UTF-8 and each part of
   * {@code context}, each preceded by its length as a big-endian 32-bit integer.
   */
  public static byte[] derive(byte[] key, String label, byte[]... context) {
    Mac mac = initializeMac(key);
    updateWithLength(mac, label.getBytes(UTF_8));
    for (byte[] part : context) {
      updateWithLength(mac, part);
    }
    return mac.doFinal();
  }

  /** Returns the blocks of HKDF (RFC 5869) with empty info, as Noise section 4.3 uses it. */
  static byte[][] deriveBlocks(byte[] chainingKey, byte[] input, int blockCount) {
    Mac mac = initializeMac(initializeMac(chainingKey).doFinal(input));
    byte[][] blocks = new byte[blockCount][];
    for (int i = 0; i < blockCount; i++) {
      if (i > 0) {
        mac.update(blocks[i - 1]);
      }
      mac.update((byte) (i + 1));
      blocks[i] = mac.doFinal();
    }
    return blocks;
  }

  private static void updateWithLength(Mac mac, byte[] part) {
    mac.update(Pack.intToBigEndian(part.length));
    mac.update(part);
  }

  private static Mac initializeMac(byte[] key) {
    Mac mac = MACS.get();
    try {
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (InvalidKeyException e) {
      throw new IllegalArgumentException("HMAC refused a key of " + key.length + " bytes", e);
    }
    return mac;
  }
}
