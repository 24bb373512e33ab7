package org.driftpost.core.routing;

import static org.driftpost.core.routing.MovementHistory.DAY_SECONDS;
import static org.driftpost.core.routing.MovementHistory.HOUR_SECONDS;
import static org.driftpost.core.routing.MovementHistory.RETENTION_DAYS;
import static org.driftpost.core.routing.Router.NO_ZONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.routing.Forecast.Path;
import org.driftpost.core.routing.MovementHistory.Visit;

/**
 * Predicts a phone's next moves from what followed its earlier visits to the current zone. A prior
 * from the zone map covers a visitor without history: it continues outward, or it returns home.
 */
final class Forecaster {
  private static final int MAX_SAMPLE_COUNT = 12;
  private static final int MAX_PATH_ZONES = 6;
  private static final int MAX_PATH_SECONDS = 8 * HOUR_SECONDS;

  /** A visitor that arrived less than this long ago may be passing through. */
  private static final int PASSING_SECONDS = 2400;

  /** The tolerance when comparing a time with that of an earlier visit. */
  private static final int TOLERANCE_SECONDS = 900;

  /** The weight of the prior, in earlier visits. */
  private static final float PRIOR_WEIGHT = 0.7f;

  /** Scales the weight of an earlier visit for each feature that differs from the current one. */
  private static final float MISMATCH_WEIGHT = 0.2f;

  // The prior probabilities that an outbound visitor returns home next.
  private static final float PASSING_RETURN_PROBABILITY = 0.45f;
  private static final float STOPPED_RETURN_PROBABILITY = 0.85f;

  /** The prior ignores an outward route with less than this share of the trips. */
  private static final float MIN_TRIP_SHARE = 0.1f;

  private final RouteTable routes;
  private final List<Visit> visits;
  private final int zone;
  private final int previousZone;
  private final long nowSeconds;
  private final long dwellSeconds;
  private final List<Path> samples = new ArrayList<>();
  private final Map<Departure, Float> departureWeights = new EnumMap<>(Departure.class);
  private float totalWeight;

  private Forecaster(MovementHistory history, RouteTable routes, long nowSeconds) {
    this.routes = routes;
    this.nowSeconds = nowSeconds;
    visits = history.getVisits();
    zone = history.getCurrentZone();
    previousZone = history.getPreviousZone();
    dwellSeconds = nowSeconds - history.getArrivalSeconds();
  }

  /** The history must have a current zone. */
  static Forecast predict(MovementHistory history, RouteTable routes, long nowSeconds) {
    Forecaster forecaster = new Forecaster(history, routes, nowSeconds);
    int tripZone = history.getStatedTripZone(nowSeconds);
    if (tripZone != NO_ZONE) {
      forecaster.addRoute(tripZone, 1, Departure.WITHIN_HOURS);
      return forecaster.createForecast(0);
    }
    return history.getCurrentZone() == history.getHomeZone()
        ? forecaster.predictAtHome()
        : forecaster.predictAway(history.getHomeZone());
  }

  /** Each earlier departure counts as one day on which the phone leaves at that time of day. */
  private Forecast predictAtHome() {
    long observedSeconds = nowSeconds - visits.get(0).startSeconds();
    for (int i = visits.size() - 2; i >= 0; i--) {
      if (visits.get(i).zone() != zone) {
        continue;
      }
      long ageSeconds = nowSeconds - visits.get(i + 1).startSeconds();
      if (samples.size() == MAX_SAMPLE_COUNT) {
        observedSeconds = ageSeconds;
        break;
      }
      long lateSeconds = Math.floorMod(ageSeconds, (long) DAY_SECONDS);
      boolean due = lateSeconds < 2 * TOLERANCE_SECONDS && ageSeconds > DAY_SECONDS / 2;
      addSample(getPathAfter(i), 1, Departure.fromDelay(due ? 0 : DAY_SECONDS - lateSeconds));
    }
    // One day without a departure is the prior.
    return createForecast(Math.min(RETENTION_DAYS, (float) observedSeconds / DAY_SECONDS) + 1);
  }

  private Forecast predictAway(int homeZone) {
    for (int i = visits.size() - 2; i >= 1 && samples.size() < MAX_SAMPLE_COUNT; i--) {
      if (visits.get(i).zone() != zone) {
        continue;
      }
      long leftSeconds =
          visits.get(i + 1).startSeconds() - visits.get(i).startSeconds() - dwellSeconds;
      boolean outlasted = leftSeconds <= -TOLERANCE_SECONDS;
      float weight = visits.get(i - 1).zone() == previousZone ? 1 : MISMATCH_WEIGHT;
      addSample(
          getPathAfter(i),
          outlasted ? weight * MISMATCH_WEIGHT : weight,
          outlasted ? Departure.WITHIN_HOURS : Departure.fromDelay(leftSeconds));
    }
    addPrior(homeZone);
    return createForecast(0);
  }

  private void addPrior(int homeZone) {
    boolean passing = dwellSeconds < PASSING_SECONDS;
    Departure departure = passing ? Departure.IMMINENT : Departure.WITHIN_HOURS;
    float homeCost = routes.getCost(zone, homeZone);
    if (previousZone != NO_ZONE && routes.getCost(previousZone, homeZone) > homeCost) {
      addRoute(homeZone, PRIOR_WEIGHT, departure);
      return;
    }
    int[] outwardZones = routes.getNeighbors(zone).clone();
    int outwardCount = 0;
    float outwardTrips = 0;
    for (int neighbor : routes.getNeighbors(zone)) {
      if (neighbor != previousZone && routes.getCost(neighbor, homeZone) > homeCost) {
        outwardZones[outwardCount++] = neighbor;
        outwardTrips += routes.getDailyTrips(zone, neighbor);
      }
    }
    int homewardTrips = routes.getDailyTrips(zone, routes.getNextHop(zone, homeZone));
    if (outwardTrips <= MIN_TRIP_SHARE * homewardTrips) {
      addRoute(homeZone, PRIOR_WEIGHT, Departure.WITHIN_HOURS);
      return;
    }
    float returnProbability = passing ? PASSING_RETURN_PROBABILITY : STOPPED_RETURN_PROBABILITY;
    addRoute(homeZone, PRIOR_WEIGHT * returnProbability, Departure.WITHIN_HOURS);
    for (int i = 0; i < outwardCount; i++) {
      float share = routes.getDailyTrips(zone, outwardZones[i]) / outwardTrips;
      if (share > MIN_TRIP_SHARE) {
        float weight = PRIOR_WEIGHT * (1 - returnProbability) * share;
        addSample(new int[] {outwardZones[i]}, weight, departure);
      }
    }
  }

  /** Returns the zones entered in the hours after the visit at {@code index}, until a return. */
  private int[] getPathAfter(int index) {
    int[] zones = new int[MAX_PATH_ZONES];
    int zoneCount = 0;
    long endSeconds = visits.get(index + 1).startSeconds() + MAX_PATH_SECONDS;
    for (int i = index + 1; i < visits.size() && zoneCount < zones.length; i++) {
      if (visits.get(i).zone() == zone || visits.get(i).startSeconds() >= endSeconds) {
        break;
      }
      zones[zoneCount++] = visits.get(i).zone();
    }
    return Arrays.copyOf(zones, zoneCount);
  }

  private void addRoute(int destination, float weight, Departure departure) {
    int[] zones = new int[MAX_PATH_ZONES];
    int zoneCount = 0;
    for (int from = zone; zoneCount < zones.length; from = zones[zoneCount++]) {
      zones[zoneCount] = routes.getNextHop(from, destination);
      if (zones[zoneCount] == from) {
        break;
      }
    }
    addSample(Arrays.copyOf(zones, zoneCount), weight, departure);
  }

  private void addSample(int[] zones, float weight, Departure departure) {
    if (zones.length > 0) {
      samples.add(new Path(zones, weight));
      departureWeights.merge(departure, weight, Float::sum);
      totalWeight += weight;
    }
  }

  /** Normalizes the weights. Any part of {@code minTotalWeight} that they lack means staying. */
  private Forecast createForecast(float minTotalWeight) {
    if (samples.isEmpty()) {
      return Forecast.STAY;
    }
    float divisor = Math.max(minTotalWeight, totalWeight);
    samples.replaceAll(path -> new Path(path.zones(), path.probability() / divisor));
    // The weighted median.
    Departure median = Departure.LATER;
    float cumulativeWeight = 0;
    for (Map.Entry<Departure, Float> entry : departureWeights.entrySet()) {
      if (cumulativeWeight < totalWeight / 2) {
        median = entry.getKey();
      }
      cumulativeWeight += entry.getValue();
    }
    return new Forecast(samples, median);
  }
}
