package org.driftpost.core.keys;

import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.network.KeySet;

/** One generation of one zone's secret. Immutable. */
public record ZoneKey(int generation, byte[] secret) {
  public static final int SIGNATURE_BYTES = Ed25519.SIGNATURE_BYTES;

  /** Returns 32 bytes that every holder of this key derives for {@code label} and {@code parts}. */
  public byte[] deriveKey(String label, byte[]... parts) {
    return Kdf.derive(secret, label, parts);
  }

  /** Returns a signature that is equal for all holders. {@code message} must name its purpose. */
  public byte[] sign(byte[] message) {
    return Ed25519.sign(KeySet.deriveSigningKey(secret), message);
  }

  byte[] generatePublicKey() {
    return Ed25519.generatePublicKey(KeySet.deriveSigningKey(secret));
  }
}
