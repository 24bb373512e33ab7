package org.driftpost.replay.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.Scenario;

/**
 * Chooses couriers as an operator could from the phones' suggestions: by their visits, before the
 * measured period, to zones whose key a worker's code lacks.
 */
final class CourierSelection {
  /** The zones in which one node has had encounters. */
  private static final class Travel {
    final BitSet zones = new BitSet();
    final int homeZone;
    int lastZone;
    int keylessVisitCount;

    Travel(int homeZone) {
      this.homeZone = homeZone;
      lastZone = homeZone;
    }

    void addPosition(Position position, ZoneMap map) {
      int zone = map.findZone(position);
      boolean keyed =
          zone == homeZone || Arrays.binarySearch(map.getNeighbors(homeZone), zone) >= 0;
      keylessVisitCount += zone == lastZone || keyed ? 0 : 1;
      lastZone = zone;
      zones.set(zone);
    }
  }

  private CourierSelection() {}

  /**
   * Returns, by node, the zones on the route of each courier: {@code share} of the phones, the
   * scenario's own couriers, and its stationary couriers, whose routes are empty.
   */
  static Map<Integer, BitSet> selectRoutes(Scenario scenario, ZoneMap map, double share) {
    Map<Integer, BitSet> routes = new HashMap<>();
    if (share > 0) {
      int[] phones = scenario.listNodes(scenario::isPhone);
      Travel[] travel = readTravel(scenario, map, scenario.getSettings().measureFromSeconds());
      Arrays.stream(phones)
          .filter(node -> travel[node].zones.cardinality() > 1)
          .boxed()
          .sorted(Comparator.comparingInt(node -> -travel[node].keylessVisitCount))
          .limit(Math.round(share * phones.length))
          .forEach(node -> routes.put(node, travel[node].zones));
    }
    int[] listed = scenario.listNodes(node -> scenario.getNode(node).kind() == DeviceKind.COURIER);
    if (listed.length > 0) {
      // The operator knows the whole route of a courier that it appoints.
      Travel[] travel = readTravel(scenario, map, Integer.MAX_VALUE);
      Arrays.stream(listed).forEach(node -> routes.put(node, travel[node].zones));
    }
    Arrays.stream(scenario.listNodes(node -> scenario.getNode(node).isStationaryCourier()))
        .forEach(node -> routes.put(node, new BitSet()));
    return routes;
  }

  private static Travel[] readTravel(Scenario scenario, ZoneMap map, int endSeconds) {
    Travel[] travel = new Travel[scenario.getNodeCount()];
    Arrays.setAll(travel, node -> new Travel(map.findZone(scenario.getHome(node))));
    scenario.readSightings(
        endSeconds, sighting -> travel[sighting.node()].addPosition(sighting.position(), map));
    return travel;
  }
}
