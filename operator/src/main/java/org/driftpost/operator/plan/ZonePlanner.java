package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;

/**
 * Merges relays into zones of at least {@code min_zone_population} workers, and adds them to a
 * network builder. The same calls give the same zones.
 */
public final class ZonePlanner {
  private record Candidate(int group, int zone) {}

  private final NetworkBuilder builder;
  private final List<RelaySite> relays = new ArrayList<>();
  private final List<ZoneHistory> histories = new ArrayList<>();
  private final List<SiteRoute> routes = new ArrayList<>();

  public ZonePlanner(NetworkBuilder builder) {
    this.builder = builder;
  }

  /** Adds a new relay. Relays are indexed from 0 in the order of addition. */
  public ZonePlanner addRelay(RelaySite site) {
    return addRelay(site, ZoneHistory.NEW_RELAY);
  }

  ZonePlanner addRelay(RelaySite site, ZoneHistory history) {
    relays.add(site);
    histories.add(history);
    return this;
  }

  /** States that people travel between two relays. Trips of repeated routes add up. */
  public ZonePlanner addRoute(int relayIndexA, int relayIndexB, int dailyTrips) {
    routes.add(new SiteRoute(relayIndexA, relayIndexB, dailyTrips));
    return this;
  }

  /** Adds the relays, with their indexes, and the routes to the builder, and returns it. */
  public NetworkBuilder planZones() {
    List<Position> positions = relays.stream().map(RelaySite::position).toList();
    List<SiteRoute> edges = SiteGraph.connectSites(positions, routes, Set.of());
    int minimum = (int) Math.ceil(builder.getSetting(Setting.MIN_ZONE_POPULATION));
    SiteGroups groups = new SiteGroups(relays);
    groups.mergeSmallGroups(edges.stream().filter(this::isInsidePreviousZone).toList(), minimum);
    rejoinIndivisibleZones(groups, minimum);
    groups.mergeSmallGroups(edges, minimum);

    int[] zones = assignIds(groups);
    for (int relay = 0; relay < relays.size(); relay++) {
      builder.addRelay(relays.get(relay), zones[relay]);
    }
    addRoutes(builder, edges);
    return builder;
  }

  /** If no route has trips, they are unknown, and each counts as one. */
  static void addRoutes(NetworkBuilder builder, List<SiteRoute> edges) {
    boolean known = edges.stream().anyMatch(edge -> edge.dailyTrips() > 0);
    edges.forEach(e -> builder.addRoute(e.first(), e.second(), known ? e.dailyTrips() : 1));
  }

  private boolean isInsidePreviousZone(SiteRoute edge) {
    int zone = histories.get(edge.first()).previousZone();
    return zone != ZoneHistory.NONE && zone == histories.get(edge.second()).previousZone();
  }

  /**
   * Contacts and envelopes hold zone IDs, so a previous zone is split only if it has changed, and
   * each part reaches the minimum by itself. Planning anew could move borders everywhere after a
   * change of one row.
   */
  private void rejoinIndivisibleZones(SiteGroups groups, int minimum) {
    Map<Integer, List<Integer>> relaysByZone = new HashMap<>();
    for (int relay = 0; relay < relays.size(); relay++) {
      int zone = histories.get(relay).previousZone();
      if (zone != ZoneHistory.NONE) {
        relaysByZone.computeIfAbsent(zone, key -> new ArrayList<>()).add(relay);
      }
    }
    for (List<Integer> members : relaysByZone.values()) {
      if (histories.get(members.get(0)).zoneUnchanged()
          || members.stream().anyMatch(relay -> groups.getPopulation(relay) < minimum)) {
        members.forEach(relay -> groups.joinGroups(relay, members.get(0)));
      }
    }
  }

  /** Returns each relay's zone: the ID under which most of its group's workers are known. */
  private int[] assignIds(SiteGroups groups) {
    BitSet splitZones = findSplitZones(groups);
    Map<Candidate, Long> votes = new LinkedHashMap<>();
    for (int relay = 0; relay < relays.size(); relay++) {
      ZoneHistory history = histories.get(relay);
      if (history.previousZone() != ZoneHistory.NONE) {
        boolean revive =
            history.retiredZone() != ZoneHistory.NONE && splitZones.get(history.previousZone());
        int zone = revive ? history.retiredZone() : history.previousZone();
        long workerCount = relays.get(relay).workerCount();
        votes.merge(new Candidate(groups.findGroup(relay), zone), workerCount, Long::sum);
      }
    }
    int[] zones = new int[relays.size()];
    Arrays.fill(zones, ZoneHistory.NONE);
    BitSet usedZones = new BitSet();
    List<Candidate> candidates = new ArrayList<>(votes.keySet());
    candidates.sort(Comparator.comparing(votes::get, Comparator.reverseOrder()));
    for (Candidate candidate : candidates) {
      if (zones[candidate.group()] == ZoneHistory.NONE && !usedZones.get(candidate.zone())) {
        zones[candidate.group()] = candidate.zone();
        usedZones.set(candidate.zone());
      }
    }
    int nextZone = builder.getNextZone();
    for (int relay = 0; relay < relays.size(); relay++) {
      int group = groups.findGroup(relay);
      if (zones[group] == ZoneHistory.NONE) {
        zones[group] = nextZone++;
      }
      zones[relay] = zones[group];
    }
    return zones;
  }

  private BitSet findSplitZones(SiteGroups groups) {
    BitSet splitZones = new BitSet();
    Map<Integer, Integer> groupByZone = new HashMap<>();
    for (int relay = 0; relay < histories.size(); relay++) {
      int zone = histories.get(relay).previousZone();
      Integer otherGroup = groupByZone.put(zone, groups.findGroup(relay));
      if (zone != ZoneHistory.NONE && otherGroup != null && otherGroup != groups.findGroup(relay)) {
        splitZones.set(zone);
      }
    }
    return splitZones;
  }
}
