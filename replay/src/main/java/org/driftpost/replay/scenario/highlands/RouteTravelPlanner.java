package org.driftpost.replay.scenario.highlands;

import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.SLOTS_PER_DAY;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.toSlot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.replay.scenario.Sampler;

/** Turns the trips a day of a map's routes into regular travellers, who go out and come back. */
final class RouteTravelPlanner {
  /** A traveller sets out on at most this share of the days. */
  private static final double MAX_DAILY_PROBABILITY = 0.7;

  /** The chance that a journey goes on along another route that has trips left. */
  private static final double CONTINUE_PROBABILITY = 0.6;

  private static final int MAX_ROUTES_PER_JOURNEY = 4;
  private static final double NEGLIGIBLE_ROUND_TRIPS = 0.01;

  private final Region region;
  private final Sampler random;
  private final Map<Settlement.Trail, Double> remainingRoundTrips = new HashMap<>();

  RouteTravelPlanner(Region region) {
    this.region = region;
    random = region.random;
  }

  /** Plans the least used routes first, while their villages still have workers to send. */
  void planRoutes(List<MapSpec.MapRoute> routes) {
    for (MapSpec.MapRoute route : routes) {
      Settlement.Trail trail = getEnd(route, true).getTrail(getEnd(route, false));
      remainingRoundTrips.put(trail, route.dailyTrips() / 2);
    }
    for (MapSpec.MapRoute route :
        routes.stream().sorted(Comparator.comparingDouble(MapSpec.MapRoute::dailyTrips)).toList()) {
      boolean forward = random.nextBoolean(0.5);
      while (getRemaining(getEnd(route, true), getEnd(route, false)) > NEGLIGIBLE_ROUND_TRIPS) {
        planTraveller(getEnd(route, forward), getEnd(route, !forward));
        forward = !forward;
      }
    }
  }

  /** Plans a vehicle that passes {@code stops} every day, by the shortest paths. */
  void planCourier(List<Settlement> stops) {
    List<Settlement> path = new ArrayList<>(List.of(stops.get(0)));
    for (Settlement stop : stops) {
      while (path.get(path.size() - 1) != stop) {
        path.add(region.getNextHop(path.get(path.size() - 1), stop));
      }
    }
    planJourneys(addTraveller(stops.get(0), Resident.Occupation.CREW), path, 1, true);
  }

  private void planTraveller(Settlement origin, Settlement next) {
    List<Settlement> path = new ArrayList<>(List.of(origin, next));
    double probability = Math.min(MAX_DAILY_PROBABILITY, getRemaining(origin, next));
    while (path.size() <= MAX_ROUTES_PER_JOURNEY && random.nextBoolean(CONTINUE_PROBABILITY)) {
      Settlement last = path.get(path.size() - 1);
      List<Settlement> candidates =
          last.trails.keySet().stream()
              .filter(other -> !path.contains(other) && getRemaining(last, other) >= probability)
              .toList();
      if (candidates.isEmpty()) {
        break;
      }
      path.add(random.pickFrom(candidates));
    }
    double metres = 0;
    for (int index = 1; index < path.size(); index++) {
      Settlement.Trail trail = path.get(index - 1).getTrail(path.get(index));
      remainingRoundTrips.merge(trail, -probability, Double::sum);
      metres += trail.lengthMetres;
    }
    planJourneys(
        addTraveller(origin, Resident.Occupation.WALKER),
        path,
        probability,
        metres > MapGenerator.MAX_WALK_METRES);
  }

  /**
   * Takes one of the village's workers, or adds a resident without messages: one whom the sample
   * omits, or any once half of the workers travel.
   */
  private Resident addTraveller(Settlement village, Resident.Occupation occupation) {
    if ((village.sampleShare < 1 && !random.nextBoolean(village.sampleShare))
        || 2 * Resident.filter(village.residents, Resident.Occupation.WORKER).size()
            <= village.residents.size() * village.sampleShare) {
      Resident added =
          new PopulationBuilder(region, random)
              .addHousehold(random.pickFrom(village.hamlets), 1)
              .get(0);
      added.occupation = occupation;
      return added;
    }
    return region.assignOccupation(village, occupation);
  }

  /** A traveller who arrives after 15:00 stays overnight. */
  private void planJourneys(
      Resident traveller, List<Settlement> path, double dailyProbability, boolean motorized) {
    WeekPlan plan = new WeekPlan(region, traveller.hamlet);
    List<Settlement> returnPath = new ArrayList<>(path);
    Collections.reverse(returnPath);
    for (int day = 0; day < DAY_COUNT; day++) {
      if (plan.getSlot() <= toSlot(day, 12) && random.nextBoolean(dailyProbability)) {
        plan.waitUntil(toSlot(day, random.nextDouble(6, 10)));
        followPath(plan, path, motorized);
        if (plan.getSlot() > toSlot(day, 15)) {
          plan.walkTo(plan.getVillage().hamlets.get(0));
          plan.waitUntil(toSlot(plan.getSlot() / SLOTS_PER_DAY + 1, 6.5));
        }
        followPath(plan, returnPath, motorized);
        plan.walkTo(traveller.hamlet);
      }
    }
    plan.waitUntil(SLOT_COUNT);
    traveller.venueIndexes = plan.venueIndexes;
  }

  private void followPath(WeekPlan plan, List<Settlement> path, boolean motorized) {
    plan.visit(path.get(0).center, random.nextInt(3, 12));
    for (Settlement village : path.subList(1, path.size())) {
      plan.followTrail(village, motorized);
    }
    plan.waitUntil(plan.getSlot() + random.nextInt(2, 7));
  }

  private double getRemaining(Settlement from, Settlement to) {
    return remainingRoundTrips.getOrDefault(from.getTrail(to), 0.0);
  }

  private Settlement getEnd(MapSpec.MapRoute route, boolean first) {
    return region.villages.get(first ? route.first() : route.second());
  }
}
