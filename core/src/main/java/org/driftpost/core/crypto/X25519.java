package org.driftpost.core.crypto;

import java.security.GeneralSecurityException;
import java.security.spec.EncodedKeySpec;
import org.bouncycastle.util.Arrays;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Diffie-Hellman on Curve25519 (RFC 7748). Any 32 random bytes are a private key. Thread-safe. */
public final class X25519 {
  public static final int KEY_BYTES = 32;

  /** A key without DER. Parsing a PKCS #8 key would also compute its public key, for nothing. */
  private static final class RawKeySpec extends EncodedKeySpec {
    RawKeySpec(byte[] key) {
      super(key);
    }

    @Override
    public String getFormat() {
      return "raw";
    }
  }

  private X25519() {}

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
    byte[] secret = agreeWithBackend(privateKey, publicKey);
    if (secret == null) {
      secret = new byte[KEY_BYTES];
      org.bouncycastle.math.ec.rfc7748.X25519.scalarMult(privateKey, 0, publicKey, 0, secret, 0);
    }
    if (Arrays.areAllZeroes(secret, 0, KEY_BYTES)) {
      throw new MalformedDataException("publicKey is a low-order point");
    }
    return secret;
  }

  /** Returns null without a provider, or if it refuses the keys: BouncyCastle then decides. */
  static byte @Nullable [] agreeWithBackend(byte[] privateKey, byte[] publicKey) {
    Backend backend = Backend.getCurrent();
    if (backend == null) {
      return null;
    }
    try {
      backend.keyAgreement.init(backend.keyFactory.generatePrivate(new RawKeySpec(privateKey)));
      backend.keyAgreement.doPhase(
          backend.keyFactory.generatePublic(new RawKeySpec(publicKey)), true);
      return backend.keyAgreement.generateSecret();
    } catch (GeneralSecurityException e) {
      return null;
    }
  }
}
