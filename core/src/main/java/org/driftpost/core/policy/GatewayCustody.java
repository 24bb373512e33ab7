package org.driftpost.core.policy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.routing.MovementTracker;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's queues. A copy is in custody from its arrival until the gateway at the end of its
 * route acknowledges it. A queue is a view of the copy store, so it is on disk, and no weight
 * decides what it has. journal/gateway-custody.md has the alternatives.
 */
public final class GatewayCustody {
  /** Bounds the peers whose state outlasts their link. */
  private static final int MAX_PEER_COUNT = 1024;

  /** The weight of a copy that leaves the gateways here, and has not been nearer. */
  private static final float RENEWED_WEIGHT = 1;

  /** The weight of any other copy from a gateway: phones here add little to its chances. */
  private static final float TRANSIT_WEIGHT = 0.1f;

  /**
   * One round with a peer.
   *
   * @param queue the copies to offer: urgent ones, and then the others by deadline
   * @param hasNewRoute whether other peers may hold copies for a zone that this one has added
   */
  public record Plan(GatewayPeerState peer, Selection queue, boolean hasNewRoute) {}

  private final CopyStore copies;
  private final MovementTracker movement;
  private final ZoneMap zones;
  private final Platform platform;
  private final GatewayRoutes routes;
  private final int holderNumber;
  private final boolean courier;

  /** Least recently linked first. */
  private final Map<Integer, GatewayPeerState> peersById = new LinkedHashMap<>();

  /** Null until the first link with a gateway. */
  private @Nullable Long instanceId;

  private @Nullable GatewayExits exits;

  GatewayCustody(
      CopyStore copies,
      MovementTracker movement,
      ZoneMap zones,
      int holderNumber,
      boolean courier,
      Platform platform) {
    this.copies = copies;
    this.movement = movement;
    this.zones = zones;
    this.holderNumber = holderNumber;
    this.courier = courier;
    this.platform = platform;
    routes = new GatewayRoutes(platform.clock(), zones);
  }

  /** Returns whether this node is a gateway. One that starts during an outage has had no link. */
  boolean isGateway() {
    return instanceId != null
        || (courier
            && movement.isStationary()
            && Arrays.binarySearch(zones.getGatewayZones(), movement.getCurrentZone()) >= 0);
  }

  /** Returns the body of this gateway's record of routes. */
  public byte[] encodeRoutes() {
    return routes.encodeRoutes(getIdentity());
  }

  /**
   * Applies the peer's record of routes, and selects its queue.
   *
   * @param linkState the peer's state in this link's previous round. Gateways that share a code and
   *     a zone share an ID, so only the link can tell them apart
   */
  public Plan planRound(
      LinkProperties link, ByteBuffer peerRoutes, @Nullable GatewayPeerState linkState) {
    GatewayIdentity peer = GatewayIdentity.decode(peerRoutes);
    boolean hasNewRoute = routes.applyRoutes(link, getIdentity(), peer, peerRoutes);
    GatewayPeerState state = registerPeer(peer, linkState);
    return new Plan(state, selectQueue(peer, state), hasNewRoute);
  }

  private GatewayPeerState registerPeer(
      GatewayIdentity peer, @Nullable GatewayPeerState linkState) {
    GatewayPeerState registered = peersById.remove(peer.id());
    GatewayPeerState state = linkState != null ? linkState : registered;
    if (state == null || state.instanceId != peer.instanceId()) {
      state = new GatewayPeerState(peer.instanceId(), platform.clock());
    }
    peersById.put(peer.id(), state);
    if (peersById.size() > MAX_PEER_COUNT) {
      peersById.remove(peersById.keySet().iterator().next());
    }
    return state;
  }

  private Selection selectQueue(GatewayIdentity peer, GatewayPeerState state) {
    GatewayExits ownExits = getExits();
    boolean[] routed = ownExits.findRoutedDestinations(peer.getZone(), routes.listZonesVia(peer));
    // Any gateway of a zone may be the one that meets the phones, so each gets its own copy.
    boolean sharesZone = hasOtherGatewayInZone(peer);
    CopyFilter isQueued =
        (index, slot) ->
            routed[index.getZone(slot)]
                && (!index.isAcknowledged(slot)
                    || (sharesZone && ownExits.isExitZone(peer.getZone(), index.getZone(slot))));
    state.pruneDeferrals(address -> hasCopy(address, isQueued));
    Selection.Builder builder = new Selection.Builder(copies);
    int nowHour = copies.getNowHour();
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      for (int slot = 0; slot < index.getSize(); slot++) {
        if (isQueued.test(index, slot)
            && index.getExpiryHour(slot) > nowHour
            && !state.isOfferDeferred(index.getAddress(slot))) {
          int remainingHours = Math.min(index.getExpiryHour(slot) - nowHour, Selection.LAST_RANK);
          builder.addAtRank(
              index, slot, index.hasFlag(slot, CopyIndex.URGENT) ? 0 : remainingHours);
        }
      }
    }
    return builder.build(Integer.MAX_VALUE);
  }

  private boolean hasOtherGatewayInZone(GatewayIdentity peer) {
    return peer.getZone() == movement.getCurrentZone()
        || peersById.keySet().stream()
            .anyMatch(id -> id != peer.id() && GatewayIdentity.getZone(id) == peer.getZone());
  }

  /** Returns whether the copy still has to reach another gateway. */
  public boolean isInCustody(CopyIndex index, int slot) {
    return !index.isAcknowledged(slot) && !getExits().isExitHere(index.getZone(slot));
  }

  /** Applies that {@code peer}, or a gateway behind it, has the copy at the end of its route. */
  public void handleAcknowledgment(GatewayPeerState peer, long address) {
    peer.markAcknowledged(address);
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      int slot = index.find(address);
      if (slot != CopyIndex.ABSENT) {
        if (isInCustody(index, slot)) {
          int hint = Valuation.computeHint(getExits().getExitCost(index.getZone(slot)));
          index.setHint(slot, Math.min(hint, index.getHint(slot)));
          index.setWeight(slot, Math.min(TRANSIT_WEIGHT, index.getWeight(slot)));
        }
        index.markAcknowledged(slot);
      }
    }
  }

  /** Sets the weight of a copy from a gateway, whatever the visitors there have left of it. */
  public void handleReceived(CopyIndex index, int slot, int hint, boolean urgent) {
    int destination = index.getZone(slot);
    index.setHint(slot, Math.min(hint, index.getHint(slot)));
    boolean renewed =
        getExits().isExitHere(destination)
            && index.getHint(slot) >= Valuation.computeHint(getExits().getOwnCost(destination));
    index.setWeight(
        slot, Math.max(index.getWeight(slot), renewed ? RENEWED_WEIGHT : TRANSIT_WEIGHT));
    if (urgent) {
      copies.markUrgent(index, slot);
    }
  }

  /** Returns the exits as seen from the current zone. */
  GatewayExits getExits() {
    if (exits == null || exits.ownZone != movement.getCurrentZone()) {
      exits =
          new GatewayExits(
              movement.getRoutes(), zones.getGatewayZones(), movement.getCurrentZone());
    }
    return exits;
  }

  private GatewayIdentity getIdentity() {
    if (instanceId == null) {
      instanceId = platform.random().nextLong();
    }
    return GatewayIdentity.create(holderNumber, movement.getCurrentZone(), instanceId);
  }

  private boolean hasCopy(long address, CopyFilter filter) {
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      int slot = index.find(address);
      if (slot != CopyIndex.ABSENT && filter.test(index, slot)) {
        return true;
      }
    }
    return false;
  }

  private interface CopyFilter {
    boolean test(CopyIndex index, int slot);
  }
}
