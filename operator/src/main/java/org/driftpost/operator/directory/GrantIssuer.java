package org.driftpost.operator.directory;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * Seals each revoked village's new key for phones of that village. A revoked code qualifies only
 * until the key switch: the longer it has leaked, the less its possession proves.
 */
public final class GrantIssuer {
  private final OperatorState state;
  private final Instant now;
  private final Map<Integer, RelayEntry> villagesByOldHolder = new HashMap<>();

  public GrantIssuer(OperatorState state, Instant now) throws IOException {
    this.state = state;
    this.now = now;
    for (Revocation revocation : state.readRevocations()) {
      RelayEntry village = state.findRelay(revocation.name()).orElse(null);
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
    return villagesByOldHolder.get(holderNumber);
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
