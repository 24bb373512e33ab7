package org.driftpost.replay.forecast;

import static org.driftpost.operator.map.HtmlPage.escape;
import static org.driftpost.replay.report.Figures.formatCount;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import org.driftpost.operator.map.HtmlPage;
import org.driftpost.operator.map.VillageMap;
import org.driftpost.operator.plan.NameList;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.replay.report.DeliveryColors;
import org.driftpost.replay.report.Figures;

/** Renders a forecast's report.json. */
public final class ForecastPage {
  private static final int VISIBLE_VILLAGE_COUNT = 15;
  private static final int LISTED_ROUTE_COUNT = 10;
  private static final int NAMED_VILLAGE_COUNT = 3;
  private static final String TTL_KEY = "within_ttl";

  private final JsonNode report;
  private final HtmlPage page;
  private final List<String> runPointers;

  private ForecastPage(JsonNode report) {
    this.report = report;
    page = new HtmlPage("Driftpost forecast", listSentences(report));
    runPointers =
        List.of("", "/low", "/high", "/what_if").subList(0, report.has("what_if") ? 4 : 3);
  }

  static String render(JsonNode report, RelayLayout layout) {
    ForecastPage writer = new ForecastPage(report);
    writer.page.addWideSection(
        "Map",
        "The share of each village's incoming messages that arrive in three days.",
        DeliveryColors.renderMap(new VillageMap(layout, null), report.path("delivery_by_village")));
    writer.addVillages();
    writer.addRanges();
    writer.addRoutes();
    StringBuilder list = new StringBuilder("<ul>");
    report.path("assumptions").forEach(item -> list.append("<li>" + escape(item.asText())));
    writer.page.addWideSection("Assumptions", "", list + "</ul>");
    return writer.page.render();
  }

  /** Returns the opening sentences of report.html. */
  public static List<String> listSentences(JsonNode report) {
    List<String> sentences = new ArrayList<>();
    sentences.add(describeCases(report));
    List<String> cutOffNames = listCutOffNames(report);
    if (!cutOffNames.isEmpty()) {
      sentences.add(
          "Cut off from the rest of the network: " + NameList.formatNames(cutOffNames) + ".");
    }
    List<String> worse = new ArrayList<>();
    for (JsonNode village : report.path("delivery_by_village")) {
      if (village.path("clearly_worse").asBoolean()) {
        worse.add(village.path("village").asText() + " " + formatShare(village, TTL_KEY));
      }
    }
    if (!worse.isEmpty()) {
      sentences.add("Served clearly worse than the network: " + formatFirstVillages(worse));
    } else if (cutOffNames.isEmpty()) {
      sentences.add(
          (report.has("what_if") ? "Without your changes, no" : "No")
              + " village is served worse than the network by more than chance explains.");
    }
    String lossInterval = "/" + RouteLosses.LOSS_KEY + "_interval/";
    if (report.at("/routes/0" + lossInterval + 0).asDouble()
        > report.at("/routes/1" + lossInterval + 1).asDouble()) {
      sentences.add(describeWorstRoute(report.at("/routes/0")));
    }
    if (report.has("what_if")) {
      JsonNode gain = report.at("/what_if/gain/all");
      JsonNode interval = gain.path(TTL_KEY + "_interval");
      boolean significant = interval.path(0).asDouble() * interval.path(1).asDouble() > 0;
      StringJoiner changes = new StringJoiner("; ");
      report.at("/what_if/changes").forEach(change -> changes.add(change.asText()));
      String share = formatShare(report.at("/what_if/delivery/all"), TTL_KEY);
      sentences.add(
          "With your changes (%s), %s could arrive: a difference of %s points"
                  .formatted(changes, share, formatPoints(gain, TTL_KEY))
              + (significant ? "." : ", which may be chance."));
      sentences.addAll(describeHarmedVillages(report));
    }
    if (report.path("promise_violations").asLong() > 0) {
      sentences.add(
          "The software made errors in this simulation; report.json lists them under violations.");
    }
    return sentences;
  }

  private static List<String> listCutOffNames(JsonNode run) {
    return run.path("cut_off_villages").valueStream().map(JsonNode::asText).toList();
  }

  private static String formatFirstVillages(List<String> villages) {
    int unnamedCount = Math.max(0, villages.size() - NAMED_VILLAGE_COUNT);
    return String.join(", ", villages.subList(0, villages.size() - unnamedCount))
        + (unnamedCount > 0 ? ", and " + unnamedCount + " more." : ".");
  }

  private static String describeWorstRoute(JsonNode route) {
    String subject = "The route %s";
    if (route.path("closed").asBoolean()) {
      subject = "The closed route %s";
    } else if (route.path("daily_trips").asDouble() == 0) {
      subject = "The gap %s, which no listed route crosses,";
    }
    return subject.formatted(formatRoute(route)) + " holds the most messages back.";
  }

  /** A small village can lose most of its messages while the network's share hardly moves. */
  private static List<String> describeHarmedVillages(JsonNode report) {
    List<String> sentences = new ArrayList<>();
    List<String> cutOffNames = new ArrayList<>(listCutOffNames(report.path("what_if")));
    cutOffNames.removeAll(listCutOffNames(report));
    if (!cutOffNames.isEmpty()) {
      sentences.add("Your changes cut off: " + NameList.formatNames(cutOffNames) + ".");
    }
    Map<String, JsonNode> currentByName = new HashMap<>();
    report
        .path("delivery_by_village")
        .forEach(row -> currentByName.put(row.path("village").asText(), row));
    List<String> worse = new ArrayList<>();
    for (JsonNode changed : report.at("/what_if/delivery_by_village")) {
      String name = changed.path("village").asText();
      JsonNode current = currentByName.get(name);
      String interval = "/" + TTL_KEY + "_interval/";
      if (current != null
          && changed.at(interval + 1).asDouble(1) < current.at(interval + 0).asDouble(0)) {
        worse.add(
            "%s from %s to %s"
                .formatted(
                    name,
                    Figures.formatPercent(current.path(TTL_KEY)),
                    Figures.formatPercent(changed.path(TTL_KEY))));
      }
    }
    if (!worse.isEmpty()) {
      sentences.add(
          "With your changes, these villages clearly fall: " + formatFirstVillages(worse));
    }
    return sentences;
  }

  private static String describeCases(JsonNode report) {
    JsonNode expected = report.at("/delivery/all");
    JsonNode low = report.at("/low/delivery/all");
    JsonNode high = report.at("/high/delivery/all");
    double share = expected.path(TTL_KEY).asDouble();
    return "If the spreadsheet is right, %s of messages could arrive within three days. With less travel and more messages it is %s%s. With more travel it is %s%s."
        .formatted(
            formatShare(expected, TTL_KEY),
            formatShare(low, TTL_KEY),
            low.path(TTL_KEY).asDouble() > share
                ? ", which is higher only by chance; plan with the first figure"
                : "; plan with that figure",
            formatShare(high, TTL_KEY),
            high.path(TTL_KEY).asDouble() < share ? ", which is lower only by chance" : "");
  }

  private void addVillages() {
    // Villages that only the variant has come last.
    Map<String, List<String>> rowsByName = new LinkedHashMap<>();
    for (int run = 0; run < runPointers.size(); run++) {
      for (JsonNode village : report.at(runPointers.get(run) + "/delivery_by_village")) {
        List<String> row = new ArrayList<>(Collections.nCopies(2 + runPointers.size(), "-"));
        row.set(0, village.path("village").asText());
        row.set(1, formatCount(village.path("workers")));
        rowsByName
            .computeIfAbsent(row.get(0), name -> row)
            .set(2 + run, formatShare(village, TTL_KEY));
      }
    }
    page.addWideSection(
        "Villages, worst first",
        "Where two intervals overlap, the order may be chance, also within a row: low and high are one run each. A dash means that no message was simulated.",
        HtmlPage.createLongTable(
            createHeader("Village", "Workers"),
            List.copyOf(rowsByName.values()),
            VISIBLE_VILLAGE_COUNT));
  }

  private void addRanges() {
    List<List<String>> rows = new ArrayList<>();
    for (String range : Figures.RANGES) {
      if (report.at("/delivery/" + range + "/offered").asInt() > 0) {
        rows.add(createRangeRow(range, "3 days", TTL_KEY));
        rows.add(createRangeRow(range, "1 day", "within_24h"));
      }
    }
    page.addWideSection(
        "By distance",
        "The share of messages that arrive.",
        HtmlPage.createTable(createHeader("Messages", "Within"), rows));
  }

  private List<String> createRangeRow(String range, String period, String key) {
    List<String> row = new ArrayList<>(List.of(Figures.toPlainLabel(range), period));
    runPointers.forEach(run -> row.add(formatShare(report.at(run + "/delivery/" + range), key)));
    return row;
  }

  private void addRoutes() {
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode route : report.path("routes").valueStream().limit(LISTED_ROUTE_COUNT).toList()) {
      String note = route.path("listed").asBoolean() ? "" : " (not listed)";
      String trips =
          route.path("closed").asBoolean()
              ? "closed"
              : formatCount(route.path("daily_trips")) + note;
      rows.add(List.of(formatRoute(route), trips, formatPoints(route, RouteLosses.LOSS_KEY)));
    }
    page.addWideSection(
        "Routes that hold messages back",
        "Each lost message is divided among the routes on its way, by the wait that it can expect at each. Try a courier on the first ones.",
        HtmlPage.createTable(List.of("Route", "Trips a day", "Lost, % of all messages"), rows));
  }

  private List<String> createHeader(String first, String second) {
    return List.of(first, second, "Expected", "Low", "High", "With changes")
        .subList(0, 2 + runPointers.size());
  }

  private static String formatRoute(JsonNode route) {
    return route.path("from").asText() + " – " + route.path("to").asText();
  }

  /** Returns a share with its interval, such as "81% (78% to 84%)". */
  private static String formatShare(JsonNode group, String key) {
    return formatEstimate(group, key, Figures::formatPercent);
  }

  private static String formatPoints(JsonNode group, String key) {
    return formatEstimate(
        group, key, share -> String.format(Locale.ROOT, "%.1f", 100 * share.asDouble()));
  }

  private static String formatEstimate(
      JsonNode group, String key, Function<JsonNode, String> format) {
    JsonNode interval = group.path(key + "_interval");
    String range = format.apply(interval.path(0)) + " to " + format.apply(interval.path(1));
    return interval.isArray() ? format.apply(group.path(key)) + " (" + range + ")" : "-";
  }
}
