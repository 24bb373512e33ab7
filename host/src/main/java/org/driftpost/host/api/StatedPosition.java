package org.driftpost.host.api;

import java.util.Locale;
import org.driftpost.core.Node;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.ZoneMap;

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
    Position position = node.getNetwork().getProjection().toPosition(latitude, longitude);
    checkDistance(node.getNetwork().getZoneMap(), position);
    node.setPosition(position);
    node.setStationary(!moving);
    node.runDueTasks();
  }

  /** Returns whether a device of this network can plausibly be at {@code position}. */
  public static boolean isNearRelay(ZoneMap zones, Position position) {
    return getRelayDistanceMetres(zones, position) <= MAX_DISTANCE_METRES;
  }

  private static double getRelayDistanceMetres(ZoneMap zones, Position position) {
    return zones.getSites(zones.findZone(position)).stream()
        .mapToDouble(
            site ->
                Math.hypot(
                    site.xMetres() - position.xMetres(), site.yMetres() - position.yMetres()))
        .min()
        .orElse(0);
  }

  private static void checkDistance(ZoneMap zones, Position position) {
    double metres = getRelayDistanceMetres(zones, position);
    if (metres > MAX_DISTANCE_METRES) {
      throw new RefusedException(
          "position_out_of_range",
          String.format(
              Locale.ROOT,
              "the position is %.0f km from the nearest relay; check the order (latitude first) and the signs",
              metres / 1000));
    }
  }
}
