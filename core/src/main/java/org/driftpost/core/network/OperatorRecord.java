package org.driftpost.core.network;

import org.driftpost.core.crypto.Kdf;
import org.jspecify.annotations.Nullable;

/** The section of a network file that only the holder of the signing key can read. */
public final class OperatorRecord {
  /** Exceeds the section's tag, length and authenticator. */
  private static final int OVERHEAD_BYTES = 32;

  private OperatorRecord() {}

  /**
   * Returns {@code file} with {@code content}, or unchanged if that would exceed its size limit.
   */
  public static NetworkFile attachRecord(byte[] signingKey, NetworkFile file, byte[] content) {
    if (file.getEncodedLength() + content.length + OVERHEAD_BYTES > NetworkFile.MAX_BYTES) {
      return file;
    }
    byte[] encoded = file.sections.encode(new FieldWriter()).toByteArray();
    Sections sections = Sections.decode(new FieldReader("network file", encoded));
    byte[] record = KeyGeneration.sealRecord(deriveKey(signingKey), content);
    sections.put(Sections.OPERATOR_RECORD, new FieldWriter().writeBytes(record));
    byte[] signature = NetworkFile.signContent(signingKey, file.getSerialNumber(), sections);
    return NetworkFile.assemble(file.getSignerKey(), file.getSerialNumber(), sections, signature);
  }

  /** Returns the content of the record, or null if {@code file} has none. */
  public static byte @Nullable [] openRecord(byte[] signingKey, NetworkFile file) {
    FieldReader reader = file.sections.open(Sections.OPERATOR_RECORD);
    return reader.hasRemaining()
        ? KeyGeneration.unsealRecord(deriveKey(signingKey), reader.readRemaining())
        : null;
  }

  private static byte[] deriveKey(byte[] signingKey) {
    return Kdf.derive(signingKey, "operator record");
  }
}
