package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.routing.RouteTable;

/** Changes weights for what time and the node's own movement say about an envelope's rarity. */
final class WeightAging {
  static final int SWEEP_HOURS = 2;

  private static final float MESSAGE_WEIGHT = 15;

  /** A message that stays in its zone needs few copies, and more would delay those in transit. */
  private static final float LOCAL_MESSAGE_WEIGHT = 2;

  /**
   * Most local messages have been vaccinated by the time that this many hours remain. The others
   * have not reached the recipient's part of the zone, so their author gives them the full weight.
   */
  private static final int OVERDUE_REMAINING_HOURS = 60;

  static final float CONTROL_WEIGHT = 0.22f;

  /** The weights toward which progress renews a message, in a zone of the reference population. */
  private static final float TRANSIT_WEIGHT = 1.85f;

  private static final float ARRIVAL_WEIGHT = 3.2f;
  private static final double REFERENCE_POPULATION = 150;

  /** A larger zone needs more copies before one meets the recipient or the next traveller. */
  private static final double POPULATION_EXPONENT = 0.63;

  private static final float VACCINE_DECAY = 0.8f;

  /** Progress raises weight / target to this power, less the saved cost over FULL_RENEWAL. */
  private static final float RENEWAL_EXPONENT = 0.58f;

  private static final float FULL_RENEWAL = 5.8f;

  private WeightAging() {}

  /** Returns the first weight, which an author restores until a relay has its message. */
  static float getMessageWeight(RouteTable routes, int zone, int destination) {
    return destination == zone && routes.getZoneCount() > 1
        ? Math.min(MESSAGE_WEIGHT, LOCAL_MESSAGE_WEIGHT * getZoneScale(routes, zone))
        : MESSAGE_WEIGHT;
  }

  private static float getZoneScale(RouteTable routes, int zone) {
    double ratio = Math.max(1, routes.getPopulation(zone) / REFERENCE_POPULATION);
    return (float) StrictMath.pow(ratio, POPULATION_EXPONENT);
  }

  /** Applies {@link #SWEEP_HOURS} of time. */
  static void sweep(CopyStore copies, Valuation here) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    for (int slot = 0; slot < index.getSize(); slot++) {
      if (!index.hasFlag(slot, CopyIndex.AUTHORED) || index.hasFlag(slot, CopyIndex.CONTROL)) {
        continue;
      }
      int destination = index.getZone(slot);
      if (destination == here.zone
          && here.getRemainingHours(index, slot) < OVERDUE_REMAINING_HOURS) {
        index.setWeight(slot, MESSAGE_WEIGHT);
      } else if (!index.hasFlag(slot, CopyIndex.AT_RELAY) && !here.isAhead(index, slot)) {
        index.setWeight(slot, getMessageWeight(here.routes, here.zone, destination));
      }
    }
    for (Label label : Label.VALUES) {
      CopyIndex vaccines = copies.getVaccines(label);
      for (int slot = 0; slot < vaccines.getSize(); slot++) {
        vaccines.setWeight(slot, vaccines.getWeight(slot) * VACCINE_DECAY);
      }
    }
  }

  /**
   * Renews the private copies for a move from where the route costs were {@code costsBefore}. A
   * detour keeps the weight, since most travellers come back.
   */
  static void renewPrivate(CopyStore copies, float[] costsBefore, Valuation here) {
    float zoneScale = getZoneScale(here.routes, here.zone);
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    for (int slot = 0; slot < index.getSize(); slot++) {
      int destination = index.getZone(slot);
      float progress = costsBefore[destination] - here.getCost(destination);
      float target =
          index.getLength(slot) <= Envelope.MAX_CONTROL_BYTES
              ? CONTROL_WEIGHT
              : zoneScale * (here.isLocal(destination) ? ARRIVAL_WEIGHT : TRANSIT_WEIGHT);
      float weight = index.getWeight(slot);
      if (progress > 0 && here.getHintHere(destination) < index.getHint(slot) && weight < target) {
        float exponent = Math.max(0, RENEWAL_EXPONENT - progress / FULL_RENEWAL);
        index.setWeight(slot, target * Weight.raise(weight / target, exponent));
      }
    }
  }
}
