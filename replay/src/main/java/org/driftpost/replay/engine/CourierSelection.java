package org.driftpost.replay.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.RowReader;
import org.driftpost.replay.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Chooses couriers as an operator could: the phones that travel farthest before the measured
 * period.
 */
final class CourierSelection {
  private final Scenario scenario;
  private final ZoneMap map;
  private final double[] travelMetres;
  private final @Nullable Position[] lastSites;
  private final BitSet[] visitedZones;

  private CourierSelection(Scenario scenario, ZoneMap map) {
    this.scenario = scenario;
    this.map = map;
    travelMetres = new double[scenario.getNodeCount()];
    lastSites = new Position[travelMetres.length];
    visitedZones = new BitSet[travelMetres.length];
    Arrays.setAll(visitedZones, node -> new BitSet());
  }

  /**
   * Returns, by node, the zones on the route of each courier: {@code share} of the phones, the
   * scenario's own couriers, and its gateways, whose routes are empty.
   */
  static Map<Integer, BitSet> selectRoutes(Scenario scenario, ZoneMap map, double share) {
    Map<Integer, BitSet> routes = new HashMap<>();
    List<Integer> phones =
        IntStream.range(0, scenario.getNodeCount()).filter(scenario::isPhone).boxed().toList();
    if (share > 0) {
      CourierSelection selection = new CourierSelection(scenario, map);
      selection.readTravel(scenario.getSettings().measureFromSeconds());
      phones.stream()
          .filter(node -> selection.travelMetres[node] > 0)
          .sorted(Comparator.comparingDouble(node -> -selection.travelMetres[node]))
          .limit(Math.round(share * phones.size()))
          .forEach(node -> routes.put(node, selection.visitedZones[node]));
    }
    List<Integer> listed =
        phones.stream()
            .filter(node -> scenario.getNode(node).kind() == DeviceKind.COURIER)
            .toList();
    if (!listed.isEmpty()) {
      // The operator knows the whole route of a courier that it appoints.
      CourierSelection selection = new CourierSelection(scenario, map);
      selection.readTravel(Integer.MAX_VALUE);
      listed.forEach(node -> routes.put(node, selection.visitedZones[node]));
    }
    Arrays.stream(scenario.listGateways()).forEach(node -> routes.put(node, new BitSet()));
    return routes;
  }

  private void readTravel(int endSeconds) {
    try (RowReader<EncounterRow> rows = scenario.openEncounters()) {
      for (EncounterRow row; (row = rows.read()) != null && row.startSeconds() < endSeconds; ) {
        if (row.position() != null) {
          Position site = map.findSitePosition(row.position());
          int zone = map.findZone(row.position());
          addVisit(row.nodeA(), site, zone);
          addVisit(row.nodeB(), site, zone);
        }
      }
    }
  }

  private void addVisit(int node, Position site, int zone) {
    Position last = lastSites[node];
    travelMetres[node] += last == null ? 0 : last.getDistanceMetres(site);
    lastSites[node] = site;
    visitedZones[node].set(zone);
  }
}
