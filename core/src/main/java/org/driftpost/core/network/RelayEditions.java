package org.driftpost.core.network;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.driftpost.core.crypto.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * Signs and rebuilds relay editions: network files with only what a relay needs for one key
 * generation. An edition keeps its serial number until its own content changes, so a phone that
 * serves it does not show which updates it has. A full file stores each edition's serial number and
 * signature.
 */
final class RelayEditions {
  private RelayEditions() {}

  /** Returns the entry of each generation of {@code content}, by generation number. */
  static SortedMap<Integer, byte[]> signEditions(
      byte[] signingKey, int serialNumber, NetworkContent content, @Nullable NetworkFile previous) {
    SortedMap<Integer, byte[]> entries = new TreeMap<>();
    for (KeyGeneration generation : content.keySchedule().getGenerations()) {
      NetworkContent edition = content.toRelayEdition(generation);
      byte[] old =
          previous == null ? null : previous.getContent().editions().get(generation.getNumber());
      // Ed25519 is deterministic, so an equal signature means equal content.
      boolean unchanged =
          old != null
              && Arrays.equals(
                  old, signEdition(signingKey, readSerialNumber(openEntry(old)), edition));
      entries.put(
          generation.getNumber(), unchanged ? old : signEdition(signingKey, serialNumber, edition));
    }
    return entries;
  }

  /** Returns the edition of {@code generation}, or {@code file} if that has none. */
  static NetworkFile rebuildEdition(NetworkFile file, KeyGeneration generation) {
    byte[] entry = file.getContent().editions().get(generation.getNumber());
    if (entry == null) {
      return file;
    }
    FieldReader reader = openEntry(entry);
    NetworkContent edition = file.getContent().toRelayEdition(generation);
    return NetworkFile.decode(
        NetworkFile.encodeSignedPart(file.getSignerKey(), readSerialNumber(reader), edition)
            .writeBytes(reader.readBytes(Ed25519.SIGNATURE_BYTES))
            .toByteArray());
  }

  private static byte[] signEdition(byte[] signingKey, int serialNumber, NetworkContent edition) {
    byte[] signerKey = Ed25519.generatePublicKey(signingKey);
    byte[] message = NetworkFile.encodeSignedPart(signerKey, serialNumber, edition).toByteArray();
    return new FieldWriter()
        .writeUnsigned(serialNumber)
        .writeBytes(SignaturePurpose.NETWORK_FILE.sign(signingKey, message))
        .toByteArray();
  }

  private static FieldReader openEntry(byte[] entry) {
    return new FieldReader("relay edition entry", entry);
  }

  private static int readSerialNumber(FieldReader reader) {
    return reader.readUnsigned("serial number", Integer.MAX_VALUE);
  }
}
