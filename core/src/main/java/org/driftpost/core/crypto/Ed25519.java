package org.driftpost.core.crypto;

/** Ed25519 signatures (RFC 8032). Any 32 random bytes are a private key. Thread-safe. */
public final class Ed25519 {
  public static final int KEY_BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  private Ed25519() {}

  public static byte[] generatePublicKey(byte[] privateKey) {
    Keys.checkLength("privateKey", privateKey);
    byte[] publicKey = new byte[KEY_BYTES];
    org.bouncycastle.math.ec.rfc8032.Ed25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

  public static byte[] sign(byte[] privateKey, byte[] message) {
    Keys.checkLength("privateKey", privateKey);
    byte[] signature = new byte[SIGNATURE_BYTES];
    org.bouncycastle.math.ec.rfc8032.Ed25519.sign(
        privateKey, 0, message, 0, message.length, signature, 0);
    return signature;
  }

  /** Returns whether {@code signature} is valid. A key or signature of a wrong length is not. */
  public static boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return publicKey.length == KEY_BYTES
        && signature.length == SIGNATURE_BYTES
        && org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
            signature, 0, publicKey, 0, message, 0, message.length);
  }
}
