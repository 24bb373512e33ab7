package org.driftpost.replay.report;

import static org.driftpost.operator.map.HtmlPage.createTable;
import static org.driftpost.replay.report.Figures.formatCount;
import static org.driftpost.replay.report.Figures.formatShare;
import static org.driftpost.replay.report.Figures.toLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleFunction;
import java.util.stream.Stream;
import org.driftpost.operator.map.HtmlPage;
import org.driftpost.replay.report.SvgPlot.Series;

/** The part of report.html that is for developers: delays, privacy, costs and counters. */
final class TechnicalSections {
  private static final List<String> PERCENTILES = List.of("p25", "p50", "p75", "p90", "p99");

  private final JsonNode report;
  private final HtmlPage page;

  TechnicalSections(JsonNode report, HtmlPage page) {
    this.report = report;
    this.page = page;
  }

  void addAll() {
    addDelays();
    addPrivacy();
    addPhoneCosts();
    addRun();
    page.addSection(
        "Airtime by purpose",
        "Bytes sent by all nodes in the whole replay.",
        SvgPlot.drawBars(
            "Airtime by purpose",
            report.path("airtime_bytes"),
            bytes -> Figures.formatBytes(bytes.asDouble())));
    addRelayStorage();
    page.addSection(
        "Counters",
        "Totals of the whole replay.",
        createTable(
            List.of("Counter", "All nodes", "Relays"),
            report
                .path("counters")
                .propertyStream()
                .map(
                    counter ->
                        List.of(
                            toLabel(counter.getKey()),
                            formatCount(counter.getValue()),
                            formatCount(report.path("relay_counters").path(counter.getKey()))))
                .toList()));
  }

  private void addDelays() {
    List<List<String>> rows = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : report.path("delivery").properties()) {
      JsonNode group = entry.getValue();
      List<String> row =
          new ArrayList<>(
              List.of(
                  toLabel(entry.getKey()),
                  formatCount(group.path("offered")),
                  formatShare(group.path("within_24h")),
                  formatShare(group.path("within_ttl"))));
      for (String percentile : PERCENTILES) {
        JsonNode delay = group.path("delay_s").path(percentile);
        String missing = group.path("offered").asInt() > 0 ? "∞" : "-";
        row.add(
            delay.isNumber()
                ? String.format(Locale.ROOT, "%.1f h", delay.asDouble() / 3600)
                : missing);
      }
      rows.add(row);
    }
    page.addWideSection(
        "Delay percentiles",
        "A refused or undelivered message has an infinite delay.",
        createTable(
            Stream.concat(Stream.of("Group", "Offered", "In 24 h", "In TTL"), PERCENTILES.stream())
                .toList(),
            rows));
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
              formatShare(metric.path("without_records_success")),
              formatShare(metric.path("chance")),
              formatShare(metric.path("shuffled_success")),
              formatCount(metric.path("trials"))));
    }
    if (!rows.isEmpty()) {
      page.addWideSection(
          "Privacy",
          "How often the colluding relays name the right answer.",
          createTable(
              List.of(
                  "Metric",
                  "Success",
                  "95% interval",
                  "Without records",
                  "Chance",
                  "Shuffled labels",
                  "Trials"),
              rows));
    }
  }

  private void addPhoneCosts() {
    page.addSection(
        "Cost per phone and day",
        "Airtime and frames count both sending and receiving.",
        createTable(
            List.of("Figure", "Mean", "p99"),
            List.of(
                createCostRow(
                    "radio airtime", "/phone_airtime_s_per_day/radio", Figures::formatMinutes),
                createCostRow(
                    "Wi-Fi airtime", "/phone_airtime_s_per_day/wifi", Figures::formatMinutes),
                createCostRow("frames", "/phone_bytes_per_day", Figures::formatBytes),
                createCostRow(
                    "flash writes", "/phone_flash_bytes_per_day", Figures::formatBytes))));
  }

  private List<String> createCostRow(String label, String pointer, DoubleFunction<String> format) {
    return List.of(
        label,
        format.apply(report.at(pointer + "/mean").asDouble()),
        format.apply(report.at(pointer + "/p99").asDouble()));
  }

  private void addRun() {
    page.addSection(
        "Run",
        "report.json has every option.",
        createTable(
            List.of("Field", "Value"),
            Stream.of(
                    "design",
                    "seed",
                    "nodes",
                    "links",
                    "timing/encounters",
                    "timing/wall_s",
                    "timing/cpu_s")
                .map(
                    key ->
                        List.of(
                            toLabel(key.replace("timing/", "")), report.at("/" + key).asText("-")))
                .toList()));
  }

  private void addRelayStorage() {
    JsonNode storage = report.path("relay_storage");
    List<Series> series =
        List.of(
            new Series(
                "fullest relay", SvgPlot.toArray(storage.path("hourly_max_bytes")), 3, false),
            new Series("mean", SvgPlot.toArray(storage.path("hourly_mean_bytes")), 2, false));
    page.addSection(
        "Relay storage",
        "Bytes on disk in each hour, over " + formatCount(storage.path("relays")) + " relays.",
        SvgPlot.drawLines(
            "Relay storage",
            series,
            "hours since the start",
            roundUp(storage.path("peak_bytes").asDouble()),
            Figures::formatBytes));
  }

  /** Returns the next even multiple of a power of ten, so that the axis has round ticks. */
  private static double roundUp(double value) {
    double step = 2 * Math.pow(10, Math.floor(Math.log10(Math.max(10, value))));
    return step * Math.max(1, Math.ceil(value / step));
  }
}
