package org.driftpost.replay.scenario;

import org.driftpost.core.model.Position;

/** Distances in a scenario's plane. */
public final class Geometry {
  private Geometry() {}

  public static double getDistanceMetres(Position first, Position second) {
    double dx = (double) first.xMetres() - second.xMetres();
    double dy = (double) first.yMetres() - second.yMetres();
    return Math.sqrt(dx * dx + dy * dy);
  }
}
