package org.driftpost.core.network;

import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;

/**
 * The spherical azimuthal equidistant projection about a network's origin. It has no seam at the
 * antimeridian or a pole, and gives the same result on every platform.
 */
public record Projection(int latitudeMicrodegrees, int longitudeMicrodegrees) {
  private static final double EARTH_RADIUS_METRES = 6_371_009;
  private static final double MICRODEGREES_PER_DEGREE = 1e6;

  /** Returns the projection whose origin is at the given degrees north and east. */
  public static Projection centerOn(double latitude, double longitude) {
    checkCoordinates(latitude, longitude);
    return new Projection(
        (int) Math.round(latitude * MICRODEGREES_PER_DEGREE),
        (int) Math.round(longitude * MICRODEGREES_PER_DEGREE));
  }

  /** Projects degrees north and east; throws {@link MalformedDataException} if out of range. */
  public Position toPosition(double latitude, double longitude) {
    checkCoordinates(latitude, longitude);
    double originLatitude = StrictMath.toRadians(latitudeMicrodegrees / MICRODEGREES_PER_DEGREE);
    double pointLatitude = StrictMath.toRadians(latitude);
    double longitudeDifference =
        StrictMath.toRadians(longitude - longitudeMicrodegrees / MICRODEGREES_PER_DEGREE);
    double originSine = StrictMath.sin(originLatitude);
    double originCosine = StrictMath.cos(originLatitude);
    double pointSine = StrictMath.sin(pointLatitude);
    double pointCosine = StrictMath.cos(pointLatitude);
    double meridianComponent = pointCosine * StrictMath.cos(longitudeDifference);

    double east = pointCosine * StrictMath.sin(longitudeDifference);
    double north = originCosine * pointSine - originSine * meridianComponent;
    double up = originSine * pointSine + originCosine * meridianComponent;
    double distance = EARTH_RADIUS_METRES * StrictMath.atan2(StrictMath.hypot(east, north), up);
    double bearing = StrictMath.atan2(east, north);
    return new Position(
        (int) Math.round(distance * StrictMath.sin(bearing)),
        (int) Math.round(distance * StrictMath.cos(bearing)));
  }

  /** Returns the degrees north of {@code position}. */
  public double toLatitude(Position position) {
    return StrictMath.toDegrees(StrictMath.asin(toUnitVector(position)[2]));
  }

  /** Returns the degrees east of {@code position}, from -180 to 180. */
  public double toLongitude(Position position) {
    double[] vector = toUnitVector(position);
    double difference = StrictMath.toDegrees(StrictMath.atan2(vector[1], vector[0]));
    return StrictMath.IEEEremainder(
        longitudeMicrodegrees / MICRODEGREES_PER_DEGREE + difference, 360);
  }

  /** The axes point to the equator at the origin's longitude, to the east of that, and north. */
  private double[] toUnitVector(Position position) {
    double angle = StrictMath.hypot(position.xMetres(), position.yMetres()) / EARTH_RADIUS_METRES;
    double bearing = StrictMath.atan2(position.xMetres(), position.yMetres());
    double north = StrictMath.sin(angle) * StrictMath.cos(bearing);
    double up = StrictMath.cos(angle);
    double originLatitude = StrictMath.toRadians(latitudeMicrodegrees / MICRODEGREES_PER_DEGREE);
    double originSine = StrictMath.sin(originLatitude);
    double originCosine = StrictMath.cos(originLatitude);
    return new double[] {
      originCosine * up - originSine * north,
      StrictMath.sin(angle) * StrictMath.sin(bearing),
      Math.max(-1, Math.min(1, originSine * up + originCosine * north))
    };
  }

  private static void checkCoordinates(double latitude, double longitude) {
    if (!(Math.abs(latitude) <= 90)) {
      throw new MalformedDataException("latitude " + latitude + " is outside [-90, 90]");
    }
    if (!(Math.abs(longitude) <= 180)) {
      throw new MalformedDataException("longitude " + longitude + " is outside [-180, 180]");
    }
  }
}
