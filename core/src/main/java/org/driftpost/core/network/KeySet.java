package org.driftpost.core.network;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.jspecify.annotations.Nullable;

/**
 * One holder's secrets of one generation. They have 128 bits, the strength of the curves in use,
 * because a rotation sends every holder's secrets to every phone.
 *
 * @param sharedSecret the worker secret, or for a relay the network secret that derives from it
 * @param zoneSecrets by zone ID
 */
public record KeySet(int generation, byte[] sharedSecret, SortedMap<Integer, byte[]> zoneSecrets) {
  public static final int SECRET_BYTES = 16;

  public static byte[] deriveNetworkSecret(byte[] workerSecret) {
    return deriveSecret(workerSecret, "network secret");
  }

  /** Returns the Ed25519 private key of a zone. */
  public static byte[] deriveSigningKey(byte[] zoneSecret) {
    return Kdf.derive(zoneSecret, "zone signing key");
  }

  static byte[] deriveSecret(byte[] key, String label, byte[]... context) {
    return Arrays.copyOf(Kdf.derive(key, label, context), SECRET_BYTES);
  }

  public byte[] encode() {
    FieldWriter writer = new FieldWriter().writeUnsigned(generation).writeBytes(sharedSecret);
    zoneSecrets.forEach((zone, secret) -> writer.writeUnsigned(zone).writeBytes(secret));
    return writer.toByteArray();
  }

  public static KeySet decode(byte[] bytes) {
    FieldReader reader = new FieldReader("key set", bytes);
    int generation = reader.readUnsigned("generation", Integer.MAX_VALUE);
    KeySet keys = new KeySet(generation, reader.readBytes(SECRET_BYTES), new TreeMap<>());
    while (reader.getRemainingBytes() > 0) {
      int zone = reader.readUnsigned("zone", ZoneMap.MAX_ZONE_COUNT);
      keys.zoneSecrets.put(zone, reader.readBytes(SECRET_BYTES));
    }
    return keys;
  }

  byte[] sealRecord(byte[] holderKey) {
    return Siv.seal(deriveRecordKey(holderKey), new byte[0], encode());
  }

  /** Returns null if {@code record} was not sealed under {@code holderKey}. */
  static @Nullable KeySet openRecord(byte[] holderKey, byte[] record) {
    byte[] plaintext = Siv.open(deriveRecordKey(holderKey), new byte[0], record);
    return plaintext == null ? null : decode(plaintext);
  }

  private static byte[] deriveRecordKey(byte[] holderKey) {
    return Kdf.derive(holderKey, "key record");
  }
}
