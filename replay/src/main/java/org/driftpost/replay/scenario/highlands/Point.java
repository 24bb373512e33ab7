package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.round;
import static java.lang.StrictMath.sqrt;

import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.Sampler;

/** A position in metres, before rounding. */
record Point(double x, double y) {
  static Point sample(Sampler random, Point center, double minMetres, double maxMetres) {
    double angle = random.source.nextDouble(2 * Math.PI);
    double radius = random.nextDouble(minMetres, maxMetres);
    return new Point(
        center.x + radius * StrictMath.cos(angle), center.y + radius * StrictMath.sin(angle));
  }

  double getDistance(Point other) {
    return sqrt((x - other.x) * (x - other.x) + (y - other.y) * (y - other.y));
  }

  Position toPosition() {
    return new Position((int) round(x), (int) round(y));
  }
}
