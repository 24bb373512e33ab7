package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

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
    KeySet keys = deriveWorkerKeySet(generation);
    holder.findZones(map).forEach(z -> keys.zoneSecrets().put(z, deriveZoneSecret(generation, z)));
    return keys;
  }

  private KeySet deriveWorkerKeySet(KeyGeneration generation) {
    byte[] secret = KeySet.deriveSecret(deriveGenerationKey(generation), "worker secret");
    return new KeySet(generation.number(), secret, new TreeMap<>());
  }

  /**
   * Returns {@code schedule} with the public keys of {@code map} and the records of {@code
   * holders}, which maps each to its previous form. A revoked holder keeps the records that it has,
   * which expire with their generation. Each holder in {@code outdatedNumbers} gets a record.
   */
  KeySchedule issueSchedule(
      KeySchedule schedule,
      @Nullable NetworkFile previous,
      ZoneMap map,
      Map<KeyHolder, KeyHolder> holders,
      Set<Integer> outdatedNumbers) {
    ZoneMap previousMap = previous == null ? map : previous.getZoneMap();
    // Codes that release 0.3.0 issued while keys were derived have no key set.
    boolean codesLackKeys =
        previous != null && previous.areKeysDerived() && previous.getKeySchedule().isEmpty();
    byte[] catchUpSecrets =
        KeySet.encodeAll(
            listCatchUpSecrets(previous == null ? KeySchedule.EMPTY : previous.getKeySchedule()));
    List<KeyGeneration> generations = new ArrayList<>();
    for (KeyGeneration generation : schedule.addFirstGeneration().generations()) {
      SortedMap<Integer, byte[]> records = new TreeMap<>(generation.records());
      // A phone with a key grant has no code of its holder, and may have missed a change of zones.
      boolean mayOutdateGrants =
          schedule.getNewestNumber() > 0
              && (!outdatedNumbers.isEmpty()
                  || records.keySet().stream().anyMatch(n -> n != KeyGeneration.CATCH_UP_HOLDER));
      records.put(
          KeyGeneration.CATCH_UP_HOLDER,
          KeyGeneration.sealRecord(deriveWorkerKeySet(generation).workerSecret(), catchUpSecrets));
      for (Map.Entry<KeyHolder, KeyHolder> entry : holders.entrySet()) {
        KeyHolder holder = entry.getKey();
        if (holder.kind() == KeyHolder.Kind.RELAY) {
          // Release 0.2.0 gave relays a record too.
          records.remove(holder.number());
          continue;
        }
        // Every code holds generation 0, so the file stays small until the first rotation.
        if (generation.number() > 0
            || mayOutdateGrants
            || records.containsKey(holder.number())
            || codesLackKeys
            || outdatedNumbers.contains(holder.number())
            || !entry.getValue().findZones(previousMap).equals(holder.findZones(map))) {
          byte[] keys = deriveKeySet(holder, generation, map).encode();
          records.put(holder.number(), KeyGeneration.sealRecord(deriveHolderKey(holder), keys));
        }
      }
      FieldWriter publicKeys = new FieldWriter();
      for (int zone = 0; zone < map.getZoneCount(); zone++) {
        byte[] privateKey = KeySet.deriveSigningKey(deriveZoneSecret(generation, zone));
        publicKeys.writeBytes(Ed25519.generatePublicKey(privateKey));
      }
      generations.add(
          new KeyGeneration(
              generation.number(), generation.startSeconds(), publicKeys.toByteArray(), records));
    }
    return new KeySchedule(generations);
  }

  /**
   * Returns the homes of those {@code holders} whose site this or an earlier update has moved, and
   * of those in {@code outdatedNumbers}.
   */
  MovedHomes issueHomes(
      NetworkFile previous,
      ZoneMap map,
      Map<KeyHolder, KeyHolder> holders,
      Set<Integer> outdatedNumbers) {
    MovedHomes previousHomes = new MovedHomes(previous);
    MovedHomes homes = new MovedHomes(null);
    holders.forEach(
        (holder, previousHolder) -> {
          Position home = map.findSitePosition(holder.positions().get(0));
          Position previousHome =
              previous.getZoneMap().findSitePosition(previousHolder.positions().get(0));
          // The sites of release 0.1.0, which had no codes, were not rounded.
          boolean moved = !home.equals(previousHome) && !previous.getVillages().isEmpty();
          if (holder.kind() != KeyHolder.Kind.RELAY
              && (moved
                  || previousHomes.containsHolder(holder)
                  || outdatedNumbers.contains(holder.number()))) {
            homes.putHome(holder, deriveHolderKey(holder), home);
          }
        });
    return homes;
  }

  /** The list is fixed by the first file that has it, so it never grows. */
  private List<KeySet> listCatchUpSecrets(KeySchedule previous) {
    SortedMap<Integer, KeySet> secrets = new TreeMap<>();
    secrets.put(0, deriveWorkerKeySet(new KeyGeneration(0, 0)));
    for (KeyGeneration generation : previous.generations()) {
      KeySet keys = deriveWorkerKeySet(generation);
      if (generation.records().containsKey(KeyGeneration.CATCH_UP_HOLDER)) {
        return generation.openCatchUpRecord(keys.workerSecret());
      }
      secrets.put(generation.number(), keys);
    }
    return new ArrayList<>(secrets.values());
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
        Pack.intToBigEndian(generation.number()),
        Pack.longToBigEndian(generation.startSeconds()));
  }
}
