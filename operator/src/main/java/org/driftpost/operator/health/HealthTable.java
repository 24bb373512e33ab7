package org.driftpost.operator.health;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.health.RelayHealth.DatedReport;
import org.driftpost.operator.map.HtmlPage;
import org.driftpost.operator.map.VillageMap;
import org.driftpost.operator.plan.RelayLayout;

/** The relays' health as text, and as a page with a map. */
public record HealthTable(List<RelayHealth> relays, NetworkFile network, Instant now) {
  private static final List<String> FIGURE_NAMES =
      List.of(
          HealthReport.HOURS,
          HealthReport.STORAGE_PERCENT,
          HealthReport.EVICTED,
          HealthReport.DECLINED,
          HealthReport.SENT_KILOBYTES,
          HealthReport.AIRTIME_PERCENT,
          HealthReport.CLOCK,
          HealthReport.DISK,
          HealthReport.NETWORK,
          HealthReport.VERSION,
          HealthReport.KEYS,
          HealthReport.ZONE,
          HealthReport.GENERATION);

  /** Returns the header and one row per relay, in aligned columns. */
  public List<String> formatLines() {
    List<List<String>> rows = listRows();
    int[] widths = new int[rows.get(0).size()];
    for (List<String> cells : rows) {
      for (int column = 0; column < cells.size(); column++) {
        widths[column] = Math.max(widths[column], cells.get(column).length());
      }
    }
    List<String> lines = new ArrayList<>();
    for (List<String> cells : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < cells.size(); column++) {
        String cell = cells.get(column);
        line.append(cell).append(" ".repeat(widths[column] + 2 - cell.length()));
      }
      lines.add(line.toString().stripTrailing());
    }
    return lines;
  }

  /** Returns how many relays are in each state, and how many run each release. */
  public String formatTotals() {
    String states = formatCounts(relays.stream().map(relay -> relay.state().getLabel()));
    Stream<DatedReport> reports = relays.stream().map(RelayHealth::latest).filter(Objects::nonNull);
    String versions =
        formatCounts(reports.map(last -> "on " + last.report().getFigure(HealthReport.VERSION)));
    int neededNumber = network.getRelayEdition(now.getEpochSecond()).getSerialNumber();
    String releases = versions.isEmpty() ? "" : " Releases: " + versions + ".";
    int generation =
        network
            .getKeySchedule()
            .addFirstGeneration()
            .getCurrentGeneration(now.getEpochSecond())
            .number();
    return "%s. The current network file is %s, and relays need %s or later. The current key generation (gen) is %s.%s"
        .formatted(states, network.getSerialNumber(), neededNumber, generation, releases);
  }

  public String renderHtml(RelayLayout layout) {
    String time = now.truncatedTo(ChronoUnit.MINUTES).atOffset(ZoneOffset.UTC).toString();
    HtmlPage page = new HtmlPage("Relay health at " + time, List.of(formatTotals()));
    VillageMap map = new VillageMap(layout, network.getZoneMap());
    for (RelayHealth.State state : RelayHealth.State.values()) {
      map.addLegend(state.getLabel(), state.getLabel() + ": " + state.meaning);
    }
    map.addLegend("route", "listed route");
    map.addLegend("route added", "route added from positions");
    relays.forEach(r -> map.markVillage(r.name(), r.state().getLabel(), r.state().getLabel()));
    page.addWideSection(
        "Map", "A colored area is a zone, whose ID follows each name.", map.renderHtml());
    List<List<String>> reasonRows = new ArrayList<>(List.of(List.of("relay", "reason")));
    relays.stream()
        .filter(relay -> !relay.reasons().isEmpty())
        .forEach(
            relay -> reasonRows.add(List.of(relay.name(), String.join("; ", relay.reasons()))));
    if (reasonRows.size() > 1) {
      // The full table is wider than a window, and its last column may be out of view.
      page.addTextTable("Warnings", reasonRows, reasonRows.size());
    }
    page.addTextTable("Relays", listRows(), relays.size());
    return page.render();
  }

  private List<List<String>> listRows() {
    List<String> header = new ArrayList<>(List.of("relay", "state", "reported"));
    FIGURE_NAMES.forEach(name -> header.add(name.replace("_percent", "%")));
    header.add("reason");
    List<List<String>> rows = new ArrayList<>(List.of(header));
    for (RelayHealth relay : relays) {
      List<String> cells = new ArrayList<>(List.of(relay.name(), relay.state().getLabel()));
      DatedReport latest = relay.latest();
      if (latest != null) {
        cells.add(latest.created().atOffset(ZoneOffset.UTC).toLocalDate().toString());
        FIGURE_NAMES.forEach(name -> cells.add(latest.report().getFigure(name)));
        cells.add(String.join("; ", relay.reasons()));
      }
      rows.add(cells);
    }
    return rows;
  }

  private static String formatCounts(Stream<String> values) {
    Map<String, Integer> counts = new TreeMap<>();
    values.forEach(value -> counts.merge(value, 1, Integer::sum));
    return counts.entrySet().stream()
        .map(total -> total.getValue() + " " + total.getKey())
        .collect(Collectors.joining(", "));
  }
}
