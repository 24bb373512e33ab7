package org.driftpost.core.keys;

import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.NetworkBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The content of a one-time code: enough to open a link to the issuing phone and claim its
 * enrollment. Once claimed or expired, it gives only the network key, which every relay has too.
 *
 * @param signerKey identifies the network
 */
record Ticket(byte[] signerKey, byte[] networkKey, byte[] secret, long expirySeconds) {
  static final int SECRET_BYTES = 16;

  /** Returns a claim that is valid on one link, and looks random without the secret. */
  byte[] sealClaim(byte[] handshakeHash, byte[] claimantKey) {
    return Siv.seal(Kdf.derive(secret, "enrollment claim"), handshakeHash, claimantKey);
  }

  /** Returns the claimant's X25519 public key, or null if the claim is not for this ticket. */
  byte @Nullable [] openClaim(byte[] handshakeHash, byte[] claim) {
    return Siv.open(Kdf.derive(secret, "enrollment claim"), handshakeHash, claim);
  }

  byte[] deriveReplyKey(byte[] sharedSecret) {
    return Kdf.derive(secret, "enrollment reply", sharedSecret);
  }

  FieldWriter encode(FieldWriter writer) {
    writer.writeBytes(signerKey).writeBytes(networkKey).writeBytes(secret);
    return writer.writeUnsigned(expirySeconds);
  }

  static Ticket decode(FieldReader reader) {
    return new Ticket(
        reader.readBytes(Ed25519.KEY_BYTES),
        reader.readBytes(NetworkBuilder.NETWORK_KEY_BYTES),
        reader.readBytes(SECRET_BYTES),
        reader.readLong());
  }
}
