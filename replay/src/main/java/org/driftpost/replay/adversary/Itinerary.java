package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Map;
import java.util.TreeMap;

/** The zones that one phone has been in, and when it arrived in each. */
final class Itinerary {
  static final int DAY_SECONDS = 86_400;
  static final int NO_ZONE = -1;

  private final IntArrayList zones = new IntArrayList();
  private final IntArrayList arrivalSeconds = new IntArrayList();

  void recordZone(int zone, int timeSeconds) {
    if (zones.isEmpty() || zones.get(zones.size() - 1) != zone) {
      zones.add(zone);
      arrivalSeconds.add(timeSeconds);
    }
  }

  boolean isEmpty() {
    return zones.isEmpty();
  }

  /**
   * Returns the zone other than {@code origin} in which the phone spent most of the day after
   * {@code startSeconds}, or {@link #NO_ZONE} if it did not leave.
   */
  int findLongestOtherZone(int origin, int startSeconds) {
    Map<Integer, Integer> secondsByZone = new TreeMap<>();
    for (int i = 0; i < zones.size(); i++) {
      int departure = i + 1 < zones.size() ? arrivalSeconds.get(i + 1) : Integer.MAX_VALUE;
      int seconds =
          Math.min(departure, startSeconds + DAY_SECONDS)
              - Math.max(arrivalSeconds.get(i), startSeconds);
      if (seconds > 0 && zones.get(i) != origin) {
        secondsByZone.merge(zones.get(i), seconds, Integer::sum);
      }
    }
    return secondsByZone.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(NO_ZONE);
  }
}
