package org.driftpost.core.network;

import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.Position;

/** The operator's statement that the holder of a key is a relay at a position. Immutable. */
final class RelayCertificate {
  private static final int VERSION = 1;

  private final int number;
  final Position position;
  private final byte[] publicKey;
  private final byte[] signature;

  private RelayCertificate(int number, Position position, byte[] publicKey, byte[] signature) {
    this.number = number;
    this.position = position;
    this.publicKey = publicKey;
    this.signature = signature;
  }

  static RelayCertificate issue(byte[] signingKey, int number, Position position, byte[] key) {
    byte[] body = encodeBody(number, position, key).toByteArray();
    return new RelayCertificate(
        number, position, key, SignaturePurpose.RELAY_CERTIFICATE.sign(signingKey, body));
  }

  static RelayCertificate decode(FieldReader reader) {
    reader.expectVersion(VERSION);
    return new RelayCertificate(
        reader.readUnsigned("certificate number", Integer.MAX_VALUE),
        reader.readPosition(),
        reader.readBytes(Ed25519.KEY_BYTES),
        reader.readBytes(Ed25519.SIGNATURE_BYTES));
  }

  byte[] encode() {
    return encodeBody(number, position, publicKey).writeBytes(signature).toByteArray();
  }

  /** Returns whether the operator of {@code network} signed it and has not revoked it. */
  boolean isValidIn(NetworkFile network) {
    byte[] body = encodeBody(number, position, publicKey).toByteArray();
    return !network.isAdHoc()
        && !network.isRevoked(number)
        && SignaturePurpose.RELAY_CERTIFICATE.verify(network.getSignerKey(), body, signature);
  }

  private static FieldWriter encodeBody(int number, Position position, byte[] publicKey) {
    return new FieldWriter()
        .writeUnsigned(VERSION)
        .writeUnsigned(number)
        .writePosition(position)
        .writeBytes(publicKey);
  }
}
