package org.driftpost.cli.operator;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;

/** The self-contained HTML page on which the operator checks the zones. */
final class ZonePage {
  @SuppressWarnings("InlineFormatString") // Inline, the page would hide the method.
  private static final String TEMPLATE =
      """
      <!doctype html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>Driftpost zones</title>
      <style>
        body { font: 15px system-ui, sans-serif; margin: 1.5rem; color: #1c2530; }
        svg { border: 1px solid #8a94a0; }
        #fit:checked ~ svg { max-width: 100%%; }
        .border { fill: none; stroke: #8a94a0; }
        .route { fill: none; stroke: #a8321e; stroke-width: 1.5; stroke-dasharray: 6 4; }
        .scale { fill: none; stroke: #1c2530; stroke-width: 2; }
        text { font-size: 13px; text-anchor: middle; paint-order: stroke; stroke: #fffc; stroke-width: 3; }
        tspan { font-weight: bold; fill: #174f8a; }
        table { border-collapse: collapse; margin-top: 1.5rem; }
        th, td { border-bottom: 1px solid #d5dae0; padding: .3rem 1.2rem .3rem 0; text-align: left; }
        tr:target { background: #fbf3be; }
      </style>
      <h1>Zones of network file %d</h1>
      <p>A colored area is a zone, and the number after a box is its zone ID. A dashed line joins
      adjoining zones: messages are routed along these lines, so check that people travel there.
      North is up.</p>
      <input type="checkbox" id="fit" checked> <label for="fit">Fit to the window</label><br>
      %s
      <table>
      <tr><th>Zone<th>Workers<th>Boxes<th>Adjoining zones (trips a day)
      %s</table>
      </html>
      """;

  private ZonePage() {}

  static String renderHtml(List<RelayRow> rows, NetworkFile network) {
    ZoneMap map = network.getZoneMap();
    StringBuilder table = new StringBuilder();
    rows.stream()
        .collect(
            Collectors.groupingBy(
                row -> map.findZone(row.project(network.getProjection())),
                TreeMap::new,
                Collectors.mapping(RelayRow::name, Collectors.joining("; "))))
        .forEach((zone, names) -> table.append(renderRow(map, zone, names)));
    return String.format(
        Locale.ROOT,
        TEMPLATE,
        network.getSerialNumber(),
        ZoneDrawing.drawSvg(rows, network),
        table);
  }

  /** Escapes text for an element's content. It is not enough for an attribute. */
  static String escapeHtml(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  private static String renderRow(ZoneMap map, int zone, String boxNames) {
    String neighbors =
        Arrays.stream(map.getNeighbors(zone))
            .filter(neighbor -> !map.isRetired(neighbor))
            .mapToObj(neighbor -> neighbor + " (" + map.getDailyTrips(zone, neighbor) + ")")
            .collect(Collectors.joining(", "));
    return String.format(
        Locale.ROOT,
        "<tr id='zone-%1$d'><td>%1$d<td>%2$d<td>%3$s<td>%4$s\n",
        zone,
        map.getPopulation(zone),
        escapeHtml(boxNames),
        neighbors);
  }
}
