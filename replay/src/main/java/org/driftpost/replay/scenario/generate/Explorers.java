package org.driftpost.replay.scenario.generate;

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
 * Exploration and preferential return: no timetable and no fixed routes. A trip goes to a new
 * village or to one visited before, may continue to others, and lasts from an hour to days.
 * Contacts follow a gravity law.
 */
final class Explorers extends ItineraryGenerator {
  Explorers(int areaCount, Sampler random) {
    super(new RoadMap(areaCount, 15, 2.5, 0.7, random), random);
  }

  void write(ScenarioWriter out) throws IOException {
    int[] firstPhones = new int[map.villages.size()];
    for (RoadVillage village : map.villages) {
      firstPhones[village.index()] = itineraries.size();
      for (int i = 0; i < village.population(); i++) {
        itineraries.add(planWeek(village));
      }
    }
    writeItineraries(out, 0.85, 0.02);
    for (RoadVillage village : map.villages) {
      double[] weights = map.getGravityWeights(village.index(), 1.8);
      for (int i = 0; i < village.population(); i++) {
        int count = (int) Math.min(500, 2 + 8 * random.sampleLogNormal(1, 1));
        for (; count > 0; count--) {
          RoadVillage other = map.villages.get(random.sampleIndex(weights));
          traffic.addChannel(
              firstPhones[village.index()] + i,
              firstPhones[other.index()] + random.nextInt(other.population()),
              1);
        }
      }
    }
    traffic.write(out, 35.0 * itineraries.size(), WEEK_SECONDS, 70);
  }

  private TravelPlan planWeek(RoadVillage home) {
    TravelPlan plan = new TravelPlan(map, home);
    boolean hasVehicle = random.nextBoolean(0.15);
    double metresPerSecond = (hasVehicle ? 7 : 1.6) * random.sampleLogNormal(1, 0.25);
    double meanGapSeconds = (hasVehicle ? 1 : 4) * DAY_SECONDS * random.sampleLogNormal(1, 0.8);
    List<RoadVillage> visits = new ArrayList<>();
    while (plan.timeSeconds < WEEK_SECONDS) {
      double gapSeconds = Math.min(WEEK_SECONDS, random.sampleExponential(meanGapSeconds));
      int departure = plan.timeSeconds + (int) gapSeconds;
      plan.waitUntil(TravelPlan.getNextDaylight(departure) + random.nextInt(2 * HOUR_SECONDS));
      do {
        // The chance of a new village falls as the number of visits grows.
        boolean explores =
            visits.isEmpty() || random.nextBoolean(0.6 * StrictMath.pow(visits.size(), -0.21));
        RoadVillage target =
            explores
                ? map.sampleVillage(plan.village, hasVehicle ? 1.5 : 3)
                : random.pickFrom(visits);
        visits.add(target);
        plan.travelByDaylight(target, metresPerSecond, random.nextInt(120, 1_200));
        plan.waitFor(Math.min(3 * DAY_SECONDS, 3 * HOUR_SECONDS * random.sampleLogNormal(1, 1.3)));
      } while (random.nextBoolean(0.3));
      plan.travelByDaylight(home, metresPerSecond, random.nextInt(120, 1_200));
    }
    return plan;
  }
}
