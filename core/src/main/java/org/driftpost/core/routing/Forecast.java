package org.driftpost.core.routing;

import static org.driftpost.core.routing.MovementHistory.DAY_SECONDS;
import static org.driftpost.core.routing.Router.NO_ZONE;

import java.util.Arrays;
import java.util.List;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.routing.MovementHistory.Visit;

/** A phone's private estimate of which adjoining zone it enters next. */
final class Forecast {
  private static final int MOVING_SECONDS = 2400;
  private static final double[] LEVEL_SCORES = {0, 0.3, 0.55, 1};

  private final int[] neighbors;
  private final double[] scores;

  Forecast(MovementHistory history, RouteTable routes, long nowSeconds) {
    int zone = history.getCurrentZone();
    neighbors = routes.getNeighbors(zone);
    scores = new double[neighbors.length];
    int trip = history.getStatedTripZone(nowSeconds);
    int target = trip == NO_ZONE ? history.getHomeZone() : trip;
    int previous = history.getPreviousZone();
    boolean away = zone != target;
    boolean moving = nowSeconds - history.getArrivalSeconds() < MOVING_SECONDS;
    int homeward = routes.getNextHop(zone, target);
    if (away) {
      boolean outbound =
          moving
              && previous != NO_ZONE
              && routes.getCost(previous, target) < routes.getCost(zone, target);
      addScore(homeward, outbound ? 0.5 : 1);
    }
    long dayCount = (nowSeconds - history.getVisits().get(0).startSeconds()) / DAY_SECONDS;
    List<Visit> visits = history.getVisits();
    for (int i = 1; i < visits.size() && (!away || moving); i++) {
      Visit visit = visits.get(i);
      if (visits.get(i - 1).zone() == zone
          && visit.zone() != homeward
          && nowSeconds - visit.startSeconds() > DAY_SECONDS / 2) {
        addScore(visit.zone(), (away ? 1.4 : 0.8) / (dayCount + 1));
      }
    }
  }

  static double getLevelScore(int level) {
    return LEVEL_SCORES[level];
  }

  private void addScore(int zone, double score) {
    int index = Arrays.binarySearch(neighbors, zone);
    if (index >= 0) {
      scores[index] += score;
    }
  }

  double getScore(int zone) {
    int index = Arrays.binarySearch(neighbors, zone);
    return index < 0 ? 0 : scores[index];
  }

  /** Draws one likely zone, with a probability proportional to its score. */
  Claim drawClaim(RandomSource random) {
    double total = 0;
    for (double score : scores) {
      total += score;
    }
    double draw = random.nextDouble() * total;
    for (int i = 0; i < scores.length; i++) {
      draw -= scores[i];
      if (draw < 0 && scores[i] > 0.2) {
        return new Claim(neighbors[i], scores[i] > 0.75 ? 3 : scores[i] > 0.42 ? 2 : 1);
      }
    }
    return Claim.STAY;
  }
}
