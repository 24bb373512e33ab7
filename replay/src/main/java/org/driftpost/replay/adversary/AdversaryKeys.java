package org.driftpost.replay.adversary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.store.RecordStore;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.disk.SimulatedDisk;
import org.driftpost.replay.engine.VirtualClock;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;

/** The secrets that all relays share, besides the network key. */
public enum AdversaryKeys {
  /** No others. */
  RELAY,
  /** The enrollment code of the largest village. */
  ONE_PHONE,
  /** The codes of all gateways and stationary couriers. */
  STATIONS,
  /** The worker key and the key of every zone. */
  EVERY_ZONE;

  private static final int STORE_BYTES = 8_000_000;

  /** Enrolls a scratch node, whose store is the only public source of a keyring. */
  Keyring createKeyring(Scenario scenario, NetworkFile network, Path spillDirectory)
      throws IOException {
    Role role = this == RELAY ? Role.RELAY : Role.PHONE;
    try (ChunkPool pool = new ChunkPool(2L * STORE_BYTES, spillDirectory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      Platform platform =
          new Platform(
              disk, new VirtualClock(0), new SplittableRandom(0)::nextLong, NodeListener.NONE);
      Node node = Node.create(platform, role, STORE_BYTES, network);
      if (role == Role.PHONE && !network.areKeysDerived()) {
        node.enroll(issueCode(scenario, network));
      }
      node.close();
      return new Keyring(RecordStore.open(disk, NodeListener.NONE), network, role, null);
    }
  }

  /** In a replay, a station has the keys of its own zone and of the adjoining ones. */
  private static int[] listStationZones(Scenario scenario, ZoneMap zones) {
    int[] stations = scenario.listNodes(node -> scenario.getNode(node).isStationaryCourier());
    if (stations.length == 0) {
      throw new RefusedException(
          "--adversary-keys stations needs --gateway-count or --stationary-couriers");
    }
    return IntStream.of(stations)
        .map(node -> zones.findZone(scenario.getHome(node)))
        .flatMap(
            zone -> IntStream.concat(IntStream.of(zone), IntStream.of(zones.getNeighbors(zone))))
        .distinct()
        .toArray();
  }

  private EnrollmentCode issueCode(Scenario scenario, NetworkFile network) {
    KeyAuthority authority = ScenarioNetwork.createKeyAuthority(network);
    ZoneMap zones = network.getZoneMap();
    if (this != ONE_PHONE) {
      return authority.issueCourierCode(
          ScenarioNetwork.getHolderNumber(scenario.getNodeCount()),
          this == EVERY_ZONE
              ? IntStream.range(0, zones.getZoneCount()).toArray()
              : listStationZones(scenario, zones));
    }
    int[] phoneCounts = scenario.countPhonesByRelay();
    int largestRelay =
        IntStream.range(0, phoneCounts.length)
            .boxed()
            .max(Comparator.comparingInt(relay -> phoneCounts[relay]))
            .orElseThrow();
    return authority.issueVillageCode(zones.findSitePosition(scenario.getHome(largestRelay)));
  }
}
