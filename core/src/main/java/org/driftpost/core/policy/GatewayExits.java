package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.Arrays;
import org.driftpost.core.routing.RouteTable;

/**
 * Where copies leave the gateways, as seen from one zone. A destination's exit is the gateway's
 * zone from which its overland route is cheapest, or this zone if none is nearer. Immutable.
 */
public final class GatewayExits {
  /** Just below the cost of a route between gateways. */
  private static final float MIN_PROGRESS = 0.9f;

  /** Above any route's cost, so that a copy exits beyond a gap only if its side has no gateway. */
  private static final float GAP_COST = 10_000;

  final int ownZone;
  private final RouteTable overlandRoutes;

  /** By zone, a number that those with a route between them share. */
  private final int[] components;

  /** By destination. */
  private final int[] exitZones;

  /** Without an {@code ownZone}, every gateway's zone is nearer. */
  GatewayExits(RouteTable overlandRoutes, int[] components, int[] gatewayZones, int ownZone) {
    this.overlandRoutes = overlandRoutes;
    this.components = components;
    this.ownZone = ownZone;
    exitZones = new int[overlandRoutes.getZoneCount()];
    Arrays.fill(exitZones, ownZone);
    float[] costsToBeat = new float[exitZones.length];
    for (int destination = 0; destination < exitZones.length; destination++) {
      costsToBeat[destination] =
          ownZone == NO_ZONE
              ? Float.POSITIVE_INFINITY
              : getCost(ownZone, destination) - MIN_PROGRESS;
    }
    for (int zone : gatewayZones) {
      for (int destination = 0; destination < exitZones.length; destination++) {
        float cost = getCost(zone, destination);
        if (cost < costsToBeat[destination]) {
          costsToBeat[destination] = cost;
          exitZones[destination] = zone;
        }
      }
    }
  }

  private float getCost(int zone, int destination) {
    boolean gap = components[zone] != components[overlandRoutes.resolveZone(destination)];
    return overlandRoutes.getCosts(zone)[destination] + (gap ? GAP_COST : 0);
  }

  int getZoneCount() {
    return exitZones.length;
  }

  public int getExitZone(int destination) {
    return exitZones[destination];
  }

  boolean isExitHere(int destination) {
    return exitZones[destination] == ownZone;
  }
}
