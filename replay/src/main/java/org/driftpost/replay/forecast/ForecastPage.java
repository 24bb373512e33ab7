package org.driftpost.replay.forecast;

import static org.driftpost.replay.report.Figures.formatCount;
import static org.driftpost.replay.report.Figures.formatPercent;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.replay.report.Figures;
import org.driftpost.replay.report.HtmlPage;
import org.driftpost.replay.report.VillageMap;

/** Renders a forecast's report.json. */
final class ForecastPage {
  private static final int VISIBLE_VILLAGE_COUNT = 15;
  private static final int LISTED_ROUTE_COUNT = 10;
  private static final int HIGHLIGHTED_ROUTE_COUNT = 3;

  private final JsonNode report;
  private final HtmlPage page;
  private final List<String> runPointers;

  private ForecastPage(JsonNode report) {
    this.report = report;
    page = new HtmlPage("Driftpost forecast", listSentences(report));
    runPointers =
        report.has("what_if")
            ? List.of("", "/low", "/high", "/what_if")
            : List.of("", "/low", "/high");
  }

  static String render(JsonNode report) {
    ForecastPage writer = new ForecastPage(report);
    writer.addVillages();
    writer.addRanges();
    writer.addRoutes();
    writer.page.addWideSection(
        "Assumptions",
        "",
        report
            .path("assumptions")
            .valueStream()
            .map(sentence -> "<li>" + HtmlPage.escape(sentence.asText()))
            .collect(Collectors.joining("", "<ul>", "</ul>")));
    return writer.page.render();
  }

  static List<String> listSentences(JsonNode report) {
    List<String> sentences = new ArrayList<>();
    sentences.add(
        "If the spreadsheet is right, about %s of messages could arrive within three days, in a range from %s to %s; plan with the low figure."
            .formatted(
                formatPercent(report.at("/delivery/all/within_ttl")),
                formatPercent(report.at("/low/delivery/all/within_ttl")),
                formatPercent(report.at("/high/delivery/all/within_ttl"))));
    JsonNode village = report.at("/delivery_by_village/0");
    if (!village.isMissingNode()) {
      sentences.add(
          "The worst served village, %s, would receive %s of its messages."
              .formatted(
                  village.path("village").asText(), formatPercent(village.path("within_ttl"))));
    }
    JsonNode route = report.at("/routes/0");
    if (route.path("lost_share_of_offered").asDouble() > 0) {
      sentences.add(
          "The route between %s and %s holds the most messages back."
              .formatted(route.path("from").asText(), route.path("to").asText()));
    }
    if (report.has("what_if")) {
      sentences.add(
          "With your changes, about %s could arrive."
              .formatted(formatPercent(report.at("/what_if/delivery/all/within_ttl"))));
    }
    if (report.path("promise_violations").asLong() > 0) {
      sentences.add(
          "The software made errors in this simulation; report.json lists them under violations.");
    }
    return sentences;
  }

  private void addVillages() {
    JsonNode villages = report.path("delivery_by_village");
    if (villages.isEmpty()) {
      return;
    }
    List<Map<String, JsonNode>> villagesByRun =
        runPointers.stream().map(this::indexVillages).toList();
    VillageMap map = new VillageMap(villages);
    for (int index = 0; index < report.path("routes").size(); index++) {
      JsonNode route = report.path("routes").get(index);
      JsonNode from = villagesByRun.get(0).get(route.path("from").asText());
      JsonNode to = villagesByRun.get(0).get(route.path("to").asText());
      if (from != null && to != null) {
        map.addRoute(
            from,
            to,
            index < HIGHLIGHTED_ROUTE_COUNT && route.path("lost_share_of_offered").asDouble() > 0);
      }
    }
    page.addSection(
        "Map",
        "The share of each village's incoming messages that arrive in three days. The black routes hold the most back.",
        map.render());
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode village : villages) {
      String name = village.path("village").asText();
      rows.add(
          Stream.concat(
                  Stream.of(name, formatCount(village.path("workers"))),
                  villagesByRun.stream()
                      .map(
                          run ->
                              formatPercent(
                                  run.getOrDefault(name, MissingNode.getInstance())
                                      .path("within_ttl"))))
              .toList());
    }
    page.addSection(
        "Villages, worst first",
        "A small village has few simulated travellers and messages, so chance moves its figures by several points.",
        HtmlPage.createLongTable(createHeader("Village", "Workers"), rows, VISIBLE_VILLAGE_COUNT));
  }

  private void addRanges() {
    List<List<String>> rows = new ArrayList<>();
    for (String range : Figures.RANGES) {
      if (report.at("/delivery/" + range + "/offered").asInt() > 0) {
        rows.add(createRangeRow(range, "3 days", "within_ttl"));
        rows.add(createRangeRow(range, "1 day", "within_24h"));
      }
    }
    page.addWideSection(
        "By distance",
        "The share of messages that arrive.",
        HtmlPage.createTable(createHeader("Messages", "Within"), rows));
  }

  private List<String> createRangeRow(String range, String period, String key) {
    return Stream.concat(
            Stream.of(Figures.toPlainLabel(range), period),
            runPointers.stream()
                .map(run -> formatPercent(report.at(run + "/delivery/" + range + "/" + key))))
        .toList();
  }

  private void addRoutes() {
    List<List<String>> rows =
        report
            .path("routes")
            .valueStream()
            .limit(LISTED_ROUTE_COUNT)
            .map(
                route ->
                    List.of(
                        route.path("from").asText() + " – " + route.path("to").asText(),
                        formatCount(route.path("daily_trips"))
                            + (route.path("listed").asBoolean() ? "" : " (assumed)"),
                        Figures.formatShare(route.path("lost_share_of_offered"))))
            .toList();
    page.addWideSection(
        "Routes that hold messages back",
        "Each lost message is divided among the routes on its way, by the wait that it can expect at each. Try a courier on the first ones.",
        HtmlPage.createTable(List.of("Route", "Trips a day", "Lost, of all messages"), rows));
  }

  private List<String> createHeader(String first, String second) {
    return List.of(first, second, "Expected", "Low", "High", "With changes")
        .subList(0, 2 + runPointers.size());
  }

  private Map<String, JsonNode> indexVillages(String runPointer) {
    return report
        .at(runPointer + "/delivery_by_village")
        .valueStream()
        .collect(Collectors.toMap(village -> village.path("village").asText(), village -> village));
  }
}
