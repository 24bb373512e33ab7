package org.driftpost.core.carry;

import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.routing.Router;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/**
 * Decides which envelopes make room for new data. Locked envelopes, and own envelopes that no other
 * device has taken, are never evicted.
 */
public final class EvictionPolicy {
  /** After this long in its destination zone, an envelope has most likely been fetched. */
  private static final long ANNOUNCED_SECONDS = 24 * 3600;

  /** One scan frees this fraction of the store, so that a full store does not scan per envelope. */
  private static final int SCAN_DIVISOR = 256;

  /** After a scan that freed too little, strangers are declined for this long without another. */
  private static final long RESCAN_SECONDS = 60;

  /** The classes of victim, in eviction order. Each is evicted oldest first. */
  private enum Tier {
    EXPIRED,
    DEPOSIT,
    LONG_ANNOUNCED,
    ANY,
    /** Without this tier, a busy sender's own envelopes would block its inbox for three days. */
    OWN_SENT
  }

  private final RecordStore records;
  private final EnvelopeStore envelopes;
  private final NodeClock clock;
  private final Router router;
  private final boolean oldestFirst;

  /** Room that strangers cannot fill, so that the owner rarely waits for an eviction. */
  private final long ownerReserveBytes;

  private long failedScanSeconds = -RESCAN_SECONDS;

  public EvictionPolicy(
      RecordStore records,
      EnvelopeStore envelopes,
      NodeClock clock,
      Router router,
      NetworkFile network,
      Role role) {
    this.records = records;
    this.envelopes = envelopes;
    this.clock = clock;
    this.router = router;
    oldestFirst =
        network.getDesign() == Design.BASELINE
            || network.getInt(Setting.OLDEST_FIRST_EVICTION) == 1;
    ownerReserveBytes = records.getLiveLimitBytes() / (role == Role.PHONE ? 16 : 256);
  }

  /** Makes room for the owner's data at any stranger's cost; returns whether it now fits. */
  public boolean reserveForOwner(int recordBytes) {
    return evictDownTo(records.getLiveLimitBytes() - recordBytes, Tier.OWN_SENT);
  }

  /**
   * Makes room for a stranger's envelope; returns whether it now fits. The zoned design declines
   * rather than evict what may be an only copy, because a declined envelope stays with its giver.
   */
  public boolean reserveForStranger(int recordBytes) {
    long limitBytes = getStrangerLimitBytes() - recordBytes;
    if (records.getLiveBytes() <= limitBytes) {
      return true;
    }
    if (Math.abs(clock.getNowSeconds() - failedScanSeconds) < RESCAN_SECONDS) {
      return false;
    }
    boolean fits = evictDownTo(limitBytes, oldestFirst ? Tier.ANY : Tier.LONG_ANNOUNCED);
    if (!fits) {
      failedScanSeconds = clock.getNowSeconds();
    }
    return fits;
  }

  /** Returns whether strangers' envelopes now enter only at the cost of others. */
  public boolean isFull() {
    long limitBytes = getStrangerLimitBytes();
    return records.getLiveBytes() + Envelope.MAX_BYTES * 2 > limitBytes - limitBytes / SCAN_DIVISOR;
  }

  private long getStrangerLimitBytes() {
    return records.getLiveLimitBytes() - ownerReserveBytes;
  }

  private boolean evictDownTo(long limitBytes, Tier lastTier) {
    for (Tier tier : Tier.values()) {
      if (records.getLiveBytes() <= limitBytes || tier.compareTo(lastTier) > 0) {
        break;
      }
      if (!oldestFirst || tier == Tier.EXPIRED || tier.compareTo(Tier.ANY) >= 0) {
        evictTier(tier, limitBytes - limitBytes / SCAN_DIVISOR);
      }
    }
    return records.getLiveBytes() <= limitBytes;
  }

  private void evictTier(Tier tier, long targetBytes) {
    EnvelopeIndex index = envelopes.getIndex();
    for (int slot = 0;
        slot < index.getSlotCount() && records.getLiveBytes() > targetBytes;
        slot++) {
      if (index.isLive(slot) && isInTier(index, slot, tier) && !envelopes.isLocked(slot)) {
        envelopes.remove(
            slot, tier == Tier.EXPIRED ? RemovalReason.EXPIRED : RemovalReason.EVICTED);
      }
    }
  }

  /** Under a wrong clock the node admits any expiry, which must not hold its room for ever. */
  private boolean isOutsideLifetime(long remainingSeconds) {
    return remainingSeconds <= 0
        || (remainingSeconds > Envelope.MAX_REMAINING_SECONDS && clock.isTrusted());
  }

  private boolean isInTier(EnvelopeIndex index, int slot, Tier tier) {
    long state = index.getState(slot);
    if (EnvelopeState.hasFlag(state, EnvelopeState.OWN)) {
      return tier == Tier.OWN_SENT && !EnvelopeState.hasFlag(state, EnvelopeState.UNSENT);
    }
    return switch (tier) {
      case EXPIRED -> isOutsideLifetime(index.getExpirySeconds(slot) - clock.getNowSeconds());
      case DEPOSIT -> EnvelopeState.getCount(state) == 0;
      case LONG_ANNOUNCED ->
          EnvelopeState.getZone(state) == router.getHomeZone()
              && EnvelopeState.getHeldSeconds(state, clock.getNowSeconds()) >= ANNOUNCED_SECONDS;
      case ANY, OWN_SENT -> true;
    };
  }
}
