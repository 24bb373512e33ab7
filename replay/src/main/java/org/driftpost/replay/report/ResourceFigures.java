package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.driftpost.core.model.Counter;
import org.driftpost.replay.scenario.LinkSettings;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Scenario;

/** The report's figures about airtime, storage and CPU time. They cover the whole replay. */
final class ResourceFigures {
  private static final double DAY_SECONDS = 86_400;
  private static final String BYTES_SUFFIX = "_bytes";

  /** Flash is written in whole pages, so a sync costs one page more than its bytes, on average. */
  private static final int FLASH_PAGE_BYTES = 4_096;

  private ResourceFigures() {}

  static void addTo(ObjectNode report, Scenario scenario, ReplayResult result) {
    int[] nodes = IntStream.range(0, scenario.getNodeCount()).toArray();
    int[] relays = Arrays.stream(nodes).filter(scenario::isRelay).toArray();
    ObjectNode airtime = report.putObject("airtime_bytes");
    ObjectNode totals = report.putObject("counters");
    ObjectNode relayTotals = report.putObject("relay_counters");
    long frameBytes = result.sumCounter(nodes, Counter.FRAME_BYTES_SENT);
    for (Counter counter : Counter.values()) {
      String key = ReportWriter.toKey(counter);
      totals.put(key, result.sumCounter(nodes, counter));
      relayTotals.put(key, result.sumCounter(relays, counter));
      // Each counter named X_BYTES is a purpose; the link's share is the rest of the frame bytes.
      if (key.endsWith(BYTES_SUFFIX)) {
        airtime.set(key.replace(BYTES_SUFFIX, ""), totals.get(key));
      }
    }
    long recordBytes = airtime.valueStream().mapToLong(JsonNode::asLong).sum();
    airtime.put("link_overhead", Math.max(0, frameBytes - recordBytes));
    double payloadBytes = (double) result.sumCounter(nodes, Counter.PAYLOAD_BYTES_RECEIVED);
    report.put("payload_share", payloadBytes / Math.max(1, frameBytes));
    addPhoneFigures(report, scenario, result);
    int[] gateways = scenario.listGateways();
    if (gateways.length > 0) {
      double bytesPerMicroDay =
          scenario.getSettings().getLink(LinkType.INTERNET).bytesPerSecond()
              / 1e6
              * DAY_SECONDS
              / scenario.getSettings().durationSeconds();
      addDistribution(
          report.putObject("gateway_bytes_per_day"),
          gateways,
          node -> result.getUsage(node, Usage.INTERNET_MICROS) * bytesPerMicroDay);
    }
    addRelayStorage(
        report.putObject("relay_storage"),
        Arrays.stream(relays).mapToObj(result::getHourlyBytes).toList());
    ReplayResult.Timing timing = result.getTiming();
    report
        .putObject("timing")
        .put("encounters", result.getEncounterCount())
        .put("wall_s", timing.wallMillis() / 1000.0)
        .put("busy_share", (double) timing.busyMillis() / Math.max(1, timing.wallMillis()))
        .put("cpu_s", timing.cpuMillis() / 1000.0)
        .put(
            "cpu_ms_per_encounter",
            (double) timing.cpuMillis() / Math.max(1, result.getEncounterCount()));
  }

  private static void addPhoneFigures(ObjectNode report, Scenario scenario, ReplayResult result) {
    double dayCount = scenario.getSettings().durationSeconds() / DAY_SECONDS;
    int[] phones = IntStream.range(0, scenario.getNodeCount()).filter(scenario::isPhone).toArray();
    report.put(
        "reenrollments",
        Arrays.stream(phones).mapToLong(node -> result.getUsage(node, Usage.REENROLLMENTS)).sum());
    ObjectNode airtime = report.putObject("phone_airtime_s_per_day");
    for (LinkType type : LinkType.LOCAL_TYPES) {
      LinkSettings link = scenario.getSettings().links().get(type);
      double beaconSeconds = link == null ? 0 : link.computeBeaconShare() * DAY_SECONDS;
      addDistribution(
          airtime.putObject(ReportWriter.toKey(type)),
          phones,
          node -> beaconSeconds + result.getUsage(node, Usage.getAirtime(type)) / 1e6 / dayCount);
    }
    addDistribution(
        report.putObject("phone_bytes_per_day"),
        phones,
        node -> result.getUsage(node, Usage.FRAME_BYTES) / dayCount);
    addDistribution(
        report.putObject("phone_appended_bytes_per_day"),
        phones,
        node -> result.getUsage(node, Usage.APPENDED_BYTES) / dayCount);
    addDistribution(
        report.putObject("phone_flash_bytes_per_day"),
        phones,
        node ->
            (result.getUsage(node, Usage.APPENDED_BYTES)
                    + FLASH_PAGE_BYTES * result.getUsage(node, Usage.FILE_SYNCS))
                / dayCount);
    int[] busyPhones =
        Arrays.stream(phones)
            .filter(node -> scenario.getContacts(node).length >= DeliveryFigures.MANY_CHANNELS)
            .toArray();
    ObjectNode tests = report.putObject("address_tests_per_announcement");
    tests.put("all", getTestsPerAnnouncement(result, phones));
    tests.put("many_channels", getTestsPerAnnouncement(result, busyPhones));
  }

  private static void addDistribution(ObjectNode target, int[] nodes, IntToDoubleFunction figure) {
    double[] values = Arrays.stream(nodes).mapToDouble(figure).sorted().toArray();
    target.put("mean", Arrays.stream(values).average().orElse(0));
    target.put("p99", values.length == 0 ? 0 : values[(int) Math.ceil(0.99 * values.length) - 1]);
  }

  private static long getTestsPerAnnouncement(ReplayResult result, int[] phones) {
    return result.sumCounter(phones, Counter.ADDRESS_TESTS)
        / Math.max(1, result.sumCounter(phones, Counter.ANNOUNCEMENTS_TESTED));
  }

  private static void addRelayStorage(ObjectNode storage, List<long[]> relays) {
    storage
        .put("relays", relays.size())
        .put("peak_bytes", relays.stream().flatMapToLong(Arrays::stream).max().orElse(0));
    ArrayNode meanBytes = storage.putArray("hourly_mean_bytes");
    ArrayNode maxBytes = storage.putArray("hourly_max_bytes");
    for (int hour = 0; !relays.isEmpty() && hour < relays.get(0).length; hour++) {
      LongSummaryStatistics bytes = new LongSummaryStatistics();
      for (long[] hourlyBytes : relays) {
        bytes.accept(hourlyBytes[hour]);
      }
      meanBytes.add((long) bytes.getAverage());
      maxBytes.add(bytes.getMax());
    }
  }
}
