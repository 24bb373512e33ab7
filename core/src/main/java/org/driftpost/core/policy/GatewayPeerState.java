package org.driftpost.core.policy;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.function.LongPredicate;
import org.driftpost.core.platform.Clock;

/**
 * The copies that are in flight between this gateway and one instance of a peer. It outlasts a
 * link, so that a backlog resumes after a redial. It is not stored: losing it only repeats offers.
 */
public final class GatewayPeerState {
  /** Covers a lost acknowledgment and a false match. A hub's queue can wait for days. */
  private static final long ACKNOWLEDGMENT_TIMEOUT_MILLIS = 6 * 3_600_000;

  private static final long DECLINED_RETRY_MILLIS = 3_600_000;

  final long instanceId;
  private final Clock clock;

  /** By address, the monotonic time before which the peer gets no further offer of the copy. */
  private final LongLongHashMap retryMillisByAddress = new LongLongHashMap();

  /** The copies for whose acknowledgment the peer waits. */
  private final LongHashSet awaitedAddresses = new LongHashSet();

  GatewayPeerState(long instanceId, Clock clock) {
    this.instanceId = instanceId;
    this.clock = clock;
  }

  /** Records that the copy has left for the peer, or that the peer holds it. */
  public void markInFlight(long address) {
    retryMillisByAddress.put(address, clock.getMonotonicMillis() + ACKNOWLEDGMENT_TIMEOUT_MILLIS);
  }

  public void markDeclined(long address) {
    retryMillisByAddress.put(address, clock.getMonotonicMillis() + DECLINED_RETRY_MILLIS);
  }

  /** Records that the copy may not have reached the peer. */
  public void markLost(long address) {
    retryMillisByAddress.remove(address);
  }

  void markAcknowledged(long address) {
    retryMillisByAddress.put(address, Long.MAX_VALUE);
  }

  boolean isOfferDeferred(long address) {
    return retryMillisByAddress.containsKey(address);
  }

  /** Forgets the deferrals that have ended, and those of copies that {@code isQueued} rejects. */
  void pruneDeferrals(LongPredicate isQueued) {
    long nowMillis = clock.getMonotonicMillis();
    retryMillisByAddress.removeAll(
        (long address, long retryMillis) -> retryMillis <= nowMillis || !isQueued.test(address));
  }

  public void addAwaited(long address) {
    awaitedAddresses.add(address);
  }

  /** Returns whether the peer was still waiting. */
  public boolean removeAwaited(long address) {
    return awaitedAddresses.remove(address);
  }

  public long[] listAwaited() {
    return awaitedAddresses.toArray();
  }
}
