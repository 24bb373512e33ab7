package org.driftpost.replay.scenario.highlands;

import java.util.List;
import org.driftpost.core.model.Position;

/**
 * An operator's map, as the input of {@link MapGenerator}. Villages are referred to by index, and
 * the routes connect them all.
 *
 * @param courierStops for each courier, the villages that it drives through daily, and back
 */
public record MapSpec(
    List<MapVillage> villages,
    List<MapRoute> routes,
    List<List<Integer>> courierStops,
    int dailyMessages,
    long phoneStorageBytes,
    long relayStorageBytes) {
  /**
   * A village with a relay. {@code phoneCount} is 0 without workers, and otherwise at least {@link
   * MapGenerator#MIN_PHONE_COUNT}. The phones together have the messages of {@code workerCount}.
   */
  public record MapVillage(
      String name, Position position, int phoneCount, int area, int workerCount) {
    double getWorkersPerPhone() {
      return (double) workerCount / Math.max(1, phoneCount);
    }
  }

  /** {@code dailyTrips} counts the phones that pass, in both directions together. */
  public record MapRoute(int first, int second, double dailyTrips) {}
}
