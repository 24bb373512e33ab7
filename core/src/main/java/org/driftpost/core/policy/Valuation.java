package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.routing.RouteTable;

/**
 * The factors of a copy's value in one zone and hour: value = weight x the holder's utility for the
 * destination x the chance of still arriving in time. journal/replication-model.md has the
 * measurements behind the constants.
 */
final class Valuation {
  /** The utility of a resident for an envelope of its zone. */
  static final float LOCAL_UTILITY = 2;

  /** The utility that a phone near a relay adds for an envelope that no relay here has had. */
  static final float HUB_UTILITY = 0.5f;

  /** The utility of any phone for any envelope: it meets others, who may be better. */
  private static final float BASE_UTILITY = 0.05f;

  /** The utility of a certain move along the cheapest route to the destination. */
  static final float HEADING_UTILITY = 4;

  /** The factor on the value of a copy whose envelope has been nearer to its destination. */
  private static final float BEHIND_FACTOR = 0.3f;

  /** With this long left, an envelope has half its chance. */
  private static final float HALF_CHANCE_HOURS = 6;

  /** The header's expiry is this much later than the message's, on average. */
  private static final float EXPIRY_SLACK_HOURS = 2;

  private static final int MAX_LIFETIME_HOURS = 76;
  private static final double AGE_HALF_LIFE_HOURS = 20;

  /** The remaining hours at which the age factor is 1. */
  private static final int REFERENCE_HOURS = 50;

  private static final float HINT_STEPS_PER_ROOT_COST = 20;
  private static final float[] TIME_FACTORS = new float[MAX_LIFETIME_HOURS + 1];
  private static final float[] AGE_FACTORS = new float[MAX_LIFETIME_HOURS + 1];

  static {
    for (int remaining = 0; remaining <= MAX_LIFETIME_HOURS; remaining++) {
      float hours = Math.max(remaining / 4f, remaining - EXPIRY_SLACK_HOURS);
      TIME_FACTORS[remaining] =
          hours * hours / (hours * hours + HALF_CHANCE_HOURS * HALF_CHANCE_HOURS);
      AGE_FACTORS[remaining] =
          (float) StrictMath.pow(2, (remaining - REFERENCE_HOURS) / AGE_HALF_LIFE_HOURS);
    }
  }

  final int zone;
  final int nowHour;
  private final RouteTable routes;
  private final float[] costs;
  private final int[] hints;

  /** Without a {@code zone}, every envelope counts as one for this zone. */
  Valuation(RouteTable routes, int zone, int nowHour) {
    this.routes = routes;
    this.zone = zone;
    this.nowHour = nowHour;
    costs = zone == NO_ZONE ? new float[routes.getZoneCount()] : routes.getCosts(zone);
    hints = new int[costs.length];
    Arrays.setAll(hints, i -> computeHint(costs[i]));
  }

  /** Steps widen with the cost, so that one byte resolves both villages and districts. */
  static int computeHint(float cost) {
    return Math.min(CopyIndex.NO_HINT - 1, (int) (HINT_STEPS_PER_ROOT_COST * Math.sqrt(cost)));
  }

  /** Returns the utility of the node that makes {@code claim}, by destination. */
  float[] computeUtilities(Claim claim) {
    float probability = claim.heading().probability();
    float[] headingCosts = probability == 0 ? costs : getHeadingCosts(claim.heading().zone());
    // A route's cost is at least 1, which is also that of a gateway's move.
    float moveCost = probability == 0 ? 1 : Math.max(1, costs[claim.heading().zone()]);
    float[] utilities = new float[costs.length];
    for (int destination = 0; destination < costs.length; destination++) {
      float progress = Math.max(0, costs[destination] - headingCosts[destination]) / moveCost;
      utilities[destination] =
          isLocal(destination) && claim.resident()
              ? LOCAL_UTILITY
              : BASE_UTILITY + probability * HEADING_UTILITY * Math.min(1, progress);
    }
    return utilities;
  }

  /** A gateway names its own zone, and can take any route from there. */
  private float[] getHeadingCosts(int headingZone) {
    return headingZone == zone
        ? routes.computeCostsAfterOneMove(zone)
        : routes.getCosts(headingZone);
  }

  int getZoneCount() {
    return costs.length;
  }

  int resolveZone(int destination) {
    return routes.resolveZone(destination);
  }

  boolean isLocal(int destination) {
    return destination == zone || zone == NO_ZONE;
  }

  float getCost(int destination) {
    return costs[destination];
  }

  static float getTimeFactor(int remainingHours) {
    return TIME_FACTORS[Math.max(0, Math.min(MAX_LIFETIME_HOURS, remainingHours))];
  }

  /** Ranks an envelope in transit: an old one has most likely been carried onward already. */
  static float getAgeFactor(int remainingHours) {
    return AGE_FACTORS[Math.max(0, Math.min(MAX_LIFETIME_HOURS, remainingHours))];
  }

  int getRemainingHours(CopyIndex index, int slot) {
    return index.getExpiryHour(slot) - nowHour;
  }

  /** Returns the hint of a copy for {@code destination} that is here. */
  int getHintHere(int destination) {
    return hints[destination];
  }

  boolean isAhead(CopyIndex index, int slot) {
    return index.getHint(slot) < getHintHere(index.getZone(slot));
  }

  float getHintFactor(CopyIndex index, int slot) {
    return isAhead(index, slot) ? BEHIND_FACTOR : 1;
  }

  /** Records that the envelope has reached this zone's residents or relay. */
  void markDeposited(CopyIndex index, int slot) {
    index.setHint(slot, Math.min(index.getHint(slot), getHintHere(index.getZone(slot))));
  }
}
