package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;

/** Derives every holder's key and every generation's secrets from the operator's signing key. */
public final class OperatorSecrets {
  private final byte[] rootKey;

  public OperatorSecrets(byte[] signingKey) {
    rootKey = Kdf.derive(signingKey, "operator root key");
  }

  /** Returns the key that opens the holder's key records. */
  public byte[] deriveHolderKey(KeyHolder holder) {
    byte[] kind = {(byte) holder.kind().ordinal()};
    return Kdf.derive(rootKey, "holder key", kind, Pack.intToBigEndian(holder.number()));
  }

  public KeySet deriveKeySet(KeyHolder holder, KeyGeneration generation, ZoneMap map) {
    byte[] workerSecret = KeySet.deriveSecret(deriveGenerationKey(generation), "worker secret");
    SortedMap<Integer, byte[]> zoneSecrets = new TreeMap<>();
    holder.findZones(map).forEach(z -> zoneSecrets.put(z, deriveZoneSecret(generation, z)));
    boolean relay = holder.kind() == KeyHolder.Kind.RELAY;
    return new KeySet(
        generation.getNumber(),
        relay ? KeySet.deriveNetworkSecret(workerSecret) : workerSecret,
        zoneSecrets);
  }

  /**
   * Returns {@code schedule} with the public keys of {@code map} and the records of {@code
   * holders}. A revoked holder keeps the records that it has, which expire with their generation.
   */
  KeySchedule issueSchedule(
      KeySchedule schedule, ZoneMap previousMap, ZoneMap map, List<KeyHolder> holders) {
    List<KeyGeneration> generations = new ArrayList<>();
    for (KeyGeneration generation : schedule.addFirstGeneration().getGenerations()) {
      SortedMap<Integer, byte[]> records = new TreeMap<>(generation.records);
      for (KeyHolder holder : holders) {
        // Every code holds generation 0, so the file stays small until the first rotation.
        if (generation.getNumber() > 0
            || records.containsKey(holder.number())
            || !holder.findZones(previousMap).equals(holder.findZones(map))) {
          KeySet keys = deriveKeySet(holder, generation, map);
          records.put(holder.number(), keys.sealRecord(deriveHolderKey(holder)));
        }
      }
      FieldWriter publicKeys = new FieldWriter();
      for (int zone = 0; zone < map.getZoneCount(); zone++) {
        byte[] privateKey = KeySet.deriveSigningKey(deriveZoneSecret(generation, zone));
        publicKeys.writeBytes(Ed25519.generatePublicKey(privateKey));
      }
      generations.add(
          new KeyGeneration(
              generation.getNumber(),
              generation.getStartSeconds(),
              publicKeys.toByteArray(),
              records));
    }
    return new KeySchedule(generations);
  }

  private byte[] deriveZoneSecret(KeyGeneration generation, int zone) {
    return KeySet.deriveSecret(
        deriveGenerationKey(generation), "zone secret", Pack.intToBigEndian(zone));
  }

  /** The start time is included, since a directory from an old backup can repeat a number. */
  private byte[] deriveGenerationKey(KeyGeneration generation) {
    return Kdf.derive(
        rootKey,
        "generation key",
        Pack.intToBigEndian(generation.getNumber()),
        Pack.longToBigEndian(generation.getStartSeconds()));
  }
}
