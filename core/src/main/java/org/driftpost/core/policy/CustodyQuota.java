package org.driftpost.core.policy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.CountedRecords;
import org.driftpost.core.carry.Label;
import org.driftpost.core.platform.Clock;

/**
 * Limits the copies that a gateway protects from eviction. Those for one exit, and those from one
 * gateway, may grow to a multiple of the space that the others leave. So a gateway that is off, or
 * one that floods, blocks no other.
 */
final class CustodyQuota {
  /** One queue alone stops at four fifths of the limit. */
  private static final int FREE_SPACE_FACTOR = 4;

  /** The copies in custody leave this fraction of the cache to others. */
  private static final int CUSTODY_RESERVE_DIVISOR = 4;

  /** The arrivals and the copies in custody leave this fraction, mostly for vaccines. */
  private static final int ARRIVAL_RESERVE_DIVISOR = 8;

  /** A count scans the store. */
  private static final long RECOUNT_MILLIS = 1000;

  private final CopyStore copies;
  private final GatewayCustody custody;
  private final Clock clock;

  // Each is the latest count, plus the copies that were admitted since.
  private long[] bytesByExitZone = {};
  private long custodyBytes;
  private long arrivalBytes;

  /**
   * An estimate, since a copy does not record its sender: all shrink with {@link #arrivalBytes}.
   */
  private final Map<Long, Long> arrivalBytesBySender = new HashMap<>();

  private long recountMillis = Long.MIN_VALUE;

  CustodyQuota(CopyStore copies, GatewayCustody custody, Clock clock) {
    this.copies = copies;
    this.custody = custody;
    this.clock = clock;
  }

  /**
   * Returns whether a cache of {@code budgetBytes} takes a phone's copy for {@code destination}.
   */
  boolean hasSpace(int destination, long budgetBytes) {
    if (!custody.needsCustody(destination)) {
      return true;
    }
    long limitBytes = budgetBytes - budgetBytes / CUSTODY_RESERVE_DIVISOR;
    long storedBytes = getMaxStoredBytes();
    if (storedBytes < FREE_SPACE_FACTOR * (limitBytes - storedBytes)) {
      // The copy would fit even if all others were in its queue.
      return true;
    }
    recountIfDue();
    return bytesByExitZone[custody.getExits().getExitZone(destination)]
        < FREE_SPACE_FACTOR * (limitBytes - custodyBytes);
  }

  /** Returns at least the charged bytes of all copies. No total has those of the authored ones. */
  private long getMaxStoredBytes() {
    CopyIndex local = copies.getCopies(Label.LOCAL);
    CopyIndex carried = copies.getCopies(Label.PRIVATE);
    return local.getCacheBytes()
        + local.getCountedBytes()
        + carried.getCacheBytes()
        + (long) carried.getSize() * CountedRecords.getChargedBytes(CacheItem.MAX_BYTES);
  }

  /** Counts a copy that {@link #hasSpace} has admitted. */
  void addCopy(int destination, int length) {
    // An outdated count is not used again.
    if (custody.needsCustody(destination) && clock.getMonotonicMillis() < recountMillis) {
      bytesByExitZone[custody.getExits().getExitZone(destination)] += length;
      custodyBytes += length;
    }
  }

  /** Counts a copy from the gateway {@code senderId}, or returns false if it exceeds the quota. */
  boolean tryAddArrival(long senderId, int length, long budgetBytes) {
    recountIfDue();
    long freeBytes =
        budgetBytes - budgetBytes / ARRIVAL_RESERVE_DIVISOR - custodyBytes - arrivalBytes;
    if (arrivalBytesBySender.getOrDefault(senderId, 0L) >= FREE_SPACE_FACTOR * freeBytes) {
      return false;
    }
    arrivalBytesBySender.merge(senderId, (long) length, Long::sum);
    arrivalBytes += length;
    return true;
  }

  private void recountIfDue() {
    if (clock.getMonotonicMillis() < recountMillis) {
      return;
    }
    recountMillis = clock.getMonotonicMillis() + RECOUNT_MILLIS;
    GatewayExits exits = custody.getExits();
    bytesByExitZone = new long[exits.getZoneCount()];
    long countedArrivalBytes = 0;
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (custody.isInCustody(index, slot)) {
          bytesByExitZone[exits.getExitZone(index.getZone(slot))] += index.getChargedBytes(slot);
        } else if (custody.isAwaitingPickup(index, slot)) {
          countedArrivalBytes += index.getChargedBytes(slot);
        }
      }
    }
    custodyBytes = Arrays.stream(bytesByExitZone).sum();
    double remainingShare = Math.min(1, (double) countedArrivalBytes / Math.max(1, arrivalBytes));
    arrivalBytesBySender.replaceAll((sender, bytes) -> (long) (bytes * remainingShare));
    arrivalBytes = countedArrivalBytes;
  }
}
