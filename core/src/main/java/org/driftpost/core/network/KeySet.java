package org.driftpost.core.network;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.driftpost.core.crypto.Kdf;

/**
 * One holder's secrets of one generation. They have 128 bits, the strength of the curves in use,
 * because a rotation sends every holder's secrets to every phone.
 *
 * @param zoneSecrets by zone ID
 */
public record KeySet(int generation, byte[] workerSecret, SortedMap<Integer, byte[]> zoneSecrets) {
  public static final int SECRET_BYTES = 16;

  /** Returns the Ed25519 private key of a zone. */
  public static byte[] deriveSigningKey(byte[] zoneSecret) {
    return Kdf.derive(zoneSecret, "zone signing key");
  }

  static byte[] deriveSecret(byte[] key, String label, byte[]... context) {
    return Arrays.copyOf(Kdf.derive(key, label, context), SECRET_BYTES);
  }

  public byte[] encode() {
    FieldWriter writer = new FieldWriter().writeUnsigned(generation).writeBytes(workerSecret);
    zoneSecrets.forEach((zone, secret) -> writer.writeUnsigned(zone).writeBytes(secret));
    return writer.toByteArray();
  }

  public static KeySet decode(byte[] bytes) {
    FieldReader reader = new FieldReader("key set", bytes);
    int generation = reader.readUnsigned("generation", Integer.MAX_VALUE);
    KeySet keys = new KeySet(generation, reader.readBytes(SECRET_BYTES), new TreeMap<>());
    while (reader.hasRemaining()) {
      int zone = reader.readUnsigned("zone", ZoneMap.MAX_ZONE_COUNT);
      keys.zoneSecrets.put(zone, reader.readBytes(SECRET_BYTES));
    }
    return keys;
  }

  public static byte[] encodeAll(List<KeySet> keySets) {
    FieldWriter writer = new FieldWriter();
    keySets.forEach(keys -> writer.writeLengthPrefixed(keys.encode()));
    return writer.toByteArray();
  }

  /** Reads the result of {@link #encodeAll}, which ends with the data of {@code reader}. */
  public static List<KeySet> decodeAll(FieldReader reader) {
    return reader.readAll(item -> decode(item.readLengthPrefixed()));
  }
}
