package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.Label;
import org.driftpost.core.link.LinkProperties;

/**
 * Plain stochastic binary spray-and-wait, the reference: announce everything, give half of the
 * count to each peer that lacks the envelope, and evict the oldest.
 */
record SprayPolicy(CopyStore copies, CountedEviction eviction, int initialCount)
    implements RoutingPolicy, Forwarding {
  private static final int MARGIN_BITS = 12;
  private static final int FIRST_OFFER_COUNT = 256;

  @Override
  public CopyRules getCopyRules() {
    CopyRules.NewCopy copy =
        new CopyRules.NewCopy(initialCount, /* adjusted= */ false, destination -> 1);
    return new CopyRules(/* caching= */ false, copy, copy, HandoffLedger.MAX_GIVEN_COUNT, 0);
  }

  @Override
  public Claim createClaim(LinkProperties link, LinkClass peerClass, boolean enrolled) {
    return Claim.RESIDENT;
  }

  @Override
  public Forwarding createForwarding(
      LinkProperties link, LinkClass peerClass, Claim own, Claim peer) {
    return this;
  }

  @Override
  public boolean reserveCounted(int chargedBytes) {
    return eviction.evictOldestForPeer(chargedBytes);
  }

  @Override
  public Disclosure disclosure() {
    return Disclosure.UNRESTRICTED;
  }

  @Override
  public Listing getListing() {
    return new Listing(0, 0, MARGIN_BITS, FIRST_OFFER_COUNT);
  }

  @Override
  public Selection selectAnnounced(boolean whole) {
    Selection.Builder builder = new Selection.Builder(copies);
    collectNewestFirst(0, builder::add);
    return builder.build(Integer.MAX_VALUE);
  }

  @Override
  public OfferQueue selectOffered() {
    OfferQueue queue = new OfferQueue(copies, OfferQueue.Source.NONE, 0, 0);
    collectNewestFirst(
        2, (index, slot, value) -> queue.addCandidate(index, slot, OfferQueue.getLevel(value)));
    return queue;
  }

  @Override
  public long getPayloadBudgetBytes() {
    return Long.MAX_VALUE;
  }

  private void collectNewestFirst(int minCount, Collector collector) {
    int nowHour = copies.getNowHour();
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        int remainingHours = index.getExpiryHour(slot) - nowHour;
        if (remainingHours > 0 && copies.getAvailableCount(index, slot) >= minCount) {
          // The value doubles with each 4 hours, and is 8 for a new message.
          collector.add(index, slot, Math.scalb(1f, remainingHours / 4 - 16));
        }
      }
    }
  }

  private interface Collector {
    void add(CopyIndex index, int slot, float value);
  }
}
