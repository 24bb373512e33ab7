package org.driftpost.core.routing;

import com.carrotsearch.hppc.IntArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.driftpost.core.network.ZoneMap;

/**
 * Least route costs between zones, computed per origin on first use. A node asks about few origins
 * and, at a peer's choice, any destination, so a row per destination would take memory quadratic in
 * the zone count. Thread-safe, because all nodes of a process share one table per zone map.
 */
public final class RouteTable {
  /** The cost between two zones that no route joins. */
  public static final float UNREACHABLE = 1e6f;

  /** The daily trips at which waiting for a carrier costs as much as the crossing. */
  private static final float BREAK_EVEN_TRIPS = 8;

  private static final double TRIPS_EXPONENT = 0.8;

  /**
   * Long trips start in large zones. A route from a zone without a gateway costs up to this over
   * (100 + its workers) more, in full from {@link #LONG_ROUTE_COST}.
   */
  private static final float BOARDING_COST = 360;

  private static final float BOARDING_POPULATION = 100;
  private static final float LONG_ROUTE_COST = 6;

  /** Exceeds a day's travel, and bounds the work that a peer's claim can cause. */
  private static final int MAX_PATH_LENGTH = 20;

  private static final Map<ZoneMap, RouteTable> TABLES = new WeakHashMap<>();

  private record Edge(int neighbor, float cost) {}

  /** The cheapest routes from one origin: by destination, the cost and the last zone before it. */
  private record Routes(float[] costs, char[] predecessors) {}

  // The zone map is not referenced, so that its cache entry can be collected.
  private final Edge[][] edges;
  private final int[] resolvedZones;
  private final int[] populations;
  private final int[] gatewayZones;
  private final AtomicReferenceArray<Routes> routesByOrigin;

  private final RouteTable overland;

  private RouteTable(ZoneMap zones, int[] gatewayZones) {
    overland = gatewayZones.length == 0 ? this : new RouteTable(zones, new int[0]);
    edges = new Edge[zones.getZoneCount()][];
    resolvedZones = IntStream.range(0, edges.length).map(zones::resolveZone).toArray();
    populations = IntStream.range(0, edges.length).map(zones::getPopulation).toArray();
    this.gatewayZones = gatewayZones;
    routesByOrigin = new AtomicReferenceArray<>(edges.length);
    int maxTrips = 1;
    for (int zone = 0; zone < edges.length; zone++) {
      for (int neighbor : zones.getNeighbors(zone)) {
        maxTrips = Math.max(maxTrips, zones.getDailyTrips(zone, neighbor));
      }
    }
    // Without estimates every link has one trip a day, and the cost is then twice the hop count.
    float breakEvenTrips = Math.min(BREAK_EVEN_TRIPS, maxTrips);
    Arrays.setAll(edges, zone -> findEdges(zones, gatewayZones, zone, breakEvenTrips));
  }

  /** Returns the edges to adjoining zones, and from a gateway's zone to the other gateways. */
  private static Edge[] findEdges(
      ZoneMap zones, int[] gatewayZones, int zone, float breakEvenTrips) {
    Map<Integer, Edge> edgesByNeighbor = new LinkedHashMap<>();
    for (int neighbor : zones.getNeighbors(zone)) {
      float ratio = breakEvenTrips / Math.max(1, zones.getDailyTrips(zone, neighbor));
      float cost = 1 + (float) StrictMath.pow(ratio, TRIPS_EXPONENT);
      edgesByNeighbor.put(neighbor, new Edge(neighbor, cost));
    }
    if (Arrays.stream(gatewayZones).anyMatch(gatewayZone -> gatewayZone == zone)) {
      for (int gatewayZone : gatewayZones) {
        edgesByNeighbor.put(gatewayZone, new Edge(gatewayZone, 1));
      }
    }
    edgesByNeighbor.remove(zone);
    return edgesByNeighbor.values().toArray(new Edge[0]);
  }

  public static RouteTable getShared(ZoneMap zones) {
    synchronized (TABLES) {
      return TABLES.computeIfAbsent(zones, map -> new RouteTable(map, map.getGatewayZones()));
    }
  }

  /** Returns the table without the routes between gateways. */
  public RouteTable getOverland() {
    return overland;
  }

  public int getZoneCount() {
    return edges.length;
  }

  /** Returns {@code zone}, or its successor if it is retired. */
  public int resolveZone(int zone) {
    return resolvedZones[zone];
  }

  public int getPopulation(int zone) {
    return populations[zone];
  }

  /** Returns the first zones that a traveller enters on the cheapest way from {@code zone}. */
  public int[] findPath(int zone, int destination) {
    Routes routes = overland.getRoutes(zone);
    IntArrayDeque path = new IntArrayDeque();
    boolean reachable = routes.costs[destination] < UNREACHABLE;
    for (int hop = destination; reachable && hop != zone; hop = routes.predecessors[hop]) {
      path.addFirst(hop);
    }
    return Arrays.copyOf(path.toArray(), Math.min(MAX_PATH_LENGTH, path.size()));
  }

  /** Returns the cost to each destination. The caller must not change the array. */
  public float[] getCosts(int origin) {
    return getRoutes(origin).costs;
  }

  private Routes getRoutes(int origin) {
    Routes routes = routesByOrigin.get(origin);
    if (routes == null) {
      routes = computeRoutes(origin);
      addBoardingCost(origin, routes.costs);
      routesByOrigin.set(origin, routes);
    }
    return routes;
  }

  private void addBoardingCost(int origin, float[] costs) {
    boolean hasGateway = Arrays.binarySearch(gatewayZones, origin) >= 0;
    float fullCost = hasGateway ? 0 : BOARDING_COST / (BOARDING_POPULATION + populations[origin]);
    for (int zone = 0; zone < costs.length; zone++) {
      float cost = costs[zone] + fullCost * Math.min(1, costs[zone] / LONG_ROUTE_COST);
      costs[zone] = Math.min(UNREACHABLE, cost);
    }
  }

  /** Dijkstra's algorithm. Non-negative floats order like their bits, so a long is a queue key. */
  private Routes computeRoutes(int origin) {
    char[] predecessors = new char[edges.length];
    float[] costs = new float[edges.length];
    Arrays.fill(costs, UNREACHABLE);
    costs[origin] = 0;
    PriorityQueue<Long> queue = new PriorityQueue<>();
    queue.add((long) origin);
    while (!queue.isEmpty()) {
      long key = queue.remove();
      int zone = (int) key;
      if (Float.intBitsToFloat((int) (key >>> Integer.SIZE)) > costs[zone]) {
        continue;
      }
      for (Edge edge : edges[zone]) {
        float cost = costs[zone] + edge.cost;
        if (cost < costs[edge.neighbor]) {
          costs[edge.neighbor] = cost;
          predecessors[edge.neighbor] = (char) zone;
          queue.add((long) Float.floatToIntBits(cost) << Integer.SIZE | edge.neighbor);
        }
      }
    }
    return new Routes(costs, predecessors);
  }
}
