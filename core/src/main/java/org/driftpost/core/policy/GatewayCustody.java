package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.RemovalReason;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.routing.MovementTracker;
import org.jspecify.annotations.Nullable;

/**
 * Which copies a gateway must keep, and their weights on both sides of its uplink. A copy is in
 * custody from its arrival until a gateway at its exit acknowledges it. The queues are a view of
 * the copy store, so they are on disk, and no weight decides what they have.
 * journal/gateway-custody.md has the alternatives.
 */
public final class GatewayCustody {
  /** The weight of a message that leaves the gateways here, and has not been nearer. */
  private static final float RENEWED_WEIGHT = 1;

  /** The weight of a receipt, and of a copy to whose chances the phones here add little. */
  private static final float TRANSIT_WEIGHT = 0.1f;

  /** An arrival stays protected until about two visitors have taken it. */
  private static final float MIN_PROTECTED_WEIGHT = 0.3f * RENEWED_WEIGHT;

  /** A gateway that has reached no hub for this long stops attracting copies for other zones. */
  private static final long MAX_OFFLINE_MILLIS = 24 * 3_600_000;

  /** Most workers meet a phone that has their message within a day. A route adds an hour a cost. */
  private static final int MIN_NEEDED_HOURS = 24;

  private final CopyStore copies;
  private final MovementTracker movement;
  private final NetworkFile network;
  private final Clock clock;

  /** The zone for which the network file lists this node's key, or none. */
  private final int listedZone;

  private boolean hasUplink;
  private long onlineMillis;
  private @Nullable GatewayExits exits;

  GatewayCustody(CopyStore copies, MovementTracker movement, Keyring keyring, Clock clock) {
    this.copies = copies;
    this.movement = movement;
    this.clock = clock;
    network = keyring.getNetwork();
    listedZone = keyring.findGatewayZone();
    onlineMillis = clock.getMonotonicMillis();
  }

  /** Returns whether the network file lists this node, or its host runs an uplink all the same. */
  public boolean isGateway() {
    return listedZone != NO_ZONE || hasUplink;
  }

  /** Returns whether phones should give this node their copies for far zones. */
  boolean isAttractingCopies() {
    return hasUplink
        && getOwnZone() == movement.getCurrentZone()
        && clock.getMonotonicMillis() - onlineMillis < MAX_OFFLINE_MILLIS;
  }

  /** Records that the host runs an uplink, and whether that reaches a hub now. */
  public void recordUplink(boolean online) {
    hasUplink = true;
    onlineMillis = online ? clock.getMonotonicMillis() : onlineMillis;
  }

  /** Returns the zone that this gateway serves, also while its owner travels; or none. */
  public int getOwnZone() {
    return listedZone != NO_ZONE ? listedZone : movement.getCurrentZone();
  }

  /** Returns the exits if only {@code gatewayZones} had gateways. */
  public GatewayExits computeExits(int[] gatewayZones) {
    return new GatewayExits(
        movement.getRoutes().getOverland(),
        network.getZoneMap().findComponents(),
        gatewayZones,
        getOwnZone());
  }

  /** Returns the exits by the network file. */
  GatewayExits getExits() {
    if (exits == null || exits.ownZone != getOwnZone()) {
      exits = computeExits(network.getZoneMap().getGatewayZones());
    }
    return exits;
  }

  /** Returns whether a new copy for {@code destination} has to reach another zone's gateway. */
  public boolean needsCustody(int destination) {
    return isGateway() && !getExits().isExitHere(destination);
  }

  boolean isInCustody(CopyIndex index, int slot) {
    return !index.isAcknowledged(slot) && needsCustody(index.getZone(slot));
  }

  /**
   * Returns whether this gateway may have acknowledged the copy, and few phones have had it since.
   * A crash turns the latest arrivals into private cache copies without the flag.
   */
  boolean isAwaitingPickup(CopyIndex index, int slot) {
    return (index.isAcknowledged(slot)
            || (index == copies.getCopies(Label.PRIVATE)
                && !index.hasFlag(slot, CopyIndex.COUNTED)))
        && getExits().isExitHere(index.getZone(slot))
        && index.getWeight(slot) >= MIN_PROTECTED_WEIGHT;
  }

  /** Returns whether eviction must spare the copy. */
  boolean isProtected(CopyIndex index, int slot) {
    return isGateway() && (isInCustody(index, slot) || isAwaitingPickup(index, slot));
  }

  /** Removes what private travel erases, except others' copies that this gateway answers for. */
  public void removeUnprotectedCopies() {
    for (Label label : Label.VALUES) {
      CopyIndex index = copies.getCopies(label);
      copies.removeIf(
          index,
          slot -> index.hasFlag(slot, CopyIndex.AUTHORED) || !isProtected(index, slot),
          RemovalReason.WITHDRAWN);
      copies.removeIf(copies.getVaccines(label), slot -> true, RemovalReason.WITHDRAWN);
    }
  }

  /** Ends the protection of an arrival that this node has delivered to itself. */
  public void handleDelivery(long address) {
    CopyIndex index = copies.getCopies(Label.LOCAL);
    int slot = index.find(address);
    if (slot != CopyIndex.ABSENT) {
      index.setWeight(slot, Math.min(TRANSIT_WEIGHT, index.getWeight(slot)));
    }
  }

  /** Ends the custody of a copy that the gateways of {@code exitZone} have on disk. */
  public void handleAcknowledgment(CopyIndex index, int slot, int exitZone) {
    if (!index.isAcknowledged(slot) && exitZone != getOwnZone()) {
      index.setHint(
          slot, Math.min(computeHint(exitZone, index.getZone(slot)), index.getHint(slot)));
      index.setWeight(slot, Math.min(TRANSIT_WEIGHT, index.getWeight(slot)));
    }
    index.setAcknowledged(slot, true);
  }

  /** Sets the weight of a copy from a gateway, whatever the visitors there have left of it. */
  public void handleReceived(CopyIndex index, int slot, int hint, boolean urgent) {
    if (index.isAcknowledged(slot)) {
      // Several gateways can have had the envelope, and each sends it.
      return;
    }
    index.setHint(slot, Math.min(hint, index.getHint(slot)));
    boolean renewed =
        index.getLength(slot) > Envelope.MAX_CONTROL_BYTES
            && (getOwnZone() == NO_ZONE
                || index.getHint(slot) >= computeHint(getOwnZone(), index.getZone(slot)));
    index.setWeight(
        slot, Math.max(index.getWeight(slot), renewed ? RENEWED_WEIGHT : TRANSIT_WEIGHT));
    index.setAcknowledged(slot, true);
    if (urgent) {
      copies.markUrgent(index, slot);
    }
  }

  /** Returns the lifetime that a copy needs at {@code exitZone} to have a good chance. */
  public int computeNeededHours(int exitZone, int destination) {
    float cost = movement.getRoutes().getOverland().getCosts(exitZone)[destination];
    return MIN_NEEDED_HOURS + (int) Math.min(MIN_NEEDED_HOURS, cost);
  }

  private int computeHint(int zone, int destination) {
    return Valuation.computeHint(movement.getRoutes().getCosts(zone)[destination]);
  }
}
