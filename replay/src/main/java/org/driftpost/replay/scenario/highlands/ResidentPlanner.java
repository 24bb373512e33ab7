package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.max;
import static java.lang.StrictMath.min;
import static org.driftpost.replay.scenario.highlands.Slots.DAY_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.REST_DAY;
import static org.driftpost.replay.scenario.highlands.Slots.SLOTS_PER_DAY;
import static org.driftpost.replay.scenario.highlands.Slots.SLOT_COUNT;
import static org.driftpost.replay.scenario.highlands.Slots.toSlot;

import java.util.List;
import org.driftpost.replay.scenario.Sampler;
import org.jspecify.annotations.Nullable;

/** Plans the week of one resident who is not on a vehicle's crew. */
final class ResidentPlanner {
  private final Region region;
  private final Sampler random;
  private final Resident resident;
  private final @Nullable Team team;
  private final WeekPlan plan;

  /** The chance of a daily errand in the village's center, for someone who lives there. */
  private final double errandProbability;

  private Venue lodging;
  private int supplyDay;

  ResidentPlanner(Region region, Resident resident) {
    this.region = region;
    this.resident = resident;
    random = region.random;
    team = resident.team;
    lodging = resident.hamlet;
    plan = new WeekPlan(region, lodging);
    errandProbability = min(1, random.sampleLogNormal(0.5, 0.6));
    supplyDay = random.nextInt(3);
  }

  void planWeek() {
    for (int day = 0; day < DAY_COUNT; day++) {
      if (plan.getSlot() <= toSlot(day, 9)) {
        planDay(day);
      }
    }
    plan.waitUntil(SLOT_COUNT);
    resident.venueIndexes = plan.venueIndexes;
  }

  private void planDay(int day) {
    plan.waitUntil(toSlot(day, 4));
    Venue newLodging =
        team == null || lodging.equals(team.lodgings[day]) ? null : team.lodgings[day];
    if (newLodging == null
        && team != null
        && lodging.equals(resident.hamlet)
        && random.nextBoolean(0.003)
        && tryVisitDistrict(day)) {
      return;
    }
    plan.waitUntil(
        toSlot(day, team == null ? random.nextDouble(6.5, 9) : team.departureHour)
            + random.nextInt(3));
    if (newLodging != null) {
      lodging = newLodging;
      plan.moveTo(lodging, true);
    } else if (lodging.type() != Venue.VenueType.CAMP) {
      Settlement base = lodging.village();
      planActivity(day, base);
      if (random.nextBoolean(errandProbability * exp(-base.getDistance(lodging.point()) / 2_500))) {
        plan.visit(base.center, random.nextInt(2, 12));
      }
      plan.walkTo(lodging);
    }
  }

  private void planActivity(int day, Settlement base) {
    Resident.Occupation occupation = resident.occupation;
    double marketMetres = region.getPathMetres(base, base.market);
    if (occupation == Resident.Occupation.DISPATCHER) {
      plan.visit(base.center, random.nextInt(70, 110));
    } else if (resident.suppliedCamp != null && day == supplyDay) {
      plan.visit(base.center, 4);
      plan.visit(resident.suppliedCamp, random.nextInt(12, 30));
      plan.visit(base.center, 3);
      supplyDay += random.nextInt(2, 4);
    } else if (occupation == Resident.Occupation.SUPERVISOR
        && day != REST_DAY
        && random.nextBoolean(0.8)) {
      planInspections(day, base);
    } else if (base.market.marketDay == day
        && random.nextBoolean(0.4 * exp(-marketMetres / 7_000))) {
      plan.visit(base.market.center, random.nextInt(18, 48));
    } else if (random.nextBoolean(occupation == Resident.Occupation.WALKER ? 0.7 : 0.006)) {
      boolean toMarket = base != base.market && marketMetres < 14_000 && random.nextBoolean(0.5);
      Settlement target =
          toMarket ? base.market : region.sampleNearbyVillage(base, random.nextInt(7_000, 14_000));
      for (Settlement stop : List.of(base, target, base)) {
        plan.visit(stop.center, random.nextInt(3, 12));
      }
    } else if (team != null) {
      planWork(day, team);
    }
  }

  private void planWork(int day, Team ownTeam) {
    Venue site = ownTeam.workSites[day];
    if (site != null && random.nextBoolean(0.9)) {
      plan.walkTo(site);
      plan.waitUntil(toSlot(day, ownTeam.departureHour + random.nextDouble(8, 9)));
    }
  }

  /** A supervisor visits up to three villages, and stays overnight if home is too far. */
  private void planInspections(int day, Settlement base) {
    for (int count = 0; count < 3 && plan.getSlot() < toSlot(day, 13); count++) {
      Settlement stop = region.sampleNearbyVillage(plan.getVillage(), 8_000);
      plan.visit(stop.center, random.nextInt(4, 10));
      if (random.nextBoolean(0.4)) {
        plan.visit(random.pickFrom(stop.workSites), 6);
      }
    }
    if (region.getPathMetres(base, plan.getVillage()) > 13_000) {
      plan.walkTo(plan.getVillage().hamlets.get(0));
      plan.waitUntil(toSlot(day + 1, 7));
    }
  }

  /** Plans a bus journey and a stay of one to four nights, unless no bus leaves within two days. */
  private boolean tryVisitDistrict(int day) {
    District district = lodging.village().district;
    if (district.buses.isEmpty()) {
      return false;
    }
    Vehicle bus = random.pickFrom(district.buses);
    Vehicle.Journey outbound = findJourney(bus, lodging, district.getTown(), plan.getSlot());
    if (outbound == null || outbound.startSlot() >= toSlot(day + 2, 0)) {
      return false;
    }
    takeBus(bus, outbound, lodging);
    Settlement host =
        random.nextBoolean(0.5)
            ? region.sampleNearbyVillage(outbound.terminus(), 9_000)
            : outbound.terminus();
    Venue guestLodging = random.pickFrom(host.hamlets);
    int returnDay = outbound.endSlot() / SLOTS_PER_DAY + random.nextInt(1, 5);
    plan.walkTo(guestLodging);
    for (int guestDay = plan.getSlot() / SLOTS_PER_DAY + 1; guestDay < returnDay; guestDay++) {
      plan.waitUntil(toSlot(guestDay, random.nextDouble(8, 14)));
      plan.visit(host.center, random.nextInt(6, 30));
      plan.walkTo(guestLodging);
    }
    Vehicle.Journey inbound =
        findJourney(
            bus, guestLodging, outbound.terminus(), max(plan.getSlot(), toSlot(returnDay, 4)));
    if (inbound == null) {
      plan.waitUntil(SLOT_COUNT);
    } else {
      takeBus(bus, inbound, guestLodging);
    }
    plan.walkTo(lodging);
    return true;
  }

  private void takeBus(Vehicle bus, Vehicle.Journey journey, Venue start) {
    plan.waitUntil(journey.startSlot() - estimateWalkingSlots(start, journey.origin()));
    plan.ride(bus, journey);
  }

  private Vehicle.@Nullable Journey findJourney(
      Vehicle bus, Venue start, Settlement origin, int earliestSlot) {
    int arrivalSlot = earliestSlot + estimateWalkingSlots(start, origin);
    return bus.journeys().stream()
        .filter(journey -> journey.origin() == origin && journey.startSlot() >= arrivalSlot)
        .findFirst()
        .orElse(null);
  }

  private int estimateWalkingSlots(Venue start, Settlement target) {
    double metres =
        start.village().getDistance(start.point())
            + 1.35 * region.getPathMetres(start.village(), target);
    return 3 + (int) (metres / WeekPlan.WALKING_METRES_PER_SLOT);
  }
}
