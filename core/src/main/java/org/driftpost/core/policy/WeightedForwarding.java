package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Share;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.Setting;
import org.driftpost.core.policy.RelayVisit.Listing;

/**
 * Weighted replication between two phones: offer while a copy's value exceeds the link's price.
 *
 * @param disclosedAddresses the own envelopes that peers without the zone key took in this stay
 */
record WeightedForwarding(
    CopyStore copies,
    Disclosure disclosure,
    Valuation valuation,
    Utilities peerUtilities,
    LinkBudget budget,
    Claim own,
    Claim peer,
    LongHashSet disclosedAddresses,
    boolean linkClasses,
    long seed)
    implements Forwarding {
  /** What is new to a station is rarer in its zone than the share says. */
  private static final float STATION_WEIGHT = 1;

  /** The part of an offered weight that moves to a peer that already holds the envelope. */
  private static final float MERGED_SHARE = 2 / 3f;

  /**
   * A visitor without the zone key passes each copy to few residents, and no later offer adds to
   * their weights. So each gets the copy's whole weight, of which the visitor loses only this
   * share.
   */
  private static final float UNLOADED_SHARE = 0.35f;

  private static final float ANNOUNCEMENT_ENTRY_BYTES = 1.6f;

  private static final float QUERY_VALUE_BYTES = 2.2f;
  private static final int MIN_QUERY_COUNT = 64;
  private static final int MAX_ANNOUNCED_COUNT = 16_384;

  private static final float FIRST_OFFER_SECONDS = 0.15f;
  private static final int OFFER_ENTRY_BYTES = 5;
  private static final int MIN_OFFER_COUNT = 32;
  private static final int MAX_FIRST_OFFER_COUNT = 256;
  private static final float PAYLOAD_SECONDS = 60;

  /** The most slots of an index that are examined for one list, and the most that are hashed. */
  private static final int LISTED_WINDOW_COUNT = 98_304;

  private static final int MAX_TESTED_COUNT = 24_576;

  /** A bit costs as much as a false match on a radio, where a phone tests some 500 addresses. */
  @Override
  public Listing getListing() {
    // A query to a peer without the zone key is all padding.
    float count =
        !disclosure.carriedCopies()
            ? 0
            : budget.getBytes(Setting.PHONE_ANNOUNCEMENT_SECONDS) / QUERY_VALUE_BYTES;
    int queryCount = linkClasses ? Math.max(MIN_QUERY_COUNT, (int) count) : 0;
    int offerCount = budget.getBytes(FIRST_OFFER_SECONDS) / OFFER_ENTRY_BYTES;
    offerCount = Math.max(MIN_OFFER_COUNT, Math.min(MAX_FIRST_OFFER_COUNT, offerCount));
    return new Listing(queryCount, getAnnouncedCount(), budget.fast ? 14 : 8, offerCount);
  }

  private int getAnnouncedCount() {
    float count = budget.getBytes(Setting.PHONE_ANNOUNCEMENT_SECONDS) / ANNOUNCEMENT_ENTRY_BYTES;
    return disclosure.carriedCopies() ? Math.min(MAX_ANNOUNCED_COUNT, (int) count) : 0;
  }

  @Override
  public Selection selectAnnounced(boolean whole) {
    Selection.Builder builder = new Selection.Builder(copies);
    for (Label label : disclosure.labels()) {
      CopyIndex index = copies.getCopies(label);
      IntArrayList slots =
          whole
              ? index.findHeavier(createZoneFilter(), Integer.MAX_VALUE, seed)
              : findTested(index);
      builder.addJittered(index, slots, seed);
    }
    return builder.build(whole ? Integer.MAX_VALUE : getAnnouncedCount());
  }

  @Override
  public IntArrayList findTested(CopyIndex index) {
    IntArrayList slots = index.findHeavier(createZoneFilter(), LISTED_WINDOW_COUNT, seed);
    if (slots.size() <= MAX_TESTED_COUNT) {
      return slots;
    }
    // A cyclic run, so that every copy has the same chance.
    IntArrayList tested = new IntArrayList(MAX_TESTED_COUNT);
    int start = (int) ((seed >>> Integer.SIZE) % slots.size());
    for (int i = 0; i < MAX_TESTED_COUNT; i++) {
      tested.add(slots.get((start + i) % slots.size()));
    }
    return tested;
  }

  /** Returns the weight codes that every copy for this zone exceeds. */
  private int[] createZoneFilter() {
    int[] minWeightCodes = new int[valuation.getZoneCount()];
    Arrays.setAll(minWeightCodes, zone -> valuation.isLocal(zone) ? -1 : Weight.CODE_LIMIT);
    return minWeightCodes;
  }

  @Override
  public OfferQueue selectOffered() {
    return new OfferSelector(this).createQueue();
  }

  @Override
  public long getPayloadBudgetBytes() {
    return budget.getBytes(PAYLOAD_SECONDS);
  }

  @Override
  public Share getShare(CopyIndex index, int slot) {
    return new Share(
        index.getWeight(slot) * (isUnloading() ? 1 : 0.5f),
        index.hasFlag(slot, CopyIndex.AT_RELAY),
        index.hasFlag(slot, CopyIndex.URGENT) && showsUrgency());
  }

  /** Returns whether this node lacks the zone key, and gives its copies to a resident. */
  private boolean isUnloading() {
    return disclosure.carriedCopies() && peer.kind() == Claim.Kind.WITHHELD;
  }

  /**
   * Returns whether a peer without the zone key may get this own envelope. One that left in an
   * earlier stay may be known, and would identify its author.
   */
  boolean isDisclosable(CopyIndex index, int slot) {
    return copies.isUnsent(index, slot) || disclosedAddresses.contains(index.getAddress(slot));
  }

  boolean showsUrgency() {
    return disclosure.resident();
  }

  @Override
  public void handleSent(CopyIndex index, int slot, Share share) {
    giveWeight(index, slot, share.weight() * getDeductedShare(index.getZone(slot)));
    index.setBackoff(slot, 0);
    if (!disclosure.carriedCopies()) {
      disclosedAddresses.add(index.getAddress(slot));
    }
  }

  @Override
  public void handleDeclined(CopyIndex index, int slot, float weight) {
    index.setWeight(slot, index.getWeight(slot) + weight * getDeductedShare(index.getZone(slot)));
  }

  /** Returns the part of a sent weight that this node's copy loses. */
  private float getDeductedShare(int destination) {
    if (own.kind() == Claim.Kind.STATION) {
      // A station meets many phones, and keeps its weight for those that take the copy further.
      return Math.min(1, peerUtilities.getUtility(destination) / Utilities.STATION_UTILITY);
    }
    return isUnloading() ? UNLOADED_SHARE : 1;
  }

  @Override
  public boolean reportsDeclined() {
    return disclosure.resident();
  }

  @Override
  public void handlePeerHolds(CopyIndex index, int slot, float weight, boolean atRelay) {
    if (!disclosure.carriedCopies()) {
      // The peer could otherwise mark an unsent envelope, and recognize it in another zone.
      return;
    }
    giveWeight(index, slot, getMergedWeight(weight));
    index.setBackoff(slot, index.getBackoff(slot) + 1);
    if (atRelay) {
      index.setFlag(slot, CopyIndex.AT_RELAY, true);
    }
  }

  private void giveWeight(CopyIndex index, int slot, float givenWeight) {
    float weight = index.getWeight(slot);
    // Another link may have taken weight since the offer.
    float keptWeight = Math.max(weight - givenWeight, weight / 4);
    index.setWeight(slot, keptWeight * peerUtilities.getWeightFactor(index.getZone(slot)));
    markShared(index, slot);
  }

  /** A station renews what it receives, so merging weights with it would inflate them. */
  private float getMergedWeight(float offeredWeight) {
    return hasStation() ? 0 : MERGED_SHARE * offeredWeight;
  }

  private boolean hasStation() {
    return own.kind() == Claim.Kind.STATION || peer.kind() == Claim.Kind.STATION;
  }

  /** Records that both nodes have the envelope. A station serves its zone as a relay does. */
  private void markShared(CopyIndex index, int slot) {
    if (hasStation() && disclosure.carriedCopies()) {
      index.setFlag(slot, CopyIndex.AT_RELAY, true);
    }
    if (peer.resident() || own.resident()) {
      valuation.markDeposited(index, slot);
    }
  }

  /**
   * An offer's value can match another envelope, whose flood would cause further false matches. So
   * only a copy, which has the whole address, passes the urgent bit on.
   */
  @Override
  public boolean needsOfferedCopy(CopyIndex index, int slot, Share share) {
    return share.urgent()
        && !index.hasFlag(slot, CopyIndex.URGENT)
        && copies.hasUrgentSpace(copies.getCopies(Label.LOCAL));
  }

  @Override
  public void mergeOffer(CopyIndex index, int slot, Share share) {
    takeShare(index, slot, share, getMergedWeight(share.weight()));
    index.setBackoff(slot, index.getBackoff(slot) + 1);
  }

  @Override
  public int getHintLevel(CopyIndex index, int slot) {
    return valuation.getHintLevel(index, slot);
  }

  @Override
  public void mergeHintLevel(CopyIndex index, int slot, int level) {
    valuation.mergeHintLevel(index, slot, level);
  }

  @Override
  public void handleReceived(CopyIndex index, int slot, Share share, int hint) {
    index.setHint(slot, Math.min(hint, index.getHint(slot)));
    boolean renewed =
        own.kind() == Claim.Kind.STATION
            && !valuation.isAhead(index, slot)
            && index.getLength(slot) > Envelope.MAX_CONTROL_BYTES;
    takeShare(index, slot, share, renewed ? STATION_WEIGHT : share.weight());
    if (share.urgent()) {
      copies.markUrgent(index, slot);
    }
  }

  private void takeShare(CopyIndex index, int slot, Share share, float weight) {
    index.setWeight(slot, index.getWeight(slot) + weight);
    if (share.atRelay()) {
      index.setFlag(slot, CopyIndex.AT_RELAY, true);
    }
    markShared(index, slot);
  }
}
