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

  /** Adds to {@code sections} the entry of each generation of {@code schedule}. */
  static void addEntries(
      byte[] signingKey,
      int serialNumber,
      Sections sections,
      KeySchedule schedule,
      @Nullable NetworkFile previous) {
    SortedMap<Integer, byte[]> entries = new TreeMap<>();
    for (KeyGeneration generation : schedule.generations()) {
      Sections edition = sections.toRelayEdition(generation);
      byte[] old = previous == null ? null : findEntry(previous, generation);
      // Ed25519 is deterministic, so an equal signature means equal content.
      boolean unchanged =
          old != null && Arrays.equals(old, signEdition(signingKey, readSerial(old), edition));
      entries.put(
          generation.number(), unchanged ? old : signEdition(signingKey, serialNumber, edition));
    }
    sections.put(Sections.EDITIONS, new FieldWriter().writeMap(entries));
  }

  /** Returns the edition of {@code generation}, or {@code file} if that has none. */
  static NetworkFile rebuildEdition(NetworkFile file, KeyGeneration generation) {
    byte[] entry = findEntry(file, generation);
    if (entry == null) {
      return file;
    }
    Sections edition = file.sections.toRelayEdition(generation);
    int signatureOffset = Math.max(0, entry.length - Ed25519.SIGNATURE_BYTES);
    byte[] signature = Arrays.copyOfRange(entry, signatureOffset, entry.length);
    return NetworkFile.assemble(file.getSignerKey(), readSerial(entry), edition, signature);
  }

  private static byte[] signEdition(byte[] signingKey, int serialNumber, Sections edition) {
    byte[] signature = NetworkFile.signContent(signingKey, serialNumber, edition);
    return new FieldWriter().writeUnsigned(serialNumber).writeBytes(signature).toByteArray();
  }

  private static byte @Nullable [] findEntry(NetworkFile file, KeyGeneration generation) {
    FieldReader reader = file.sections.open(Sections.EDITIONS);
    return reader.hasRemaining() ? reader.readMap("generation").get(generation.number()) : null;
  }

  private static int readSerial(byte[] entry) {
    return new FieldReader("edition entry", entry).readUnsigned("serial number", Integer.MAX_VALUE);
  }
}
