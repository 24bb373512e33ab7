package org.driftpost.core.policy;

import org.driftpost.core.carry.Attributes;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.envelope.Envelope;

/** What each copy is worth to the peer of one round, and whether that exceeds the link's price. */
final class OfferValuation {
  /** On a fast link, the factor on the price of a transit copy for a phone that may leave. */
  private static final float CARRIER_PRICE_FACTOR = 0.165f;

  private static final float CARRIER_PROBABILITY = 0.2f;

  /** On a fast link, the factor on the price of this zone's envelopes for a resident. */
  private static final float RESIDENT_PRICE_FACTOR = 0.21f;

  /** With fewer visible copies than this the network is lightly loaded, and prices fall. */
  private static final float LOADED_COPY_COUNT = 1000;

  /** The mean length of messages below which prices fall, since the same airtime carries more. */
  private static final float FULL_PRICE_BYTES = 165;

  private static final float MIN_LENGTH_FACTOR = 0.3f;
  private static final int LENGTH_SAMPLE_COUNT = 64;

  private final WeightedForwarding round;
  private final Valuation valuation;
  private final float localPrice;
  private final float transitPrice;

  /**
   * By twice the destination, the two holders' factor on a value. The next element is for a copy
   * that is at a relay, to which the peer's visits add nothing.
   */
  private final float[] holderFactors;

  /** By destination, the bits of the highest value that is not offered. They order like values. */
  private final int[] maxRejectedBits;

  OfferValuation(WeightedForwarding round) {
    this.round = round;
    valuation = round.valuation();
    Claim peer = round.peer();
    LinkBudget budget = round.budget();
    float price = budget.getPrice() * getLoadFactor() * getLengthFactor();
    boolean carrier =
        !peer.resident()
            || peer.kind() == Claim.Kind.STATION
            || peer.getDepartureProbability() > CARRIER_PROBABILITY;
    transitPrice = price * (budget.fast && carrier ? CARRIER_PRICE_FACTOR : 1);
    localPrice = price * (budget.fast && peer.resident() ? RESIDENT_PRICE_FACTOR : 1);
    float relayUtility =
        peer.kind() == Claim.Kind.WITHHELD ? 0 : Utilities.RELAY_UTILITY * peer.relayAffinity();
    Utilities utilities = round.peerUtilities();
    Utilities own = new Utilities(valuation, round.own());
    holderFactors = new float[2 * valuation.getZoneCount()];
    maxRejectedBits = new int[valuation.getZoneCount()];
    for (int zone = 0; zone < maxRejectedBits.length; zone++) {
      maxRejectedBits[zone] =
          Math.max(
              Float.floatToRawIntBits(getPrice(zone)),
              Float.floatToRawIntBits(peer.admissionValue()) - 1);
      holderFactors[2 * zone] =
          (utilities.getUtility(zone) + relayUtility) * own.getGiverFactor(zone);
      holderFactors[2 * zone + 1] = utilities.getUtility(zone) * own.getGiverFactor(zone);
    }
  }

  float getMinPrice() {
    return Math.min(localPrice, transitPrice);
  }

  /** Returns the value by which the copy is ordered, or 0 if it is not worth an offer. */
  float computeRank(long attributes) {
    int destination = Attributes.getZone(attributes);
    int flags = Attributes.getFlags(attributes);
    int remainingHours = Attributes.getExpiryHour(attributes) - valuation.nowHour;
    Valuation.Destination terms = valuation.getDestination(destination);
    float value =
        terms.computeValue(Attributes.getWeightCode(attributes), remainingHours)
            * terms.getHintFactor(Attributes.getHint(attributes))
            * holderFactors[2 * destination + (flags & CopyIndex.AT_RELAY) / CopyIndex.AT_RELAY];
    if ((flags & (CopyIndex.UNSENT | CopyIndex.QUARANTINED)) != 0) {
      // However short-lived, a message must leave its author.
      return (flags & CopyIndex.QUARANTINED) != 0 || remainingHours <= 0
          ? 0
          : Math.max(Math.max(value, getPrice(destination)), Float.MIN_NORMAL);
    }
    int bits = Float.floatToRawIntBits(value);
    return Float.intBitsToFloat(
        bits & ((maxRejectedBits[destination] - bits) >> (Integer.SIZE - 1)));
  }

  private float getPrice(int destination) {
    return valuation.isLocal(destination) ? localPrice : transitPrice;
  }

  private float getLengthFactor() {
    int messageCount = 0;
    int messageBytes = 0;
    for (Label label : round.disclosure().labels()) {
      CopyIndex index = round.copies().getCopies(label);
      for (int slot = 0;
          slot < index.getSize();
          slot += 1 + index.getSize() / LENGTH_SAMPLE_COUNT) {
        if (index.getLength(slot) > Envelope.MAX_CONTROL_BYTES) {
          messageCount++;
          messageBytes += index.getLength(slot);
        }
      }
    }
    float ratio = messageCount == 0 ? 1 : messageBytes / (messageCount * FULL_PRICE_BYTES);
    return Math.max(MIN_LENGTH_FACTOR, Math.min(1, ratio * ratio));
  }

  private float getLoadFactor() {
    int visibleCount = 0;
    for (Label label : round.disclosure().labels()) {
      visibleCount += round.copies().getCopies(label).getSize();
    }
    float load = Math.min(1, visibleCount / LOADED_COPY_COUNT);
    return load * load * load;
  }
}
