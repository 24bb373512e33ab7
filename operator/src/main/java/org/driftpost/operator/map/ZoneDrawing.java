package org.driftpost.operator.map;

import static org.driftpost.operator.map.MapPage.escapeHtml;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.map.MapPage.Mark;
import org.driftpost.operator.map.VoronoiCell.Bounds;
import org.driftpost.operator.map.VoronoiCell.Vertex;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.SiteRoute;
import org.jspecify.annotations.Nullable;

/** Draws the zones, relays and routes as SVG, with north up. */
final class ZoneDrawing {
  private static final List<String> FILLS =
      List.of(
          "#cfe5f5", "#fde3c3", "#d5ecd0", "#e8daf0", "#fbf3be", "#f8d4d6", "#cdebe6", "#e4e0d8");

  /** Coordinates are integers, so this is the resolution at the highest zoom. */
  private static final double SIDE_UNITS = 100_000;

  private static final double MAX_ROUTE_PIXELS = 6;

  private final RelayLayout layout;
  private final ZoneMap zoneMap;
  private final List<Position> sites;
  private final int[] zones;
  private final Bounds bounds;
  private final double unitsPerMetre;
  private final StringBuilder svg = new StringBuilder();

  private ZoneDrawing(RelayLayout layout, NetworkFile network) {
    this.layout = layout;
    zoneMap = network.getZoneMap();
    sites = layout.getPositions().stream().map(zoneMap::findSitePosition).toList();
    zones = sites.stream().mapToInt(zoneMap::findZone).toArray();
    IntSummaryStatistics x = sites.stream().mapToInt(Position::xMetres).summaryStatistics();
    IntSummaryStatistics y = sites.stream().mapToInt(Position::yMetres).summaryStatistics();
    double extent = Math.max(1000, Math.max(x.getMax() - x.getMin(), y.getMax() - y.getMin()));
    double margin = extent / 15;
    bounds =
        new Bounds(
            x.getMin() - margin, y.getMin() - margin, x.getMax() + margin, y.getMax() + margin);
    unitsPerMetre = SIDE_UNITS / (extent + 2 * margin);
  }

  /** {@code marks} is keyed by relay name. */
  static String drawSvg(RelayLayout layout, NetworkFile network, Map<String, Mark> marks) {
    return new ZoneDrawing(layout, network).drawLayers(marks);
  }

  private String drawLayers(Map<String, Mark> marks) {
    append(
        "<svg role='img' aria-label='Map' viewBox='0 0 %d %d' data-metres-per-unit='%s'>",
        toMapX(bounds.east()), toMapY(bounds.south()), 1 / unitsPerMetre);
    List<List<Vertex>> cells = new ArrayList<>();
    for (int site = 0; site < sites.size(); site++) {
      cells.add(VoronoiCell.computeCell(sites, site, bounds));
    }
    drawAreas(cells);
    drawBorders(cells);
    drawRoutes();
    drawSites(marks);
    return svg.append("</svg>").toString();
  }

  private void drawAreas(List<List<Vertex>> cells) {
    // Greedy coloring: each zone takes the first fill that no bordering zone has.
    List<List<Integer>> borderingZones = new ArrayList<>();
    for (int zone = 0; zone < zoneMap.getZoneCount(); zone++) {
      borderingZones.add(new ArrayList<>());
    }
    for (int site = 0; site < cells.size(); site++) {
      for (Vertex vertex : cells.get(site)) {
        if (isBorder(site, vertex)) {
          borderingZones.get(zones[site]).add(zones[vertex.neighborSite()]);
        }
      }
    }
    int[] colors = new int[zoneMap.getZoneCount()];
    for (int zone = 0; zone < colors.length; zone++) {
      BitSet usedColors = new BitSet();
      borderingZones.get(zone).forEach(other -> usedColors.set(colors[other]));
      colors[zone] = usedColors.nextClearBit(1);
    }
    for (int site = 0; site < cells.size(); site++) {
      String fill = FILLS.get((colors[zones[site]] - 1) % FILLS.size());
      append("<polygon fill='%1$s' stroke='%1$s' points='", fill);
      for (Vertex vertex : cells.get(site)) {
        svg.append(formatPoint(vertex.x(), vertex.y()));
      }
      svg.append("'/>\n");
    }
  }

  private void drawBorders(List<List<Vertex>> cells) {
    svg.append("<path class='border' d='");
    for (int site = 0; site < cells.size(); site++) {
      List<Vertex> cell = cells.get(site);
      for (int i = 0; i < cell.size(); i++) {
        Vertex start = cell.get(i);
        Vertex end = cell.get((i + 1) % cell.size());
        if (isBorder(site, start) && zones[site] < zones[start.neighborSite()]) {
          svg.append('M').append(formatPoint(start.x(), start.y()));
          svg.append(formatPoint(end.x(), end.y()));
        }
      }
    }
    svg.append("'/>\n");
  }

  private boolean isBorder(int site, Vertex vertex) {
    return vertex.neighborSite() != VoronoiCell.NO_SITE
        && zones[vertex.neighborSite()] != zones[site];
  }

  private void drawRoutes() {
    List<SiteRoute> routes = layout.connectSites();
    int maxTrips = routes.stream().mapToInt(SiteRoute::dailyTrips).max().orElse(0);
    for (SiteRoute route : routes) {
      Position start = sites.get(route.first());
      Position end = sites.get(route.second());
      boolean added = route.dailyTrips() == 0;
      append(
          "<path class='route%s' stroke-width='%.1f' d='M%s%s'><title>%s to %s: %s</title></path>\n",
          added ? " added" : "",
          1
              + (MAX_ROUTE_PIXELS - 1)
                  * Math.sqrt(Math.max(0.0, route.dailyTrips() - 1) / Math.max(1, maxTrips)),
          formatPoint(start.xMetres(), start.yMetres()),
          formatPoint(end.xMetres(), end.yMetres()),
          escapeHtml(getRow(route.first()).name()),
          escapeHtml(getRow(route.second()).name()),
          added ? "added from positions" : route.dailyTrips() + " trips a day");
    }
  }

  /** Orders the labels by their priority in the page's script: marked, then large villages. */
  private void drawSites(Map<String, Mark> marks) {
    IntStream.range(0, sites.size())
        .forEach(site -> drawMarker(site, marks.get(getRow(site).name())));
    IntStream.range(0, sites.size())
        .boxed()
        .sorted(
            Comparator.comparing((Integer site) -> !marks.containsKey(getRow(site).name()))
                .thenComparingInt(site -> -getRow(site).workers()))
        .forEach(this::drawLabel);
  }

  private void drawMarker(int site, @Nullable Mark mark) {
    append(
        "<g class='site %s' transform='translate(%s)'><circle r='4'/>",
        mark == null ? "" : mark.styleClass(),
        formatPoint(sites.get(site).xMetres(), sites.get(site).yMetres()));
    append(
        "<title>%s: %d workers%s</title></g>\n",
        escapeHtml(getRow(site).name()),
        getRow(site).workers(),
        mark == null ? "" : ", " + escapeHtml(mark.remark()));
  }

  private void drawLabel(int site) {
    append(
        "<g class='label' data-x='%1$d' data-y='%2$d' transform='translate(%1$d %2$d)'>",
        toMapX(sites.get(site).xMetres()), toMapY(sites.get(site).yMetres()));
    append(
        "<text y='-10'>%s <tspan>%d</tspan></text></g>\n",
        escapeHtml(getRow(site).name()), zones[site]);
  }

  private RelayRow getRow(int site) {
    return layout.getRows().get(site);
  }

  private String formatPoint(double xMetres, double yMetres) {
    return toMapX(xMetres) + "," + toMapY(yMetres) + " ";
  }

  private long toMapX(double xMetres) {
    return Math.round((xMetres - bounds.west()) * unitsPerMetre);
  }

  private long toMapY(double yMetres) {
    return Math.round((bounds.north() - yMetres) * unitsPerMetre);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
