package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Arrays;
import java.util.List;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.routing.Heading;
import org.driftpost.core.routing.RouteTable;

/**
 * The factors of a copy's value in one zone and hour: value = weight x the receiver's utility for
 * the destination x the copy's own factor. An optimizer chose the constants:
 * journal/value-function.md.
 */
final class Valuation {
  /** The utility that a phone near a relay adds for an envelope that no relay here has had. */
  static final float RELAY_UTILITY = 0.4f;

  /** The utility of a station for any envelope in transit. */
  static final float STATION_UTILITY = 2;

  /** The utilities for an envelope of this zone. */
  private static final float RESIDENT_UTILITY = 2;

  private static final float VISITOR_UTILITY = 0.1f;

  /** The utility of any phone for an envelope in transit: it meets others, who may be better. */
  private static final float BASE_UTILITY = 0.05f;

  /** The same for a phone that withholds its claim. */
  private static final float UNKNOWN_UTILITY = 0.55f;

  /** The utility of a certain trip that saves {@link #FULL_PROGRESS} of the route cost. */
  private static final float TRIP_UTILITY = 5;

  private static final float FULL_PROGRESS = 5;

  /** A holder that will itself make that progress divides a copy's value by 1 plus this. */
  private static final float OWN_TRIP_DISCOUNT = 3;

  /** The factor of a copy whose envelope has been nearer; it halves with each further distance. */
  private static final float BEHIND_FACTOR = 0.7f;

  private static final float BEHIND_HALVING_HINT_STEPS = 6;
  private static final float MIN_BEHIND_EXPONENT = -10;

  /** The factor of a copy that no resident of this zone is known to have. */
  private static final float UNDEPOSITED_FACTOR = 1.2f;

  /** With this long left, an envelope has half its chance. */
  private static final float HALF_CHANCE_HOURS = 7;

  private static final float LOCAL_HALF_CHANCE_HOURS = 4;

  /** The time that a route takes at best. */
  private static final float HOURS_PER_COST = 0.4f;

  /** The header's expiry is this much later than the message's, on average. */
  private static final float EXPIRY_SLACK_HOURS = 2;

  private static final int MAX_LIFETIME_HOURS = 76;
  private static final double AGE_HALF_LIFE_HOURS = 28;

  /** The remaining hours at which the age factor is 1. */
  private static final int REFERENCE_HOURS = 50;

  /** A long envelope takes more of a link, but often holds several messages. */
  private static final double LENGTH_EXPONENT = -0.4;

  private static final double REFERENCE_BYTES = 150;
  private static final float HINT_STEPS_PER_ROOT_COST = 20;
  private static final float[] LOCAL_CHANCES = computeChances(LOCAL_HALF_CHANCE_HOURS);
  private static final float[] TRANSIT_CHANCES = computeChances(HALF_CHANCE_HOURS);
  private static final float[] AGE_FACTORS = new float[MAX_LIFETIME_HOURS + 1];
  private static final float[] LENGTH_FACTORS = new float[Envelope.MAX_BYTES + 1];

  /** By the hint here less the copy's, plus {@link CopyIndex#NO_HINT}. */
  private static final float[] HINT_FACTORS = new float[2 * CopyIndex.NO_HINT + 1];

  static {
    for (int hours = 0; hours < AGE_FACTORS.length; hours++) {
      AGE_FACTORS[hours] =
          (float) StrictMath.pow(2, (hours - REFERENCE_HOURS) / AGE_HALF_LIFE_HOURS);
    }
    for (int length = 0; length < LENGTH_FACTORS.length; length++) {
      double ratio = length <= Envelope.MAX_CONTROL_BYTES ? 1 : length / REFERENCE_BYTES;
      LENGTH_FACTORS[length] = (float) StrictMath.pow(ratio, LENGTH_EXPONENT);
    }
    Arrays.fill(HINT_FACTORS, UNDEPOSITED_FACTOR);
    HINT_FACTORS[CopyIndex.NO_HINT] = 1;
    for (int steps = 1; steps <= CopyIndex.NO_HINT; steps++) {
      float exponent = Math.max(MIN_BEHIND_EXPONENT, -steps / BEHIND_HALVING_HINT_STEPS);
      HINT_FACTORS[CopyIndex.NO_HINT + steps] = BEHIND_FACTOR * (float) StrictMath.pow(2, exponent);
    }
  }

  /** No {@link #getCopyFactor} exceeds this. */
  static final float MAX_COPY_FACTOR =
      UNDEPOSITED_FACTOR * LENGTH_FACTORS[Envelope.MAX_CONTROL_BYTES + 1];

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

  private static float[] computeChances(float halfChanceHours) {
    float[] chances = new float[MAX_LIFETIME_HOURS + 1];
    for (int remaining = 0; remaining < chances.length; remaining++) {
      float hours = Math.max(remaining / 4f, remaining - EXPIRY_SLACK_HOURS);
      chances[remaining] = hours * hours / (hours * hours + halfChanceHours * halfChanceHours);
    }
    return chances;
  }

  /** Steps widen with the cost, so that one byte resolves both villages and districts. */
  static int computeHint(float cost) {
    return Math.min(CopyIndex.NO_HINT - 1, (int) (HINT_STEPS_PER_ROOT_COST * Math.sqrt(cost)));
  }

  /** Returns the utility of the node that makes {@code claim}, by destination. */
  float[] computeUtilities(Claim claim) {
    float baseUtility =
        switch (claim.kind()) {
          case PHONE -> BASE_UTILITY;
          case WITHHELD -> claim.resident() ? UNKNOWN_UTILITY : BASE_UTILITY;
          case STATION -> STATION_UTILITY;
        };
    float localUtility = claim.resident() ? RESIDENT_UTILITY : VISITOR_UTILITY;
    float[] utilities = computeProgress(claim.headings());
    for (int destination = 0; destination < costs.length; destination++) {
      utilities[destination] =
          isLocal(destination) ? localUtility : baseUtility + TRIP_UTILITY * utilities[destination];
    }
    return utilities;
  }

  /** Returns, by destination, the factor for giving away what the holder may itself carry on. */
  float[] computeGiverFactors(Claim own) {
    float[] factors = computeProgress(own.headings());
    for (int destination = 0; destination < costs.length; destination++) {
      factors[destination] = 1 / (1 + OWN_TRIP_DISCOUNT * factors[destination]);
    }
    return factors;
  }

  /** Returns, by destination, the expected share of full progress at a trip's best stop. */
  private float[] computeProgress(List<Heading> headings) {
    float[] progress = new float[costs.length];
    for (int i = 0; i < headings.size() && zone != NO_ZONE; i++) {
      Heading heading = headings.get(i);
      float[] lowestCosts = costs.clone();
      for (int stop : routes.findPath(zone, routes.resolveZone(heading.zone()))) {
        float[] stopCosts = routes.getCosts(stop);
        for (int destination = 0; destination < costs.length; destination++) {
          lowestCosts[destination] = Math.min(lowestCosts[destination], stopCosts[destination]);
        }
      }
      for (int destination = 0; destination < costs.length; destination++) {
        float savedCost = costs[destination] - lowestCosts[destination];
        progress[destination] += heading.probability() * Math.min(1, savedCost / FULL_PROGRESS);
      }
    }
    return progress;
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

  /**
   * Returns the factor for the copy's remaining time, progress hint and length, without its age.
   */
  float getCopyFactor(CopyIndex index, int slot) {
    int destination = index.getZone(slot);
    return getChance(destination, getRemainingHours(index, slot))
        * HINT_FACTORS[CopyIndex.NO_HINT + hints[destination] - index.getHint(slot)]
        * LENGTH_FACTORS[index.getLength(slot)];
  }

  /** Returns the chance that an envelope can still arrive in time. */
  private float getChance(int destination, int remainingHours) {
    // An estimate of the route that is too high must not strand an envelope.
    int routeHours = Math.min(remainingHours * 3 / 4, (int) (costs[destination] * HOURS_PER_COST));
    float[] chances = isLocal(destination) ? LOCAL_CHANCES : TRANSIT_CHANCES;
    return chances[clampHours(remainingHours - routeHours)];
  }

  /** Returns the product of the chance and the age factor, for an envelope without a route. */
  static float getTimeFactor(int remainingHours, boolean local) {
    int hours = clampHours(remainingHours);
    return local ? LOCAL_CHANCES[hours] : TRANSIT_CHANCES[hours] * AGE_FACTORS[hours];
  }

  /** Ranks an envelope in transit: an old one has most likely been carried onward already. */
  static float getAgeFactor(int remainingHours) {
    return AGE_FACTORS[clampHours(remainingHours)];
  }

  private static int clampHours(int hours) {
    return Math.max(0, Math.min(MAX_LIFETIME_HOURS, hours));
  }

  int getRemainingHours(CopyIndex index, int slot) {
    return index.getExpiryHour(slot) - nowHour;
  }

  /** Returns the hint of a copy for {@code destination} that is here. */
  int getHintHere(int destination) {
    return hints[destination];
  }

  /** Returns whether the envelope has been nearer to its destination than this copy is. */
  boolean isAhead(CopyIndex index, int slot) {
    return index.getHint(slot) < getHintHere(index.getZone(slot));
  }

  /** Records that the envelope has reached this zone's residents or relay. */
  void markDeposited(CopyIndex index, int slot) {
    index.setHint(slot, Math.min(index.getHint(slot), getHintHere(index.getZone(slot))));
  }
}
