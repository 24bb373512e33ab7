package org.driftpost.replay.engine;

import java.util.random.RandomGenerator;
import org.driftpost.core.Node;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.Nights;

/**
 * A phone's satellite receiver and motion sensor. A scenario has positions only at encounters, so
 * the owner is taken to walk from one to the next, halfway between their times. Not thread-safe.
 */
record PositionSensors(RunSettings settings, NodeSpec spec, DeviceState state) {
  private static final double WALKING_METRES_PER_SECOND = 1.3;

  /** The scenarios' positions of one phone at rest differ by less than this. */
  private static final int MIN_TRIP_METRES = 300;

  /** Reports what the sensors have seen by the start of {@code slice}, and advances the clock. */
  void reportPosition(Node node, Position position, Event.EncounterSlice slice) {
    int gapSeconds = slice.timeSeconds() - state.lastSeconds;
    double metres = state.lastPosition.getDistanceMetres(position);
    double walkSeconds = metres < MIN_TRIP_METRES ? 0 : metres / WALKING_METRES_PER_SECOND;
    int tripSeconds = (int) Math.min(gapSeconds, walkSeconds);
    boolean arrivedOutdoors =
        tripSeconds > 0 && !isIndoors(state.lastSeconds + (gapSeconds + tripSeconds) / 2);
    state.lastPosition = position;
    state.lastSeconds = slice.timeSeconds();
    RandomGenerator random =
        RandomStream.FIX.createGenerator(settings.seed(), slice.id(), spec.index());
    if (random.nextDouble() >= settings.devices().missingFixShare()
        && (arrivedOutdoors || !isIndoors(state.lastSeconds))) {
      int errorMetres = settings.devices().fixErrorMetres();
      state.clock.advanceTo(state.lastSeconds * 1000L);
      node.setPosition(
          new Position(
              position.xMetres() + (int) (errorMetres * random.nextGaussian()),
              position.yMetres() + (int) (errorMetres * random.nextGaussian())));
    } else if (tripSeconds > 0) {
      // A send during the trip has advanced the clock, and shortens the reported motion.
      state.clock.advanceTo((state.lastSeconds - tripSeconds) * 1000L);
      node.setMoving(true);
      state.clock.advanceTo(state.lastSeconds * 1000L);
      node.setMoving(false);
    }
  }

  private boolean isIndoors(int timeSeconds) {
    int night = Nights.findIndex(timeSeconds);
    return night >= 0
        && spec.row().isCarried()
        && RandomStream.INDOORS.create(settings.seed(), spec.index(), night).nextDouble()
            < settings.devices().hardware().indoorShare;
  }
}
