package org.driftpost.replay.report;

import static org.driftpost.operator.map.HtmlPage.createTable;
import static org.driftpost.replay.report.Figures.fillRow;
import static org.driftpost.replay.report.Figures.formatCount;
import static org.driftpost.replay.report.Figures.formatShare;
import static org.driftpost.replay.report.Figures.toLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.driftpost.operator.map.HtmlPage;
import org.driftpost.replay.report.SvgPlot.Series;

/** The part of report.html that is for developers: delays, privacy, costs and counters. */
record TechnicalSections(JsonNode report, HtmlPage page) {
  private static final List<String> PERCENTILES = List.of("p25", "p50", "p75", "p90", "p99");

  void addAll() {
    addDelays();
    addPrivacy();
    addPhoneCosts();
    addRun();
    String title = "Airtime by purpose";
    String plot = SvgPlot.drawByteBars(title, report.path("airtime_bytes"));
    page.addSection(title, "Bytes sent by all nodes in the whole replay.", plot);
    addRelayStorage();
    JsonNode relays = report.path("relay_counters");
    List<List<String>> rows =
        Figures.mapRows(
            report.path("counters"),
            (key, all) -> List.of(toLabel(key), formatCount(all), formatCount(relays.path(key))));
    List<String> header = List.of("Counter", "All nodes", "Relays");
    page.addSection("Counters", "Totals of the whole replay.", createTable(header, rows));
  }

  private void addDelays() {
    List<String> header = new ArrayList<>(List.of("Group", "Offered", "In 24 h", "In TTL"));
    header.addAll(PERCENTILES);
    page.addWideSection(
        "Delay percentiles",
        "A refused or undelivered message has an infinite delay.",
        createTable(header, Figures.mapRows(report.path("delivery"), this::createDelayRow)));
  }

  private List<String> createDelayRow(String key, JsonNode group) {
    List<String> row = new ArrayList<>(List.of(toLabel(key), formatCount(group.path("offered"))));
    row.add(formatShare(group.path("within_24h")));
    row.add(formatShare(group.path("within_ttl")));
    String missing = group.path("offered").asInt() > 0 ? "∞" : "-";
    for (String percentile : PERCENTILES) {
      double hours = group.path("delay_s").path(percentile).asDouble(-1) / 3600;
      row.add(hours < 0 ? missing : String.format(Locale.ROOT, "%.1f h", hours));
    }
    return row;
  }

  private void addPrivacy() {
    List<String> header =
        List.of(
            "Metric", "Success (95% interval)", "Without records", "Chance", "Shuffled", "Trials");
    if (!report.path("privacy").isEmpty()) {
      page.addWideSection(
          "Privacy",
          "How often the colluding relays name the right answer.",
          createTable(header, Figures.mapRows(report.path("privacy"), this::createPrivacyRow)));
    }
  }

  private List<String> createPrivacyRow(String key, JsonNode metric) {
    return fillRow(
        toLabel(key),
        metric,
        "{success:share} ({interval_95/0:share} to {interval_95/1:share})",
        "{without_records_success:share}",
        "{chance:share}",
        "{shuffled_success:share}",
        "{trials:count}");
  }

  private void addPhoneCosts() {
    String airtime = "/phone_airtime_s_per_day/";
    List<List<String>> rows =
        List.of(
            createCostRow("radio airtime", airtime + "radio", "minutes"),
            createCostRow("Wi-Fi airtime", airtime + "wifi", "minutes"),
            createCostRow("frames", "/phone_bytes_per_day", "bytes"),
            createCostRow("flash writes", "/phone_flash_bytes_per_day", "bytes"));
    page.addSection(
        "Cost per phone and day",
        "Airtime and frames count both sending and receiving.",
        createTable(List.of("Figure", "Mean", "p99"), rows));
  }

  private List<String> createCostRow(String label, String pointer, String format) {
    return fillRow(label, report.at(pointer), "{mean:" + format + "}", "{p99:" + format + "}");
  }

  private void addRun() {
    List<List<String>> rows = new ArrayList<>();
    for (String key : List.of("design", "seed", "nodes", "links")) {
      rows.add(List.of(key, report.path(key).asText("-")));
    }
    for (String key : List.of("encounters", "wall_s", "cpu_s")) {
      rows.add(List.of(toLabel(key), report.path("timing").path(key).asText()));
    }
    List<String> header = List.of("Field", "Value");
    page.addSection("Run", "report.json has every option.", createTable(header, rows));
  }

  private void addRelayStorage() {
    JsonNode storage = report.path("relay_storage");
    List<Series> series =
        List.of(
            new Series("fullest relay", storage.path("hourly_max_bytes"), 3, false),
            new Series("mean", storage.path("hourly_mean_bytes"), 2, false));
    String title = "Relay storage";
    double maxBytes = roundUp(storage.path("peak_bytes").asDouble());
    page.addSection(
        title,
        "Bytes on disk in each hour, over " + formatCount(storage.path("relays")) + " relays.",
        SvgPlot.drawLines(title, series, "hours since the start", maxBytes, Figures::formatBytes));
  }

  /** Returns the next even multiple of a power of ten, so that the axis has round ticks. */
  private static double roundUp(double value) {
    double step = 2 * Math.pow(10, Math.floor(Math.log10(Math.max(10, value))));
    return step * Math.max(1, Math.ceil(value / step));
  }
}
