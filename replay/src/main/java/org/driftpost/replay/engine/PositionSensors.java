package org.driftpost.replay.engine;

import io.netty.buffer.ByteBuf;
import java.util.random.RandomGenerator;
import org.driftpost.core.Node;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.Nights;

/**
 * A phone's satellite receiver and motion sensor. A scenario has positions only at encounters, so
 * the owner is taken to walk from one to the next, halfway between their times. Not thread-safe.
 */
final class PositionSensors {

  private static final double WALKING_METRES_PER_SECOND = 1.3;

  /** The scenarios' positions of one phone at rest differ by less than this. */
  private static final int MIN_TRIP_METRES = 300;

  private final RunSettings settings;
  private final NodeSpec spec;
  private Position lastPosition;
  private int lastSeconds;

  PositionSensors(RunSettings settings, NodeSpec spec) {
    this.settings = settings;
    this.spec = spec;
    lastPosition = spec.getHome();
  }

  /** Reports what the sensors have seen by the start of {@code slice}, and advances the clock. */
  void reportPosition(
      Node node, VirtualClock clock, Position position, Event.EncounterSlice slice) {
    int gapSeconds = slice.timeSeconds() - lastSeconds;
    double metres = lastPosition.getDistanceMetres(position);
    int tripSeconds =
        metres < MIN_TRIP_METRES
            ? 0
            : (int) Math.min(gapSeconds, metres / WALKING_METRES_PER_SECOND);
    boolean arrivedOutdoors =
        tripSeconds > 0 && !isIndoors(lastSeconds + (gapSeconds + tripSeconds) / 2);
    lastPosition = position;
    lastSeconds = slice.timeSeconds();
    RandomGenerator random =
        RandomStream.FIX.createGenerator(settings.seed(), slice.id(), spec.index());
    if (random.nextDouble() >= settings.devices().missingFixShare()
        && (arrivedOutdoors || !isIndoors(lastSeconds))) {
      int errorMetres = settings.devices().fixErrorMetres();
      clock.advanceTo(lastSeconds * 1000L);
      node.setPosition(
          new Position(
              position.xMetres() + (int) (errorMetres * random.nextGaussian()),
              position.yMetres() + (int) (errorMetres * random.nextGaussian())));
    } else if (tripSeconds > 0) {
      // A send during the trip has advanced the clock, and shortens the reported motion.
      clock.advanceTo((lastSeconds - tripSeconds) * 1000L);
      node.setMoving(true);
      clock.advanceTo(lastSeconds * 1000L);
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

  /** Returns the true position at the latest encounter. */
  Position getLastPosition() {
    return lastPosition;
  }

  void write(ByteBuf target) {
    target.writeInt(lastPosition.xMetres()).writeInt(lastPosition.yMetres()).writeInt(lastSeconds);
  }

  void read(ByteBuf source) {
    lastPosition = new Position(source.readInt(), source.readInt());
    lastSeconds = source.readInt();
  }
}
