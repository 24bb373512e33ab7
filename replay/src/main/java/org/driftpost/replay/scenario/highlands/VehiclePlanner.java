package org.driftpost.replay.scenario.highlands;

import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.isMonsoon;
import static org.driftpost.replay.scenario.highlands.Slots.toSlot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.replay.scenario.Sampler;

/**
 * Plans a bus for each border, a jeep for each market village, and day and night buses to district
 * 0.
 */
record VehiclePlanner(Region region, Sampler random) {
  private static final double BREAKDOWN_PROBABILITY = 0.07;
  private static final int SHIFT_HOURS = 10;

  void planVehicles(boolean monsoon) {
    List<List<Settlement>> busRoutes = new ArrayList<>();
    List<List<Settlement>> jeepRoutes = new ArrayList<>();
    List<List<Settlement>> longRoutes = new ArrayList<>();
    for (District district : region.districts) {
      district.neighbors.stream()
          .filter(neighbor -> neighbor.index < district.index)
          .forEach(neighbor -> busRoutes.add(List.of(district.getTown(), neighbor.getTown())));
      district.villages.stream()
          .skip(1)
          .filter(village -> village.marketDay >= 0)
          .forEach(village -> jeepRoutes.add(List.of(district.getTown(), village)));
      List<Settlement> towns = new ArrayList<>();
      for (District stop = district; stop != null; stop = stop.parent) {
        towns.add(stop.getTown());
      }
      if (towns.size() > 2) {
        longRoutes.add(towns);
      }
    }
    paveRoutes(busRoutes, monsoon);
    paveRoutes(jeepRoutes, monsoon);
    busRoutes.forEach(route -> planVehicle(route, 4, 2, 6));
    jeepRoutes.forEach(route -> planVehicle(route, 4, 1, 6));
    longRoutes.forEach(route -> planVehicle(route, 2, 2, 6));
    longRoutes.forEach(route -> planVehicle(route, 2, 2, 17));
  }

  /** The monsoon cuts one route in six, and slows another. */
  private void paveRoutes(List<List<Settlement>> routes, boolean monsoon) {
    for (int index = 0; index < routes.size(); index++) {
      List<Settlement.Trail> path =
          region.findPath(routes.get(index).get(0), routes.get(index).get(1));
      for (Settlement.Trail trail : path) {
        trail.paved = true;
        trail.slowed |= monsoon && index % 6 == 3;
      }
      path.get(path.size() / 2).cut |= monsoon && index % 6 == 0;
    }
  }

  /** The journeys alternate in direction. */
  private void planVehicle(List<Settlement> route, int dailyJourneys, int crewSize, int firstHour) {
    List<Settlement> stops = new ArrayList<>(route);
    if (random.nextBoolean(0.5)) {
      Collections.reverse(stops);
    }
    // The published bytes include this draw.
    random.pickFrom(stops.get(0).hamlets);
    boolean cut =
        IntStream.range(1, stops.size())
            .mapToObj(index -> region.findPath(stops.get(index - 1), stops.get(index)))
            .anyMatch(path -> path.stream().anyMatch(trail -> trail.cut));
    List<Resident> crew =
        Stream.generate(() -> region.assignOccupation(stops.get(0), Resident.Occupation.CREW))
            .limit(crewSize)
            .toList();
    Venue lodging = crew.get(0).hamlet;
    WeekPlan plan = new WeekPlan(region, lodging);
    crew.forEach(member -> member.venueIndexes = plan.venueIndexes);
    Vehicle vehicle = new Vehicle(plan, new ArrayList<>());
    double departureHour = firstHour + random.source.nextDouble(2);
    for (int day = 0; day < DAY_COUNT; day++) {
      if (random.nextBoolean(BREAKDOWN_PROBABILITY) || (cut && isMonsoon(toSlot(day, 12)))) {
        continue;
      }
      plan.waitUntil(toSlot(day, departureHour + random.nextDouble(-0.5, 1)));
      for (int count = 0;
          count < dailyJourneys && plan.getSlot() < toSlot(day, firstHour + SHIFT_HOURS);
          count++) {
        vehicle.journeys().add(planJourney(plan, stops));
        Collections.reverse(stops);
      }
      plan.walkTo(stops.get(0) == lodging.village() ? lodging : stops.get(0).hamlets.get(0));
    }
    plan.waitUntil(SLOT_COUNT);
    District first = stops.get(0).district;
    District last = stops.get(stops.size() - 1).district;
    if (first != last) {
      first.buses.add(vehicle);
      last.buses.add(vehicle);
    }
  }

  private Vehicle.Journey planJourney(WeekPlan plan, List<Settlement> stops) {
    plan.visit(stops.get(0).center, random.nextInt(4, 12));
    int startSlot = plan.getSlot();
    for (Settlement stop : stops.subList(1, stops.size())) {
      plan.moveTo(stop.center, true);
      plan.waitUntil(plan.getSlot() + random.nextInt(2, 7));
    }
    return new Vehicle.Journey(stops.get(0), plan.getVillage(), startSlot, plan.getSlot());
  }
}
