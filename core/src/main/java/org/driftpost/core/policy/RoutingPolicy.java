package org.driftpost.core.policy;

import org.driftpost.core.link.LinkProperties;
import org.jspecify.annotations.Nullable;

/** Every routing, disclosure and eviction decision of one node. Calls only stage changes. */
public interface RoutingPolicy {

  CopyRules getCopyRules();

  /** {@code enrolled} is whether this node has proved the zone key on the link. */
  Claim createClaim(LinkProperties link, LinkClass peerClass, boolean enrolled);

  /** Starts a round with a peer that has proved at least the worker key. */
  Forwarding createForwarding(LinkProperties link, LinkClass peerClass, Claim own, Claim peer);

  /** Returns the rules for a gateway, or null if the design has none. */
  default @Nullable GatewayCustody getGatewayCustody() {
    return null;
  }

  /** Returns whether the owner's daily limit for {@code link} is used up. */
  default boolean isAirtimeExhausted(LinkProperties link, LinkClass peerClass) {
    return false;
  }

  /** Starts a phone's round with a blind relay, which only a network with link classes has. */
  default RelayVisit createRelayVisit(LinkProperties link) {
    throw new UnsupportedOperationException("this design has no blind relays");
  }

  /** Frees space for another's counted copy, and returns whether the node takes it. */
  boolean reserveCounted(int chargedBytes);

  /** Frees space for a cache copy for {@code zone}, and returns whether the node takes it. */
  default boolean reserveCached(int zone, int length) {
    return false;
  }

  /** Frees space for a vaccine, and returns whether the node takes it. */
  default boolean reserveVaccine() {
    return false;
  }

  /** As {@link #reserveCached}, for a copy from the gateway {@code senderId}. */
  default boolean reserveArrival(long senderId, int length) {
    return false;
  }

  /** Ensures that the copies which are quarantined next will be released. */
  default void scheduleRelease() {}

  default void setPrivateTravel(boolean value) {}

  /** Applies what time and movement have made due. Cheap if nothing is. */
  default void runDueTasks() {}

  /** Called after the local copies have become private. */
  default void handleStayEnded() {}
}
