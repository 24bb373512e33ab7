package org.driftpost.core.network;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.driftpost.core.model.Position;
import org.jspecify.annotations.Nullable;

/** Merges relay sites into zones of a minimum population, and gives the zones their IDs. */
final class ZonePlanner {
  static final int NEW_SITE = -1;

  private final List<RelaySite> relays;
  private final List<Position> positions;
  private final List<Route> edges;
  private final int[] previousZones;
  private final BitSet gatewaySites;
  private final DisjointSets groups;

  /** The population of each group, at the index of its root. */
  private final int[] populations;

  /** {@code previousZones} holds each relay's zone in the previous file, or {@link #NEW_SITE}. */
  ZonePlanner(
      List<RelaySite> relays, int[] previousZones, List<Route> routes, BitSet gatewaySites) {
    this.gatewaySites = gatewaySites;
    this.relays = relays;
    this.previousZones = previousZones;
    positions =
        SiteGrid.roundPositions(
            relays.stream().map(RelaySite::position).collect(Collectors.toList()));
    edges = SiteGraph.connectSites(positions, routes);
    groups = new DisjointSets(relays.size());
    populations = relays.stream().mapToInt(RelaySite::workerCount).toArray();
  }

  ZoneMap planZones(int minimumPopulation, @Nullable ZoneMap previousMap) {
    joinInseparableSites();
    while (groups.getSetCount() > 1) {
      int smallest = findSmallestGroup();
      if (populations[smallest] >= minimumPopulation) {
        break;
      }
      joinGroups(smallest, findMergePartner(smallest));
    }
    int previousCount = previousMap == null ? 0 : previousMap.getZoneCount();
    List<Zone> zones = createZones(assignZoneIds(previousCount), previousCount);
    if (previousMap != null) {
      connectRetiredZones(zones, previousMap);
    }
    return new ZoneMap(zones);
  }

  /** Sites at one position cover the same area, and an update never splits a zone. */
  private void joinInseparableSites() {
    Map<Position, Integer> siteByPosition = new HashMap<>();
    Map<Integer, Integer> siteByPreviousZone = new HashMap<>();
    for (int site = 0; site < relays.size(); site++) {
      Integer samePosition = siteByPosition.put(positions.get(site), site);
      if (samePosition != null) {
        joinGroups(site, samePosition);
      }
      Integer sameZone = siteByPreviousZone.put(previousZones[site], site);
      if (sameZone != null && previousZones[site] != NEW_SITE) {
        joinGroups(site, sameZone);
      }
    }
  }

  private void joinGroups(int first, int second) {
    int population = populations[groups.findRoot(first)] + populations[groups.findRoot(second)];
    if (groups.join(first, second)) {
      populations[groups.findRoot(first)] = population;
    }
  }

  private int findSmallestGroup() {
    int smallest = 0;
    for (int site = 1; site < populations.length; site++) {
      if (populations[site] < populations[smallest] && groups.findRoot(site) == site) {
        smallest = site;
      }
    }
    return smallest;
  }

  /**
   * Returns the adjoining group with the most trips per worker of the merged zone, because spray
   * inside a zone depends on its residents meeting. Without routes, inverse-square distance stands
   * in for trips; it is below 1, so any route outranks it.
   */
  private int findMergePartner(int group) {
    Map<Integer, Double> tripsByGroup = new HashMap<>();
    int partner = group;
    double bestScore = 0;
    for (Route edge : edges) {
      int first = groups.findRoot(edge.first());
      int second = groups.findRoot(edge.second());
      if ((first == group) != (second == group)) {
        int other = first == group ? second : first;
        double trips = edge.dailyTrips() + 1.0 / (2 + SiteGraph.getSquaredLength(positions, edge));
        double score =
            tripsByGroup.merge(other, trips, Double::sum)
                / (1.0 + populations[group] + populations[other]);
        if (score > bestScore) {
          bestScore = score;
          partner = other;
        }
      }
    }
    return partner;
  }

  /** Returns each site's zone. A group keeps the ID of its most populous previous zone. */
  private int[] assignZoneIds(int previousCount) {
    int[] previousPopulations = new int[previousCount];
    for (int site = 0; site < relays.size(); site++) {
      if (previousZones[site] != NEW_SITE) {
        previousPopulations[previousZones[site]] += relays.get(site).workerCount();
      }
    }
    int[] zoneIds = new int[relays.size()];
    Arrays.fill(zoneIds, NEW_SITE);
    for (int site = 0; site < relays.size(); site++) {
      int root = groups.findRoot(site);
      int previous = previousZones[site];
      if (previous != NEW_SITE
          && (zoneIds[root] == NEW_SITE
              || previousPopulations[previous] > previousPopulations[zoneIds[root]])) {
        zoneIds[root] = previous;
      }
    }
    int nextId = previousCount;
    for (int site = 0; site < relays.size(); site++) {
      int root = groups.findRoot(site);
      if (zoneIds[root] == NEW_SITE) {
        zoneIds[root] = nextId++;
      }
      zoneIds[site] = zoneIds[root];
    }
    return zoneIds;
  }

  private List<Zone> createZones(int[] zoneIds, int previousCount) {
    int highestId = Arrays.stream(zoneIds).max().orElse(0);
    List<Zone> zones = Zone.createZones(Math.max(previousCount, highestId + 1));
    for (int site = 0; site < relays.size(); site++) {
      Zone zone = zones.get(zoneIds[site]);
      zone.sites.add(positions.get(site));
      zone.siteNames.add(relays.get(site).name());
      zone.hasGateway |= gatewaySites.get(site);
      zone.population += relays.get(site).workerCount();
    }
    for (Route edge : edges) {
      int first = zoneIds[edge.first()];
      int second = zoneIds[edge.second()];
      if (first != second) {
        Zone.connectZones(zones, first, second, Math.max(1, edge.dailyTrips()));
      }
    }
    return zones;
  }

  private static void connectRetiredZones(List<Zone> zones, ZoneMap previousMap) {
    SiteTree siteTree = new SiteTree(zones);
    for (int id = 0; id < previousMap.getZoneCount(); id++) {
      if (zones.get(id).sites.isEmpty()) {
        List<Position> oldSites = previousMap.getSites(previousMap.resolveZone(id));
        int successor =
            siteTree.findZone(oldSites.isEmpty() ? new Position(0, 0) : oldSites.get(0));
        if (successor != id) {
          Zone.connectZones(zones, id, successor, 1);
        }
      }
    }
  }
}
