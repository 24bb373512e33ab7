package org.driftpost.core.crypto;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Deterministic authenticated encryption: AES-256-GCM-SIV (RFC 8452) with an all-zero nonce. Using
 * a key twice reveals only whether both inputs were equal. Thread-safe.
 */
public final class Siv {
  public static final int KEY_BYTES = Keys.KEY_BYTES;
  public static final int OVERHEAD_BYTES = Aead.TAG_BYTES;

  private static final byte[] NONCE = new byte[Aead.NONCE_BYTES];

  private Siv() {}

  public static byte[] seal(byte[] key, byte[] associatedData, byte[] plaintext) {
    return Aead.AES_GCM_SIV.seal(key, NONCE, associatedData, plaintext, plaintext.length);
  }

  /** Returns the plaintext, or null if {@code ciphertext} is not authentic. */
  public static byte @Nullable [] open(byte[] key, byte[] associatedData, byte[] ciphertext) {
    return Aead.AES_GCM_SIV.open(key, NONCE, associatedData, ByteBuffer.wrap(ciphertext));
  }
}
