package org.driftpost.core.network;

import java.util.SortedMap;
import java.util.TreeMap;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * The home sites that an update has moved, which override those in enrollment codes. Each is sealed
 * under its holder's key, so that the file does not link holder numbers to villages.
 */
public final class MovedHomes {
  private final SortedMap<Integer, byte[]> records;

  MovedHomes(@Nullable NetworkFile file) {
    FieldReader reader = file == null ? null : file.sections.open(Sections.MOVED_HOMES);
    records =
        reader != null && reader.hasRemaining() ? reader.readMap("holder number") : new TreeMap<>();
  }

  /** Returns the holder's home site in {@code file}, or null if it has never moved. */
  public static @Nullable Position findHome(NetworkFile file, int holderNumber, byte[] holderKey) {
    byte[] record = new MovedHomes(file).records.get(holderNumber);
    byte[] home = KeyGeneration.unsealRecord(deriveKey(holderKey), record);
    return home == null ? null : new FieldReader("moved home", home).readPosition();
  }

  boolean containsHolder(KeyHolder holder) {
    return records.containsKey(holder.number());
  }

  void putHome(KeyHolder holder, byte[] holderKey, Position home) {
    byte[] plaintext = new FieldWriter().writePosition(home).toByteArray();
    records.put(holder.number(), KeyGeneration.sealRecord(deriveKey(holderKey), plaintext));
  }

  FieldWriter encode() {
    return records.isEmpty() ? new FieldWriter() : new FieldWriter().writeMap(records);
  }

  private static byte[] deriveKey(byte[] holderKey) {
    return Kdf.derive(holderKey, "moved home");
  }
}
