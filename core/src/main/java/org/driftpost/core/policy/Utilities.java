package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import org.driftpost.core.routing.Heading;

/** How useful one node is as the holder of a copy, by destination, according to its claim. */
final class Utilities {
  /** What a phone near a relay adds for an envelope that no relay here has had. */
  static final float RELAY_UTILITY = 0.36f;

  // For an envelope of this zone.
  private static final float RESIDENT_UTILITY = 2.3f;
  private static final float VISITOR_UTILITY = 0.1f;

  // For an envelope in transit. Any phone meets others, who may be better.
  private static final float PHONE_UTILITY = 0.14f;
  private static final float WITHHELD_UTILITY = 0.9f;
  static final float STATION_UTILITY = 4;

  /** The utility of a certain trip, for each unit of route cost that it saves. */
  private static final float PROGRESS_UTILITY = 3.4f;

  private static final float MAX_PROGRESS = 8;

  /** A trip through the destination counts as this much further progress. */
  private static final float ARRIVAL_PROGRESS = 1.6f;

  /** At this progress of its own, a holder halves the value of giving a copy to another. */
  private static final float GIVER_HALVING_PROGRESS = 2.1f;

  /** At this progress of the peer's, a holder's weight halves once the peer has the envelope. */
  private static final float WEIGHT_HALVING_PROGRESS = 4.3f;

  private final float[] utilities;

  /** The expected route cost that the node's trips save, each at its best stop. */
  private final float[] progress;

  Utilities(Valuation valuation, Claim claim) {
    progress = new float[valuation.getZoneCount()];
    if (valuation.zone != NO_ZONE) {
      claim.headings().forEach(heading -> addTrip(valuation, heading));
    }
    float transitUtility =
        switch (claim.kind()) {
          case PHONE -> PHONE_UTILITY;
          case WITHHELD -> claim.resident() ? WITHHELD_UTILITY : PHONE_UTILITY;
          case STATION -> STATION_UTILITY;
        };
    float localUtility = claim.resident() ? RESIDENT_UTILITY : VISITOR_UTILITY;
    utilities = new float[progress.length];
    for (int zone = 0; zone < utilities.length; zone++) {
      utilities[zone] =
          valuation.isLocal(zone)
              ? localUtility
              : transitUtility + PROGRESS_UTILITY * progress[zone];
    }
  }

  private void addTrip(Valuation valuation, Heading heading) {
    float[] costs = valuation.routes.getCosts(valuation.zone);
    float[] lowestCosts = costs.clone();
    for (int stop :
        valuation.routes.findPath(valuation.zone, valuation.resolveZone(heading.zone()))) {
      float[] stopCosts = valuation.routes.getCosts(stop);
      for (int zone = 0; zone < costs.length; zone++) {
        lowestCosts[zone] = Math.min(lowestCosts[zone], stopCosts[zone]);
      }
      progress[stop] += heading.probability() * ARRIVAL_PROGRESS;
    }
    for (int zone = 0; zone < costs.length; zone++) {
      progress[zone] +=
          heading.probability() * Math.min(MAX_PROGRESS, costs[zone] - lowestCosts[zone]);
    }
  }

  float getUtility(int destination) {
    return utilities[destination];
  }

  /** Returns the factor on the value of a copy that this node gives away. */
  float getGiverFactor(int destination) {
    return 1 / (1 + progress[destination] / GIVER_HALVING_PROGRESS);
  }

  /** Returns the factor on the weight of another node's copy, once this node has the envelope. */
  float getWeightFactor(int destination) {
    return 1 / (1 + progress[destination] / WEIGHT_HALVING_PROGRESS);
  }
}
