package org.driftpost.replay.scenario.generate;

import static org.driftpost.replay.scenario.generate.Profile.DAY_SECONDS;
import static org.driftpost.replay.scenario.generate.Profile.HOUR_SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.replay.scenario.generate.RoadMap.Road;
import org.driftpost.replay.scenario.generate.RoadMap.RoadVillage;

/** One worker's week, planned stay by stay and then played back. */
final class TravelPlan {
  /** When a traveller can set out on a road. */
  interface Timetable {
    /** Returns the first departure at or after {@code timeSeconds}. */
    int getDepartureSeconds(Road road, int timeSeconds);
  }

  private record PlannedStay(Location location, int endSeconds) {}

  final RoadVillage home;

  // The village that the worker last entered, and the end of the last stay.
  RoadVillage village;
  int timeSeconds;

  private final RoadMap map;
  private final List<PlannedStay> stays = new ArrayList<>();
  private int playbackIndex;

  /** Starts a day before the week, so that the week opens with some workers away. */
  TravelPlan(RoadMap map, RoadVillage home) {
    this.map = map;
    this.home = home;
    village = home;
    timeSeconds = -DAY_SECONDS;
  }

  /** Returns {@code timeSeconds} if it is from 06:00 to 20:00, or else the next 06:00. */
  static int getNextDaylight(int timeSeconds) {
    int sinceDawn = Math.floorMod(timeSeconds - 6 * HOUR_SECONDS, DAY_SECONDS);
    return sinceDawn < 14 * HOUR_SECONDS ? timeSeconds : timeSeconds - sinceDawn + DAY_SECONDS;
  }

  /** Does nothing if {@code endSeconds} has passed. */
  void stayUntil(Location location, int endSeconds) {
    if (endSeconds > timeSeconds) {
      stays.add(new PlannedStay(location, endSeconds));
      timeSeconds = endSeconds;
    }
  }

  void waitUntil(int endSeconds) {
    stayUntil(village.location(), endSeconds);
  }

  void waitFor(double seconds) {
    waitUntil(timeSeconds + (int) seconds);
  }

  /** Follows the shortest route, and stops for {@code stopSeconds} in each village on it. */
  void travel(RoadVillage target, double metresPerSecond, int stopSeconds, Timetable timetable) {
    while (village.index() != target.index()) {
      Road road = map.getNextRoad(village.index(), target.index());
      waitUntil(timetable.getDepartureSeconds(road, timeSeconds));
      stayUntil(road.location(), timeSeconds + (int) (road.lengthMetres() / metresPerSecond));
      village = map.villages.get(road.to());
      waitFor(stopSeconds);
    }
  }

  void travelByDaylight(RoadVillage target, double metresPerSecond, int stopSeconds) {
    travel(target, metresPerSecond, stopSeconds, (road, seconds) -> getNextDaylight(seconds));
  }

  /** Plays the itinerary back: {@code seconds} never decreases between calls. */
  Location getLocation(int seconds) {
    while (playbackIndex < stays.size() - 1 && stays.get(playbackIndex).endSeconds <= seconds) {
      playbackIndex++;
    }
    return stays.get(playbackIndex).location;
  }
}
