package org.driftpost.replay.report;

import static org.driftpost.replay.report.DeliveryFigures.MANY_CHANNELS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToDoubleFunction;
import org.driftpost.core.model.Counter;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.NodeLog.Table;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.engine.Usage;
import org.driftpost.replay.scenario.LinkSettings;
import org.driftpost.replay.scenario.LinkType;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioSettings;

/** The report's figures about airtime, storage and CPU time. They cover the whole replay. */
record ResourceFigures(ObjectNode report, Scenario scenario, ReplayResult result) {
  private static final double DAY_SECONDS = 86_400;
  private static final String BYTES_SUFFIX = "_bytes";

  /** Flash is written in whole pages, so a sync costs one page more than its bytes, on average. */
  private static final int PAGE_BYTES = 4_096;

  void addAll() {
    List<NodeLog> relays = listLogs(scenario.listNodes(scenario::isRelay));
    addCounters(relays);
    addPhoneFigures(listLogs(scenario.listNodes(scenario::isPhone)));
    List<NodeLog> gateways = listLogs(scenario.listGateways());
    if (!gateways.isEmpty()) {
      ScenarioSettings settings = scenario.getSettings();
      double bytesPerMicro = settings.getLink(LinkType.INTERNET).bytesPerSecond() / 1e6;
      double factor = bytesPerMicro * DAY_SECONDS / settings.durationSeconds();
      ObjectNode target = report.putObject("gateway_bytes_per_day");
      addDistribution(target, gateways, log -> log.getUsage(Usage.INTERNET_MICROS) * factor);
    }
    addRelayStorage(relays.stream().map(log -> log.get(Table.STORAGE).toArray()).toList());
  }

  private void addCounters(List<NodeLog> relays) {
    ObjectNode airtime = report.putObject("airtime_bytes");
    ObjectNode totals = report.putObject("counters");
    ObjectNode relayTotals = report.putObject("relay_counters");
    for (Counter counter : Counter.values()) {
      String key = ReportWriter.toKey(counter);
      totals.put(key, sumCounter(result.logs, counter));
      relayTotals.put(key, sumCounter(relays, counter));
      // Each counter named X_BYTES is a purpose; the link's share is the rest of the frame bytes.
      if (key.endsWith(BYTES_SUFFIX)) {
        airtime.set(key.replace(BYTES_SUFFIX, ""), totals.get(key));
      }
    }
    long frameBytes = sumCounter(result.logs, Counter.FRAME_BYTES_SENT);
    long recordBytes = airtime.valueStream().mapToLong(JsonNode::asLong).sum();
    airtime.put("link_overhead", Math.max(0, frameBytes - recordBytes));
    double payloadBytes = (double) sumCounter(result.logs, Counter.PAYLOAD_BYTES_RECEIVED);
    report.put("payload_share", payloadBytes / Math.max(1, frameBytes));
  }

  private void addPhoneFigures(List<NodeLog> phones) {
    double dayCount = scenario.getSettings().durationSeconds() / DAY_SECONDS;
    report.put("reenrollments", sumUsage(phones, Usage.REENROLLMENTS));
    for (LinkType type : LinkType.LOCAL_TYPES) {
      LinkSettings link = scenario.getSettings().links().get(type);
      double beaconSeconds = link == null ? 0 : link.computeBeaconShare() * DAY_SECONDS;
      addDistribution(
          report.withObjectProperty("phone_airtime_s_per_day").putObject(ReportWriter.toKey(type)),
          phones,
          log -> beaconSeconds + log.getUsage(Usage.getAirtime(type)) / 1e6 / dayCount);
    }
    ObjectNode frames = report.putObject("phone_bytes_per_day");
    addDistribution(frames, phones, log -> log.getUsage(Usage.FRAME_BYTES) / dayCount);
    ObjectNode appended = report.putObject("phone_appended_bytes_per_day");
    addDistribution(appended, phones, log -> log.getUsage(Usage.APPENDED_BYTES) / dayCount);
    ObjectNode flash = report.putObject("phone_flash_bytes_per_day");
    addDistribution(flash, phones, log -> computeFlashBytes(log) / dayCount);
    int[] busyPhones =
        scenario.listNodes(
            node -> scenario.isPhone(node) && scenario.getContacts(node).length >= MANY_CHANNELS);
    ObjectNode tests = report.putObject("address_tests_per_announcement");
    tests.put("all", getTestsPerAnnouncement(phones));
    tests.put("many_channels", getTestsPerAnnouncement(listLogs(busyPhones)));
  }

  private void addRelayStorage(List<long[]> hourlyBytesByRelay) {
    ObjectNode storage = report.putObject("relay_storage").put("relays", hourlyBytesByRelay.size());
    storage.put(
        "peak_bytes", hourlyBytesByRelay.stream().flatMapToLong(Arrays::stream).max().orElse(0));
    ArrayNode meanBytes = storage.putArray("hourly_mean_bytes");
    ArrayNode maxBytes = storage.putArray("hourly_max_bytes");
    while (!hourlyBytesByRelay.isEmpty() && maxBytes.size() < hourlyBytesByRelay.get(0).length) {
      int hour = maxBytes.size();
      LongSummaryStatistics bytes =
          hourlyBytesByRelay.stream().mapToLong(relay -> relay[hour]).summaryStatistics();
      meanBytes.add((long) bytes.getAverage());
      maxBytes.add(bytes.getMax());
    }
  }

  private List<NodeLog> listLogs(int[] nodes) {
    return Arrays.stream(nodes).mapToObj(result.logs::get).toList();
  }

  private static void addDistribution(
      ObjectNode target, List<NodeLog> logs, ToDoubleFunction<NodeLog> figure) {
    double[] values = logs.stream().mapToDouble(figure).sorted().toArray();
    target.put("mean", Arrays.stream(values).average().orElse(0));
    target.put("p99", values.length == 0 ? 0 : values[(int) Math.ceil(0.99 * values.length) - 1]);
  }

  private static long computeFlashBytes(NodeLog log) {
    return log.getUsage(Usage.APPENDED_BYTES) + PAGE_BYTES * log.getUsage(Usage.FILE_SYNCS);
  }

  private static long getTestsPerAnnouncement(List<NodeLog> phones) {
    return sumCounter(phones, Counter.ADDRESS_TESTS)
        / Math.max(1, sumCounter(phones, Counter.ANNOUNCEMENTS_TESTED));
  }

  private static long sumCounter(List<NodeLog> logs, Counter counter) {
    return logs.stream().mapToLong(log -> log.get(Table.COUNTERS).get(counter.ordinal())).sum();
  }

  private static long sumUsage(List<NodeLog> logs, Usage usage) {
    return logs.stream().mapToLong(log -> log.getUsage(usage)).sum();
  }
}
