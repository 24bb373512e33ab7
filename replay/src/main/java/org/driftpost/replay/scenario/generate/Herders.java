package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_COUNT;
import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.HOUR_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.WEEK_SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;
import org.driftpost.replay.scenario.generate.RoadMap.RoadVillage;

/**
 * Most households sleep on pastures kilometres from any relay, and move between them. They mix at a
 * market that is in another village each day of the week. A few traders follow the markets across
 * areas.
 */
final class Herders extends ItineraryGenerator {
  private static final int HOUSEHOLD_SIZE = 6;
  private static final int PHONES_PER_PASTURE = 24;
  private static final double TRADER_SHARE = 0.04;

  private final List<List<Integer>> residents = new ArrayList<>();
  private final List<Integer> traders = new ArrayList<>();

  Herders(int areaCount, Sampler random) {
    super(new RoadMap(areaCount, 10, 3.5, 1, random), random);
  }

  void write(ScenarioWriter out) throws IOException {
    map.villages.forEach(this::addResidents);
    writeItineraries(out, 0.7, 0.02);
    for (RoadVillage village : map.villages) {
      double[] weights = map.getGravityWeights(village.index(), 2.2);
      for (int phone : residents.get(village.index())) {
        traffic.addChannel(phone, Math.max(0, phone - random.nextInt(1, HOUSEHOLD_SIZE)), 3);
        for (int count = (int) (2 + 5 * random.sampleLogNormal(1, 0.7)); count > 0; count--) {
          traffic.addChannel(phone, random.pickFrom(residents.get(random.sampleIndex(weights))), 1);
        }
        if (!traders.isEmpty() && random.source.nextBoolean()) {
          traffic.addChannel(phone, random.pickFrom(traders), 1);
        }
      }
    }
    traffic.write(out, 20.0 * itineraries.size(), WEEK_SECONDS, 50);
  }

  private void addResidents(RoadVillage village) {
    List<Location> pastures = new ArrayList<>();
    for (int i = 0; i <= village.population() / PHONES_PER_PASTURE; i++) {
      pastures.add(new Location(random.samplePosition(village.location().center, 2_500), 400, 1.5));
    }
    List<Integer> phones = new ArrayList<>();
    List<Location> nights = List.of();
    for (int i = 0; i < village.population(); i++) {
      if (i % HOUSEHOLD_SIZE == 0) {
        nights = planNights(village, pastures);
      }
      phones.add(itineraries.size());
      if (random.nextBoolean(TRADER_SHARE)) {
        traders.add(itineraries.size());
        itineraries.add(planTrader(village));
      } else {
        itineraries.add(planHerder(village, nights));
      }
    }
    residents.add(phones);
  }

  /** Returns where a household camps on each day. Three in ten are settled in the village. */
  private List<Location> planNights(RoadVillage village, List<Location> pastures) {
    boolean settled = random.nextBoolean(0.3);
    List<Location> nights =
        new ArrayList<>(List.of(settled ? village.location() : random.pickFrom(pastures)));
    while (nights.size() < DAY_COUNT) {
      boolean moves = !settled && random.nextBoolean(0.35);
      nights.add(moves ? random.pickFrom(pastures) : nights.get(nights.size() - 1));
    }
    return nights;
  }

  private RoadVillage getMarket(int area, int day) {
    List<RoadVillage> villages = map.areas.get(area);
    return villages.get((day + 3 * area) % DAY_COUNT % villages.size());
  }

  private TravelPlan planHerder(RoadVillage home, List<Location> nights) {
    TravelPlan plan = new TravelPlan(map, home);
    for (int day = 0; day < DAY_COUNT; day++) {
      plan.stayUntil(
          nights.get(day), day * DAY_SECONDS + random.nextInt(6 * HOUR_SECONDS, 9 * HOUR_SECONDS));
      RoadVillage market = getMarket(home.area(), day);
      double distanceMetres = map.getDistanceMetres(home.index(), market.index());
      if (random.nextBoolean(0.5 * StrictMath.exp(-distanceMetres / 8_000))) {
        plan.waitFor(random.nextInt(600, 1_800));
        plan.travelByDaylight(market, 2, 300);
        plan.waitFor(random.nextInt(2 * HOUR_SECONDS, 5 * HOUR_SECONDS));
        plan.travelByDaylight(home, 2, 300);
      } else if (random.nextBoolean(0.25)) {
        // An errand in the home village.
        plan.stayUntil(nights.get(day), plan.timeSeconds + random.nextInt(8 * HOUR_SECONDS));
        plan.waitFor(random.nextInt(1_800, 2 * HOUR_SECONDS));
      }
      plan.stayUntil(nights.get(day), (day + 1) * DAY_SECONDS);
    }
    return plan;
  }

  private TravelPlan planTrader(RoadVillage home) {
    TravelPlan plan = new TravelPlan(map, home);
    for (int day = 0; day < DAY_COUNT; day++) {
      plan.waitUntil(day * DAY_SECONDS + random.nextInt(6 * HOUR_SECONDS, 8 * HOUR_SECONDS));
      int area = map.sampleVillage(plan.village, 1.5).area();
      plan.travelByDaylight(getMarket(area, day), 6, random.nextInt(300, 1_500));
      plan.waitUntil(day * DAY_SECONDS + random.nextInt(14 * HOUR_SECONDS, 17 * HOUR_SECONDS));
      if (random.nextBoolean(0.4)) {
        plan.travelByDaylight(home, 6, 300);
      }
    }
    plan.waitUntil(WEEK_SECONDS);
    return plan;
  }
}
