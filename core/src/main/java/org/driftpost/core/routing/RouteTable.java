package org.driftpost.core.routing;

import com.carrotsearch.hppc.IntArrayList;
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

  /** Exceeds a day's travel, and bounds the work that a peer's claim can cause. */
  private static final int MAX_PATH_LENGTH = 20;

  private static final Map<ZoneMap, RouteTable> TABLES = new WeakHashMap<>();

  private record Edge(int neighbor, float cost) {}

  // The zone map is not referenced, so that its cache entry can be collected.
  private final Edge[][] edges;
  private final int[] resolvedZones;
  private final AtomicReferenceArray<float[]> costsByOrigin;

  private final RouteTable overland;

  private RouteTable(ZoneMap zones, int[] gatewayZones) {
    overland = gatewayZones.length == 0 ? this : new RouteTable(zones, new int[0]);
    edges = new Edge[zones.getZoneCount()][];
    resolvedZones = IntStream.range(0, edges.length).map(zones::resolveZone).toArray();
    costsByOrigin = new AtomicReferenceArray<>(edges.length);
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
      float cost = 1 + breakEvenTrips / Math.max(1, zones.getDailyTrips(zone, neighbor));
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

  /** Returns the first zones that a traveller enters on the cheapest way from {@code zone}. */
  public int[] findPath(int zone, int destination) {
    IntArrayList path = new IntArrayList();
    int hop = zone;
    for (int next;
        path.size() < MAX_PATH_LENGTH && (next = overland.getNextHop(hop, destination)) != hop;
        hop = next) {
      path.add(next);
    }
    return path.toArray();
  }

  /** Returns the next zone on the cheapest route, or {@code zone} if there is none. */
  private int getNextHop(int zone, int destination) {
    int bestZone = zone;
    float bestCost = zone == destination ? 0 : UNREACHABLE;
    for (Edge edge : edges[zone]) {
      float cost = edge.cost + getCosts(edge.neighbor)[destination];
      if (cost < bestCost) {
        bestCost = cost;
        bestZone = edge.neighbor;
      }
    }
    return bestZone;
  }

  /** Returns the cost to each destination. The caller must not change the array. */
  public float[] getCosts(int origin) {
    float[] costs = costsByOrigin.get(origin);
    if (costs == null) {
      costs = computeCosts(origin);
      costsByOrigin.set(origin, costs);
    }
    return costs;
  }

  /** Dijkstra's algorithm. Non-negative floats order like their bits, so a long is a queue key. */
  private float[] computeCosts(int origin) {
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
          queue.add((long) Float.floatToIntBits(cost) << Integer.SIZE | edge.neighbor);
        }
      }
    }
    return costs;
  }
}
