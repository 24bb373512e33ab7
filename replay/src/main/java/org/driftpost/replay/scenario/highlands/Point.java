package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.round;
import static java.lang.StrictMath.sqrt;

import org.driftpost.core.model.Position;

/** A position in metres, before rounding. */
record Point(double x, double y) {
  double getDistance(Point other) {
    return sqrt((x - other.x) * (x - other.x) + (y - other.y) * (y - other.y));
  }

  Position toPosition() {
    return new Position((int) round(x), (int) round(y));
  }
}
