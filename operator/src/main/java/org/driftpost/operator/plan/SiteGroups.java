package org.driftpost.operator.plan;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.RelaySite;

/** A partition of relays, by index, into the groups that become zones. */
final class SiteGroups {
  private final List<Position> positions;
  private final DisjointSets groups;

  /** The population of each group, at the index of its root. */
  private final long[] populations;

  /** Starts with one group per position, since relays at one position cover the same area. */
  SiteGroups(List<RelaySite> relays) {
    positions = relays.stream().map(RelaySite::position).toList();
    groups = new DisjointSets(relays.size());
    populations = relays.stream().mapToLong(RelaySite::workerCount).toArray();
    Map<Position, Integer> relayByPosition = new HashMap<>();
    for (int relay = 0; relay < relays.size(); relay++) {
      Integer samePosition = relayByPosition.put(positions.get(relay), relay);
      if (samePosition != null) {
        joinGroups(relay, samePosition);
      }
    }
  }

  /** Returns the lowest index in the group of {@code relay}. */
  int findGroup(int relay) {
    return groups.findRoot(relay);
  }

  long getPopulation(int relay) {
    return populations[findGroup(relay)];
  }

  void joinGroups(int first, int second) {
    long population = getPopulation(first) + getPopulation(second);
    if (groups.join(first, second)) {
      populations[findGroup(first)] = population;
    }
  }

  /** Merges groups below {@code minimum} along {@code edges}, the smallest first. */
  void mergeSmallGroups(List<SiteRoute> edges, int minimum) {
    BitSet unconnected = new BitSet();
    while (!edges.isEmpty()) {
      int smallest = findSmallestGroup(unconnected);
      if (smallest < 0 || populations[smallest] >= minimum) {
        return;
      }
      int partner = findMergePartner(smallest, edges);
      unconnected.set(smallest, partner == smallest);
      joinGroups(smallest, partner);
    }
  }

  private int findSmallestGroup(BitSet excluded) {
    int smallest = -1;
    for (int relay = 0; relay < populations.length; relay++) {
      if ((smallest < 0 || populations[relay] < populations[smallest])
          && !excluded.get(relay)
          && findGroup(relay) == relay) {
        smallest = relay;
      }
    }
    return smallest;
  }

  /**
   * Returns the adjoining group with the most trips per worker of the merged zone, because spray
   * inside a zone depends on encounters among its residents; or {@code group} if none adjoins.
   * Without routes, inverse-square distance stands in for trips. It is below 1, so any route
   * outranks it.
   */
  private int findMergePartner(int group, List<SiteRoute> edges) {
    Map<Integer, Double> tripsByGroup = new HashMap<>();
    int partner = group;
    double bestScore = 0;
    for (SiteRoute edge : edges) {
      int first = findGroup(edge.first());
      int second = findGroup(edge.second());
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
}
