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
import org.jspecify.annotations.Nullable;

/** Chooses couriers as an operator could: by the distance travelled before the measured period. */
final class CourierSelection {
  /** The sites at which one node has had encounters. */
  private static final class Travel {
    final BitSet zones = new BitSet();
    double metres;
    @Nullable Position lastSite;

    void addPosition(Position position, ZoneMap map) {
      Position site = map.findSitePosition(position);
      metres += lastSite == null ? 0 : lastSite.getDistanceMetres(site);
      lastSite = site;
      zones.set(map.findZone(position));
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
          .filter(node -> travel[node].metres > 0)
          .boxed()
          .sorted(Comparator.comparingDouble(node -> -travel[node].metres))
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
    Arrays.setAll(travel, node -> new Travel());
    scenario.readSightings(
        endSeconds, sighting -> travel[sighting.node()].addPosition(sighting.position(), map));
    return travel;
  }
}
