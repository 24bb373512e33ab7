package org.driftpost.replay.scenario.generate;

import org.driftpost.core.model.Position;

/** Where phones meet: a village, a work site, a pasture, a road or a bus. Compared by identity. */
final class Location {
  final Position center;
  final int sigmaMetres;

  /** The encounters that an average phone starts there in a waking hour. */
  final double hourlyEncounters;

  /** The node of the relay there, or -1. */
  int relay = -1;

  Location(Position center, int sigmaMetres, double hourlyEncounters) {
    this.center = center;
    this.sigmaMetres = sigmaMetres;
    this.hourlyEncounters = hourlyEncounters;
  }
}
