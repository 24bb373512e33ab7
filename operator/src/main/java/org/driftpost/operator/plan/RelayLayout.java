package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.ZoneMap;
import org.jspecify.annotations.Nullable;

/** The rows of a spreadsheet as positions and routes, indexed in the order of the rows. */
public final class RelayLayout {
  private static final int NIGHT_LOCAL_HOUR = 2;

  private final List<RelayRow> rows;
  private final List<Position> positions;
  private final List<SiteRoute> listedRoutes = new ArrayList<>();
  private final Set<SiteRoute> closedRoutes = new LinkedHashSet<>();
  private final List<List<Integer>> courierStops = new ArrayList<>();
  private final Set<Integer> gatewayRelays = new LinkedHashSet<>();
  private @Nullable List<SiteRoute> allRoutes;

  public RelayLayout(List<RelayRow> rows, Projection projection) {
    this(rows, projection, List.of());
  }

  /** A stop of {@code couriers} that is not among {@code rows} is skipped. */
  public RelayLayout(
      List<RelayRow> rows, Projection projection, List<? extends CourierRoute> couriers) {
    this.rows = rows;
    positions = rows.stream().map(row -> row.project(projection)).toList();
    Map<String, Integer> indexByName = new HashMap<>();
    rows.forEach(row -> indexByName.put(row.name(), indexByName.size()));
    for (int index = 0; index < rows.size(); index++) {
      RelayRow row = rows.get(index);
      for (Map.Entry<String, Integer> route : row.adjoining().entrySet()) {
        int other = indexByName.getOrDefault(route.getKey(), index);
        // A route that both of its rows list counts once, with the larger estimate. Either closes
        // it with 0.
        Integer reverseTrips = rows.get(other).adjoining().get(row.name());
        int trips = Math.max(route.getValue(), reverseTrips == null ? 0 : reverseTrips);
        if (route.getValue() == 0) {
          closedRoutes.add(new SiteRoute(Math.min(index, other), Math.max(index, other), 0));
        } else if (reverseTrips == null || (reverseTrips > 0 && index < other)) {
          listedRoutes.add(new SiteRoute(index, other, trips));
        }
      }
    }
    addCouriers(couriers);
  }

  private void addCouriers(List<? extends CourierRoute> couriers) {
    Map<String, Integer> indexByKey = new HashMap<>();
    for (int index = 0; index < rows.size() && !couriers.isEmpty(); index++) {
      indexByKey.put(RelayRow.toNameKey(getName(index)), index);
    }
    for (CourierRoute courier : couriers) {
      List<Integer> stops =
          courier.stops().stream()
              .map(stop -> indexByKey.get(RelayRow.toNameKey(stop)))
              .filter(Objects::nonNull)
              .toList();
      if (courier.gateway()) {
        stops.stream().findFirst().ifPresent(gatewayRelays::add);
      } else {
        courierStops.add(stops);
      }
    }
  }

  /** Centers the projection on the mean direction of the relays from the Earth's center. */
  public static Projection chooseProjection(List<RelayRow> rows) {
    double x = 0;
    double y = 0;
    double z = 0;
    for (RelayRow row : rows) {
      double latitude = Math.toRadians(row.latitude());
      double longitude = Math.toRadians(row.longitude());
      x += Math.cos(latitude) * Math.cos(longitude);
      y += Math.cos(latitude) * Math.sin(longitude);
      z += Math.sin(latitude);
    }
    return Projection.centerOn(
        Math.toDegrees(Math.atan2(z, Math.hypot(x, y))), Math.toDegrees(Math.atan2(y, x)));
  }

  /** Returns the UTC hour of 02:00 solar time at the origin. */
  public static int getNightHourUtc(Projection projection) {
    long offsetHours = Math.round(projection.longitudeMicrodegrees() / 15e6);
    return Math.floorMod(NIGHT_LOCAL_HOUR - offsetHours, 24);
  }

  public List<RelayRow> getRows() {
    return rows;
  }

  public String getName(int index) {
    return rows.get(index).name();
  }

  public int countWorkers() {
    return rows.stream().mapToInt(RelayRow::workers).sum();
  }

  /** Returns the exact positions, which the network file does not show. */
  public List<Position> getPositions() {
    return positions;
  }

  public List<SiteRoute> getListedRoutes() {
    return listedRoutes;
  }

  /** Returns the relays on each courier's route, in its order. */
  public List<List<Integer>> getCourierStops() {
    return courierStops;
  }

  public List<Integer> listGatewayRelays() {
    return List.copyOf(gatewayRelays);
  }

  /**
   * Returns the listed routes, then with 0 trips the closed or added ones that join their parts.
   */
  public List<SiteRoute> connectSites() {
    if (allRoutes == null) {
      allRoutes = SiteGraph.connectSites(positions, listedRoutes, closedRoutes);
    }
    return allRoutes;
  }

  /** Returns the routes of {@link #connectSites}, and the other closed ones. */
  public List<SiteRoute> listShownRoutes() {
    return Stream.concat(connectSites().stream(), closedRoutes.stream()).distinct().toList();
  }

  /** Returns whether the spreadsheet has routes. If so, nobody travels on an added one. */
  public boolean hasListedRoutes() {
    return !listedRoutes.isEmpty() || !closedRoutes.isEmpty();
  }

  /** Returns whether {@code route} is closed in the spreadsheet. */
  public boolean isClosed(SiteRoute route) {
    return closedRoutes.contains(route);
  }

  /** Returns the sets of relays that a courier, or the gateways, connect with each other. */
  List<List<Integer>> listCourierLinks() {
    return Stream.concat(courierStops.stream(), Stream.of(listGatewayRelays()))
        .filter(link -> Set.copyOf(link).size() > 1)
        .toList();
  }

  /** Returns the parts that open routes, couriers and gateways connect. */
  DisjointSets findConnectedParts() {
    return findParts(listCourierLinks());
  }

  /** Returns the parts that open routes and couriers connect. */
  DisjointSets findOverlandParts() {
    return findParts(courierStops);
  }

  private DisjointSets findParts(List<List<Integer>> links) {
    DisjointSets parts = new DisjointSets(rows.size());
    (hasListedRoutes() ? listedRoutes : connectSites())
        .forEach(route -> parts.join(route.first(), route.second()));
    links.forEach(link -> link.forEach(relay -> parts.join(relay, link.get(0))));
    return parts;
  }

  /** Returns the relays outside the connected part with the most workers. */
  public List<Integer> findCutOffRelays() {
    DisjointSets parts = findConnectedParts();
    long[] workerCounts = new long[rows.size()];
    List<Integer> relays = IntStream.range(0, rows.size()).boxed().toList();
    relays.forEach(relay -> workerCounts[parts.findRoot(relay)] += rows.get(relay).workers());
    int largest = Collections.max(relays, Comparator.comparingLong(root -> workerCounts[root]));
    return relays.stream().filter(relay -> parts.findRoot(relay) != largest).toList();
  }

  public double getLengthMetres(SiteRoute route) {
    return Math.sqrt((double) SiteGraph.getSquaredLength(positions, route));
  }

  /** Plans the zones of a new network, and adds them to {@code builder}. */
  public void planZones(NetworkBuilder builder) {
    planZones(builder, name -> ZoneHistory.NEW_RELAY);
  }

  /** Adds the relays to {@code builder} in the zones that {@code map} has at their positions. */
  public void keepZones(NetworkBuilder builder, ZoneMap map) {
    for (int index = 0; index < rows.size(); index++) {
      builder.addRelay(toSite(index), map.findZone(positions.get(index)));
    }
    ZonePlanner.addRoutes(builder, connectSites());
  }

  private RelaySite toSite(int index) {
    return new RelaySite(getName(index), positions.get(index), rows.get(index).workers());
  }

  /** Plans the zones of an update. */
  public void planZones(NetworkBuilder builder, Function<String, ZoneHistory> historyByName) {
    ZonePlanner planner = new ZonePlanner(builder);
    for (int index = 0; index < rows.size(); index++) {
      planner.addRelay(toSite(index), historyByName.apply(getName(index)));
    }
    connectSites().forEach(r -> planner.addRoute(r.first(), r.second(), r.dailyTrips()));
    planner.planZones();
  }
}
