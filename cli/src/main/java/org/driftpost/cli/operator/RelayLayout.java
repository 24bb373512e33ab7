package org.driftpost.cli.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;

/** Turns spreadsheet rows into the sites and routes of a network file. */
final class RelayLayout {
  /** Further than people travel in a message's lifetime: usually a wrong sign or a swapped pair. */
  private static final double ISOLATION_METRES = 200_000;

  private static final int NIGHT_LOCAL_HOUR = 2;

  private RelayLayout() {}

  /** Centers the projection on the mean direction of the boxes from the Earth's center. */
  static Projection chooseProjection(List<RelayRow> rows) {
    double x = 0;
    double y = 0;
    double z = 0;
    for (RelayRow row : rows) {
      double latitude = Math.toRadians(row.latitude());
      double longitude = Math.toRadians(row.longitude());
      x += Math.cos(latitude) * Math.cos(longitude);
      y += Math.cos(latitude) * Math.sin(longitude);
      z += Math.sin(latitude);
    }
    return Projection.centerOn(
        Math.toDegrees(Math.atan2(z, Math.hypot(x, y))), Math.toDegrees(Math.atan2(y, x)));
  }

  /** Returns the UTC hour of 02:00 solar time at the origin. */
  static int getNightHourUtc(Projection projection) {
    long offsetHours = Math.round(projection.longitudeMicrodegrees() / 15e6);
    return Math.floorMod(NIGHT_LOCAL_HOUR - offsetHours, 24);
  }

  /** {@code previousRows} maps the name of each box that is not new to its previous row. */
  static void addSites(
      NetworkBuilder builder,
      Projection projection,
      List<RelayRow> rows,
      Map<String, RelayRow> previousRows) {
    Map<String, Integer> indexByName = new HashMap<>();
    for (RelayRow row : rows) {
      indexByName.put(row.name(), indexByName.size());
      RelaySite site = new RelaySite(row.name(), row.project(projection), row.workers());
      RelayRow previous = previousRows.get(row.name());
      if (previous == null) {
        builder.addRelay(site);
      } else {
        builder.keepRelay(site, previous.project(projection));
      }
    }
    for (int index = 0; index < rows.size(); index++) {
      RelayRow row = rows.get(index);
      for (Map.Entry<String, Integer> route : row.adjoining().entrySet()) {
        int other = indexByName.getOrDefault(route.getKey(), index);
        // A route that both of its rows list counts once, with the larger estimate.
        Integer reverseTrips = rows.get(other).adjoining().get(row.name());
        if (reverseTrips == null) {
          builder.addRoute(index, other, route.getValue());
        } else if (index < other) {
          builder.addRoute(index, other, Math.max(route.getValue(), reverseTrips));
        }
      }
    }
  }

  /** Returns one warning for each box that is implausibly far from all others. */
  static List<String> findIsolatedBoxes(List<RelayRow> rows, Projection projection) {
    Position[] positions = rows.stream().map(r -> r.project(projection)).toArray(Position[]::new);
    List<String> warnings = new ArrayList<>();
    for (int index = 0; positions.length > 1 && index < positions.length; index++) {
      Position site = positions[index];
      long nearbyCount =
          Arrays.stream(positions)
              .filter(other -> getDistanceMetres(site, other) <= ISOLATION_METRES)
              .limit(2)
              .count();
      if (nearbyCount < 2) {
        warnings.add(
            String.format(
                Locale.ROOT,
                "%s is over %.0f km from every other box; check its latitude and longitude",
                rows.get(index).name(),
                ISOLATION_METRES / 1000));
      }
    }
    return warnings;
  }

  static double getDistanceMetres(Position first, Position second) {
    double x = first.xMetres() - second.xMetres();
    double y = first.yMetres() - second.yMetres();
    return Math.sqrt(x * x + y * y);
  }
}
