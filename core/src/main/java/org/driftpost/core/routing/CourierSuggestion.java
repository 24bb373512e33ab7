package org.driftpost.core.routing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Recognizes a phone that would carry much more as a courier: it takes nothing out of a zone whose
 * key it lacks.
 */
final class CourierSuggestion {
  /** One journey and its return enter a zone twice. */
  private static final int MIN_ZONE_VISIT_COUNT = 3;

  private static final int MIN_KEYLESS_VISIT_COUNT = 10;

  private CourierSuggestion() {}

  /** Returns the home and the other regular zones, or none if too few visits lacked a key. */
  static List<Integer> findRoute(MovementHistory history, IntPredicate hasKey) {
    Map<Integer, Integer> visitCounts = new LinkedHashMap<>();
    history.getVisits().forEach(visit -> visitCounts.merge(visit.zone(), 1, Integer::sum));
    visitCounts.remove(history.getHomeZone());
    visitCounts.values().removeIf(count -> count < MIN_ZONE_VISIT_COUNT);
    int keylessVisitCount =
        visitCounts.entrySet().stream()
            .filter(entry -> !hasKey.test(entry.getKey()))
            .mapToInt(Map.Entry::getValue)
            .sum();
    List<Integer> route = new ArrayList<>();
    if (keylessVisitCount >= MIN_KEYLESS_VISIT_COUNT) {
      route.add(history.getHomeZone());
      route.addAll(visitCounts.keySet());
      route.removeIf(zone -> zone == MovementTracker.NO_ZONE);
    }
    return route;
  }
}
