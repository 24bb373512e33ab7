package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.network.Setting;
import org.driftpost.core.routing.MovementTracker;
import org.jspecify.annotations.Nullable;

/** Weighted replication between two phones: offer while a copy's value exceeds the link's price. */
final class WeightedForwarding implements Forwarding {
  private static final float ANNOUNCEMENT_ENTRY_BYTES = 1.6f;
  private static final float OFFER_SECONDS = 1;
  private static final int OFFER_ENTRY_BYTES = 4;
  private static final float PAYLOAD_SECONDS = 25;

  /** On a fast link, the factor on the price of a transit copy for a phone that may leave. */
  private static final float CARRIER_PRICE_FACTOR = 0.1f;

  private static final float CARRIER_PROBABILITY = 0.2f;

  /** On a fast link, the factor on the price of this zone's envelopes for a resident. */
  private static final float RESIDENT_PRICE_FACTOR = 0.3f;

  /** With fewer visible copies than this the network is lightly loaded, and prices fall. */
  private static final float LOADED_COPY_COUNT = 1000;

  /** On a slow link, the factor on a copy's price for each offer in a row that found it held. */
  private static final float BACKOFF_FACTOR = 3;

  /** Just below the cost of a route between gateways. */
  private static final float MIN_GATEWAY_PROGRESS = 0.9f;

  private final CopyStore copies;
  private final Disclosure disclosure;
  private final Valuation valuation;
  private final LinkBudget budget;
  private final Claim peer;
  private final boolean depositing;
  private final long seed;

  /** Over a gateway link, the route costs from the peer's zone. */
  private final float @Nullable [] remoteCosts;

  /** The two claims of a round, and the peer's route costs if it is in another zone. */
  record Sides(Claim own, Claim peer, float @Nullable [] remoteCosts) {}

  WeightedForwarding(
      CopyStore copies,
      Disclosure disclosure,
      Valuation valuation,
      LinkBudget budget,
      Sides sides,
      long seed) {
    this.copies = copies;
    this.disclosure = disclosure;
    this.valuation = valuation;
    this.budget = budget;
    this.seed = seed;
    peer = sides.peer();
    remoteCosts = sides.remoteCosts();
    depositing = peer.resident() || sides.own().resident();
  }

  @Override
  public Disclosure getDisclosure() {
    return disclosure;
  }

  @Override
  public Selection selectAnnounced() {
    Selection.Builder builder = createBuilder();
    for (Label label : disclosure.labels()) {
      CopyIndex index = copies.getCopies(label);
      IntArrayList localSlots = findLocal(index);
      builder.addJittered(index, localSlots, seed, false);
      if (budget.fast && localSlots.size() < index.getSize()) {
        builder.addJittered(index, index.findByZone(valuation.zone, true), seed, true);
      }
    }
    return builder.build(
        (int) (budget.getBytes(Setting.PHONE_ANNOUNCEMENT_SECONDS) / ANNOUNCEMENT_ENTRY_BYTES));
  }

  /** A bit costs as much as a false match on a radio, where a phone tests some 500 addresses. */
  @Override
  public int getAnnouncementMarginBits() {
    return budget.fast ? 14 : 8;
  }

  /** A fast link has airtime to list everything, which lets the peer's vaccines find it. */
  @Override
  public IntArrayList findAnnounced(CopyIndex index) {
    return budget.fast ? index.findAll() : findLocal(index);
  }

  private IntArrayList findLocal(CopyIndex index) {
    return valuation.zone == MovementTracker.NO_ZONE
        ? index.findAll()
        : index.findByZone(valuation.zone, false);
  }

  @Override
  public Selection selectOffered() {
    float price = budget.getPrice() * getLoadFactor();
    boolean carrier = !peer.resident() || peer.heading().probability() > CARRIER_PROBABILITY;
    float transitPrice = price * (budget.fast && carrier ? CARRIER_PRICE_FACTOR : 1);
    float localPrice = price * (budget.fast && peer.resident() ? RESIDENT_PRICE_FACTOR : 1);
    float[] utilities = valuation.computeUtilities(peer);
    float hubUtility = Valuation.HUB_UTILITY * peer.relayAffinity();
    // Most copies are too light for any offer, and one comparison of integers skips them.
    int[] minWeightCodes = new int[utilities.length];
    for (int zone = 0; zone < utilities.length; zone++) {
      float zonePrice = valuation.isLocal(zone) ? localPrice : transitPrice;
      minWeightCodes[zone] =
          remoteCosts != null && !isOnRouteOfGateway(remoteCosts, zone)
              ? Weight.CODE_LIMIT
              : Weight.encode(zonePrice / (utilities[zone] + hubUtility)) - 1;
    }
    Selection.Builder builder = createBuilder();
    for (Label label : Label.VALUES) {
      boolean visible = disclosure.labels().contains(label);
      if (!visible && !(label == Label.PRIVATE && disclosure.authoredCopies())) {
        continue;
      }
      CopyIndex index = copies.getCopies(label);
      IntArrayList slots = index.findHeavier(minWeightCodes);
      for (int i = 0; i < slots.size(); i++) {
        int slot = slots.buffer[i];
        if (visible || index.hasFlag(slot, CopyIndex.AUTHORED)) {
          int destination = index.getZone(slot);
          float utility = utilities[destination] + (isAtRelay(index, slot) ? 0 : hubUtility);
          addOffer(
              builder,
              index,
              slot,
              utility,
              valuation.isLocal(destination) ? localPrice : transitPrice);
        }
      }
    }
    return builder.build(budget.getBytes(OFFER_SECONDS) / OFFER_ENTRY_BYTES);
  }

  private void addOffer(
      Selection.Builder builder, CopyIndex index, int slot, float utility, float price) {
    int remainingHours = valuation.getRemainingHours(index, slot);
    float value = index.getWeight(slot) * utility * Valuation.getTimeFactor(remainingHours);
    float rank =
        valuation.isLocal(index.getZone(slot))
            ? value
            : value * Valuation.getAgeFactor(remainingHours);
    // A slow link's offers cost as much as its payloads, so one that keeps failing gets dearer.
    float offerPrice = price;
    for (int i = budget.fast ? 0 : index.getBackoff(slot); i > 0; i--) {
      offerPrice *= BACKOFF_FACTOR;
    }
    if (value > offerPrice && rank >= peer.admissionValue()) {
      builder.add(index, slot, rank);
    } else if (remainingHours > 0 && copies.isUnsent(index, slot)) {
      // However short-lived, a message must leave its author.
      builder.add(index, slot, price);
    }
  }

  /** A gateway's bytes are capped, so it gets only what no other gateway is nearer to. */
  private boolean isOnRouteOfGateway(float[] peerCosts, int destination) {
    return peerCosts[destination] < valuation.getCost(destination) - MIN_GATEWAY_PROGRESS;
  }

  private float getLoadFactor() {
    int visibleCount = 0;
    for (Label label : disclosure.labels()) {
      visibleCount += copies.getCopies(label).getSize();
    }
    float load = Math.min(1, visibleCount / LOADED_COPY_COUNT);
    return load * load * load;
  }

  @Override
  public long getPayloadBudgetBytes() {
    return budget.getBytes(PAYLOAD_SECONDS);
  }

  @Override
  public int getGivenCount(int availableCount) {
    return availableCount / 2;
  }

  @Override
  public float getShare(CopyIndex index, int slot) {
    return index.getWeight(slot) / 2;
  }

  @Override
  public boolean isAtRelay(CopyIndex index, int slot) {
    return index.hasFlag(slot, CopyIndex.AT_RELAY) && remoteCosts == null;
  }

  @Override
  public void handleSent(CopyIndex index, int slot, float share) {
    giveShare(index, slot, share);
    index.setBackoff(slot, 0);
  }

  @Override
  public void handlePeerHolds(CopyIndex index, int slot, float share, boolean atRelay) {
    giveShare(index, slot, share);
    index.setBackoff(slot, index.getBackoff(slot) + (budget.fast ? 0 : 1));
    if (atRelay) {
      index.setFlag(slot, CopyIndex.AT_RELAY, true);
    }
  }

  private void giveShare(CopyIndex index, int slot, float share) {
    float weight = index.getWeight(slot);
    // Another link may have taken weight since the offer.
    index.setWeight(slot, Math.max(weight - share, weight / 4));
    if (depositing) {
      valuation.markDeposited(index, slot);
    }
  }

  @Override
  public void mergeOffer(CopyIndex index, int slot, float share, boolean atRelay) {
    takeShare(index, slot, share, atRelay);
  }

  @Override
  public void handleReceived(CopyIndex index, int slot, float share, int hint, boolean atRelay) {
    index.setHint(slot, Math.min(hint, index.getHint(slot)));
    if (remoteCosts == null) {
      takeShare(index, slot, share, atRelay);
    } else {
      index.setWeight(slot, index.getWeight(slot) + share);
      WeightAging.renewCopy(index, slot, remoteCosts[index.getZone(slot)], valuation);
    }
  }

  private void takeShare(CopyIndex index, int slot, float share, boolean atRelay) {
    index.setWeight(slot, index.getWeight(slot) + share);
    if (atRelay) {
      index.setFlag(slot, CopyIndex.AT_RELAY, true);
    }
    if (depositing) {
      valuation.markDeposited(index, slot);
    }
  }

  private Selection.Builder createBuilder() {
    return new Selection.Builder(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
  }
}
