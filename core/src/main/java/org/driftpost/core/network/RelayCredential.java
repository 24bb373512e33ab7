package org.driftpost.core.network;

import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.Position;

/** The operator's certificate of a relay's position and key, and the private key. Immutable. */
public record RelayCredential(
    int number, Position position, byte[] publicKey, byte[] signature, byte[] privateKey) {
  private static final int VERSION = 1;

  /** Certifies {@code privateKey}. The operator never reuses a {@code number}. */
  public static RelayCredential issue(
      byte[] signingKey, int number, Position position, byte[] privateKey) {
    byte[] publicKey = Ed25519.generatePublicKey(privateKey);
    byte[] body = encodeBody(number, position, publicKey).toByteArray();
    byte[] signature = SignaturePurpose.RELAY_CERTIFICATE.sign(signingKey, body);
    return new RelayCredential(number, position, publicKey, signature, privateKey.clone());
  }

  public static RelayCredential decode(byte[] bytes) {
    FieldReader reader = new FieldReader("relay credential", bytes);
    reader.expectVersion(VERSION);
    return new RelayCredential(
        reader.readUnsigned("certificate number", Integer.MAX_VALUE),
        reader.readPosition(),
        reader.readBytes(Ed25519.KEY_BYTES),
        reader.readBytes(Ed25519.SIGNATURE_BYTES),
        reader.readBytes(Ed25519.KEY_BYTES));
  }

  public byte[] encode() {
    FieldWriter writer = encodeBody(number, position, publicKey);
    return writer.writeBytes(signature).writeBytes(privateKey).toByteArray();
  }

  /** Returns whether the operator of {@code network} issued it and has not revoked it. */
  public boolean isValidIn(NetworkFile network) {
    byte[] body = encodeBody(number, position, publicKey).toByteArray();
    return !network.isAdHoc()
        && !network.isRevoked(number)
        && SignaturePurpose.RELAY_CERTIFICATE.verify(network.getSignerKey(), body, signature);
  }

  private static FieldWriter encodeBody(int number, Position position, byte[] publicKey) {
    FieldWriter writer = new FieldWriter().writeUnsigned(VERSION).writeUnsigned(number);
    return writer.writePosition(position).writeBytes(publicKey);
  }
}
