package org.driftpost.core.routing;

import java.util.Arrays;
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
  static final float UNREACHABLE = 1e6f;

  /** The daily trips at which waiting for a carrier costs as much as the crossing. */
  private static final float BREAK_EVEN_TRIPS = 50;

  private static final Map<ZoneMap, RouteTable> TABLES = new WeakHashMap<>();

  // The zone map is not referenced, so that its cache entry can be collected.
  private final int[][] neighbors;
  private final float[][] edgeCosts;
  private final int[] resolvedZones;
  private final AtomicReferenceArray<float[]> costsByOrigin;

  private RouteTable(ZoneMap zones) {
    int zoneCount = zones.getZoneCount();
    neighbors = new int[zoneCount][];
    int[][] dailyTrips = new int[zoneCount][];
    edgeCosts = new float[zoneCount][];
    resolvedZones = new int[zoneCount];
    costsByOrigin = new AtomicReferenceArray<>(zoneCount);
    int maxTrips = 1;
    for (int zone = 0; zone < zoneCount; zone++) {
      resolvedZones[zone] = zones.resolveZone(zone);
      neighbors[zone] = findNeighbors(zones, zone);
      dailyTrips[zone] = new int[neighbors[zone].length];
      for (int i = 0; i < neighbors[zone].length; i++) {
        dailyTrips[zone][i] = Math.max(1, zones.getDailyTrips(zone, neighbors[zone][i]));
        maxTrips = Math.max(maxTrips, dailyTrips[zone][i]);
      }
    }
    // Without estimates every link has one trip a day, and the cost is then twice the hop count.
    float breakEvenTrips = Math.min(BREAK_EVEN_TRIPS, maxTrips);
    for (int zone = 0; zone < zoneCount; zone++) {
      edgeCosts[zone] = new float[neighbors[zone].length];
      for (int i = 0; i < neighbors[zone].length; i++) {
        boolean gatewayRoute = isGateway(zones, zone) && isGateway(zones, neighbors[zone][i]);
        edgeCosts[zone][i] = 1 + (gatewayRoute ? 0 : breakEvenTrips / dailyTrips[zone][i]);
      }
    }
  }

  /** Returns the adjoining zones, and from a gateway's zone also those of the other gateways. */
  private static int[] findNeighbors(ZoneMap zones, int zone) {
    int[] remoteZones = isGateway(zones, zone) ? zones.getGatewayZones() : new int[0];
    return IntStream.concat(Arrays.stream(zones.getNeighbors(zone)), Arrays.stream(remoteZones))
        .filter(neighbor -> neighbor != zone)
        .distinct()
        .toArray();
  }

  private static boolean isGateway(ZoneMap zones, int zone) {
    return Arrays.stream(zones.getGatewayZones()).anyMatch(gatewayZone -> gatewayZone == zone);
  }

  static RouteTable getShared(ZoneMap zones) {
    synchronized (TABLES) {
      return TABLES.computeIfAbsent(zones, RouteTable::new);
    }
  }

  public int getZoneCount() {
    return neighbors.length;
  }

  /** Returns {@code zone}, or its successor if it is retired. */
  public int resolveZone(int zone) {
    return resolvedZones[zone];
  }

  public float getCost(int zone, int destination) {
    return getCosts(zone)[destination];
  }

  /** Returns the next zone on the cheapest route, or {@code zone} if there is none. */
  public int getNextHop(int zone, int destination) {
    int bestZone = zone;
    float bestCost = zone == destination ? 0 : UNREACHABLE;
    for (int i = 0; i < neighbors[zone].length; i++) {
      float cost = edgeCosts[zone][i] + getCost(neighbors[zone][i], destination);
      if (cost < bestCost) {
        bestCost = cost;
        bestZone = neighbors[zone][i];
      }
    }
    return bestZone;
  }

  /** Returns the least cost to each destination from {@code zone} or a zone one route away. */
  public float[] computeCostsAfterOneMove(int zone) {
    float[] costs = getCosts(zone).clone();
    for (int neighbor : neighbors[zone]) {
      float[] neighborCosts = getCosts(neighbor);
      for (int destination = 0; destination < costs.length; destination++) {
        costs[destination] = Math.min(costs[destination], neighborCosts[destination]);
      }
    }
    return costs;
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
    float[] costs = new float[neighbors.length];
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
      for (int i = 0; i < neighbors[zone].length; i++) {
        int neighbor = neighbors[zone][i];
        float cost = costs[zone] + edgeCosts[zone][i];
        if (cost < costs[neighbor]) {
          costs[neighbor] = cost;
          queue.add((long) Float.floatToIntBits(cost) << Integer.SIZE | neighbor);
        }
      }
    }
    return costs;
  }
}
