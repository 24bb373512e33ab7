package org.driftpost.core.policy;

import java.util.function.IntPredicate;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.store.RecordStore;

/**
 * Frees space in the durable store, oldest copy first. Locked copies, and own envelopes that no
 * other device has taken, are never evicted.
 */
public record CountedEviction(RecordStore records, CopyStore copies) {
  /** One scan frees this fraction of the store, so that a full store does not scan per envelope. */
  private static final int SCAN_DIVISOR = 256;

  /** Peers cannot fill this fraction of the store, so the owner rarely waits for an eviction. */
  private static final int OWNER_RESERVE_DIVISOR = 16;

  /**
   * Frees space for the owner's data, and returns whether it now fits. Own envelopes that have left
   * go last, since a busy sender's would otherwise block its inbox for three days.
   */
  public boolean reserveForOwner(int recordBytes) {
    long limitBytes = records.getLiveLimitBytes() - recordBytes;
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    return evictOthers(limitBytes)
        || evictDownTo(limitBytes, index, slot -> !copies.isUnsent(index, slot));
  }

  /** Returns whether a peer's record fits without an eviction. */
  boolean hasSpaceForPeer(int recordBytes) {
    return records.getLiveBytes() + recordBytes <= getPeerLimitBytes();
  }

  boolean evictOldestForPeer(int recordBytes) {
    return evictOthers(getPeerLimitBytes() - recordBytes);
  }

  /** Returns the most that live records may take after a peer's is added. */
  private long getPeerLimitBytes() {
    long ownerBytes = records.getLiveBytes() - copies.getCountedBytes();
    return Math.min(getUnreservedBytes(), ownerBytes + getMaxCountedBytes());
  }

  /** Returns the most that others' counted copies may take of an otherwise empty store. */
  long getMaxCountedBytes() {
    return Math.min(getUnreservedBytes(), copies.getMaxCarriedBytes());
  }

  private long getUnreservedBytes() {
    return records.getLiveLimitBytes() - records.getLiveLimitBytes() / OWNER_RESERVE_DIVISOR;
  }

  /** Turns the oldest private counted copies of others into cache copies, down to a limit. */
  void demotePrivateDownTo(long limitBytes) {
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    if (index.getCountedBytes() > limitBytes) {
      long[] addresses =
          copies.listCounted(index, slot -> !index.hasFlag(slot, CopyIndex.AUTHORED));
      for (int i = 0; i < addresses.length && index.getCountedBytes() > limitBytes; i++) {
        copies.demote(Label.PRIVATE, addresses[i], RemovalReason.EVICTED);
      }
    }
  }

  private boolean evictOthers(long limitBytes) {
    CopyIndex privateCopies = copies.getCopies(Label.PRIVATE);
    return evictDownTo(
            limitBytes, privateCopies, slot -> !privateCopies.hasFlag(slot, CopyIndex.AUTHORED))
        || evictDownTo(limitBytes, copies.getCopies(Label.LOCAL), slot -> true);
  }

  private boolean evictDownTo(long limitBytes, CopyIndex index, IntPredicate filter) {
    if (records.getLiveBytes() <= limitBytes) {
      return true;
    }
    long targetBytes = limitBytes - limitBytes / SCAN_DIVISOR;
    long[] addresses = copies.listCounted(index, filter);
    for (int i = 0; i < addresses.length && records.getLiveBytes() > targetBytes; i++) {
      copies.remove(index, index.find(addresses[i]), RemovalReason.EVICTED);
    }
    return records.getLiveBytes() <= limitBytes;
  }
}
