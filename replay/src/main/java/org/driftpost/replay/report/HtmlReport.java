package org.driftpost.replay.report;

import static org.driftpost.operator.map.HtmlPage.createTable;
import static org.driftpost.replay.report.Figures.fillRow;
import static org.driftpost.replay.report.Figures.fillTemplate;
import static org.driftpost.replay.report.Figures.formatCount;
import static org.driftpost.replay.report.Figures.formatPercent;
import static org.driftpost.replay.report.Figures.formatShare;
import static org.driftpost.replay.report.Figures.toPlainLabel;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleFunction;
import org.driftpost.core.model.Position;
import org.driftpost.operator.map.HtmlPage;
import org.driftpost.operator.map.VillageMap;
import org.driftpost.replay.report.SvgPlot.Series;

/** Renders report.json for an operator. {@link TechnicalSections} has the engineering figures. */
final class HtmlReport {
  private static final int VISIBLE_VILLAGE_COUNT = 15;
  private static final String IN_DAY = "{within_24h:percent}";
  private static final String IN_LIFETIME = "{within_ttl:percent}";

  private final JsonNode report;
  private final String lifetime;
  private final HtmlPage page;

  private HtmlReport(JsonNode report) {
    this.report = report;
    lifetime = Figures.formatLifetime(report);
    List<String> sentences = List.of(describeDelivery(), describeWeakestPart(), describeCost());
    page = new HtmlPage("Driftpost replay: " + report.path("scenario").asText(), sentences);
  }

  static String render(JsonNode report) {
    HtmlReport writer = new HtmlReport(report);
    writer.addViolations();
    writer.addVillages();
    writer.addRanges();
    writer.addDeliveryPlot();
    writer.addLosses();
    writer.page.startDetails("Technical details");
    new TechnicalSections(report, writer.page).addAll();
    return writer.page.render();
  }

  private String describeDelivery() {
    JsonNode all = report.at("/delivery/all");
    if (all.path("offered").asInt() == 0) {
      return "No message was written in the measured period.";
    }
    String start = "In this simulation, {within_ttl:percent} of {offered:count} messages arrived";
    return fillTemplate(
        all, start + " within " + lifetime + ", and {within_24h:percent} within a day.");
  }

  private String describeWeakestPart() {
    JsonNode village = report.at("/delivery_by_village/0");
    if (village.isMissingNode()) {
      return "With unlimited storage and airtime, %s could have arrived."
          .formatted(formatPercent(report.at("/flooding_bound/all/within_ttl")));
    }
    JsonNode far = report.at("/delivery/other_area/within_ttl");
    String worst =
        "The worst served village, {village}, received {within_ttl:percent} of its messages";
    JsonNode sender = report.at("/delivery_by_sender_village/0");
    String senderClause =
        sender.path("within_ttl").asDouble(1) < village.path("within_ttl").asDouble()
            ? fillTemplate(
                sender, ". Of those written in {village}, only {within_ttl:percent} arrived")
            : "";
    String ending =
        ". In the whole network, "
            + formatPercent(far)
            + " of the messages between districts arrived.";
    return fillTemplate(village, worst) + senderClause + (far.isNumber() ? ending : ".");
  }

  private String describeCost() {
    long violationCount = report.path("promise_violations").asLong();
    return String.format(
        Locale.ROOT,
        "An average phone used %.0f minutes of %s and %.0f seconds of Wi-Fi a day, and %s.",
        report.at("/phone_airtime_s_per_day/radio/mean").asDouble() / 60,
        Figures.formatRadioName(report),
        report.at("/phone_airtime_s_per_day/wifi/mean").asDouble(),
        violationCount == 0
            ? "no message arrived twice, changed or at the wrong person"
            : "the software made " + violationCount + " errors, listed below");
  }

  private void addViolations() {
    List<List<String>> rows =
        report.path("violations").valueStream().map(text -> List.of(text.asText())).toList();
    if (!rows.isEmpty()) {
      page.addWideSection(
          "Broken promises",
          "These are faults of the software. At most 100 are listed.",
          createTable(List.of("Description"), rows));
    }
  }

  private void addVillages() {
    Map<Integer, JsonNode> incomingByRelay = indexByRelay(report.path("delivery_by_village"));
    Map<Integer, JsonNode> outgoingByRelay =
        indexByRelay(report.path("delivery_by_sender_village"));
    List<JsonNode> villages = new ArrayList<>(incomingByRelay.values());
    villages.addAll(outgoingByRelay.values());
    villages.sort(Comparator.comparingDouble(village -> village.path("within_ttl").asDouble()));
    // Each village keeps its worse direction.
    Set<Integer> listedRelays = new HashSet<>();
    villages =
        villages.stream().filter(row -> listedRelays.add(row.path("relay").asInt())).toList();
    if (villages.isEmpty()) {
      return;
    }
    List<VillageMap.Site> sites = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    for (JsonNode village : villages) {
      String name = village.path("village").asText();
      Position position = new Position(village.path("x_m").asInt(), village.path("y_m").asInt());
      sites.add(new VillageMap.Site(name, position, village.path("phones").asInt(), "", ""));
      List<String> row = new ArrayList<>(fillRow(name, village, "{phones:count}"));
      for (Map<Integer, JsonNode> direction : List.of(incomingByRelay, outgoingByRelay)) {
        JsonNode group = direction.get(village.path("relay").asInt());
        for (String template : List.of("{offered:count}", IN_DAY, IN_LIFETIME)) {
          row.add(group == null ? "-" : fillTemplate(group, template));
        }
      }
      rows.add(row);
    }
    page.addWideSection(
        "Map",
        "The share that arrived in "
            + lifetime
            + ", of each village's incoming or outgoing messages, whichever is lower.",
        DeliveryColors.renderMap(new VillageMap(sites), villages));
    String inLifetime = "In " + lifetime;
    page.addWideSection(
        "Villages, worst first",
        "A village is the homes nearest to one relay.",
        HtmlPage.createLongTable(
            List.of(
                "Village",
                "Phones",
                "Incoming",
                "In a day",
                inLifetime,
                "Outgoing",
                "In a day",
                inLifetime),
            rows,
            VISIBLE_VILLAGE_COUNT));
  }

  private static Map<Integer, JsonNode> indexByRelay(JsonNode villages) {
    Map<Integer, JsonNode> rowsByRelay = new TreeMap<>();
    villages.forEach(row -> rowsByRelay.put(row.path("relay").asInt(), row));
    return rowsByRelay;
  }

  private void addRanges() {
    List<List<String>> rows = new ArrayList<>();
    for (String range : Figures.RANGES) {
      JsonNode group = report.path("delivery").path(range);
      String bound = fillTemplate(report.path("flooding_bound").path(range), IN_LIFETIME);
      rows.add(fillRow(toPlainLabel(range), group, "{offered:count}", IN_DAY, IN_LIFETIME, bound));
    }
    page.addSection(
        "By distance",
        "Best possible is what this much travel could deliver with unlimited storage and airtime.",
        createTable(
            List.of("Messages", "Written", "In a day", "In " + lifetime, "Best possible"), rows));
  }

  private void addDeliveryPlot() {
    List<Series> series = new ArrayList<>();
    for (int index = 0; index < Figures.RANGES.size(); index++) {
      String range = Figures.RANGES.get(index);
      String curve = "/" + range + "/within_hours";
      series.add(new Series(toPlainLabel(range), report.at("/delivery" + curve), index, false));
      series.add(new Series("", report.at("/flooding_bound" + curve), index, true));
    }
    String title = "How long messages take";
    DoubleFunction<String> format = share -> Math.round(100 * share) + "%";
    page.addSection(
        title,
        "The share that has arrived. A dashed line is the best possible.",
        SvgPlot.drawLines(title, series, "hours since writing", 1, format));
  }

  private void addLosses() {
    page.addSection(
        "Why messages were lost",
        "Estimated from " + formatCount(report.at("/failures/sampled")) + " lost messages.",
        createTable(
            List.of("Cause", "Of all messages"),
            Figures.mapRows(
                report.at("/failures/share_of_offered"),
                (cause, share) -> List.of(toPlainLabel(cause), formatShare(share)))));
    String lost = "{undelivered_share_of_offered:share}";
    page.addSection(
        "Whose messages were lost",
        "Far is over %s km, and away is over %s km. A message counts in the first row that applies."
            .formatted(Whereabouts.FAR_METRES / 1_000, Whereabouts.AWAY_METRES / 1_000),
        createTable(
            List.of("Case", "Arrived", "Lost, of all messages"),
            Figures.mapRows(
                report.path("delivery_by_circumstance"),
                (key, group) -> fillRow(toPlainLabel(key), group, IN_LIFETIME, lost))));
  }
}
