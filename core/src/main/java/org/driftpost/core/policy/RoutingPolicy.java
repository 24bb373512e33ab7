package org.driftpost.core.policy;

import org.driftpost.core.link.LinkProperties;
import org.jspecify.annotations.Nullable;

/** Every routing, disclosure and eviction decision of one node. Calls only stage changes. */
public interface RoutingPolicy {
  /** Returns whether peers prove their keys. If not, a relay is a carrier like any other. */
  boolean hasLinkClasses();

  /** Returns whether the node keeps cache copies and vaccines. */
  boolean hasCache();

  /** Returns the count of a new envelope; {@code control} if its loss costs little. */
  int getInitialCount(boolean control);

  /** Returns whether the initial count gets a secret adjustment, so that it marks no author. */
  boolean adjustsInitialCount();

  float getInitialWeight(boolean control);

  /** Returns how long, on average, the node keeps its own vaccine from every link. */
  default int getMeanVaccineDelaySeconds() {
    return 0;
  }

  /** Returns the most copies that the node keeps of one envelope. */
  int getCountCap();

  /** {@code enrolled} is whether this node has proved the zone key on the link. */
  Claim createClaim(LinkProperties link, LinkClass peerClass, boolean enrolled);

  /** Starts a round with a peer that has proved at least the worker key. */
  Forwarding createForwarding(LinkProperties link, LinkClass peerClass, Claim own, Claim peer);

  /** Starts a phone's round with a blind relay; null if relays are ordinary carriers. */
  default @Nullable RelayVisit createRelayVisit(LinkProperties link) {
    return null;
  }

  /** Frees space for another's counted copy, and returns whether the node takes it. */
  boolean reserveCounted(int chargedBytes);

  /** Frees space for a cache copy or a vaccine, and returns whether the node takes it. */
  default boolean reserveCached(int length) {
    return false;
  }

  default void setPrivateTravel(boolean value) {}

  /** Applies what time and movement have made due. Cheap if nothing is. */
  default void runDueTasks() {}

  /** Called after the local copies have become private. */
  default void handleStayEnded() {}
}
