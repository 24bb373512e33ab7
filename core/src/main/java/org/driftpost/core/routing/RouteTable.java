package org.driftpost.core.routing;

import java.util.Arrays;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.driftpost.core.network.ZoneMap;

/**
 * Least route costs between zones, computed per origin on first use. A node asks about few origins
 * and, at a peer's choice, any destination, so a row per destination would take memory quadratic in
 * the zone count. Thread-safe, because all nodes of a process share one table per zone map.
 */
final class RouteTable {
  /** The cost between two zones that no route joins. */
  static final float UNREACHABLE = 1e6f;

  /** The daily trips at which waiting for a carrier costs as much as the crossing. */
  private static final float BREAK_EVEN_TRIPS = 200;

  private static final Map<ZoneMap, RouteTable> TABLES = new WeakHashMap<>();

  // The zone map is not referenced, so that its cache entry can be collected.
  private final int[][] neighbors;
  private final int[][] dailyTrips;
  private final float[][] edgeCosts;
  private final int[] resolvedZones;
  private final AtomicReferenceArray<float[]> costsByOrigin;

  private RouteTable(ZoneMap zones) {
    int zoneCount = zones.getZoneCount();
    neighbors = new int[zoneCount][];
    dailyTrips = new int[zoneCount][];
    edgeCosts = new float[zoneCount][];
    resolvedZones = new int[zoneCount];
    costsByOrigin = new AtomicReferenceArray<>(zoneCount);
    int maxTrips = 1;
    for (int zone = 0; zone < zoneCount; zone++) {
      resolvedZones[zone] = zones.resolveZone(zone);
      neighbors[zone] = zones.getNeighbors(zone);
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
        edgeCosts[zone][i] = 1 + breakEvenTrips / dailyTrips[zone][i];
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

  /** Returns the trips a day between two zones, or 0 unless they adjoin. */
  int getDailyTrips(int zone, int other) {
    int index = Arrays.binarySearch(neighbors[zone], other);
    return index < 0 ? 0 : dailyTrips[zone][index];
  }

  /** Returns {@code zone}, or its successor if it is retired. */
  int resolveZone(int zone) {
    return resolvedZones[zone];
  }

  /**
   * Returns the cost that a move to {@code nextZone} saves, from 0 to 1 times the cost that the
   * next hop of the cheapest route saves. Every move that saves cost is thus a usable path.
   */
  float getRelativeProgress(int zone, int nextZone, int destination) {
    float cost = getCost(zone, destination);
    float progress = cost - getCost(nextZone, destination);
    if (progress <= 0) {
      return 0;
    }
    float bestProgress = cost - getCost(getNextHop(zone, destination), destination);
    return progress >= bestProgress ? 1 : progress / bestProgress;
  }

  float getCost(int zone, int destination) {
    return getCosts(zone)[destination];
  }

  /** Returns the next zone on the cheapest route, or {@code zone} if there is none. */
  int getNextHop(int zone, int destination) {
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

  private float[] getCosts(int origin) {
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
