package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Arrays;
import org.driftpost.core.routing.RouteTable;

/**
 * Where copies leave the gateways, as seen from one zone. An exit of a destination is a zone than
 * which no gateway's zone is nearer to it. Immutable.
 */
final class GatewayExits {
  /** Just below the cost of a route between gateways. */
  private static final float MIN_PROGRESS = 0.9f;

  final int ownZone;
  private final RouteTable routes;

  /** Infinite without a position, so that such a gateway only forwards. */
  private final float[] ownCosts;

  /** By destination, the nearest of the gateways' zones and this one, and its cost. */
  private final int[] exitZones;

  private final float[] exitCosts;

  GatewayExits(RouteTable routes, int[] gatewayZones, int ownZone) {
    this.routes = routes;
    this.ownZone = ownZone;
    exitZones = new int[routes.getZoneCount()];
    exitCosts = new float[exitZones.length];
    Arrays.fill(exitCosts, Float.POSITIVE_INFINITY);
    if (ownZone != NO_ZONE) {
      addExitCandidate(ownZone);
    }
    ownCosts = exitCosts.clone();
    Arrays.stream(gatewayZones).forEach(this::addExitCandidate);
  }

  private void addExitCandidate(int zone) {
    float[] costs = routes.getCosts(zone);
    for (int destination = 0; destination < costs.length; destination++) {
      if (costs[destination] < exitCosts[destination]) {
        exitCosts[destination] = costs[destination];
        exitZones[destination] = zone;
      }
    }
  }

  int getZoneCount() {
    return exitZones.length;
  }

  float getOwnCost(int destination) {
    return ownCosts[destination];
  }

  float getExitCost(int destination) {
    return exitCosts[destination];
  }

  int getExitZone(int destination) {
    return exitZones[destination];
  }

  boolean isExitHere(int destination) {
    return ownZone != NO_ZONE && !isNearer(exitCosts[destination], ownCosts[destination]);
  }

  boolean isExitZone(int zone, int destination) {
    return zone < exitZones.length
        && !isNearer(exitCosts[destination], routes.getCosts(zone)[destination]);
  }

  /**
   * Returns by destination whether its copies go to a peer in {@code peerZone} that leads to {@code
   * reachedZones}: if one of those is nearer, or if the peer shares this zone and it is an exit.
   */
  boolean[] findRoutedDestinations(int peerZone, int[] reachedZones) {
    boolean[] routed = new boolean[exitZones.length];
    for (int destination = 0; destination < routed.length; destination++) {
      routed[destination] = peerZone == ownZone && isExitHere(destination);
    }
    for (int zone : reachedZones) {
      float[] costs = routes.getCosts(zone);
      for (int destination = 0; destination < routed.length; destination++) {
        routed[destination] |= isNearer(costs[destination], ownCosts[destination]);
      }
    }
    return routed;
  }

  private static boolean isNearer(float cost, float otherCost) {
    return cost < otherCost - MIN_PROGRESS;
  }
}
