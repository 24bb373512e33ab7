package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_COUNT;
import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.HOUR_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.PHONES_PER_AREA;
import static org.driftpost.replay.scenario.generate.Profile.WEEK_SECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;
import org.driftpost.replay.scenario.generate.RoadMap.Road;
import org.driftpost.replay.scenario.generate.RoadMap.RoadVillage;

/**
 * Crews work day and night shifts at camps. All travel is on timetabled buses, and a third of the
 * passes between areas close for 36 measured hours. Most traffic is to and from a few dispatchers
 * in each town.
 */
final class Camps extends ItineraryGenerator {
  private static final int CREW_SIZE = 20;
  private static final int DISPATCHERS_PER_AREA = 5;
  private static final double BUS_METRES_PER_SECOND = 8;
  private static final int CLOSURE_START_SECONDS = 2 * DAY_SECONDS + 12 * HOUR_SECONDS;
  private static final int CLOSURE_END_SECONDS = 4 * DAY_SECONDS;

  private final Map<Road, Integer> phaseSecondsByRoad = new HashMap<>();

  Camps(int areaCount, Sampler random) {
    super(new RoadMap(areaCount, 8, 2.5, 8, random), random);
  }

  void write(ScenarioWriter out) throws IOException {
    for (RoadVillage camp : map.villages) {
      double[] weights = map.getGravityWeights(camp.index(), 1);
      int firstPhone = itineraries.size();
      Location workSite = camp.location();
      for (int i = 0; i < camp.population(); i++) {
        if (i % CREW_SIZE == 0) {
          workSite = new Location(random.samplePosition(camp.location().center, 1_200), 150, 2);
        }
        int phone = itineraries.size();
        boolean dispatcher = phone % PHONES_PER_AREA < DISPATCHERS_PER_AREA;
        int shiftStartHour = i / CREW_SIZE % 3 == 2 ? 19 : 7;
        itineraries.add(
            planWeek(camp, dispatcher ? camp.location() : workSite, shiftStartHour, weights));
        traffic.addChannel(phone, pickPhone(camp.area(), true), 4);
        traffic.addChannel(phone, firstPhone + i / CREW_SIZE * CREW_SIZE, 2);
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          int area = map.villages.get(random.sampleIndex(weights)).area();
          traffic.addChannel(phone, firstPhone + random.nextInt(camp.population()), 0.5);
          traffic.addChannel(phone, pickPhone(area, dispatcher), dispatcher ? 10 : 1);
        }
      }
    }
    writeItineraries(out, 1, 0.3);
    traffic.write(out, 15.0 * itineraries.size(), WEEK_SECONDS, 110);
  }

  /** The first phones of an area live in its town, and are its dispatchers. */
  private int pickPhone(int area, boolean dispatcher) {
    return area * PHONES_PER_AREA
        + random.nextInt(dispatcher ? DISPATCHERS_PER_AREA : PHONES_PER_AREA);
  }

  private TravelPlan planWeek(
      RoadVillage camp, Location workSite, int shiftStartHour, double[] gravityWeights) {
    TravelPlan plan = new TravelPlan(map, camp);
    boolean courier = random.nextBoolean(0.02);
    for (int day = -1; day < DAY_COUNT; day++) {
      int shiftStart = day * DAY_SECONDS + shiftStartHour * HOUR_SECONDS + random.nextInt(1_200);
      if (plan.timeSeconds > shiftStart + 6 * HOUR_SECONDS) {
        continue;
      }
      plan.waitUntil(shiftStart);
      boolean onLeave = random.nextBoolean(0.03);
      if (courier || onLeave || random.nextBoolean(0.06)) {
        int area =
            courier || onLeave
                ? map.villages.get(random.sampleIndex(gravityWeights)).area()
                : camp.area();
        plan.travel(map.getTown(area), BUS_METRES_PER_SECOND, 300, this::getDepartureSeconds);
        plan.waitFor(random.nextInt(HOUR_SECONDS, onLeave ? 2 * DAY_SECONDS : 4 * HOUR_SECONDS));
        plan.travel(camp, BUS_METRES_PER_SECOND, 300, this::getDepartureSeconds);
      } else {
        plan.stayUntil(workSite, shiftStart + 11 * HOUR_SECONDS);
      }
    }
    plan.waitUntil(WEEK_SECONDS);
    return plan;
  }

  /** Buses leave by daylight: every hour inside an area, and every three hours over a pass. */
  private int getDepartureSeconds(Road road, int timeSeconds) {
    int fromArea = map.villages.get(road.from()).area();
    int toArea = map.villages.get(road.to()).area();
    int headwaySeconds = (fromArea == toArea ? 1 : 3) * HOUR_SECONDS;
    int phase = phaseSecondsByRoad.computeIfAbsent(road, key -> random.nextInt(3 * HOUR_SECONDS));
    boolean closes = fromArea != toArea && (fromArea + toArea) % 3 == 1;
    int departure = timeSeconds + Math.floorMod(phase - timeSeconds, headwaySeconds);
    while (TravelPlan.getNextDaylight(departure) != departure
        || (closes && departure >= CLOSURE_START_SECONDS && departure < CLOSURE_END_SECONDS)) {
      departure += headwaySeconds;
    }
    return departure;
  }
}
