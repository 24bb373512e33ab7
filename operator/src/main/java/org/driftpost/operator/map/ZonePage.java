package org.driftpost.operator.map;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.plan.LayoutChecker;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.SiteRoute;

/** The page on which the operator checks the zones and the routes. */
public final class ZonePage {
  private static final int VISIBLE_ROUTE_COUNT = 20;

  private final RelayLayout layout;
  private final ZoneMap map;
  private final HtmlPage page;

  private ZonePage(RelayLayout layout, NetworkFile network) {
    this.layout = layout;
    map = network.getZoneMap();
    page = new HtmlPage("Zones of network file " + network.getSerialNumber(), List.of());
  }

  public static String renderHtml(RelayLayout layout, NetworkFile network) {
    ZonePage zones = new ZonePage(layout, network);
    zones.addVillages();
    zones.addWeakRoutes();
    zones.addZones();
    return zones.page.render();
  }

  private void addVillages() {
    VillageMap villages = new VillageMap(layout, map);
    villages.addLegend("route", "listed route, wider with more trips");
    villages.addLegend("route added", "route added from positions");
    villages.addLegend("weak", "village that few trips reach, or that is cut off");
    LayoutChecker checker = new LayoutChecker(layout);
    List<List<String>> rows = new ArrayList<>(List.of(List.of("Village", "Trips a day")));
    for (int relay : checker.findWeakRelays()) {
      String dailyTrips = Long.toString(checker.getDailyTrips(relay));
      rows.add(List.of(layout.getName(relay), dailyTrips));
      villages.markVillage(layout.getName(relay), "weak", dailyTrips + " trips a day");
    }
    List<List<String>> cutOffRows = new ArrayList<>(List.of(List.of("Village", "Workers")));
    for (int relay : layout.findCutOffRelays()) {
      cutOffRows.add(List.of(layout.getName(relay), "" + layout.getRows().get(relay).workers()));
      villages.markVillage(layout.getName(relay), "weak", "cut off");
    }
    page.addWideSection(
        "Map",
        "A colored area is a zone, and the number after a village is its zone ID. Messages follow"
            + " the routes, so check that people travel there. Positions are rounded; north is up.",
        villages.renderHtml());
    if (cutOffRows.size() > 1) {
      page.addTextTable("Villages that no route joins to the rest", cutOffRows, cutOffRows.size());
    }
    if (rows.size() > 1) {
      page.addTextTable("Villages that few trips reach", rows, rows.size());
    }
  }

  private void addWeakRoutes() {
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("From", "To", "Trips a day", "Length, km")));
    List<SiteRoute> routes = new ArrayList<>(layout.listShownRoutes());
    routes.removeIf(
        route -> findZone(route.first()) == findZone(route.second()) && !layout.hasListedRoutes());
    routes.sort(
        Comparator.comparingInt(SiteRoute::dailyTrips)
            .thenComparingDouble(route -> -layout.getLengthMetres(route)));
    for (SiteRoute route : routes) {
      String trips = formatTrips(List.of(route));
      String length = String.format(Locale.ROOT, "%.0f", layout.getLengthMetres(route) / 1000);
      rows.add(
          List.of(layout.getName(route.first()), layout.getName(route.second()), trips, length));
    }
    if (rows.size() > 1) {
      page.addTextTable("Routes, weakest first", rows, VISIBLE_ROUTE_COUNT);
    }
  }

  private void addZones() {
    Map<Integer, List<String>> namesByZone = new TreeMap<>();
    for (int relay = 0; relay < layout.getRows().size(); relay++) {
      namesByZone
          .computeIfAbsent(findZone(relay), zone -> new ArrayList<>())
          .add(layout.getName(relay));
    }
    List<List<String>> rows =
        new ArrayList<>(
            List.of(List.of("Zone", "Workers", "Villages", "Adjoining zones (trips a day)")));
    Map<Integer, Map<Integer, List<SiteRoute>>> routesByZone = groupRoutesByZones();
    namesByZone.forEach(
        (zone, names) -> {
          boolean hasGateway = Arrays.binarySearch(map.getGatewayZones(), zone) >= 0;
          String label = zone + (hasGateway ? " (gateway)" : "");
          String population = Integer.toString(map.getPopulation(zone));
          rows.add(
              List.of(
                  label,
                  population,
                  String.join("; ", names),
                  formatNeighbors(routesByZone.getOrDefault(zone, Map.of()))));
        });
    page.addTextTable("Zones", rows, rows.size());
  }

  /** Returns the routes between zones, by either zone and then by the other. */
  private Map<Integer, Map<Integer, List<SiteRoute>>> groupRoutesByZones() {
    Map<Integer, Map<Integer, List<SiteRoute>>> routes = new TreeMap<>();
    for (SiteRoute route : layout.connectSites()) {
      int[] zones = {findZone(route.first()), findZone(route.second())};
      for (int end = 0; end < zones.length && zones[0] != zones[1]; end++) {
        routes
            .computeIfAbsent(zones[end], zone -> new TreeMap<>())
            .computeIfAbsent(zones[1 - end], zone -> new ArrayList<>())
            .add(route);
      }
    }
    return routes;
  }

  private String formatNeighbors(Map<Integer, List<SiteRoute>> routesByNeighbor) {
    return routesByNeighbor.entrySet().stream()
        .map(neighbor -> neighbor.getKey() + " (" + formatTrips(neighbor.getValue()) + ")")
        .collect(Collectors.joining(", "));
  }

  /** The network file cannot tell these cases apart. */
  private String formatTrips(List<SiteRoute> routes) {
    long dailyTrips = routes.stream().mapToLong(SiteRoute::dailyTrips).sum();
    if (dailyTrips > 0) {
      return Long.toString(dailyTrips);
    }
    if (routes.stream().anyMatch(layout::isClosed)) {
      return "closed";
    }
    return layout.hasListedRoutes() ? "no route" : "unknown";
  }

  private int findZone(int relay) {
    return map.findZone(layout.getPositions().get(relay));
  }
}
