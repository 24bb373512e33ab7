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
import org.driftpost.replay.scenario.DeviceKind;
import org.driftpost.replay.scenario.EncounterRow;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Sampler;
import org.driftpost.replay.scenario.ScenarioWriter;

/**
 * Turns the itineraries that a subclass plans into nodes and encounters. Workers differ widely in
 * how many phones and relays they meet, half of their encounters are with the same few people, and
 * encounters may overlap.
 */
abstract class ItineraryGenerator {
  private static final int STEP_SECONDS = 300;
  private static final int CLIQUE_RADIUS = 6;
  private static final double HOURLY_RELAY_ENCOUNTERS = 0.3;

  final RoadMap map;
  final Sampler random;
  final Traffic traffic;

  /** By phone. */
  final List<TravelPlan> itineraries = new ArrayList<>();

  private final List<EncounterRow> stepRows = new ArrayList<>();
  private double[] phoneFactors = {};
  private double[] relayFactors = {};

  ItineraryGenerator(RoadMap map, Sampler random) {
    this.map = map;
    this.random = random;
    traffic = new Traffic(random, Traffic.HOURLY_LOAD);
  }

  /**
   * Every town and {@code relayShare} of the other villages have a relay. {@code nightActivity}
   * scales the encounter rates from 22:00 to 06:00.
   */
  void writeItineraries(ScenarioWriter out, double relayShare, double nightActivity)
      throws IOException {
    phoneFactors = random.sampleFactors(itineraries.size(), 0.6);
    relayFactors = random.sampleFactors(itineraries.size(), 0.9);
    for (TravelPlan itinerary : itineraries) {
      RoadMap.RoadVillage home = itinerary.home;
      out.writeNode(DeviceKind.PHONE, home.area(), samplePosition(home.location()));
    }
    for (RoadMap.RoadVillage village : map.villages) {
      if (map.getTown(village.area()).equals(village) || random.nextBoolean(relayShare)) {
        village.location().relay =
            out.writeNode(DeviceKind.RELAY, village.area(), village.location().center);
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
          Location location = itineraries.get(phone).getLocation(time);
          groups.computeIfAbsent(location, unused -> new IntArrayList()).add(phone);
        }
      }
      int hour = time % DAY_SECONDS / HOUR_SECONDS;
      double activeHours =
          (hour >= 6 && hour < 22 ? 1 : nightActivity) * STEP_SECONDS / HOUR_SECONDS;
      stepRows.clear();
      for (Map.Entry<Location, IntArrayList> group : groups.entrySet()) {
        addEncounters(group.getKey(), group.getValue(), time, activeHours);
      }
      out.writeEncounters(stepRows);
    }
  }

  private void addEncounters(
      Location location, IntArrayList group, int timeSeconds, double activeHours) {
    for (int index = 0; index < group.size(); index++) {
      int phone = group.get(index);
      if (group.size() > 1
          && random.nextBoolean(location.hourlyEncounters * phoneFactors[phone] * activeHours)) {
        int radius = random.source.nextBoolean() ? CLIQUE_RADIUS : group.size();
        int distance = 1 + random.nextInt(Math.min(group.size() - 1, radius));
        int peer = group.get((index + distance) % group.size());
        addRow(timeSeconds, phone, peer, 0.05, samplePosition(location));
      }
      if (location.relay >= 0
          && random.nextBoolean(HOURLY_RELAY_ENCOUNTERS * relayFactors[phone] * activeHours)) {
        addRow(timeSeconds, phone, location.relay, 0.2, random.samplePosition(location.center, 30));
      }
    }
  }

  private void addRow(int timeSeconds, int nodeA, int nodeB, double wifiShare, Position position) {
    int startSeconds = timeSeconds + random.nextInt(STEP_SECONDS);
    int lengthSeconds = (int) Math.min(STEP_SECONDS, 5 + 20 * random.sampleLogNormal(1, 0.8));
    LinkType link = random.nextBoolean(wifiShare) ? LinkType.WIFI : LinkType.RADIO;
    stepRows.add(
        new EncounterRow(startSeconds, startSeconds + lengthSeconds, nodeA, nodeB, link, position));
  }

  private Position samplePosition(Location location) {
    return random.samplePosition(location.center, location.sigmaMetres);
  }
}
