package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.driftpost.core.model.Position;

/** A zone while it is being built or decoded. A zone without sites is retired. */
final class Zone {
  final List<Position> sites = new ArrayList<>();
  final TreeMap<Integer, Integer> dailyTripsByNeighbor = new TreeMap<>();

  /** The village name of each site; empty in a file of release 0.1.0. */
  final List<String> siteNames = new ArrayList<>();

  int population;
  boolean hasGateway;

  /** Adds {@code dailyTrips} between two different zones, saturating at the largest int. */
  static void connectZones(List<Zone> zones, int first, int second, int dailyTrips) {
    Integer previous = zones.get(first).dailyTripsByNeighbor.get(second);
    int total = (int) Math.min(Integer.MAX_VALUE, (previous == null ? 0L : previous) + dailyTrips);
    zones.get(first).dailyTripsByNeighbor.put(second, total);
    zones.get(second).dailyTripsByNeighbor.put(first, total);
  }

  static List<Zone> createZones(int zoneCount) {
    List<Zone> zones = new ArrayList<>();
    for (int zone = 0; zone < zoneCount; zone++) {
      zones.add(new Zone());
    }
    return zones;
  }
}
