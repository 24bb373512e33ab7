package org.driftpost.core.model;

/** A position in the network's plane, in metres east and north of its origin. */
public record Position(int xMetres, int yMetres) {
  public double getDistanceMetres(Position other) {
    return StrictMath.hypot((double) xMetres - other.xMetres, (double) yMetres - other.yMetres);
  }
}
