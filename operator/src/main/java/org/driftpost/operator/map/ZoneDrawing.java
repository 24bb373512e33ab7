package org.driftpost.operator.map;

import static org.driftpost.operator.map.HtmlPage.escape;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.map.VillageMap.Site;
import org.driftpost.operator.map.VoronoiCell.Bounds;
import org.driftpost.operator.map.VoronoiCell.Vertex;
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

  private static final Set<String> URGENT_CLASSES =
      Set.of("weak", "silent", "warning", "band-0", "band-50");

  private final List<Site> villages;
  private final List<Position> sites;
  private final int[] zones;
  private final Bounds bounds;
  private final double unitsPerMetre;
  private final StringBuilder svg = new StringBuilder();

  private ZoneDrawing(List<Site> villages, @Nullable ZoneMap zoneMap) {
    this.villages = villages;
    sites = villages.stream().map(Site::position).toList();
    zones = zoneMap == null ? new int[0] : sites.stream().mapToInt(zoneMap::findZone).toArray();
    IntSummaryStatistics x = sites.stream().mapToInt(Position::xMetres).summaryStatistics();
    IntSummaryStatistics y = sites.stream().mapToInt(Position::yMetres).summaryStatistics();
    double extent = Math.max(1000, Math.max(x.getMax() - x.getMin(), y.getMax() - y.getMin()));
    double margin = extent / 15;
    bounds =
        new Bounds(
            x.getMin() - margin, y.getMin() - margin, x.getMax() + margin, y.getMax() + margin);
    unitsPerMetre = SIDE_UNITS / (extent + 2 * margin);
  }

  static String drawSvg(List<Site> villages, List<SiteRoute> routes, @Nullable ZoneMap zoneMap) {
    return new ZoneDrawing(villages, zoneMap).drawLayers(routes);
  }

  private String drawLayers(List<SiteRoute> routes) {
    append(
        "<svg role='img' aria-label='Map' viewBox='0 0 %d %d' data-metres-per-unit='%s'>",
        toMapX(bounds.east()), toMapY(bounds.south()), 1 / unitsPerMetre);
    List<List<Vertex>> cells = new ArrayList<>();
    for (int site = 0; site < zones.length; site++) {
      cells.add(VoronoiCell.computeCell(sites, site, bounds));
    }
    drawAreas(cells);
    drawBorders(cells);
    drawRoutes(routes);
    drawSites();
    return svg.append("</svg>").toString();
  }

  private void drawAreas(List<List<Vertex>> cells) {
    // Greedy coloring: each zone takes the first fill that no bordering zone has.
    Map<Integer, List<Integer>> borderingZones = new TreeMap<>();
    for (int site = 0; site < cells.size(); site++) {
      List<Integer> others = borderingZones.computeIfAbsent(zones[site], zone -> new ArrayList<>());
      for (Vertex vertex : cells.get(site)) {
        if (isBorder(site, vertex)) {
          others.add(zones[vertex.neighborSite()]);
        }
      }
    }
    int[] colors = new int[IntStream.of(zones).max().orElse(0) + 1];
    borderingZones.forEach(
        (zone, others) -> {
          BitSet usedColors = new BitSet();
          others.forEach(other -> usedColors.set(colors[other]));
          colors[zone] = usedColors.nextClearBit(1);
        });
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

  private void drawRoutes(List<SiteRoute> routes) {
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
          escape(villages.get(route.first()).name()),
          escape(villages.get(route.second()).name()),
          added ? "added from positions" : route.dailyTrips() + " trips a day");
    }
  }

  /** The page's script drops a label that overlaps an earlier one, so urgent ones come first. */
  private void drawSites() {
    List<Integer> order =
        IntStream.range(0, sites.size())
            .boxed()
            .sorted(
                Comparator.comparing(
                        (Integer site) -> !URGENT_CLASSES.contains(villages.get(site).styleClass()))
                    .thenComparingInt(site -> -villages.get(site).workers()))
            .toList();
    for (int rank = order.size() - 1; rank >= 0; rank--) {
      drawMarker(villages.get(order.get(rank)));
    }
    order.forEach(this::drawLabel);
  }

  private void drawMarker(Site site) {
    append(
        "<g class='site %s' transform='translate(%s)'><circle r='4'/><title>%s: %d workers%s</title></g>\n",
        site.styleClass(),
        formatPoint(site.position().xMetres(), site.position().yMetres()),
        escape(site.name()),
        site.workers(),
        site.remark().isEmpty() ? "" : ", " + escape(site.remark()));
  }

  private void drawLabel(int site) {
    append(
        "<g class='label' data-x='%1$d' data-y='%2$d' transform='translate(%1$d %2$d)'>",
        toMapX(sites.get(site).xMetres()), toMapY(sites.get(site).yMetres()));
    append(
        "<text y='-10'>%s <tspan>%s</tspan></text></g>\n",
        escape(villages.get(site).name()), zones.length == 0 ? "" : zones[site]);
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
