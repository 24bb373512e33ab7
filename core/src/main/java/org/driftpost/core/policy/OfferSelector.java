package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;

/** Finds the visible copies whose value to a peer exceeds the link's price. */
final class OfferSelector {
  /** On a fast link, the factor on the price of a transit copy for a phone that may leave. */
  private static final float CARRIER_PRICE_FACTOR = 0.1f;

  private static final float CARRIER_PROBABILITY = 0.2f;

  /** On a fast link, the factor on the price of this zone's envelopes for a resident. */
  private static final float RESIDENT_PRICE_FACTOR = 0.3f;

  /** With fewer visible copies than this the network is lightly loaded, and prices fall. */
  private static final float LOADED_COPY_COUNT = 1000;

  /** The slots of an index that are examined until the peer turns out to lack many copies. */
  private static final int SAMPLED_COUNT = 8192;

  /** A fifth of the shortest encounter. */
  private static final float FLOOD_SECONDS = 2;

  private final WeightedForwarding round;
  private final Valuation valuation;
  private final float localPrice;
  private final float transitPrice;
  private final float hubUtility;
  private final float[] utilities;

  /** Most copies are too light for any offer, and one comparison of integers skips them. */
  private final int[] minWeightCodes;

  OfferSelector(WeightedForwarding round) {
    this.round = round;
    valuation = round.valuation();
    Claim peer = round.peer();
    LinkBudget budget = round.budget();
    float price = budget.getPrice() * getLoadFactor();
    boolean carrier = !peer.resident() || peer.heading().probability() > CARRIER_PROBABILITY;
    transitPrice = price * (budget.fast && carrier ? CARRIER_PRICE_FACTOR : 1);
    localPrice = price * (budget.fast && peer.resident() ? RESIDENT_PRICE_FACTOR : 1);
    hubUtility = Valuation.HUB_UTILITY * peer.relayAffinity();
    utilities = valuation.computeUtilities(peer);
    minWeightCodes = new int[utilities.length];
    for (int zone = 0; zone < utilities.length; zone++) {
      minWeightCodes[zone] = Weight.encode(getPrice(zone) / (utilities[zone] + hubUtility)) - 1;
    }
  }

  OfferQueue select(boolean whole) {
    Selection.Builder builder = new Selection.Builder(round.copies());
    boolean sampled = false;
    if (round.disclosure().authoredCopies()) {
      CopyIndex index = round.copies().getCopies(Label.PRIVATE);
      index.forEachAuthored(
          slot -> {
            if (round.isDisclosable(index, slot)) {
              addCandidate(builder, index, slot);
            }
          });
    }
    for (Label label : round.disclosure().labels()) {
      CopyIndex index = round.copies().getCopies(label);
      int maxCount = whole ? Integer.MAX_VALUE : SAMPLED_COUNT;
      sampled |= index.getSize() > maxCount;
      IntArrayList slots = index.findHeavier(minWeightCodes, maxCount, round.seed());
      for (int i = 0; i < slots.size(); i++) {
        addCandidate(builder, index, slots.buffer[i]);
      }
      if (round.showsUrgency()) {
        index.forEachUrgent(
            slot -> {
              if (!isWithheld(index, slot)) {
                OfferQueue.addAtLevel(builder, index, slot, OfferQueue.FLOOD_LEVEL);
              }
            });
      }
      index.ageRecent(round.seed());
    }
    int floodBytes = round.budget().getBytes(FLOOD_SECONDS);
    return new OfferQueue(
        builder, sampled, Math.min(localPrice, transitPrice), floodBytes, round.seed());
  }

  private void addCandidate(Selection.Builder builder, CopyIndex index, int slot) {
    if (isWithheld(index, slot)) {
      return;
    }
    int destination = index.getZone(slot);
    int remainingHours = valuation.getRemainingHours(index, slot);
    boolean atRelay = index.hasFlag(slot, CopyIndex.AT_RELAY);
    float value =
        index.getWeight(slot)
            * (utilities[destination] + (atRelay ? 0 : hubUtility))
            * Valuation.getTimeFactor(remainingHours);
    float rank =
        valuation.isLocal(destination) ? value : value * Valuation.getAgeFactor(remainingHours);
    if (remainingHours > 0 && round.copies().isUnsent(index, slot)) {
      // However short-lived, a message must leave its author.
      OfferQueue.addCandidate(builder, index, slot, Math.max(rank, getPrice(destination)));
    } else if (value > getPrice(destination) && rank >= round.peer().admissionValue()) {
      OfferQueue.addCandidate(builder, index, slot, rank);
    }
  }

  private static boolean isWithheld(CopyIndex index, int slot) {
    return index.hasFlag(slot, CopyIndex.QUARANTINED);
  }

  private float getPrice(int destination) {
    return valuation.isLocal(destination) ? localPrice : transitPrice;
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
