package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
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

  /** Just below the cost of a route between gateways. */
  private static final float MIN_GATEWAY_PROGRESS = 0.9f;

  /** The slots of an index that are examined until the peer turns out to lack many copies. */
  private static final int SAMPLED_COUNT = 8192;

  /** A fifth of the shortest encounter. */
  private static final float FLOOD_SECONDS = 2;

  private final CopyStore copies;
  private final Disclosure disclosure;
  private final Valuation valuation;
  private final LinkBudget budget;
  private final Claim peer;
  private final boolean remote;
  private final boolean flooding;
  private final float localPrice;
  private final float transitPrice;
  private final float hubUtility;
  private final float[] utilities;

  /** Most copies are too light for any offer, and one comparison of integers skips them. */
  private final int[] minWeightCodes;

  OfferSelector(
      CopyStore copies,
      Disclosure disclosure,
      Valuation valuation,
      LinkBudget budget,
      WeightedForwarding.Sides sides) {
    this.copies = copies;
    this.disclosure = disclosure;
    this.valuation = valuation;
    this.budget = budget;
    peer = sides.peer();
    float[] remoteCosts = sides.remoteCosts();
    remote = remoteCosts != null;
    flooding = disclosure.resident() || remote;
    float price = budget.getPrice() * getLoadFactor(copies, disclosure);
    boolean carrier = !peer.resident() || peer.heading().probability() > CARRIER_PROBABILITY;
    transitPrice = price * (budget.fast && carrier ? CARRIER_PRICE_FACTOR : 1);
    localPrice = price * (budget.fast && peer.resident() ? RESIDENT_PRICE_FACTOR : 1);
    hubUtility = Valuation.HUB_UTILITY * peer.relayAffinity();
    utilities = valuation.computeUtilities(peer);
    minWeightCodes = new int[utilities.length];
    for (int zone = 0; zone < utilities.length; zone++) {
      // A gateway's bytes are capped, so it gets only what no other gateway is nearer to.
      boolean offRoute =
          remoteCosts != null
              && remoteCosts[zone] >= valuation.getCost(zone) - MIN_GATEWAY_PROGRESS;
      minWeightCodes[zone] =
          offRoute
              ? Weight.CODE_LIMIT
              : Weight.encode(getPrice(zone) / (utilities[zone] + hubUtility)) - 1;
    }
  }

  OfferQueue select(boolean whole, long seed) {
    OfferQueue.Builder builder = new OfferQueue.Builder(copies);
    for (Label label : Label.VALUES) {
      boolean visible = disclosure.labels().contains(label);
      if (!visible && !(label == Label.PRIVATE && disclosure.authoredCopies())) {
        continue;
      }
      CopyIndex index = copies.getCopies(label);
      if (visible && !whole && index.getSize() > SAMPLED_COUNT) {
        builder.markSampled();
      }
      int maxCount = visible && !whole ? SAMPLED_COUNT : Integer.MAX_VALUE;
      IntArrayList slots = index.findHeavier(minWeightCodes, maxCount, seed);
      for (int i = 0; i < slots.size(); i++) {
        if (visible || index.hasFlag(slots.buffer[i], CopyIndex.AUTHORED)) {
          addCandidate(builder, index, slots.buffer[i]);
        }
      }
      if (visible && flooding) {
        index.forEachUrgent(slot -> builder.addFlooded(index, slot));
      }
      index.ageRecent(seed);
    }
    return builder.build(Math.min(localPrice, transitPrice), budget.getBytes(FLOOD_SECONDS), seed);
  }

  private void addCandidate(OfferQueue.Builder builder, CopyIndex index, int slot) {
    int destination = index.getZone(slot);
    int remainingHours = valuation.getRemainingHours(index, slot);
    boolean atRelay = !remote && index.hasFlag(slot, CopyIndex.AT_RELAY);
    float value =
        index.getWeight(slot)
            * (utilities[destination] + (atRelay ? 0 : hubUtility))
            * Valuation.getTimeFactor(remainingHours);
    float rank =
        valuation.isLocal(destination) ? value : value * Valuation.getAgeFactor(remainingHours);
    if (remainingHours > 0 && copies.isUnsent(index, slot)) {
      // However short-lived, a message must leave its author.
      builder.add(index, slot, Math.max(rank, getPrice(destination)));
    } else if (value > getPrice(destination) && rank >= peer.admissionValue()) {
      builder.add(index, slot, rank);
    }
  }

  private float getPrice(int destination) {
    return valuation.isLocal(destination) ? localPrice : transitPrice;
  }

  private static float getLoadFactor(CopyStore copies, Disclosure disclosure) {
    int visibleCount = 0;
    for (Label label : disclosure.labels()) {
      visibleCount += copies.getCopies(label).getSize();
    }
    float load = Math.min(1, visibleCount / LOADED_COPY_COUNT);
    return load * load * load;
  }
}
