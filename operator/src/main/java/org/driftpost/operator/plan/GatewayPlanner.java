package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.routing.RouteTable;

/**
 * Ranks villages for gateways by a k-median: they lower most the workers' summed route cost to
 * their nearest gateway. journal/gateway-placement.md has the measurements.
 */
public final class GatewayPlanner {
  /** Bounds the memory, since each candidate has a cost for each zone. */
  private static final int MAX_CANDIDATE_COUNT = 1000;

  /** The passes in which each choice is made again, given all the others. */
  private static final int SWAP_PASS_COUNT = 2;

  /** In larger plans swaps gain nothing, and would triple the time. */
  private static final int MAX_SWAPPED_COUNT = 100;

  /** A worker who is cut off counts as this many mean routes from a gateway. */
  private static final float CUT_OFF_FACTOR = 4;

  /**
   * A village.
   *
   * @param index the caller's
   * @param component equal for the villages that routes or couriers connect
   */
  public record Site(int index, int zone, int component, int workerCount) {}

  /**
   * One gateway of a plan.
   *
   * @param gain by how much it lowers the mean route cost from a worker to the nearest gateway, as
   *     a share of that cost without any gateway
   * @param workerCount the workers to whom it is the nearest, before the later ones are added
   */
  public record Choice(Site site, double gain, long workerCount) {
    public double getGainPercent() {
      return Math.round(1000 * gain) / 10.0;
    }
  }

  /** The villages of one zone and component, and the largest of them. */
  private record Group(Site site, long workerCount) {}

  private final RouteTable routes;
  private final List<Group> groups;

  /** The largest village of each group that has no gateway. */
  private final List<Site> candidates;

  private final List<Site> placedSites;

  /** The component with the most workers; the others are cut off. */
  private final int largestComponent;

  /** A route above the mean gains nothing from a gateway. */
  private final float meanCost;

  /** By group, the cost without any gateway. */
  private final float[] initialCosts;

  /** Plans for the rows of {@code layout}, whose indexes the sites have. */
  public static GatewayPlanner create(RelayLayout layout, ZoneMap map) {
    DisjointSets components = layout.findOverlandParts();
    List<Site> sites = new ArrayList<>();
    for (RelayRow row : layout.getRows()) {
      int index = sites.size();
      int zone = map.findZone(layout.getPositions().get(index));
      sites.add(new Site(index, zone, components.findRoot(index), row.workers()));
    }
    return new GatewayPlanner(
        map, sites, layout.listGatewayRelays().stream().map(sites::get).toList());
  }

  /** {@code placedSites} have a gateway already. */
  public GatewayPlanner(ZoneMap map, List<Site> villages, List<Site> placedSites) {
    routes = RouteTable.getShared(map).getOverland();
    this.placedSites = placedSites;
    Map<List<Integer>, Group> groupsByKey = new LinkedHashMap<>();
    for (Site site : villages) {
      groupsByKey.merge(
          getKey(site), new Group(site, site.workerCount), GatewayPlanner::mergeGroups);
    }
    groups = List.copyOf(groupsByKey.values());
    placedSites.forEach(site -> groupsByKey.remove(getKey(site)));
    candidates =
        groupsByKey.values().stream()
            .map(Group::site)
            .sorted(Comparator.comparingInt(site -> -site.workerCount))
            .limit(MAX_CANDIDATE_COUNT)
            .toList();
    meanCost = computeMeanCost();
    Map<Integer, Long> workerCounts = new TreeMap<>();
    groups.forEach(group -> workerCounts.merge(group.site.component, group.workerCount, Long::sum));
    largestComponent =
        Collections.max(workerCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
    initialCosts = new float[groups.size()];
    for (int index = 0; index < initialCosts.length; index++) {
      boolean cutOff = groups.get(index).site.component != largestComponent;
      initialCosts[index] = cutOff ? CUT_OFF_FACTOR * meanCost : meanCost;
    }
  }

  /** Returns {@code count} further gateways, best first; fewer if every zone then has one. */
  public List<Choice> selectSites(int count) {
    List<Site> sites = new ArrayList<>();
    rankSites(candidates, count).forEach(choice -> sites.add(choice.site));
    // The first choices are central to several districts, which later get gateways of their own.
    int swapCount = sites.size() > MAX_SWAPPED_COUNT ? 0 : SWAP_PASS_COUNT * sites.size();
    for (int swap = 0; swap < swapCount; swap++) {
      sites.remove(0);
      List<Site> others = candidates.stream().filter(site -> !sites.contains(site)).toList();
      sites.add(findBestSite(filterEligibleSites(others, sites), computeNearestCosts(sites)));
    }
    return rankSites(sites, count);
  }

  private List<Choice> rankSites(List<Site> sites, int count) {
    List<Site> remaining = new ArrayList<>(sites);
    float[] nearestCosts = computeNearestCosts(List.of());
    double totalCost =
        IntStream.range(0, groups.size())
            .mapToDouble(index -> (double) groups.get(index).workerCount * initialCosts[index])
            .sum();
    List<Choice> choices = new ArrayList<>();
    while (choices.size() < count && !remaining.isEmpty()) {
      List<Site> added = choices.stream().map(Choice::site).toList();
      Site best = findBestSite(filterEligibleSites(remaining, added), nearestCosts);
      remaining.remove(best);
      double gain = computeSaving(best, nearestCosts) / Math.max(1, totalCost);
      choices.add(new Choice(best, gain, addGateway(best, nearestCosts)));
    }
    return choices;
  }

  /** A gateway connects a cut-off component only once the largest component has one. */
  private List<Site> filterEligibleSites(List<Site> sites, List<Site> added) {
    Predicate<Site> isInLargest = site -> site.component == largestComponent;
    if (placedSites.stream().anyMatch(isInLargest) || added.stream().anyMatch(isInLargest)) {
      return sites;
    }
    List<Site> eligible = sites.stream().filter(isInLargest).toList();
    // MAX_CANDIDATE_COUNT may have excluded all of them.
    return eligible.isEmpty() ? sites : eligible;
  }

  /** A small village passes little on, however central it is. */
  private Site findBestSite(List<Site> sites, float[] nearestCosts) {
    return sites.stream()
        .map(
            site ->
                Map.entry(
                    site, computeSaving(site, nearestCosts) * Math.sqrt(1.0 + site.workerCount)))
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  /** Returns by group the cost to the nearest of the placed and the {@code added} gateways. */
  private float[] computeNearestCosts(List<Site> added) {
    float[] nearestCosts = initialCosts.clone();
    placedSites.forEach(site -> addGateway(site, nearestCosts));
    added.forEach(site -> addGateway(site, nearestCosts));
    return nearestCosts;
  }

  /** Lowers {@code nearestCosts}, and returns the workers to whom {@code site} is the nearest. */
  private long addGateway(Site site, float[] nearestCosts) {
    long workerCount = 0;
    for (int index = 0; index < nearestCosts.length; index++) {
      float cost = getCappedCost(site, groups.get(index));
      workerCount += cost < nearestCosts[index] ? groups.get(index).workerCount : 0;
      nearestCosts[index] = Math.min(nearestCosts[index], cost);
    }
    return workerCount;
  }

  private double computeSaving(Site site, float[] nearestCosts) {
    double saving = 0;
    for (int index = 0; index < nearestCosts.length; index++) {
      Group group = groups.get(index);
      saving +=
          (double) group.workerCount
              * Math.max(0, nearestCosts[index] - getCappedCost(site, group));
    }
    return saving;
  }

  private float getCappedCost(Site site, Group group) {
    return site.component == group.site.component
        ? Math.min(meanCost, routes.getCosts(site.zone)[group.site.zone])
        : Float.POSITIVE_INFINITY;
  }

  /** Averages over the pairs of different zones that a route joins; at least one route's cost. */
  private float computeMeanCost() {
    double totalCost = 0;
    double totalWeight = 0;
    for (Site site : candidates) {
      float[] costs = routes.getCosts(site.zone);
      for (Group group : groups) {
        if (group.site.zone != site.zone && group.site.component == site.component) {
          totalCost += (double) group.workerCount * costs[group.site.zone];
          totalWeight += group.workerCount;
        }
      }
    }
    return (float) Math.max(1, totalCost / Math.max(1, totalWeight));
  }

  private static List<Integer> getKey(Site site) {
    return List.of(site.zone, site.component);
  }

  private static Group mergeGroups(Group first, Group second) {
    Site larger = second.site.workerCount > first.site.workerCount ? second.site : first.site;
    return new Group(larger, first.workerCount + second.workerCount);
  }
}
