package org.driftpost.core.channel.api;

import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** What an alarm has beside its text. {@code position} is where its author was, if it says so. */
public record Alarm(@Nullable Coordinates position) {
  public static final Alarm WITHOUT_POSITION = new Alarm(null);

  /** A point of WGS 84, in millionths of a degree north and east. */
  public record Coordinates(int latitudeMicrodegrees, int longitudeMicrodegrees) {
    private static final double MICRODEGREES_PER_DEGREE = 1e6;

    /** Rounds decimal degrees, and refuses values that are out of range. */
    public static Coordinates fromDegrees(double latitude, double longitude) {
      if (!isInRange(latitude, longitude)) {
        throw new RefusedException(
            "coordinates_invalid",
            "the position is "
                + latitude
                + ","
                + longitude
                + "; latitude must be from -90 to 90, and longitude from -180 to 180");
      }
      return new Coordinates(
          (int) Math.round(latitude * MICRODEGREES_PER_DEGREE),
          (int) Math.round(longitude * MICRODEGREES_PER_DEGREE));
    }

    public double getLatitude() {
      return latitudeMicrodegrees / MICRODEGREES_PER_DEGREE;
    }

    public double getLongitude() {
      return longitudeMicrodegrees / MICRODEGREES_PER_DEGREE;
    }

    public boolean isValid() {
      return isInRange(getLatitude(), getLongitude());
    }

    private static boolean isInRange(double latitude, double longitude) {
      return Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180;
    }
  }
}
