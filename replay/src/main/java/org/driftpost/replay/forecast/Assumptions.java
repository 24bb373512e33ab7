package org.driftpost.replay.forecast;

import static org.driftpost.replay.report.Figures.formatBytes;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.driftpost.core.model.Position;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.SiteRoute;
import org.driftpost.replay.engine.DeviceOptions;
import org.driftpost.replay.scenario.Equipment;
import org.driftpost.replay.scenario.Hardware;
import org.driftpost.replay.scenario.RadioPreset;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.WifiUse;
import org.driftpost.replay.scenario.highlands.MapGenerator;
import org.driftpost.replay.scenario.highlands.MapSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a forecast assumes beyond the spreadsheet, and how much of the network it simulates.
 *
 * @param dailyMessages the mean number of messages that a worker sends in a day
 * @param radio the link between phones, or null for that of {@code hardware}
 * @param quick whether to simulate a smaller sample
 */
public record Assumptions(
    Hardware hardware,
    double dailyMessages,
    long phoneStorageBytes,
    @Nullable RadioPreset radio,
    boolean quick,
    long seed) {
  /** The trips between near villages, if the spreadsheet lists no route at all. */
  private static final double UNLISTED_DAILY_TRIPS = 1;

  static final long RELAY_STORAGE_BYTES = 8_000_000;

  /** A device's keys, channels and network file, which do not shrink with the load. */
  private static final long FIXED_STORAGE_BYTES = 20_000;

  /** A village's part of the network file. */
  private static final long STORAGE_BYTES_PER_VILLAGE = 100;

  private static final long MIN_STORAGE_BYTES = 100_000;

  Assumptions withDoubleLoad() {
    return new Assumptions(hardware, 2 * dailyMessages, phoneStorageBytes, radio, quick, seed);
  }

  /** Returns the share of the workers and messages that are simulated. */
  private double computeSampleShare(Deployment deployment) {
    return Math.min(1, (quick ? 500.0 : 1_500.0) / Math.max(1, deployment.layout().countWorkers()));
  }

  /**
   * Returns the simulated trips a day of {@code route}. A trip's airtime is already reduced with
   * the load, so only the busiest routes lose travellers.
   */
  private double sampleTrips(Deployment deployment, SiteRoute route, double tripFactor) {
    List<RelayRow> rows = deployment.layout().getRows();
    int workerCount = rows.get(route.first()).workers() + rows.get(route.second()).workers();
    double trips = tripFactor * getDailyTrips(deployment.layout(), route);
    double sampledTrips = computeSampleShare(deployment) * Math.min(trips, workerCount);
    return Math.max(Math.min(trips, quick ? 20 : 50), sampledTrips);
  }

  private long scaleStorage(long storageBytes, Deployment deployment) {
    long fixedBytes =
        FIXED_STORAGE_BYTES + STORAGE_BYTES_PER_VILLAGE * deployment.layout().getRows().size();
    long scaledBytes = fixedBytes + (long) (computeSampleShare(deployment) * storageBytes);
    return Math.min(storageBytes, Math.max(MIN_STORAGE_BYTES, scaledBytes));
  }

  /** Keeps the airtime and storage for each simulated message near those of the whole network. */
  DeviceOptions createDeviceOptions(Deployment deployment) {
    return DeviceOptions.create(
        hardware, deployment.courierShare(), computeSampleShare(deployment));
  }

  /** Adds the phones' links, and a gateway beside each of {@code gatewayRelays}. */
  Scenario applyLinks(Scenario scenario, Deployment deployment, List<Integer> gatewayRelays) {
    Scenario linked =
        scenario.withLinks(hardware.selectRadio(radio), hasWifi() ? WifiUse.ALL : WifiUse.NONE);
    long storageBytes = scaleStorage(Equipment.DEFAULT_STORAGE_BYTES, deployment);
    return linked.withEquipment(Equipment.createGateways(gatewayRelays, storageBytes));
  }

  /** Phones with BLE use it at relays too, as the app does. */
  private boolean hasWifi() {
    return hardware == Hardware.SCENARIO && radio != RadioPreset.BLE;
  }

  /** Returns the simulated residents of all villages, without the travellers. */
  int countPhones(Deployment deployment) {
    return createMap(deployment, 1).villages().stream()
        .mapToInt(MapSpec.MapVillage::phoneCount)
        .sum();
  }

  /** Returns the sample of {@code deployment}, with {@code tripFactor} times the trips. */
  MapSpec createMap(Deployment deployment, double tripFactor) {
    RelayLayout layout = deployment.layout();
    double phoneShare = computeSampleShare(deployment);
    int[] districts = Districts.assignVillages(layout);
    List<MapSpec.MapVillage> villages = new ArrayList<>();
    for (RelayRow row : layout.getRows()) {
      int phoneCount =
          row.workers() == 0
              ? 0
              : Math.max(
                  MapGenerator.MIN_PHONE_COUNT, (int) Math.round(phoneShare * row.workers()));
      Position position = layout.getPositions().get(villages.size());
      int district = districts[villages.size()];
      villages.add(
          new MapSpec.MapVillage(row.name(), position, phoneCount, district, row.workers()));
    }
    List<MapSpec.MapRoute> routes = new ArrayList<>();
    for (SiteRoute route : layout.connectSites()) {
      double trips = sampleTrips(deployment, route, tripFactor);
      routes.add(new MapSpec.MapRoute(route.first(), route.second(), trips));
    }

    return new MapSpec(
        villages,
        routes,
        layout.getCourierStops(),
        (int) Math.ceil(dailyMessages * Math.max(1, layout.countWorkers()) * phoneShare),
        scaleStorage(phoneStorageBytes, deployment),
        scaleStorage(RELAY_STORAGE_BYTES, deployment));
  }

  static double getDailyTrips(RelayLayout layout, SiteRoute route) {
    return layout.hasListedRoutes() ? route.dailyTrips() : UNLISTED_DAILY_TRIPS;
  }

  private static double computeOfferedPercent(JsonNode delivery, String range) {
    return 100
        * delivery.path(range).path("offered").asDouble()
        / Math.max(1, delivery.at("/all/offered").asInt());
  }

  /** Returns the assumptions as sentences, with the mix of messages in {@code delivery}. */
  List<String> describe(Deployment deployment, JsonNode delivery) {
    List<String> sentences =
        new ArrayList<>(
            List.of(
                "Movement and traffic are synthetic estimates, not measurements of your region.",
                "This is a normal week. Cut roads, teams that move their home, and lost or broken devices are not simulated; a rainy season or a harvest can cost more than 10 points.",
                "People travel between villages only on the routes, as often as the spreadsheet says, counting both directions. They return by the same way, on foot up to %s km and otherwise by vehicle. A courier drives its route and back every day."
                    .formatted(MapGenerator.MAX_WALK_METRES / 1_000),
                "The low figure has half of those trips and twice the messages. The high one has twice the trips. Each is one run, so chance can put the three figures out of order.",
                "An interval is the 95%% range of chance, from %s runs. It does not cover errors in the spreadsheet or in these assumptions, so plan with the lowest figure."
                    .formatted(Estimate.RUN_COUNT),
                "Workers live in hamlets around their relay, work in teams by day, and come to the relay on some days. Their radios are on about half of the day, and three relays in ten have no power at night.",
                String.format(
                    Locale.ROOT,
                    "A worker sends %.1f messages a day: here %.0f%% within the village, %.0f%% to other villages of a district of about %,d workers, and %.0f%% beyond it. A village with workers has at least %d phones, which share its messages.",
                    dailyMessages,
                    computeOfferedPercent(delivery, "same_village"),
                    computeOfferedPercent(delivery, "same_area"),
                    Districts.WORKER_COUNT,
                    computeOfferedPercent(delivery, "other_area"),
                    MapGenerator.MIN_PHONE_COUNT),
                "A phone has %s for Driftpost, and a relay %s."
                    .formatted(
                        formatBytes((double) phoneStorageBytes), formatBytes(RELAY_STORAGE_BYTES)),
                "Phones use "
                    + Objects.toString(
                        hardware.selectRadio(radio),
                        "a radio of 2,700 bytes/s without a duty cycle")
                    + (hasWifi() ? ", and mostly Wi-Fi at relays." : ", also at relays.")));
    if (!deployment.layout().hasListedRoutes()) {
      sentences.add("The spreadsheet has no routes, so near villages get one trip a day.");
    }
    if (computeSampleShare(deployment) < 1) {
      sentences.add(
          String.format(
              Locale.ROOT,
              "To save time, %.0f%% of the workers and messages are simulated, with storage and airtime reduced alike.",
              100 * computeSampleShare(deployment)));
    }
    return sentences;
  }
}
