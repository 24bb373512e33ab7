package org.driftpost.core.routing;

import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** Tracks the node's own movement privately, and decides which copies go to which peer. */
public final class Router {
  public static final int NO_ZONE = -1;

  public Router(
      NetworkFile network, Role role, RecordStore store, NodeClock clock, RandomSource random) {}

  /** Records that the node is now in {@code zone}. The first zone is also the first home zone. */
  public void setCurrentZone(int zone) {
    throw new UnsupportedOperationException();
  }

  /** States that the owner goes to {@code zone} and receives there until {@code untilSeconds}. */
  public void setTrip(int zone, long untilSeconds) {
    throw new UnsupportedOperationException();
  }

  /** Returns the current zone: always 0 with one zone, else {@link #NO_ZONE} until it is set. */
  public int getCurrentZone() {
    throw new UnsupportedOperationException();
  }

  public int getHomeZone() {
    throw new UnsupportedOperationException();
  }

  public int getTripZone() {
    throw new UnsupportedOperationException();
  }

  /** Returns the unadjusted count of a new envelope; {@code control} if it holds no message. */
  public int getInitialCopies(int destinationZone, boolean control) {
    throw new UnsupportedOperationException();
  }

  /** Returns what this node tells a peer about its next move, in at most 16 bytes. */
  public byte[] createClaim(Role peerRole) {
    throw new UnsupportedOperationException();
  }

  /** Throws {@link MalformedDataException} if {@code peerClaim} is invalid. */
  public HandoffPolicy createPolicy(byte[] ownClaim, Role peerRole, byte[] peerClaim) {
    throw new UnsupportedOperationException();
  }
}
