package org.driftpost.core.routing;

import org.jspecify.annotations.Nullable;

/** Moves copies along the cheapest route to their zone, and sprays them there. */
final class ZonedPolicy implements HandoffPolicy {
  private static final double STAY_SCORE = 0.2;
  private static final double MARGIN = 0.02;
  private static final int SPLIT_FLOOR = 4;

  private final RouteTable routes;
  private final int zone;
  private final boolean resident;
  private final @Nullable Forecast forecast;
  private final Claim peerClaim;
  private final boolean peerIsRelay;

  ZonedPolicy(
      RouteTable routes,
      int zone,
      boolean resident,
      @Nullable Forecast forecast,
      Claim peerClaim,
      boolean peerIsRelay) {
    this.routes = routes;
    this.zone = zone;
    this.resident = resident;
    this.forecast = forecast;
    this.peerClaim = peerClaim;
    this.peerIsRelay = peerIsRelay;
  }

  private boolean isPeerStaying() {
    return peerClaim.level() < Claim.MAX_LEVEL;
  }

  private double getOwnScore(int hop) {
    return Math.max(resident ? STAY_SCORE : 0, forecast == null ? 0 : forecast.getScore(hop));
  }

  private double getGain(int hop) {
    double peerScore =
        peerClaim.zone() == hop
            ? Forecast.getLevelScore(peerClaim.level())
            : isPeerStaying() ? STAY_SCORE : 0;
    return peerScore - getOwnScore(hop);
  }

  @Override
  public double getPriority(int destinationZone) {
    if (destinationZone >= routes.getZoneCount()) {
      return 0;
    }
    if (destinationZone == zone) {
      return !isPeerStaying() ? 0 : resident ? 0.1 : 2;
    }
    double gain = getGain(routes.getNextHop(zone, destinationZone));
    return gain > MARGIN ? gain : gain > -MARGIN && isPeerStaying() ? 0.01 : 0;
  }

  @Override
  public int getCopiesToGive(
      int destinationZone, int count, long heldSeconds, long remainingSeconds) {
    if (getPriority(destinationZone) <= 0) {
      return 0;
    }
    if (destinationZone == zone) {
      return count > 1 && (resident || count > SPLIT_FLOOR)
          ? count / 2
          : !resident || peerIsRelay ? count : 0;
    }
    int hop = routes.getNextHop(zone, destinationZone);
    if (getGain(hop) <= MARGIN) {
      return count > SPLIT_FLOOR ? count / 2 : 0;
    }
    return count > SPLIT_FLOOR && getOwnScore(hop) > 0 ? count / 2 : count;
  }
}
