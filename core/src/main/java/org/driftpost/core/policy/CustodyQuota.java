package org.driftpost.core.policy;

import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.platform.Clock;

/**
 * Limits the copies in a gateway's custody, which no eviction frees. An exit's queue may grow to a
 * multiple of the space that all queues leave. So a gateway that is off blocks neither the other
 * queues nor the copies that arrive for this zone.
 */
final class CustodyQuota {
  /** One queue alone stops at four fifths of the limit. */
  private static final int FREE_SPACE_FACTOR = 4;

  /** The queues leave this fraction of the cache to other copies. */
  private static final int RESERVE_DIVISOR = 4;

  /** A count scans the store. */
  private static final long RECOUNT_MILLIS = 1000;

  private final CopyStore copies;
  private final GatewayCustody custody;
  private final Clock clock;

  /** The latest count, plus the copies that were admitted since. */
  private long[] bytesByExitZone = {};

  private long totalBytes;
  private long recountMillis = Long.MIN_VALUE;

  CustodyQuota(CopyStore copies, GatewayCustody custody, Clock clock) {
    this.copies = copies;
    this.custody = custody;
    this.clock = clock;
  }

  /** Returns whether a cache of {@code budgetBytes} takes a copy for {@code destination}. */
  boolean hasSpace(int destination, long budgetBytes) {
    if (!needsCustody(destination)) {
      return true;
    }
    if (clock.getMonotonicMillis() >= recountMillis) {
      recountBytes();
    }
    long freeBytes = budgetBytes - budgetBytes / RESERVE_DIVISOR - totalBytes;
    return bytesByExitZone[custody.getExits().getExitZone(destination)]
        < FREE_SPACE_FACTOR * freeBytes;
  }

  /** Counts a copy that {@link #hasSpace} has admitted. */
  void addCopy(int destination, int length) {
    if (needsCustody(destination)) {
      bytesByExitZone[custody.getExits().getExitZone(destination)] += length;
      totalBytes += length;
    }
  }

  private boolean needsCustody(int destination) {
    return custody.isGateway() && !custody.getExits().isExitHere(destination);
  }

  private void recountBytes() {
    recountMillis = clock.getMonotonicMillis() + RECOUNT_MILLIS;
    GatewayExits exits = custody.getExits();
    bytesByExitZone = new long[exits.getZoneCount()];
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (custody.isInCustody(index, slot)) {
          bytesByExitZone[exits.getExitZone(index.getZone(slot))] += index.getChargedBytes(slot);
        }
      }
    }
    totalBytes = Arrays.stream(bytesByExitZone).sum();
  }
}
