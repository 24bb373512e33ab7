package org.driftpost.core.crypto;

import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.encoders.Hex;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Diffie-Hellman on Curve25519 (RFC 7748). Any 32 random bytes are a private key. Thread-safe. */
public final class X25519 {
  public static final int KEY_BYTES = 32;

  // The DER that precedes a raw key in its PKCS #8 and X.509 encodings (RFC 8410).
  private static final byte[] PRIVATE_PREFIX = Hex.decode("302e020100300506032b656e04220420");
  private static final byte[] PUBLIC_PREFIX = Hex.decode("302a300506032b656e032100");

  private X25519() {}

  /**
   * Makes this process use {@code provider} (Conscrypt) for this class, {@link Siv} and {@link
   * ChaChaPoly}. Null selects BouncyCastle, the default. Only the speed changes.
   */
  public static void useProvider(@Nullable Provider provider) {
    Backend.setProvider(provider);
  }

  public static byte[] generatePublicKey(byte[] privateKey) {
    Keys.checkLength("privateKey", privateKey);
    // JCA cannot derive a public key with a fixed-base table, so it would gain nothing here.
    byte[] publicKey = new byte[KEY_BYTES];
    org.bouncycastle.math.ec.rfc7748.X25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

  /**
   * Returns the shared secret.
   *
   * @throws MalformedDataException if {@code publicKey} has low order or a wrong length
   */
  public static byte[] agree(byte[] privateKey, byte[] publicKey) {
    Keys.checkLength("privateKey", privateKey);
    if (publicKey.length != KEY_BYTES) {
      throw new MalformedDataException("publicKey has " + publicKey.length + " bytes, expected 32");
    }
    Backend backend = Backend.getCurrent();
    byte[] secret = backend == null ? null : agreeWithBackend(backend, privateKey, publicKey);
    if (secret == null) {
      secret = new byte[KEY_BYTES];
      org.bouncycastle.math.ec.rfc7748.X25519.scalarMult(privateKey, 0, publicKey, 0, secret, 0);
    }
    if (Arrays.areAllZeroes(secret, 0, KEY_BYTES)) {
      throw new MalformedDataException("publicKey is a low-order point");
    }
    return secret;
  }

  /** Returns null if the provider refuses the keys, so that all backends reject the same ones. */
  private static byte @Nullable [] agreeWithBackend(
      Backend backend, byte[] privateKey, byte[] publicKey) {
    try {
      backend.keyAgreement.init(
          backend.keyFactory.generatePrivate(
              new PKCS8EncodedKeySpec(Arrays.concatenate(PRIVATE_PREFIX, privateKey))));
      backend.keyAgreement.doPhase(
          backend.keyFactory.generatePublic(
              new X509EncodedKeySpec(Arrays.concatenate(PUBLIC_PREFIX, publicKey))),
          true);
      return backend.keyAgreement.generateSecret();
    } catch (GeneralSecurityException e) {
      return null;
    }
  }
}
