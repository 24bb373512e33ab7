package org.driftpost.core.crypto;

import java.nio.ByteBuffer;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/** ChaCha20-Poly1305 (RFC 8439) with the nonce encoding of Noise section 12.3. Thread-safe. */
public final class ChaChaPoly {
  public static final int TAG_BYTES = Aead.TAG_BYTES;

  private ChaChaPoly() {}

  /** Encrypts the first {@code length} bytes. Use each {@code nonce} once per {@code key}. */
  public static byte[] seal(
      byte[] key, long nonce, byte[] associatedData, byte[] plaintext, int length) {
    return Aead.CHACHA20_POLY1305.seal(key, encodeNonce(nonce), associatedData, plaintext, length);
  }

  /** As {@link #seal}, to the start of {@code output}, which must not be {@code plaintext}. */
  public static void sealInto(
      byte[] key, long nonce, byte[] associatedData, byte[] plaintext, int length, byte[] output) {
    Aead.CHACHA20_POLY1305.sealInto(
        key, encodeNonce(nonce), associatedData, ByteBuffer.wrap(plaintext, 0, length), output);
  }

  /** Returns the plaintext, or null if the ciphertext is not authentic. */
  public static byte @Nullable [] open(
      byte[] key, long nonce, byte[] associatedData, byte[] buffer, int offset, int length) {
    return Aead.CHACHA20_POLY1305.open(
        key, encodeNonce(nonce), associatedData, ByteBuffer.wrap(buffer, offset, length));
  }

  /** As {@link #open}, to the start of {@code output}, which is meaningless after false. */
  public static boolean tryOpenInto(
      byte[] key, long nonce, byte[] associatedData, ByteBuffer ciphertext, byte[] output) {
    return Aead.CHACHA20_POLY1305.tryOpenInto(
        key, encodeNonce(nonce), associatedData, ciphertext, output);
  }

  private static byte[] encodeNonce(long nonce) {
    byte[] bytes = new byte[Aead.NONCE_BYTES];
    Pack.longToLittleEndian(nonce, bytes, Aead.NONCE_BYTES - Long.BYTES);
    return bytes;
  }
}
