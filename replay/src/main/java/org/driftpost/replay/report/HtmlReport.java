package org.driftpost.replay.report;

import static org.driftpost.replay.report.SvgPlot.escape;
import static org.driftpost.replay.report.TextSummary.RANGES;
import static org.driftpost.replay.report.TextSummary.formatShare;
import static org.driftpost.replay.report.TextSummary.toLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.driftpost.replay.report.SvgPlot.Series;

/**
 * Renders report.json as one page without scripts or outside resources, so both show the same
 * figures.
 */
final class HtmlReport {
  private static final String STYLE =
      """
      body{font:15px/1.45 system-ui,sans-serif;color:#222;max-width:1150px;margin:2em auto;padding:0 1em}
      main{display:grid;grid-template-columns:repeat(auto-fit,minmax(min(100%,440px),1fr));gap:.5em 3em}
      section{overflow-x:auto}section.wide{grid-column:1/-1}h2{font-size:1.1em;margin-bottom:.2em}
      p{margin:.2em 0 .7em;color:#555}svg{width:100%;font-size:12px}
      table{border-collapse:collapse;width:100%;font-variant-numeric:tabular-nums}
      td,th{padding:.25em .5em;text-align:right;border-bottom:1px solid #ddd}td:first-child,th:first-child{text-align:left}
      td+td{white-space:nowrap}
      .legend{text-align:center}.legend span{border-left:1.2em solid;padding:0 .8em 0 .4em;white-space:nowrap}
      """;

  private final JsonNode report;
  private final StringBuilder html = new StringBuilder();

  private HtmlReport(JsonNode report) {
    this.report = report;
  }

  static String render(JsonNode report) {
    return new HtmlReport(report).renderPage();
  }

  private String renderPage() {
    String title = escape("Driftpost replay: " + report.path("scenario").asText());
    html.append(
        "<!DOCTYPE html><html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width,initial-scale=1'>");
    html.append("<title>" + title + "</title><style>" + STYLE + "</style><h1>" + title + "</h1>");
    StringJoiner facts = new StringJoiner(" · ", "<p>", "</p><main>");
    for (String key : List.of("design", "seed", "nodes", "promise_violations")) {
      facts.add(toLabel(key) + ": <b>" + escape(report.path(key).asText("-")) + "</b>");
    }
    html.append(facts);
    if (!report.path("violations").isEmpty()) {
      addSection(
          "Promise violations",
          "At most the first 100.",
          true,
          createTable(
              List.of("Description"),
              report
                  .path("violations")
                  .valueStream()
                  .map(text -> List.of(text.asText()))
                  .toList()));
    }
    addDeliveryTable();
    addDeliveryPlot();
    addSection(
        "Why messages were not delivered",
        "Share of offered messages, from the first envelopes of "
            + formatCount(report.at("/failures/sampled"))
            + " sampled undelivered messages. Evicted: the last copy was. Not fetched: a copy reached the relay or a resident of the right village.",
        false,
        SvgPlot.drawBars(
            "Failure causes", report.at("/failures/share_of_offered"), TextSummary::formatShare));
    addPrivacy();
    addSection(
        "Airtime by purpose",
        "Bytes sent by all nodes in the whole replay.",
        false,
        SvgPlot.drawBars(
            "Airtime by purpose", report.path("airtime_bytes"), HtmlReport::formatBytes));
    addStoragePlot();
    addCosts();
    addCounters();
    return html + "</main></html>\n";
  }

  private void addDeliveryTable() {
    List<List<String>> rows = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : report.path("delivery").properties()) {
      JsonNode group = entry.getValue();
      JsonNode bound = report.path("flooding_bound").path(entry.getKey());
      String label =
          switch (entry.getKey()) {
            case "worst_area" -> "to the worst area (" + group.path("area").asInt() + ")";
            case "many_channels" ->
                "to phones with " + DeliveryFigures.MANY_CHANNELS + "+ channels";
            default -> toLabel(entry.getKey());
          };
      List<String> row =
          new ArrayList<>(
              List.of(
                  label,
                  formatCount(group.path("offered")),
                  formatShare(group.path("within_24h")),
                  formatShare(group.path("within_ttl")),
                  formatShare(bound.path("within_24h")),
                  formatShare(bound.path("within_ttl"))));
      for (String percentile : List.of("p25", "p50", "p75", "p90", "p99")) {
        JsonNode delay = group.path("delay_s").path(percentile);
        row.add(
            delay.isNumber()
                ? String.format(Locale.ROOT, "%.1f h", delay.asDouble() / 3600)
                : group.path("offered").asInt() > 0 ? "∞" : "-");
      }
      rows.add(row);
    }
    addSection(
        "Delivery and delay",
        "Messages created in the measured period. A refused or undelivered message has an infinite delay. The TTL is "
            + report.path("message_ttl_s").asInt() / 3600
            + " h.",
        true,
        createTable(
            List.of(
                "Messages",
                "Offered",
                "In 24 h",
                "In TTL",
                "Flooding 24 h",
                "Flooding TTL",
                "Delay p25",
                "p50",
                "p75",
                "p90",
                "p99"),
            rows));
  }

  private void addDeliveryPlot() {
    List<Series> series = new ArrayList<>();
    for (int index = 0; index < RANGES.size(); index++) {
      String curve = "/" + RANGES.get(index) + "/within_hours";
      series.add(
          new Series(
              toLabel(RANGES.get(index)), toArray(report.at("/delivery" + curve)), index, false));
      series.add(new Series("", toArray(report.at("/flooding_bound" + curve)), index, true));
    }
    addSection(
        "Delivery over time",
        "Dashed: the upper bound of unlimited flooding, on "
            + formatCount(report.at("/flooding_bound/all/offered"))
            + " sampled messages.",
        false,
        SvgPlot.drawLines(
            "Delivery over time",
            series,
            "hours since sending",
            1,
            share -> Math.round(100 * share) + "%"));
  }

  private void addStoragePlot() {
    JsonNode storage = report.path("relay_storage");
    List<Series> series =
        List.of(
            new Series("fullest relay", toArray(storage.path("hourly_max_bytes")), 3, false),
            new Series("mean", toArray(storage.path("hourly_mean_bytes")), 2, false));
    addSection(
        "Relay storage",
        "Peak bytes on disk in each hour, over " + formatCount(storage.path("relays")) + " relays.",
        false,
        SvgPlot.drawLines(
            "Relay storage",
            series,
            "hours since the start",
            roundUp(storage.path("peak_bytes").asDouble()),
            TextSummary::formatBytes));
  }

  private void addPrivacy() {
    List<List<String>> rows = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : report.path("privacy").properties()) {
      JsonNode metric = entry.getValue();
      rows.add(
          List.of(
              toLabel(entry.getKey()),
              formatShare(metric.path("success")),
              formatShare(metric.at("/interval_95/0"))
                  + " to "
                  + formatShare(metric.at("/interval_95/1")),
              formatShare(metric.path("chance")),
              formatShare(metric.path("shuffled_success")),
              formatCount(metric.path("trials"))));
    }
    if (!rows.isEmpty()) {
      addSection(
          "Privacy",
          "How often the pooled relays name the right phone.",
          true,
          createTable(
              List.of("Metric", "Success", "95% interval", "Chance", "Shuffled labels", "Trials"),
              rows));
    }
  }

  private void addCosts() {
    JsonNode timing = report.path("timing");
    addSection(
        "Cost",
        "A phone's bytes are those sent and received.",
        false,
        createTable(
            List.of("Figure", "Value"),
            List.of(
                List.of(
                    "bytes per phone per day, mean",
                    formatBytes(report.at("/phone_bytes_per_day/mean"))),
                List.of(
                    "bytes per phone per day, p99",
                    formatBytes(report.at("/phone_bytes_per_day/p99"))),
                List.of(
                    "address tests per announcement",
                    formatCount(report.at("/address_tests_per_announcement/all"))),
                List.of(
                    "the same, with " + DeliveryFigures.MANY_CHANNELS + "+ channels",
                    formatCount(report.at("/address_tests_per_announcement/many_channels"))),
                List.of(
                    "refused sends in the measured period",
                    formatCount(report.at("/failures/refused"))),
                List.of("encounters replayed", formatCount(timing.path("encounters"))),
                List.of("wall time", formatCount(timing.path("wall_s")) + " s"),
                List.of(
                    "CPU time per encounter",
                    String.format(
                        Locale.ROOT, "%.2f ms", timing.path("cpu_ms_per_encounter").asDouble())))));
  }

  private void addCounters() {
    List<List<String>> rows =
        report.path("counters").properties().stream()
            .filter(counter -> !counter.getKey().contains("bytes"))
            .map(
                counter ->
                    List.of(
                        toLabel(counter.getKey()),
                        formatCount(counter.getValue()),
                        formatCount(report.path("relay_counters").path(counter.getKey()))))
            .toList();
    addSection(
        "Evictions, refusals and other events",
        "Totals of the whole replay.",
        false,
        createTable(List.of("Event", "All nodes", "Relays"), rows));
  }

  private void addSection(String title, String note, boolean wide, String content) {
    html.append(
        "<section"
            + (wide ? " class='wide'" : "")
            + "><h2>"
            + title
            + "</h2><p>"
            + note
            + "</p>"
            + content
            + "</section>\n");
  }

  private static String createTable(List<String> header, List<List<String>> rows) {
    StringBuilder table = new StringBuilder("<table><tr>");
    header.forEach(cell -> table.append("<th>").append(escape(cell)));
    for (List<String> row : rows) {
      table.append("<tr>");
      row.forEach(cell -> table.append("<td>").append(escape(cell)));
    }
    return table + "</table>";
  }

  /** Returns the next even multiple of a power of ten, so that the axis has round ticks. */
  private static double roundUp(double value) {
    double step = 2 * Math.pow(10, Math.floor(Math.log10(Math.max(10, value))));
    return step * Math.max(1, Math.ceil(value / step));
  }

  private static double[] toArray(JsonNode values) {
    return values.valueStream().mapToDouble(JsonNode::asDouble).toArray();
  }

  private static String formatCount(JsonNode count) {
    return String.format(Locale.ROOT, "%,d", count.asLong());
  }

  private static String formatBytes(JsonNode bytes) {
    return TextSummary.formatBytes(bytes.asDouble());
  }
}
