package org.driftpost.replay.report;

import static org.driftpost.replay.report.Figures.formatBytes;
import static org.driftpost.replay.report.Figures.formatShare;
import static org.driftpost.replay.report.Figures.toLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.DoubleFunction;

/** The headline figures of report.json, for a terminal. */
record TextSummary(JsonNode report, Formatter output) {
  private static final String DELIVERY_ROW = "%-14s %10s %12s %12s %16s\n";

  static String format(JsonNode report) {
    TextSummary summary = new TextSummary(report, new Formatter(Locale.ROOT));
    summary.addDelivery();
    summary.addCosts();
    summary.addRun();
    return summary.output.toString();
  }

  private void addDelivery() {
    output.format(
        DELIVERY_ROW, "Messages", "offered", "within 24 h", "within TTL", "flooding bound");
    Figures.RANGES.forEach(this::addDeliveryRow);
    if (report.at("/delivery/urgent/offered").asInt() > 0) {
      addDeliveryRow("urgent");
    }
    StringJoiner causes = new StringJoiner(", ");
    for (Map.Entry<String, JsonNode> cause : report.at("/failures/share_of_offered").properties()) {
      causes.add(toLabel(cause.getKey()) + " " + formatShare(cause.getValue()));
    }
    output.format("Not delivered: %s\n", causes);
    for (Map.Entry<String, JsonNode> entry : report.path("delivery_by_circumstance").properties()) {
      output.format(
          "  %-16s %8s of its %s messages arrive; the rest is %s of all\n",
          toLabel(entry.getKey()),
          formatShare(entry.getValue().path("within_ttl")),
          entry.getValue().path("offered").asText(),
          formatShare(entry.getValue().path("undelivered_share_of_offered")));
    }
  }

  private void addDeliveryRow(String range) {
    JsonNode group = report.path("delivery").path(range);
    output.format(
        DELIVERY_ROW,
        toLabel(range),
        group.path("offered").asText(),
        formatShare(group.path("within_24h")),
        formatShare(group.path("within_ttl")),
        formatShare(report.path("flooding_bound").path(range).path("within_ttl")));
  }

  private void addCosts() {
    output.format(
        "Airtime per phone and day: %s %s, Wi-Fi %s\n",
        Figures.formatRadioName(report),
        formatDistribution("/phone_airtime_s_per_day/radio", Figures::formatMinutes),
        formatDistribution("/phone_airtime_s_per_day/wifi", Figures::formatMinutes));
    output.format(
        "Per phone and day: frames %s, flash %s\n",
        formatDistribution("/phone_bytes_per_day", Figures::formatBytes),
        formatDistribution("/phone_flash_bytes_per_day", Figures::formatBytes));
    output.format("Payload share: %s\n", formatShare(report.path("payload_share")));
    output.format(
        "Fullest relay: %s\n", formatBytes(report.at("/relay_storage/peak_bytes").asDouble()));
  }

  private void addRun() {
    for (Map.Entry<String, JsonNode> metric : report.path("privacy").properties()) {
      output.format(
          "%s: success %s, chance %s, %d trials\n",
          metric.getKey(),
          formatShare(metric.getValue().path("success")),
          formatShare(metric.getValue().path("chance")),
          metric.getValue().path("trials").asInt());
    }
    output.format(
        "%d encounters in %.1f s, %.2f ms of CPU each, threads %.0f%% busy\n",
        report.at("/timing/encounters").asLong(),
        report.at("/timing/wall_s").asDouble(),
        report.at("/timing/cpu_ms_per_encounter").asDouble(),
        100 * report.at("/timing/busy_share").asDouble());
    output.format("Promise violations: %d\n", report.path("promise_violations").asLong());
    JsonNode violations = report.path("violations");
    violations.valueStream().limit(5).forEach(text -> output.format("  %s\n", text.asText()));
  }

  private String formatDistribution(String pointer, DoubleFunction<String> format) {
    String p99 = format.apply(report.at(pointer + "/p99").asDouble());
    return format.apply(report.at(pointer + "/mean").asDouble()) + " (p99 " + p99 + ")";
  }
}
