package org.driftpost.host.api;

import org.driftpost.core.Node;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.jspecify.annotations.Nullable;

/** A position that the owner typed, which unlike a satellite fix may have a wrong sign or order. */
public final class StatedPosition {
  private static final double MAX_DISTANCE_METRES = 300_000;

  private StatedPosition() {}

  /** Sets the position, at which the device stays until the next one. It must be near a relay. */
  public static void setPosition(Node node, double latitude, double longitude) {
    setPosition(node, latitude, longitude, false);
  }

  /** The position of a {@code moving} device counts as one fix, which ages. */
  static void setPosition(Node node, double latitude, double longitude, boolean moving) {
    NetworkFile network = node.getNetwork();
    Position position = network.getProjection().toPosition(latitude, longitude);
    if (network.isPlaceholder() && !isNearRelay(network.getZoneMap(), position)) {
      throw new RefusedException(
          "this phone has no map until its enrollment is complete; set the position then");
    }
    RefusedException error = findRangeError(network, latitude, longitude);
    if (error != null) {
      throw error;
    }
    if (moving) {
      node.setPosition(position);
      node.setStationary(false);
    } else {
      node.setStationaryPosition(position);
    }
    node.runDueTasks();
  }

  /** Returns null if the position is near a relay, or there is no map yet. */
  static @Nullable RefusedException findRangeError(
      NetworkFile network, double latitude, double longitude) {
    Position position = network.getProjection().toPosition(latitude, longitude);
    double metres = getRelayDistanceMetres(network.getZoneMap(), position);
    if (metres <= MAX_DISTANCE_METRES || network.isPlaceholder()) {
      return null;
    }
    String problem = "the position is " + Math.round(metres / 1000) + " km from the nearest relay";
    return new RefusedException(
        "position_out_of_range", problem + "; check the order (latitude first) and the signs");
  }

  /** Returns whether a device of this network can plausibly be at {@code position}. */
  public static boolean isNearRelay(ZoneMap zones, Position position) {
    return getRelayDistanceMetres(zones, position) <= MAX_DISTANCE_METRES;
  }

  private static double getRelayDistanceMetres(ZoneMap zones, Position position) {
    Position site = zones.findSitePosition(position);
    return zones.getSites(zones.findZone(position)).isEmpty()
        ? 0
        : Math.hypot(site.xMetres() - position.xMetres(), site.yMetres() - position.yMetres());
  }
}
