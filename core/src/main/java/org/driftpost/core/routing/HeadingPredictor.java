package org.driftpost.core.routing;

import static org.driftpost.core.model.Durations.DAY_SECONDS;
import static org.driftpost.core.model.Durations.HOUR_SECONDS;
import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.driftpost.core.routing.MovementHistory.Visit;

/** Predicts a phone's next trip from those that followed its earlier visits to the current zone. */
record HeadingPredictor(MovementHistory history, RouteTable routes, long nowSeconds) {
  private static final float STATED_TRIP_PROBABILITY = 0.9f;

  /** A trip ends this long after its departure, unless it has returned earlier. */
  private static final int TRIP_SECONDS = 9 * HOUR_SECONDS;

  /** A visitor who has stayed this long is half as likely to go home next. */
  private static final float SETTLING_SECONDS = 8 * HOUR_SECONDS;

  /** A visitor who arrived more recently than this, moving away from home, may go further. */
  private static final int PASSAGE_SECONDS = HOUR_SECONDS / 2;

  private static final float SAME_ORIGIN_EVIDENCE = 2;

  /** The evidence of a visit that had another origin, or was much shorter than this one. */
  private static final float DISSIMILAR_EVIDENCE = 0.2f;

  /** Returns the trips that are worth most to a sender: the likely and the long ones. */
  List<Heading> predictHeadings() {
    int zone = history.getCurrentZone();
    int tripZone = history.getStatedTripZone(nowSeconds);
    if (tripZone != NO_ZONE && tripZone != zone) {
      return List.of(new Heading(tripZone, STATED_TRIP_PROBABILITY));
    }
    Map<Integer, Float> evidenceByZone = new TreeMap<>();
    float tripEvidence = collectTrips(evidenceByZone);
    float totalEvidence;
    if (zone == history.getHomeZone() || history.getHomeZone() == NO_ZONE) {
      float observedDays =
          (float) (nowSeconds - history.getVisits().get(0).startSeconds()) / DAY_SECONDS;
      totalEvidence = Math.max(observedDays + 1, tripEvidence + 0.5f);
    } else {
      evidenceByZone.merge(history.getHomeZone(), getReturnEvidence(), Float::sum);
      totalEvidence = tripEvidence + 1;
    }
    float[] costs = routes.getCosts(zone);
    return evidenceByZone.entrySet().stream()
        .filter(entry -> costs[entry.getKey()] < RouteTable.UNREACHABLE)
        .map(entry -> new Heading(entry.getKey(), entry.getValue() / totalEvidence))
        .sorted(
            Comparator.comparingDouble(
                heading -> -heading.probability() * Math.sqrt(costs[heading.zone()])))
        .limit(Heading.MAX_COUNT)
        .collect(Collectors.toList());
  }

  /** Adds the evidence of each earlier trip from the current zone, and returns its sum. */
  private float collectTrips(Map<Integer, Float> evidenceByZone) {
    List<Visit> visits = history.getVisits();
    long dwellSeconds = nowSeconds - history.getArrivalSeconds();
    float sum = 0;
    for (int i = 0; i + 1 < visits.size(); i++) {
      if (visits.get(i).zone() != history.getCurrentZone()) {
        continue;
      }
      float evidence = 1;
      if (history.getCurrentZone() != history.getHomeZone()) {
        long staySeconds = visits.get(i + 1).startSeconds() - visits.get(i).startSeconds();
        boolean sameOrigin = i > 0 && visits.get(i - 1).zone() == history.getPreviousZone();
        evidence = sameOrigin ? SAME_ORIGIN_EVIDENCE : DISSIMILAR_EVIDENCE;
        evidence *= 3 * staySeconds + PASSAGE_SECONDS > dwellSeconds ? 1 : DISSIMILAR_EVIDENCE;
      }
      evidenceByZone.merge(findFarEnd(visits.subList(i + 1, visits.size())), evidence, Float::sum);
      sum += evidence;
    }
    return sum;
  }

  /** Returns the zone with the highest route cost on the trip with which {@code visits} start. */
  private int findFarEnd(List<Visit> visits) {
    float[] costs = routes.getCosts(history.getCurrentZone());
    long endSeconds = visits.get(0).startSeconds() + TRIP_SECONDS;
    int farEnd = visits.get(0).zone();
    for (Visit visit : visits) {
      if (visit.zone() == history.getCurrentZone() || visit.startSeconds() > endSeconds) {
        break;
      }
      farEnd = costs[visit.zone()] > costs[farEnd] ? visit.zone() : farEnd;
    }
    return farEnd;
  }

  private float getReturnEvidence() {
    long dwellSeconds = nowSeconds - history.getArrivalSeconds();
    float[] costsFromHome = routes.getCosts(history.getHomeZone());
    boolean outbound =
        dwellSeconds < PASSAGE_SECONDS
            && history.getPreviousZone() != NO_ZONE
            && costsFromHome[history.getPreviousZone()] < costsFromHome[history.getCurrentZone()];
    float settling = dwellSeconds / SETTLING_SECONDS;
    return outbound ? 0.5f : 1 / (1 + settling * settling);
  }
}
