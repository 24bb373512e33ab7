package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.HOUR_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.WEEK_SECONDS;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Turns itineraries into nodes and encounters. Workers differ widely in how many phones and relays
 * they meet, half of their encounters are with the same few people, and encounters may overlap.
 */
final class ItineraryWriter {
  private static final int STEP_SECONDS = 300;
  private static final int CLIQUE_RADIUS = 6;
  private static final double HOURLY_RELAY_ENCOUNTERS = 0.3;

  private final RoadMap map;
  private final List<TravelPlan> itineraries;
  private final Sampler random;
  private final double[] phoneFactors;
  private final double[] relayFactors;

  ItineraryWriter(RoadMap map, List<TravelPlan> itineraries, Sampler random) {
    this.map = map;
    this.itineraries = itineraries;
    this.random = random;
    phoneFactors =
        itineraries.stream().mapToDouble(unused -> random.sampleLogNormal(1, 0.6)).toArray();
    relayFactors =
        itineraries.stream().mapToDouble(unused -> random.sampleLogNormal(1, 0.9)).toArray();
  }

  /**
   * Every town and {@code relayShare} of the other villages have a relay. {@code nightActivity}
   * scales the encounter rates from 22:00 to 06:00.
   */
  void write(ScenarioWriter out, double relayShare, double nightActivity) throws IOException {
    for (TravelPlan itinerary : itineraries) {
      Location home = itinerary.home.location();
      out.writeNode(
          Role.PHONE, itinerary.home.area(), random.samplePosition(home.center, home.sigmaMetres));
    }
    for (RoadMap.RoadVillage village : map.villages) {
      if (map.getTown(village.area()).equals(village) || random.nextBoolean(relayShare)) {
        village.location().relay =
            out.writeNode(Role.RELAY, village.area(), village.location().center);
      }
    }
    int[] offUntilSeconds = new int[itineraries.size()];
    for (int time = 0; time < WEEK_SECONDS - STEP_SECONDS; time += STEP_SECONDS) {
      Map<Location, IntArrayList> groups = new LinkedHashMap<>();
      for (int phone = 0; phone < itineraries.size(); phone++) {
        // A battery runs flat about once in ten days.
        if (random.nextBoolean(0.1 * STEP_SECONDS / DAY_SECONDS)) {
          offUntilSeconds[phone] = time + (int) random.sampleExponential(10 * HOUR_SECONDS);
        }
        if (time >= offUntilSeconds[phone]) {
          groups
              .computeIfAbsent(
                  itineraries.get(phone).getLocation(time), unused -> new IntArrayList())
              .add(phone);
        }
      }
      int hour = time % DAY_SECONDS / HOUR_SECONDS;
      double activeHours =
          (hour >= 6 && hour < 22 ? 1 : nightActivity) * STEP_SECONDS / HOUR_SECONDS;
      List<EncounterRow> rows = new ArrayList<>();
      for (Map.Entry<Location, IntArrayList> group : groups.entrySet()) {
        addEncounters(group.getKey(), group.getValue(), time, activeHours, rows);
      }
      out.writeEncounters(rows);
    }
  }

  private void addEncounters(
      Location location,
      IntArrayList group,
      int timeSeconds,
      double activeHours,
      List<EncounterRow> rows) {
    for (int index = 0; index < group.size(); index++) {
      int phone = group.get(index);
      if (group.size() > 1
          && random.nextBoolean(location.hourlyEncounters * phoneFactors[phone] * activeHours)) {
        int distance =
            1
                + random.nextInt(
                    Math.min(
                        group.size() - 1,
                        random.source.nextBoolean() ? CLIQUE_RADIUS : group.size()));
        Position position = random.samplePosition(location.center, location.sigmaMetres);
        rows.add(
            createRow(
                timeSeconds, phone, group.get((index + distance) % group.size()), 0.05, position));
      }
      if (location.relay >= 0
          && random.nextBoolean(HOURLY_RELAY_ENCOUNTERS * relayFactors[phone] * activeHours)) {
        rows.add(
            createRow(
                timeSeconds,
                phone,
                location.relay,
                0.2,
                random.samplePosition(location.center, 30)));
      }
    }
  }

  private EncounterRow createRow(
      int timeSeconds, int nodeA, int nodeB, double wifiShare, Position position) {
    int startSeconds = timeSeconds + random.nextInt(STEP_SECONDS);
    int lengthSeconds = (int) Math.min(STEP_SECONDS, 5 + 20 * random.sampleLogNormal(1, 0.8));
    LinkType link = random.nextBoolean(wifiShare) ? LinkType.WIFI : LinkType.RADIO;
    return new EncounterRow(
        startSeconds, startSeconds + lengthSeconds, nodeA, nodeB, link, position);
  }
}
