package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.max;
import static java.lang.StrictMath.min;
import static java.lang.StrictMath.round;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.replay.scenario.Sampler;

/** Adds hamlets, work sites, households and occupations to a region's villages. */
record PopulationBuilder(Region region, Sampler random) {
  private static final int MAX_CAMP_ATTEMPTS = 200;

  /** Divides {@code phoneCount} by the villages' weights. */
  void addResidents(double phoneCount) {
    double totalWeight = region.villages.stream().mapToDouble(village -> village.weight).sum();
    double cumulativeWeight = 0;
    for (Settlement village : region.villages) {
      cumulativeWeight += village.weight;
      populateVillage(
          village,
          (int) round(phoneCount * cumulativeWeight / totalWeight) - region.residents.size());
    }
  }

  /** Numbers the relays after the phones, once all phones exist. */
  void numberRelays() {
    for (int index = 0; index < region.relayVillages.size(); index++) {
      region.relayVillages.get(index).relayNode = region.residents.size() + index;
    }
  }

  void assignDispatchers(District district) {
    for (int count = max(2, district.residents.size() / 500); count > 0; count--) {
      region.assignOccupation(district.getTown(), Resident.Occupation.DISPATCHER);
    }
  }

  void assignOccupations(District district, int campCount) {
    assignDispatchers(district);
    for (Settlement village : district.villages) {
      for (int count = village.marketDay >= 0 ? 3 : 0; count > 0; count--) {
        region.assignOccupation(village, Resident.Occupation.SUPERVISOR);
      }
      for (int count = 2 + village.residents.size() / 45; count > 0; count--) {
        region.assignOccupation(village, Resident.Occupation.WALKER);
      }
    }
    while (district.camps.size() < campCount) {
      addCamp(district);
    }
  }

  /** The first hamlet is in range of the relay. */
  private void populateVillage(Settlement village, int population) {
    Point center = village.center.point();
    while (village.hamlets.size() < 2 + (int) (population / village.sampleShare) / 35) {
      double metres =
          village.hamlets.isEmpty()
              ? 150
              : min(4 * village.hamletMetres, random.sampleLogNormal(village.hamletMetres, 0.7));
      village.hamlets.add(
          region.addVenue(
              Venue.VenueType.HAMLET, village, Point.sample(random, center, 0.8 * metres, metres)));
    }
    while (village.workSites.size() < 2 + population / 12) {
      village.workSites.add(
          region.addVenue(
              Venue.VenueType.WORK_SITE, village, Point.sample(random, center, 400, 3_500)));
    }
    while (village.residents.size() < population) {
      int index = random.nextBoolean(0.2) ? 0 : random.nextInt(village.hamlets.size());
      // A sample fills fewer of the outer hamlets, so that a worker keeps most neighbors.
      Venue hamlet = village.hamlets.get((int) Math.ceil(index * village.sampleShare));
      addHousehold(hamlet, min(random.nextInt(1, 5), population - village.residents.size()));
    }
    village.market =
        Settlement.findNearest(
            village.district.villages.stream().filter(other -> other.marketDay >= 0).toList(),
            center);
  }

  List<Resident> addHousehold(Venue hamlet, int size) {
    Point home = Point.sample(random, hamlet.point(), 0, 120);
    Settlement nearestRelay = Settlement.findNearest(region.relayVillages, home);
    List<Resident> household = new ArrayList<>();
    while (household.size() < size) {
      household.add(
          new Resident(
              region.residents.size() + household.size(), hamlet, home, nearestRelay, household));
    }
    region.residents.addAll(household);
    hamlet.village().residents.addAll(household);
    hamlet.village().district.residents.addAll(household);
    nearestRelay.catchment.addAll(household);
    return household;
  }

  /** A camp lies over 6 km from every village if it can, and has one supplier. */
  private void addCamp(District district) {
    Settlement base;
    Point point;
    int attemptCount = 0;
    do {
      base = random.pickFrom(district.villages);
      point = Point.sample(random, base.center.point(), 7_000, 14_000);
    } while (attemptCount++ < MAX_CAMP_ATTEMPTS
        && Settlement.findNearest(region.villages, point).getDistance(point) <= 6_000);
    Venue camp = region.addVenue(Venue.VenueType.CAMP, base, point);
    district.camps.add(camp);
    region.assignOccupation(base, Resident.Occupation.SUPPLIER).suppliedCamp = camp;
  }
}
