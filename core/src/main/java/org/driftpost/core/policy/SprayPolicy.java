package org.driftpost.core.policy;

import com.carrotsearch.hppc.IntArrayList;
import java.util.function.IntPredicate;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.Label;
import org.driftpost.core.link.LinkProperties;

/**
 * Plain stochastic binary spray-and-wait, the reference: announce everything, give half of the
 * count to each peer that lacks the envelope, and evict the oldest.
 */
final class SprayPolicy implements RoutingPolicy, Forwarding {
  private final CopyStore copies;
  private final CountedEviction eviction;
  private final int initialCount;

  SprayPolicy(CopyStore copies, CountedEviction eviction, int initialCount) {
    this.copies = copies;
    this.eviction = eviction;
    this.initialCount = initialCount;
  }

  @Override
  public boolean hasLinkClasses() {
    return false;
  }

  @Override
  public boolean hasCache() {
    return false;
  }

  @Override
  public int getInitialCount(boolean control) {
    return initialCount;
  }

  @Override
  public boolean adjustsInitialCount() {
    return false;
  }

  @Override
  public float getInitialWeight(boolean control) {
    return 1;
  }

  @Override
  public int getCountCap() {
    return HandoffLedger.MAX_GIVEN_COUNT;
  }

  @Override
  public Claim createClaim(LinkProperties link) {
    return Claim.STATIONARY;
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
  public Disclosure getDisclosure() {
    return Disclosure.createUnrestricted(true);
  }

  @Override
  public Selection selectAnnounced() {
    return selectByCount(count -> true);
  }

  @Override
  public int getAnnouncementMarginBits() {
    return 12;
  }

  @Override
  public IntArrayList findAnnounced(CopyIndex index) {
    return index.findAll();
  }

  @Override
  public Selection selectOffered() {
    return selectByCount(count -> count > 1);
  }

  @Override
  public long getPayloadBudgetBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public int getGivenCount(int availableCount) {
    return availableCount / 2;
  }

  /** Orders by the remaining lifetime, so newest first. */
  private Selection selectByCount(IntPredicate filter) {
    Selection.Builder builder =
        new Selection.Builder(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
    int nowHour = copies.getNowHour();
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        int remainingHours = index.getExpiryHour(slot) - nowHour;
        if (remainingHours > 0 && filter.test(copies.getAvailableCount(index, slot))) {
          builder.add(index, slot, Valuation.getAgeFactor(remainingHours));
        }
      }
    }
    return builder.build(Integer.MAX_VALUE);
  }
}
