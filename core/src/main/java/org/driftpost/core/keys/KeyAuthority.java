package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySet;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OperatorSecrets;
import org.driftpost.core.network.ZoneMap;

/** Issues the enrollment codes of one network file. Deterministic and thread-safe. */
public final class KeyAuthority {
  private final OperatorSecrets secrets;
  private final NetworkFile network;

  /** {@code signingKey} is the one from which {@code NetworkBuilder} made {@code network}. */
  public KeyAuthority(byte[] signingKey, NetworkFile network) {
    network.checkSigningKey(signingKey);
    secrets = new OperatorSecrets(signingKey);
    this.network = network;
  }

  public EnrollmentCode issueCode(KeyHolder holder) {
    ZoneMap map = network.getZoneMap();
    List<KeySet> keySets = new ArrayList<>();
    // While keys are derived, generation 0 lets the phone take the update that ends this.
    for (KeyGeneration generation : network.getKeySchedule().addFirstGeneration().generations()) {
      if (holder.kind() != KeyHolder.Kind.RELAY) {
        keySets.add(secrets.deriveKeySet(holder, generation, map));
      }
    }
    Position home = map.findSitePosition(holder.positions().get(0));
    byte[] key = secrets.deriveHolderKey(holder);
    return new EnrollmentCode(
        new Enrollment(holder.kind(), holder.number(), key, home, keySets), network);
  }

  /** Returns the code of the village nearest to {@code home}, with its site ID as holder number. */
  public EnrollmentCode issueVillageCode(Position home) {
    int site = network.getZoneMap().findSite(home);
    return issueCode(new KeyHolder(site, KeyHolder.Kind.VILLAGE, Collections.singletonList(home)));
  }

  /** Returns a code with the keys of exactly {@code zones}, of which the first is the home zone. */
  public EnrollmentCode issueCourierCode(int holderNumber, int... zones) {
    List<Position> stops = new ArrayList<>();
    for (int zone : zones) {
      stops.add(network.getZoneMap().getFirstSite(zone));
    }
    return issueCode(new KeyHolder(holderNumber, KeyHolder.Kind.COURIER, stops));
  }
}
