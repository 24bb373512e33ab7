package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.routing.RouteTable;

/**
 * The part of a copy's value that no holder affects, in one zone and hour: its rarity x its urgency
 * x the factors for its destination and progress hint. {@link Utilities} has the other part. An
 * optimizer chose the constants of both: journal/value-function.md.
 */
final class Valuation {
  /** Rarity is the weight, compressed around {@link #PIVOT_WEIGHT} by these exponents. */
  private static final float TRANSIT_EXPONENT = 0.77f;

  private static final float LOCAL_EXPONENT = 0.58f;
  private static final float PIVOT_WEIGHT = 0.125f;
  private static final int PIVOT_CODE = Weight.encode(PIVOT_WEIGHT);

  /** A copy gains less on a long route, since more can still go wrong. */
  private static final float COST_EXPONENT = -0.38f;

  private static final float REFERENCE_COST = 5;

  /** In a large zone, one more holder is less likely to be the one that meets the recipient. */
  private static final float LOCAL_POPULATION_EXPONENT = -0.35f;

  private static final float TRANSIT_POPULATION_EXPONENT = 0.2f;
  private static final float REFERENCE_POPULATION = 200;

  /** The range of the zones on which the exponents were fitted. */
  private static final int MIN_POPULATION = 100;

  private static final int MAX_POPULATION = 1000;

  /** The factor of a copy whose envelope has been nearer. It falls further with the distance. */
  private static final float BEHIND_FACTOR = 0.8f;

  private static final double BEHIND_HALVING_HINT_STEPS = 15;

  /** The factor of a copy that no resident of this zone is known to have. */
  private static final float UNDEPOSITED_FACTOR = 1.5f;

  /** With this long left beyond its route's time, an envelope has half its chance. */
  private static final float TRANSIT_HALF_CHANCE_HOURS = 8;

  private static final float LOCAL_HALF_CHANCE_HOURS = 3;

  /** The time that a route takes at best. */
  private static final float HOURS_PER_COST = 1;

  /** The header's expiry is this much later than the message's, on average. */
  private static final float EXPIRY_SLACK_HOURS = 2;

  private static final int MAX_LIFETIME_HOURS = 76;

  /** An old envelope in transit has most likely been carried onward already. */
  private static final double TRANSIT_HALF_LIFE_HOURS = 26;

  /** An old envelope in its zone has little time left to be fetched, so its value grows. */
  private static final double LOCAL_HALF_LIFE_HOURS = -60;

  /** The remaining hours at which an age factor is 1. */
  private static final int REFERENCE_HOURS = 50;

  private static final float HINT_STEPS_PER_ROOT_COST = 20;

  // By remaining hours.
  private static final float[] TRANSIT_CHANCES = computeChances(TRANSIT_HALF_CHANCE_HOURS);
  private static final float[] LOCAL_CHANCES = computeChances(LOCAL_HALF_CHANCE_HOURS);
  private static final float[] TRANSIT_AGE_FACTORS = computeAgeFactors(TRANSIT_HALF_LIFE_HOURS);
  private static final float[] LOCAL_AGE_FACTORS = computeAgeFactors(LOCAL_HALF_LIFE_HOURS);

  /** By the hint here less the copy's, plus {@link CopyIndex#NO_HINT}. */
  private static final float[] HINT_FACTORS = computeHintFactors();

  private static final float[] LOCAL_URGENCIES =
      computeUrgencies(LOCAL_CHANCES, LOCAL_AGE_FACTORS, 0);

  /** By the hours of the route, and then by remaining hours. */
  private static final float[][] TRANSIT_URGENCIES =
      IntStream.rangeClosed(0, MAX_LIFETIME_HOURS)
          .mapToObj(hours -> computeUrgencies(TRANSIT_CHANCES, TRANSIT_AGE_FACTORS, hours))
          .toArray(float[][]::new);

  /**
   * What the destination contributes to a value. A round can valuate 100,000 copies, so a value
   * takes no branch and few lookups.
   *
   * @param urgencies by remaining hours
   * @param hint the hint of a copy that is here
   */
  record Destination(int encodedExponent, float factor, float[] urgencies, int hint) {
    float computeValue(int weightCode, int remainingHours) {
      return Weight.raiseRatio(weightCode, PIVOT_CODE, encodedExponent)
          * factor
          * getUrgency(remainingHours);
    }

    float getUrgency(int remainingHours) {
      return urgencies[clampHours(remainingHours)];
    }

    float getHintFactor(int copyHint) {
      return HINT_FACTORS[CopyIndex.NO_HINT + hint - copyHint];
    }
  }

  final int zone;
  final int nowHour;
  final RouteTable routes;
  private final float[] costs;
  private final Destination[] destinations;

  /** Without a {@code zone}, every envelope counts as one for this zone. */
  Valuation(RouteTable routes, int zone, int nowHour) {
    this.routes = routes;
    this.zone = zone;
    this.nowHour = nowHour;
    costs = zone == NO_ZONE ? new float[routes.getZoneCount()] : routes.getCosts(zone);
    destinations = new Destination[costs.length];
    int population = zone == NO_ZONE ? MIN_POPULATION : routes.getPopulation(zone);
    float size =
        Math.max(MIN_POPULATION, Math.min(MAX_POPULATION, population)) / REFERENCE_POPULATION;
    for (int destination = 0; destination < costs.length; destination++) {
      float cost = costs[destination];
      boolean local = isLocal(destination);
      float factor =
          local
              ? Weight.raise(size, LOCAL_POPULATION_EXPONENT)
              : Weight.raise(size, TRANSIT_POPULATION_EXPONENT)
                  * Weight.raise(cost / REFERENCE_COST, COST_EXPONENT);
      destinations[destination] =
          new Destination(
              Weight.encodeExponent(getExponent(destination)),
              PIVOT_WEIGHT * factor,
              local
                  ? LOCAL_URGENCIES
                  : TRANSIT_URGENCIES[clampHours((int) (cost * HOURS_PER_COST))],
              computeHint(cost));
    }
  }

  private static float[] computeUrgencies(float[] chances, float[] ageFactors, int routeHours) {
    float[] urgencies = new float[MAX_LIFETIME_HOURS + 1];
    for (int hours = 0; hours < urgencies.length; hours++) {
      // An estimate of the route that is too high must not strand an envelope.
      int slackHours = hours - Math.min(hours * 3 / 4, routeHours);
      urgencies[hours] = chances[slackHours] * ageFactors[hours];
    }
    return urgencies;
  }

  private static float[] computeChances(float halfChanceHours) {
    float[] chances = new float[MAX_LIFETIME_HOURS + 1];
    for (int remaining = 0; remaining < chances.length; remaining++) {
      float hours = Math.max(remaining / 4f, remaining - EXPIRY_SLACK_HOURS);
      chances[remaining] = hours * hours / (hours * hours + halfChanceHours * halfChanceHours);
    }
    return chances;
  }

  private static float[] computeAgeFactors(double halfLifeHours) {
    float[] factors = new float[MAX_LIFETIME_HOURS + 1];
    for (int remaining = 0; remaining < factors.length; remaining++) {
      factors[remaining] = (float) StrictMath.pow(2, (remaining - REFERENCE_HOURS) / halfLifeHours);
    }
    return factors;
  }

  private static float[] computeHintFactors() {
    float[] factors = new float[2 * CopyIndex.NO_HINT + 1];
    Arrays.fill(factors, UNDEPOSITED_FACTOR);
    factors[CopyIndex.NO_HINT] = 1;
    for (int steps = 1; steps <= CopyIndex.NO_HINT; steps++) {
      factors[CopyIndex.NO_HINT + steps] =
          BEHIND_FACTOR * (float) StrictMath.pow(2, -steps / BEHIND_HALVING_HINT_STEPS);
    }
    return factors;
  }

  /** Steps widen with the cost, so that one byte resolves both villages and districts. */
  static int computeHint(float cost) {
    return Math.min(CopyIndex.NO_HINT - 1, (int) (HINT_STEPS_PER_ROOT_COST * Math.sqrt(cost)));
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

  /** Returns the value of a copy to a node with the utility 1, before {@link #getHintFactor}. */
  float computeValue(int destination, float weight, int remainingHours) {
    return destinations[destination].computeValue(Weight.encode(weight), remainingHours);
  }

  Destination getDestination(int destination) {
    return destinations[destination];
  }

  private float getExponent(int destination) {
    return isLocal(destination) ? LOCAL_EXPONENT : TRANSIT_EXPONENT;
  }

  /** Returns the chance of still arriving in time, times the age factor. */
  float getUrgency(int destination, int remainingHours) {
    return destinations[destination].getUrgency(remainingHours);
  }

  float getHintFactor(CopyIndex index, int slot) {
    return destinations[index.getZone(slot)].getHintFactor(index.getHint(slot));
  }

  static float getAgeFactor(int remainingHours) {
    return TRANSIT_AGE_FACTORS[clampHours(remainingHours)];
  }

  private static int clampHours(int hours) {
    return Math.max(0, Math.min(MAX_LIFETIME_HOURS, hours));
  }

  int getRemainingHours(CopyIndex index, int slot) {
    return index.getExpiryHour(slot) - nowHour;
  }

  /** Returns the hint of a copy for {@code destination} that is here. */
  int getHintHere(int destination) {
    return destinations[destination].hint;
  }

  /** Returns whether the envelope has been nearer to its destination than this copy is. */
  boolean isAhead(CopyIndex index, int slot) {
    return index.getHint(slot) < getHintHere(index.getZone(slot));
  }

  /** Records that the envelope has reached this zone's residents or relay. */
  void markDeposited(CopyIndex index, int slot) {
    lowerHint(index, slot, getHintHere(index.getZone(slot)));
  }

  /** Returns by how many parts of the hint here the copy's is lower, rounded down. */
  int getHintLevel(CopyIndex index, int slot) {
    int hintHere = getHintHere(index.getZone(slot));
    int steps = hintHere - index.getHint(slot);
    return steps > 0 ? Forwarding.MAX_HINT_LEVEL * steps / hintHere : 0;
  }

  /** Applies a peer's positive result of {@link #getHintLevel}. */
  void mergeHintLevel(CopyIndex index, int slot, int level) {
    int hintHere = getHintHere(index.getZone(slot));
    lowerHint(index, slot, hintHere - level * hintHere / Forwarding.MAX_HINT_LEVEL);
  }

  /** An own envelope gets no exception, by which a peer could recognize its author. */
  private static void lowerHint(CopyIndex index, int slot, int hint) {
    index.setHint(slot, Math.min(index.getHint(slot), hint));
  }
}
