package org.driftpost.replay.forecast;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.SiteRoute;
import org.driftpost.replay.report.Figures;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.RadioPreset;
import org.driftpost.replay.scenario.highlands.MapGenerator;
import org.driftpost.replay.scenario.highlands.MapSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a forecast assumes beyond the spreadsheet, and how much of the network it simulates.
 *
 * @param dailyMessages the mean number of messages that a worker sends in a day
 * @param radio the phones' slow link, or null for that of the generated scenarios
 * @param quick whether to simulate a smaller sample
 */
public record Assumptions(
    double dailyMessages,
    long phoneStorageBytes,
    @Nullable RadioPreset radio,
    boolean quick,
    long seed) {
  /** The trips of a route that the spreadsheet does not list. */
  static final double UNLISTED_DAILY_TRIPS = 1;

  static final long RELAY_STORAGE_BYTES = 8_000_000;

  /** A device's keys, channels and network file, which do not shrink with the load. */
  private static final long FIXED_STORAGE_BYTES = 20_000;

  /** A village's part of the network file. */
  private static final long STORAGE_BYTES_PER_VILLAGE = 100;

  /** A phone's encounters that remain after {@link #computeGapHours}. */
  private static final double THINNED_ENCOUNTER_SHARE = 0.25;

  private static final long MIN_STORAGE_BYTES = 100_000;

  /** Up to this many trips a day, every traveller is simulated, since each one matters. */
  private static final double UNSAMPLED_DAILY_TRIPS = 20;

  Assumptions withDoubleLoad() {
    return new Assumptions(2 * dailyMessages, phoneStorageBytes, radio, quick, seed);
  }

  /** Returns the share of the workers that get a simulated phone. */
  double computePhoneShare(Deployment deployment) {
    return Math.min(1, (quick ? 1_000.0 : 6_000.0) / Math.max(1, deployment.countWorkers()));
  }

  /** Returns the share of the messages that are simulated. Storage shrinks in proportion. */
  double computeMessageShare(Deployment deployment) {
    return Math.min(
        1, (quick ? 4_000 : 40_000) / (dailyMessages * Math.max(1, deployment.countWorkers())));
  }

  /** Most encounters repeat a recent one, and have little to pass under a sampled load. */
  private int computeGapHours(Deployment deployment) {
    return !isSampled(deployment) ? 0 : quick ? 6 : 2;
  }

  private boolean isSampled(Deployment deployment) {
    return computeMessageShare(deployment) < 1 || computePhoneShare(deployment) < 1;
  }

  long scaleStorage(long storageBytes, Deployment deployment) {
    long fixedBytes =
        FIXED_STORAGE_BYTES + STORAGE_BYTES_PER_VILLAGE * deployment.layout().getRows().size();
    long scaledBytes = fixedBytes + (long) (computeMessageShare(deployment) * storageBytes);
    return Math.min(storageBytes, Math.max(MIN_STORAGE_BYTES, scaledBytes));
  }

  /** Keeps the airtime for each simulated message near that of the whole network. */
  Map<LinkType, Double> computeAirtimeShares(Deployment deployment) {
    double share = computeMessageShare(deployment);
    return Map.of(
        LinkType.RADIO,
        Math.min(1, share / THINNED_ENCOUNTER_SHARE),
        LinkType.WIFI,
        share,
        LinkType.INTERNET,
        share);
  }

  /**
   * Returns the sample of {@code deployment} with {@code tripFactor} times the trips on each route.
   */
  MapSpec createMap(Deployment deployment, double tripFactor) {
    RelayLayout layout = deployment.layout();
    double phoneShare = computePhoneShare(deployment);
    int[] districts = Districts.assignVillages(layout);
    List<MapSpec.MapVillage> villages = new ArrayList<>();
    for (RelayRow row : layout.getRows()) {
      int phoneCount =
          Math.max(MapGenerator.MIN_PHONE_COUNT, (int) Math.round(phoneShare * row.workers()));
      villages.add(
          new MapSpec.MapVillage(
              row.name(),
              layout.getPositions().get(villages.size()),
              phoneCount,
              districts[villages.size()]));
    }
    List<MapSpec.MapRoute> routes = new ArrayList<>();
    for (SiteRoute route : layout.connectSites()) {
      int workerCount =
          layout.getRows().get(route.first()).workers()
              + layout.getRows().get(route.second()).workers();
      double trips =
          Math.min(tripFactor * getDailyTrips(route), Math.max(UNSAMPLED_DAILY_TRIPS, workerCount));
      routes.add(
          new MapSpec.MapRoute(
              route.first(),
              route.second(),
              Math.max(Math.min(trips, UNSAMPLED_DAILY_TRIPS), phoneShare * trips)));
    }
    int messageCount =
        (int)
            Math.ceil(
                dailyMessages
                    * Math.max(1, deployment.countWorkers())
                    * computeMessageShare(deployment));
    return new MapSpec(
        villages,
        routes,
        deployment.listCourierStops(),
        messageCount,
        scaleStorage(phoneStorageBytes, deployment),
        scaleStorage(RELAY_STORAGE_BYTES, deployment),
        3_600 * computeGapHours(deployment));
  }

  static double getDailyTrips(SiteRoute route) {
    return route.dailyTrips() > 0 ? route.dailyTrips() : UNLISTED_DAILY_TRIPS;
  }

  /** Returns the assumptions as sentences. */
  List<String> describe(Deployment deployment) {
    long unlistedCount =
        deployment.layout().connectSites().stream()
            .filter(route -> route.dailyTrips() == 0)
            .count();
    List<String> sentences =
        new ArrayList<>(
            List.of(
                "Movement and traffic are synthetic estimates, not measurements of your region.",
                "People travel between villages only on the routes, as often as the spreadsheet says, counting both directions. They return by the same way, on foot up to "
                    + MapGenerator.MAX_WALK_METRES / 1_000
                    + " km and otherwise by vehicle. A courier drives its route and back every day.",
                "The low figure has half of those trips and twice the messages. The high one has twice the trips.",
                "Plan with the low figure. On a synthetic mountain region, the expected figure of a quick forecast was 14 points above a full replay.",
                "Workers live in hamlets around their relay, work in teams by day, and come to the relay on some days. Their radios are on about half of the day, and three relays in ten have no power at night.",
                String.format(
                    Locale.ROOT,
                    "A worker sends %.1f messages a day: 40%% within the village, 40%% within a district of about %,d workers, and 20%% beyond it.",
                    dailyMessages,
                    Districts.WORKER_COUNT),
                "A phone has "
                    + Figures.formatBytes((double) phoneStorageBytes)
                    + " for Driftpost, and a relay "
                    + Figures.formatBytes(RELAY_STORAGE_BYTES)
                    + ".",
                "Most encounters with a relay use Wi-Fi. Most between phones use "
                    + (radio == null
                        ? "a radio of 2,700 bytes/s without a duty cycle"
                        : radio.toString())
                    + "."));
    if (unlistedCount > 0) {
      sentences.add(
          unlistedCount
              + " routes are not in the spreadsheet. They join near villages, with one trip a day.");
    }
    if (isSampled(deployment)) {
      sentences.add(
          String.format(
              Locale.ROOT,
              "To save time, %.0f%% of the workers and %.1f%% of the messages are simulated, with storage and airtime reduced like the messages, and two phones meet at most once in %d hours. ",
              100 * computePhoneShare(deployment),
              100 * computeMessageShare(deployment),
              computeGapHours(deployment)));
    }
    return sentences;
  }
}
