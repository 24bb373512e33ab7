package org.driftpost.core.routing;

import java.util.Arrays;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.driftpost.core.network.ZoneMap;

/**
 * Least route costs between zones, computed per destination on first use. Thread-safe, because all
 * nodes of a process share one table per zone map.
 */
final class RouteTable {
  /** The cost between two zones that no route joins. */
  static final float UNREACHABLE = 1e6f;

  /** The daily trips at which waiting for a carrier costs as much as the crossing. */
  private static final float BREAK_EVEN_TRIPS = 100;

  private static final Map<ZoneMap, RouteTable> TABLES = new WeakHashMap<>();

  // The zone map is not referenced, so that its cache entry can be collected.
  private final int[][] neighbors;
  private final float[][] edgeCosts;
  private final AtomicReferenceArray<float[]> costsByDestination;

  private RouteTable(ZoneMap zones) {
    int zoneCount = zones.getZoneCount();
    neighbors = new int[zoneCount][];
    edgeCosts = new float[zoneCount][];
    costsByDestination = new AtomicReferenceArray<>(zoneCount);
    for (int zone = 0; zone < zoneCount; zone++) {
      neighbors[zone] = zones.getNeighbors(zone);
      edgeCosts[zone] = new float[neighbors[zone].length];
      for (int i = 0; i < neighbors[zone].length; i++) {
        int trips = Math.max(1, zones.getDailyTrips(zone, neighbors[zone][i]));
        edgeCosts[zone][i] = 1 + BREAK_EVEN_TRIPS / trips;
      }
    }
  }

  static RouteTable getShared(ZoneMap zones) {
    synchronized (TABLES) {
      return TABLES.computeIfAbsent(zones, RouteTable::new);
    }
  }

  int getZoneCount() {
    return neighbors.length;
  }

  int[] getNeighbors(int zone) {
    return neighbors[zone];
  }

  boolean isAdjoining(int zone, int other) {
    return Arrays.binarySearch(neighbors[zone], other) >= 0;
  }

  float getCost(int zone, int destination) {
    return getCosts(destination)[zone];
  }

  /** Returns the next zone on the cheapest route, or {@code zone} if there is none. */
  int getNextHop(int zone, int destination) {
    float[] costs = getCosts(destination);
    int bestZone = zone;
    float bestCost = zone == destination ? 0 : UNREACHABLE;
    for (int i = 0; i < neighbors[zone].length; i++) {
      float cost = edgeCosts[zone][i] + costs[neighbors[zone][i]];
      if (cost < bestCost) {
        bestCost = cost;
        bestZone = neighbors[zone][i];
      }
    }
    return bestZone;
  }

  private float[] getCosts(int destination) {
    float[] costs = costsByDestination.get(destination);
    if (costs == null) {
      costs = computeCosts(destination);
      costsByDestination.set(destination, costs);
    }
    return costs;
  }

  /** Dijkstra's algorithm. Non-negative floats order like their bits, so a long is a queue key. */
  private float[] computeCosts(int destination) {
    float[] costs = new float[neighbors.length];
    Arrays.fill(costs, UNREACHABLE);
    costs[destination] = 0;
    PriorityQueue<Long> queue = new PriorityQueue<>();
    queue.add((long) destination);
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
