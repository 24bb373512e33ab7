package org.driftpost.core.routing;

import java.util.List;

/**
 * A phone's private estimate of where it goes next. The probabilities sum to at most 1, and the
 * rest is the probability that it stays.
 */
record Forecast(List<Path> paths, Departure departure) {
  static final Forecast STAY = new Forecast(List.of(), Departure.LATER);

  /** The utility per unit of route cost that a path saves after its first zone. */
  private static final float ONWARD_WEIGHT = 0.25f;

  /** Caps the onward cost, so that a phone still shares its copies with a surer carrier. */
  private static final float MAX_ONWARD_COST = 4;

  /** The zones that the phone may enter, in order. */
  @SuppressWarnings("ArrayRecordComponent")
  record Path(int[] zones, float probability) {}

  /** Returns the forecast of a phone that does what {@code claim} says. */
  static Forecast fromClaim(Claim claim) {
    if (claim.zone() == Router.NO_ZONE) {
      return STAY;
    }
    Path path = new Path(new int[] {claim.zone()}, claim.likelihood().probability);
    return new Forecast(List.of(path), claim.departure());
  }

  /** Returns the claim of the most probable zone that adjoins {@code currentZone}. */
  Claim createClaim(RouteTable routes, int currentZone) {
    int bestZone = Router.NO_ZONE;
    float bestProbability = 0;
    for (Path path : paths) {
      int zone = path.zones()[0];
      float probability = 0;
      for (Path other : paths) {
        probability += other.zones()[0] == zone ? other.probability() : 0;
      }
      if (probability > bestProbability && routes.isAdjoining(currentZone, zone)) {
        bestZone = zone;
        bestProbability = probability;
      }
    }
    Likelihood likelihood = Likelihood.fromProbability(bestProbability);
    return likelihood == Likelihood.NONE ? Claim.STAY : new Claim(bestZone, likelihood, departure);
  }

  /** Returns the phone's value as a carrier, on the scale of {@link Claim#getUtility}. */
  float getUtility(RouteTable routes, int currentZone, int destination) {
    float utility = 0;
    for (Path path : paths) {
      int[] zones = path.zones();
      float progress = routes.getRelativeProgress(currentZone, zones[0], destination);
      if (progress <= 0) {
        utility -= path.probability() * departure.penalty;
        continue;
      }
      float firstCost = routes.getCost(zones[0], destination);
      float leastCost = firstCost;
      for (int zone : zones) {
        leastCost = Math.min(leastCost, routes.getCost(zone, destination));
      }
      float onward = ONWARD_WEIGHT * Math.min(MAX_ONWARD_COST, firstCost - leastCost);
      utility += path.probability() * departure.reward * (progress + onward);
    }
    return utility;
  }
}
