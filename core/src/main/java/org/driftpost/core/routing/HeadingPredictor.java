package org.driftpost.core.routing;

import static org.driftpost.core.model.Durations.DAY_SECONDS;
import static org.driftpost.core.model.Durations.HOUR_SECONDS;
import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.core.routing.MovementHistory.Visit;

/** Predicts a phone's next zone from what followed its own earlier visits to the current one. */
record HeadingPredictor(MovementHistory history, RouteTable routes, long nowSeconds) {
  private static final float STATED_TRIP_PROBABILITY = 0.9f;

  /** A visitor who has stayed this long is half as likely to go home next. */
  private static final float SETTLING_SECONDS = 8 * HOUR_SECONDS;

  /** A visitor who arrived more recently than this, moving away from home, may go further. */
  private static final int PASSAGE_SECONDS = HOUR_SECONDS / 2;

  private static final float SAME_ORIGIN_EVIDENCE = 2;

  /** The evidence of a visit that had another origin, or was much shorter than this one. */
  private static final float DISSIMILAR_EVIDENCE = 0.2f;

  Heading predictHeading() {
    int zone = history.getCurrentZone();
    int tripZone = history.getStatedTripZone(nowSeconds);
    if (tripZone != NO_ZONE && tripZone != zone) {
      return new Heading(routes.getNextHop(zone, tripZone), STATED_TRIP_PROBABILITY);
    }
    Map<Integer, Float> evidenceByZone = new TreeMap<>();
    float moveEvidence = collectMoves(evidenceByZone);
    float totalEvidence;
    if (zone == history.getHomeZone()) {
      float observedDays =
          (float) (nowSeconds - history.getVisits().get(0).startSeconds()) / DAY_SECONDS;
      totalEvidence = Math.max(observedDays + 1, moveEvidence + 0.5f);
    } else {
      evidenceByZone.merge(
          routes.getNextHop(zone, history.getHomeZone()), getReturnEvidence(), Float::sum);
      totalEvidence = moveEvidence + 1;
    }
    Heading best = Heading.NONE;
    for (Map.Entry<Integer, Float> entry : evidenceByZone.entrySet()) {
      if (entry.getValue() / totalEvidence > best.probability()) {
        best = new Heading(entry.getKey(), entry.getValue() / totalEvidence);
      }
    }
    return best;
  }

  /** Adds the evidence of each earlier departure from the current zone, and returns its sum. */
  private float collectMoves(Map<Integer, Float> evidenceByZone) {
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
      evidenceByZone.merge(visits.get(i + 1).zone(), evidence, Float::sum);
      sum += evidence;
    }
    return sum;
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
