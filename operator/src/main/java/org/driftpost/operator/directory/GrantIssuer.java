package org.driftpost.operator.directory;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySet;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OperatorSecrets;
import org.jspecify.annotations.Nullable;

/**
 * Seals each revoked village's new key for phones of that village. A revoked code qualifies only
 * until the key switch: the longer it has leaked, the less its possession proves.
 */
public final class GrantIssuer {
  private final OperatorState state;
  private final Instant now;
  private final Map<Integer, RelayEntry> villagesByOldHolder = new HashMap<>();

  /** The villages that release 0.4.0 has revoked, which did not record their old holders. */
  private final List<RelayEntry> unrecordedVillages = new ArrayList<>();

  public GrantIssuer(OperatorState state, Instant now) throws IOException {
    this.state = state;
    this.now = now;
    for (Revocation revocation : state.readRevocations()) {
      RelayEntry village = state.findRelay(revocation.name()).orElse(null);
      if (village != null
          && revocation.kind() == KeyHolder.Kind.VILLAGE
          && revocation.villageHolders().isEmpty()) {
        unrecordedVillages.add(village);
      }
      for (int number : revocation.villageHolders()) {
        if (village != null && hasCurrentKeys(state.network(), number, now)) {
          villagesByOldHolder.put(number, village);
        }
      }
    }
  }

  /** Returns whether the phones of a revoked holder still work. Every code holds generation 0. */
  static boolean hasCurrentKeys(NetworkFile network, int holderNumber, Instant now) {
    KeyGeneration current =
        network.getKeySchedule().addFirstGeneration().getCurrentGeneration(now.getEpochSecond());
    return current.number() == 0 || current.records().containsKey(holderNumber);
  }

  /** Returns the village whose new key the phones of {@code holderNumber} can get, or null. */
  public @Nullable RelayEntry findVillage(int holderNumber) {
    RelayEntry recorded = villagesByOldHolder.get(holderNumber);
    return recorded == null ? inferVillage(holderNumber) : recorded;
  }

  /** Returns the only unrecorded village with the zones of {@code holderNumber}, or null. */
  private @Nullable RelayEntry inferVillage(int holderNumber) {
    if (!state.network().isRevoked(holderNumber)
        || !hasCurrentKeys(state.network(), holderNumber, now)
        || findSwitchTime() == null) {
      return null;
    }
    Set<Integer> zones = findCurrentZones(holderNumber);
    List<RelayEntry> matches =
        unrecordedVillages.stream()
            .filter(
                village -> zones == null || zones.equals(findCurrentZones(village.villageHolder())))
            .toList();
    return matches.size() == 1 ? matches.get(0) : null;
  }

  /** Returns the zones in a village holder's current key record, or null without one. */
  private @Nullable Set<Integer> findCurrentZones(int holderNumber) {
    KeyHolder holder = new KeyHolder(holderNumber, KeyHolder.Kind.VILLAGE, List.of());
    KeySet keys =
        state
            .network()
            .getKeySchedule()
            .getCurrentGeneration(now.getEpochSecond())
            .openRecord(
                holderNumber, new OperatorSecrets(state.signingKey()).deriveHolderKey(holder));
    return keys == null ? null : new HashSet<>(keys.zoneSecrets().keySet());
  }

  /** {@code village} is what {@link #findVillage} has returned for {@code holderNumber}. */
  public byte[] sealGrant(RelayEntry village, int holderNumber, byte[] deviceKey) {
    NetworkFile network = state.network();
    return KeyGrant.seal(
        state.signingKey(),
        network.getZoneMap(),
        holderNumber,
        state.toVillageHolder(village),
        deviceKey);
  }

  /** Returns the time of the pending key switch, or null. */
  public @Nullable Instant findSwitchTime() {
    List<KeyGeneration> valid =
        state.network().getKeySchedule().getValidGenerations(now.getEpochSecond(), 0);
    return valid.size() < 2 ? null : Instant.ofEpochSecond(valid.get(1).startSeconds());
  }
}
