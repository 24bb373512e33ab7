package org.driftpost.core.policy;

import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** Every routing, disclosure and eviction decision of one node. Calls only stage changes. */
public interface RoutingPolicy {
  /** Returns the policy that {@code network} names. */
  static RoutingPolicy create(
      NetworkFile network,
      Role role,
      RecordStore records,
      NodeClock clock,
      CopyStore copies,
      MovementTracker movement,
      UsageMeter usage,
      Platform platform) {
    CountedEviction eviction = new CountedEviction(records, copies);
    if (network.getDesign() == Design.BASELINE) {
      return new SprayPolicy(copies, eviction, network.getInt(Setting.INITIAL_COPIES));
    }
    PeerHistory history = new PeerHistory(records, clock, network);
    return new ZonedPolicy(network, role, copies, movement, eviction, usage, history, platform);
  }

  /** Returns whether a node of {@code role} holds only opaque blocks. */
  static boolean isBlindRelay(NetworkFile network, Role role) {
    return role == Role.RELAY && !network.areKeysDerived();
  }

  CopyRules getCopyRules();

  /** {@code enrolled} is whether this node has proved the zone key on the link. */
  Claim createClaim(LinkProperties link, LinkClass peerClass, boolean enrolled);

  /** Starts a round with a peer that has proved at least the worker key. */
  Forwarding createForwarding(LinkProperties link, LinkClass peerClass, Claim own, Claim peer);

  /** Starts a phone's round with a blind relay, which only a network with link classes has. */
  default RelayVisit createRelayVisit(LinkProperties link) {
    throw new UnsupportedOperationException("this design has no blind relays");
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
