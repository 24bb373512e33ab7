package org.driftpost.replay.report;

import static org.driftpost.replay.report.Figures.formatBytes;
import static org.driftpost.replay.report.Figures.formatShare;
import static org.driftpost.replay.report.Figures.toLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.DoubleFunction;

/** The headline figures of report.json, for a terminal. */
final class TextSummary {

  private TextSummary() {}

  static String format(JsonNode report) {
    StringJoiner lines = new StringJoiner("\n", "", "\n");
    String row = "%-14s %10s %12s %12s %16s";
    lines.add(
        String.format(row, "Messages", "offered", "within 24 h", "within TTL", "flooding bound"));
    List<String> groups = new ArrayList<>(Figures.RANGES);
    if (report.at("/delivery/urgent/offered").asInt() > 0) {
      groups.add("urgent");
    }
    for (String range : groups) {
      JsonNode group = report.path("delivery").path(range);
      lines.add(
          String.format(
              row,
              toLabel(range),
              group.path("offered").asText(),
              formatShare(group.path("within_24h")),
              formatShare(group.path("within_ttl")),
              formatShare(report.path("flooding_bound").path(range).path("within_ttl"))));
    }
    StringJoiner causes = new StringJoiner(", ", "Not delivered: ", "");
    report
        .at("/failures/share_of_offered")
        .properties()
        .forEach(
            cause -> causes.add(toLabel(cause.getKey()) + " " + formatShare(cause.getValue())));
    lines.add(causes.toString());
    report
        .path("delivery_by_circumstance")
        .properties()
        .forEach(
            entry ->
                lines.add(
                    String.format(
                        "  %-16s %8s of its %s messages arrive; the rest is %s of all",
                        toLabel(entry.getKey()),
                        formatShare(entry.getValue().path("within_ttl")),
                        entry.getValue().path("offered").asText(),
                        formatShare(entry.getValue().path("undelivered_share_of_offered")))));
    lines.add(
        "Airtime per phone and day: "
            + Figures.formatRadioName(report)
            + " "
            + formatDistribution(
                report.at("/phone_airtime_s_per_day/radio"), Figures::formatMinutes)
            + ", Wi-Fi "
            + formatDistribution(
                report.at("/phone_airtime_s_per_day/wifi"), Figures::formatMinutes));
    lines.add(
        "Per phone and day: frames "
            + formatDistribution(report.path("phone_bytes_per_day"), Figures::formatBytes)
            + ", flash "
            + formatDistribution(report.path("phone_flash_bytes_per_day"), Figures::formatBytes));
    lines.add("Payload share: " + formatShare(report.path("payload_share")));
    lines.add("Fullest relay: " + formatBytes(report.at("/relay_storage/peak_bytes").asDouble()));
    for (Map.Entry<String, JsonNode> metric : report.path("privacy").properties()) {
      JsonNode value = metric.getValue();
      lines.add(
          metric.getKey()
              + ": success "
              + formatShare(value.path("success"))
              + ", chance "
              + formatShare(value.path("chance"))
              + ", "
              + value.path("trials").asInt()
              + " trials");
    }
    JsonNode timing = report.path("timing");
    lines.add(
        String.format(
            Locale.ROOT,
            "%d encounters in %.1f s, %.2f ms of CPU each, threads %.0f%% busy",
            timing.path("encounters").asLong(),
            timing.path("wall_s").asDouble(),
            timing.path("cpu_ms_per_encounter").asDouble(),
            100 * timing.path("busy_share").asDouble()));
    lines.add("Promise violations: " + report.path("promise_violations").asLong());
    report
        .path("violations")
        .valueStream()
        .limit(5)
        .forEach(text -> lines.add("  " + text.asText()));
    return lines.toString();
  }

  private static String formatDistribution(JsonNode figure, DoubleFunction<String> format) {
    return format.apply(figure.path("mean").asDouble())
        + " (p99 "
        + format.apply(figure.path("p99").asDouble())
        + ")";
  }
}
