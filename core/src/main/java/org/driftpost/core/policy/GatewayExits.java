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

  final int ownZone;

  /** By destination. */
  private final int[] exitZones;

  /** Without an {@code ownZone}, every gateway's zone is nearer. */
  GatewayExits(RouteTable overlandRoutes, int[] gatewayZones, int ownZone) {
    this.ownZone = ownZone;
    exitZones = new int[overlandRoutes.getZoneCount()];
    Arrays.fill(exitZones, ownZone);
    float[] costsToBeat = new float[exitZones.length];
    for (int destination = 0; destination < exitZones.length; destination++) {
      costsToBeat[destination] =
          ownZone == NO_ZONE
              ? Float.POSITIVE_INFINITY
              : overlandRoutes.getCosts(ownZone)[destination] - MIN_PROGRESS;
    }
    for (int zone : gatewayZones) {
      float[] costs = overlandRoutes.getCosts(zone);
      for (int destination = 0; destination < costs.length; destination++) {
        if (costs[destination] < costsToBeat[destination]) {
          costsToBeat[destination] = costs[destination];
          exitZones[destination] = zone;
        }
      }
    }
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
