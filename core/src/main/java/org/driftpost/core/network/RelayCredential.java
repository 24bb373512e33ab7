package org.driftpost.core.network;

import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.Position;

/** A relay's certificate, which gives it its position, and the certified private key. Immutable. */
public final class RelayCredential {
  private final RelayCertificate certificate;
  private final byte[] privateKey;

  private RelayCredential(RelayCertificate certificate, byte[] privateKey) {
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  /** Certifies {@code privateKey}. The operator never reuses a {@code certificateNumber}. */
  public static RelayCredential issue(
      byte[] signingKey, int certificateNumber, Position position, byte[] privateKey) {
    byte[] publicKey = Ed25519.generatePublicKey(privateKey);
    return new RelayCredential(
        RelayCertificate.issue(signingKey, certificateNumber, position, publicKey),
        privateKey.clone());
  }

  public static RelayCredential decode(byte[] buffer, int offset, int length) {
    FieldReader reader = new FieldReader("relay credential", buffer, offset, length);
    return new RelayCredential(
        RelayCertificate.decode(reader), reader.readBytes(Ed25519.KEY_BYTES));
  }

  public byte[] encode() {
    return new FieldWriter().writeBytes(certificate.encode()).writeBytes(privateKey).toByteArray();
  }

  public Position getPosition() {
    return certificate.position;
  }

  /** Returns whether the operator of {@code network} issued it and has not revoked it. */
  public boolean isValidIn(NetworkFile network) {
    return certificate.isValidIn(network);
  }
}
