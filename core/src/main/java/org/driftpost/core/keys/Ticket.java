package org.driftpost.core.keys;

import java.util.Locale;
import org.bouncycastle.util.Pack;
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

  /** What a message about the ticket says. Its name is part of its key's label. */
  enum Message {
    CLAIM,
    CONFIRMATION,
    REFUSAL
  }

  /** Returns an ID that discloses nothing about the secret. */
  long deriveId() {
    return Pack.bigEndianToLong(Kdf.derive(secret, "enrollment id"), 0);
  }

  boolean hasExpired(long nowSeconds) {
    return nowSeconds >= expirySeconds;
  }

  /** Returns a message that is valid on one link, and looks random without the secret. */
  byte[] sealMessage(Message message, byte[] handshakeHash, byte[] claimantKey) {
    return Siv.seal(deriveMessageKey(message), handshakeHash, claimantKey);
  }

  /** Returns the claimant's X25519 public key, or null if {@code sealed} is another message. */
  byte @Nullable [] openMessage(Message message, byte[] handshakeHash, byte[] sealed) {
    return Siv.open(deriveMessageKey(message), handshakeHash, sealed);
  }

  private byte[] deriveMessageKey(Message message) {
    return Kdf.derive(secret, "enrollment " + message.name().toLowerCase(Locale.ROOT));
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
