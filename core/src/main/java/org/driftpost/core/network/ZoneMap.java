package org.driftpost.core.network;

import org.driftpost.core.model.Position;

/** The zones of a network and which of them adjoin. Zone IDs are stable and start at 0. */
public final class ZoneMap {
  public int getZoneCount() {
    throw new UnsupportedOperationException();
  }

  /** Returns the zone of the relay box nearest to {@code position}. */
  public int findZone(Position position) {
    throw new UnsupportedOperationException();
  }

  public int getPopulation(int zone) {
    throw new UnsupportedOperationException();
  }

  /** Returns the adjoining zones in ascending order. The caller must not change the array. */
  public int[] getNeighbors(int zone) {
    throw new UnsupportedOperationException();
  }

  /** Returns the operator's estimate of the trips a day between two adjoining zones. */
  public int getDailyTrips(int zone, int neighbor) {
    throw new UnsupportedOperationException();
  }
}
