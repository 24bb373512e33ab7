package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.routing.RouteTable;

/**
 * Ranks villages for gateways by a greedy k-median: each lowers most the workers' summed route cost
 * to their nearest gateway. journal/gateway-hubs.md has the measurements.
 */
public final class GatewayPlanner {
  /** Bounds the memory, since each candidate has a cost for each zone. */
  private static final int MAX_CANDIDATE_COUNT = 1000;

  /** A village. {@code index} is the caller's. */
  public record Site(int index, int zone, int workerCount) {}

  /**
   * One gateway of a plan.
   *
   * @param gain by how much it lowers the mean route cost from a worker to the nearest gateway, as
   *     a share of the mean route cost to any village
   * @param workerCount the workers to whom it is the nearest, before the later ones are added
   */
  public record Choice(Site site, double gain, long workerCount) {}

  private final ZoneMap map;
  private final RouteTable routes;

  /** The largest village of each zone that has no gateway. */
  private final List<Site> candidates;

  /** By zone, the cost to the nearest gateway. A route above the mean gains nothing from one. */
  private final float[] nearestCosts;

  private final double initialTotalCost;

  /** The gateways of {@code map} count as placed. */
  public GatewayPlanner(ZoneMap map, List<Site> villages) {
    this.map = map;
    routes = RouteTable.getShared(map).getOverland();
    Map<Integer, Site> largestByZone = new TreeMap<>();
    BinaryOperator<Site> selectLarger =
        BinaryOperator.maxBy(Comparator.comparingInt(Site::workerCount));
    villages.forEach(site -> largestByZone.merge(site.zone(), site, selectLarger));
    candidates =
        largestByZone.values().stream()
            .sorted(Comparator.comparingDouble(site -> -estimateVisits(site)))
            .limit(MAX_CANDIDATE_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    nearestCosts = new float[map.getZoneCount()];
    Arrays.fill(nearestCosts, computeMeanCost());
    initialTotalCost =
        IntStream.range(0, nearestCosts.length)
            .mapToDouble(zone -> (double) map.getPopulation(zone) * nearestCosts[zone])
            .sum();
    Arrays.stream(map.getGatewayZones()).forEach(this::addGateway);
  }

  /** Returns the next {@code count} gateways, best first; fewer if every zone then has one. */
  public List<Choice> selectSites(int count) {
    List<Choice> choices = new ArrayList<>();
    while (choices.size() < count && !candidates.isEmpty()) {
      // A site with few visits passes little on, however central it is.
      Site best =
          candidates.stream()
              .map(site -> Map.entry(site, computeSaving(site) * Math.sqrt(estimateVisits(site))))
              .max(Map.Entry.comparingByValue())
              .orElseThrow()
              .getKey();
      double gain = computeSaving(best) / Math.max(1, initialTotalCost);
      choices.add(new Choice(best, gain, addGateway(best.zone())));
    }
    return choices;
  }

  /** Returns the workers to whom a gateway in {@code gatewayZone} is the nearest. */
  private long addGateway(int gatewayZone) {
    candidates.removeIf(site -> site.zone() == gatewayZone);
    float[] costs = routes.getCosts(gatewayZone);
    long workerCount = 0;
    for (int zone = 0; zone < costs.length; zone++) {
      workerCount += costs[zone] < nearestCosts[zone] ? map.getPopulation(zone) : 0;
      nearestCosts[zone] = Math.min(nearestCosts[zone], costs[zone]);
    }
    return workerCount;
  }

  private double computeSaving(Site site) {
    float[] costs = routes.getCosts(site.zone());
    double saving = 0;
    for (int zone = 0; zone < costs.length; zone++) {
      saving += (double) map.getPopulation(zone) * Math.max(0, nearestCosts[zone] - costs[zone]);
    }
    return saving;
  }

  /** Counts the residents, and the travellers on the zone's routes. */
  private double estimateVisits(Site site) {
    return site.workerCount()
        + Arrays.stream(map.getNeighbors(site.zone()))
            .mapToDouble(neighbor -> map.getDailyTrips(site.zone(), neighbor))
            .sum();
  }

  /** Averages over the pairs of different zones that a route joins; at least one route's cost. */
  private float computeMeanCost() {
    double totalCost = 0;
    double totalWeight = 0;
    for (Site site : candidates) {
      float[] costs = routes.getCosts(site.zone());
      for (int zone = 0; zone < costs.length; zone++) {
        if (zone != site.zone() && costs[zone] < RouteTable.UNREACHABLE) {
          totalCost += (double) map.getPopulation(zone) * costs[zone];
          totalWeight += map.getPopulation(zone);
        }
      }
    }
    return (float) Math.max(1, totalCost / Math.max(1, totalWeight));
  }
}
