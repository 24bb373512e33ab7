package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.network.RelaySite;

/** Gives each group of relays the zone ID under which most of its workers are known. */
final class ZoneIds {
  private record Candidate(int group, int zone) {}

  private ZoneIds() {}

  /** Returns each relay's zone. New IDs start at {@code firstNewZone}. */
  static int[] assignIds(
      List<RelaySite> relays, List<ZoneHistory> histories, SiteGroups groups, int firstNewZone) {
    BitSet splitZones = findSplitZones(histories, groups);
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
    int nextZone = firstNewZone;
    for (int relay = 0; relay < relays.size(); relay++) {
      int group = groups.findGroup(relay);
      if (zones[group] == ZoneHistory.NONE) {
        zones[group] = nextZone++;
      }
      zones[relay] = zones[group];
    }
    return zones;
  }

  private static BitSet findSplitZones(List<ZoneHistory> histories, SiteGroups groups) {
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
