package org.driftpost.operator.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Finds what is valid in a spreadsheet, but probably mistyped or bad for delivery. */
public final class LayoutChecker {
  /** A relay is an outlier if its shortest route is this many times the median of all relays. */
  private static final double OUTLIER_FACTOR = 5;

  private static final double MIN_OUTLIER_METRES = 20_000;

  /** Below one degree of latitude, so that a tiny network also reports a wrong digit there. */
  private static final double MAX_OUTLIER_METRES = 90_000;

  private static final double MAX_DISTRICT_METRES = 300_000;

  /** With fewer trips a day, a message often waits a day for a carrier to its last zone. */
  private static final int MIN_DAILY_TRIPS = 3;

  private final RelayLayout layout;
  private final long[] dailyTrips;

  public LayoutChecker(RelayLayout layout) {
    this.layout = layout;
    dailyTrips = new long[layout.getRows().size()];
    for (SiteRoute route : layout.getListedRoutes()) {
      dailyTrips[route.first()] += route.dailyTrips();
      dailyTrips[route.second()] += route.dailyTrips();
    }
  }

  /** Returns the trips a day on all listed routes of the relay at {@code index}. */
  public long getDailyTrips(int index) {
    return dailyTrips[index];
  }

  /** Returns the indexes of the relays that few trips and no courier reach, the weakest first. */
  public List<Integer> findWeakRelays() {
    List<SiteRoute> routes = layout.getListedRoutes();
    // Where no row states trips, each route counts as one, and only a dead end is weak.
    int minimum = routes.stream().anyMatch(route -> route.dailyTrips() > 1) ? MIN_DAILY_TRIPS : 2;
    Set<Integer> servedRelays = new HashSet<>();
    layout.listCourierLinks().forEach(servedRelays::addAll);
    return IntStream.range(0, routes.isEmpty() ? 0 : dailyTrips.length)
        .filter(index -> dailyTrips[index] < minimum && !servedRelays.contains(index))
        .boxed()
        .sorted(Comparator.comparingLong(index -> dailyTrips[index]))
        .toList();
  }

  public List<String> listWarnings() {
    List<String> warnings = listOutliers();
    DisjointSets parts = layout.findConnectedParts();
    List<String> gaps =
        layout.connectSites().stream()
            .filter(route -> parts.findRoot(route.first()) != parts.findRoot(route.second()))
            .map(route -> layout.getName(route.first()) + " - " + layout.getName(route.second()))
            .toList();
    if (!gaps.isEmpty()) {
      warnings.add(
          "no chain of open routes joins these villages, so no message will cross: "
              + NameList.formatNames(gaps)
              + ". List a route, or plan a courier or gateways");
    }
    List<String> weakNames =
        findWeakRelays().stream().map(i -> layout.getName(i) + " (" + dailyTrips[i] + ")").toList();
    if (!weakNames.isEmpty()) {
      warnings.add(
          "few routes reach these villages (trips a day), so their messages may expire: "
              + NameList.formatNames(weakNames)
              + ". List any missing route, or plan a courier");
    }
    return warnings;
  }

  /** A mistyped position may land among other relays, but its listed routes then become long. */
  private List<String> listOutliers() {
    double[] shortestMetres = new double[dailyTrips.length];
    Arrays.fill(shortestMetres, Double.POSITIVE_INFINITY);
    for (SiteRoute route : layout.connectSites()) {
      double metres = layout.getLengthMetres(route);
      shortestMetres[route.first()] = Math.min(shortestMetres[route.first()], metres);
      shortestMetres[route.second()] = Math.min(shortestMetres[route.second()], metres);
    }
    double medianMetres =
        Arrays.stream(shortestMetres).sorted().toArray()[(shortestMetres.length - 1) / 2];
    double limitMetres =
        Math.min(MAX_OUTLIER_METRES, Math.max(MIN_OUTLIER_METRES, OUTLIER_FACTOR * medianMetres));
    DisjointSets clusters = new DisjointSets(dailyTrips.length);
    List<SiteRoute> longRoutes = new ArrayList<>();
    for (SiteRoute route : layout.connectSites()) {
      if (layout.getLengthMetres(route) > limitMetres) {
        longRoutes.add(route);
      } else {
        clusters.join(route.first(), route.second());
      }
    }
    longRoutes.sort(Comparator.comparingDouble(layout::getLengthMetres));
    Map<Integer, List<String>> namesByCluster = new TreeMap<>();
    for (int index = 0; index < dailyTrips.length; index++) {
      namesByCluster
          .computeIfAbsent(clusters.findRoot(index), root -> new ArrayList<>())
          .add(layout.getName(index));
    }
    List<String> warnings = new ArrayList<>();
    for (SiteRoute route : longRoutes) {
      int first = clusters.findRoot(route.first());
      int second = clusters.findRoot(route.second());
      for (int cluster : first == second ? List.<Integer>of() : List.of(first, second)) {
        List<String> names = namesByCluster.remove(cluster);
        // A larger cluster may be a distant district, but only within a day's drive.
        if (names != null
            && (names.size() == 1
                || (names.size() <= dailyTrips.length / 2
                    && layout.getLengthMetres(route) > MAX_DISTRICT_METRES))) {
          warnings.add(
              String.format(
                  Locale.ROOT,
                  "%s %s %.0f km from the nearest relay that %s (median %.0f km);"
                      + " check %s latitude and longitude",
                  NameList.formatNames(names),
                  names.size() == 1 ? "is" : "are",
                  layout.getLengthMetres(route) / 1000,
                  names.size() == 1 ? "it adjoins" : "they adjoin",
                  medianMetres / 1000,
                  names.size() == 1 ? "its" : "their"));
        }
      }
    }
    return warnings;
  }
}
