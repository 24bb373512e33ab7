package org.driftpost.replay.report;

import static org.driftpost.replay.report.Figures.fillTemplate;
import static org.driftpost.replay.report.Figures.formatShare;
import static org.driftpost.replay.report.Figures.toLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** The headline figures of report.json, for a terminal. */
final class TextSummary {
  private static final String ROW = "%-14s %10s %12s %12s %16s\n";
  private static final String COSTS =
      """
      {phone_airtime_s_per_day/radio/mean:minutes} (p99 {phone_airtime_s_per_day/radio/p99:minutes}), \
      Wi-Fi {phone_airtime_s_per_day/wifi/mean:minutes} (p99 {phone_airtime_s_per_day/wifi/p99:minutes})
      Per phone and day: frames {phone_bytes_per_day/mean:bytes} (p99 {phone_bytes_per_day/p99:bytes}), \
      flash {phone_flash_bytes_per_day/mean:bytes} (p99 {phone_flash_bytes_per_day/p99:bytes})
      Payload share: {payload_share:share}
      Fullest relay: {relay_storage/peak_bytes:bytes}
      """;
  private static final String LOSS =
      "of its {offered} messages arrive; the rest is {undelivered_share_of_offered:share} of all\n";
  private static final String PRIVACY =
      "success {success:share}, chance {chance:share}, {trials:%.0f} trials";
  private static final String TIMING =
      "{encounters} encounters in {wall_s:%.1f} s, {cpu_ms_per_encounter:%.2f} ms of CPU each";

  private TextSummary() {}

  static String format(JsonNode report) {
    Formatter output = new Formatter(Locale.ROOT);
    if (report.has("stopped_at_s")) {
      output.format(
          "Stopped after %d h; what would arrive later counts as not delivered.\n",
          report.path("stopped_at_s").asInt() / 3600);
    }
    addDelivery(report, output);
    if (report.has("release")) {
      output.format(
          "Phones with the whole release: %s\n", formatShare(report.at("/release/complete_share")));
    }
    String radio = Figures.formatRadioName(report);
    output.format("Airtime per phone and day: %s %s", radio, fillTemplate(report, COSTS));
    for (Map.Entry<String, JsonNode> metric : report.path("privacy").properties()) {
      output.format("%s: %s\n", metric.getKey(), fillTemplate(metric.getValue(), PRIVACY));
    }
    String timing = fillTemplate(report.path("timing"), TIMING);
    double busyShare = report.at("/timing/busy_share").asDouble();
    output.format("%s, threads %.0f%% busy\n", timing, 100 * busyShare);
    output.format("Promise violations: %d\n", report.path("promise_violations").asLong());
    JsonNode violations = report.path("violations");
    violations.valueStream().limit(5).forEach(text -> output.format("  %s\n", text.asText()));
    return output.toString();
  }

  private static void addDelivery(JsonNode report, Formatter output) {
    output.format(ROW, "Messages", "offered", "within 24 h", "within TTL", "flooding bound");
    for (Map.Entry<String, JsonNode> bound : report.path("flooding_bound").properties()) {
      JsonNode group = report.path("delivery").path(bound.getKey());
      if (Figures.RANGES.contains(bound.getKey()) || group.path("offered").asInt() > 0) {
        output.format(
            ROW,
            toLabel(bound.getKey()),
            group.path("offered"),
            formatShare(group.path("within_24h")),
            formatShare(group.path("within_ttl")),
            formatShare(bound.getValue().path("within_ttl")));
      }
    }
    StringJoiner causes = new StringJoiner(", ");
    for (Map.Entry<String, JsonNode> cause : report.at("/failures/share_of_offered").properties()) {
      causes.add(toLabel(cause.getKey()) + " " + formatShare(cause.getValue()));
    }
    output.format("Not delivered: %s\n", causes);
    for (Map.Entry<String, JsonNode> group : report.path("delivery_by_circumstance").properties()) {
      String share = formatShare(group.getValue().path("within_ttl"));
      String loss = fillTemplate(group.getValue(), LOSS);
      output.format("  %-16s %8s %s", toLabel(group.getKey()), share, loss);
    }
  }
}
