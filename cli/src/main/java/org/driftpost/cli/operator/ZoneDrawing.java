package org.driftpost.cli.operator;

import static org.driftpost.cli.operator.ZonePage.escapeHtml;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import org.driftpost.cli.operator.VoronoiCell.Bounds;
import org.driftpost.cli.operator.VoronoiCell.Vertex;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;

/** Draws the zones, their boxes and their adjacency as SVG, with north up. */
final class ZoneDrawing {
  private static final List<String> FILLS =
      List.of(
          "#cfe5f5", "#fde3c3", "#d5ecd0", "#e8daf0", "#fbf3be", "#f8d4d6", "#cdebe6", "#e4e0d8");
  private static final double MIN_SIDE_PIXELS = 1000;

  /** The mean spacing of boxes at which their labels are mostly legible. */
  private static final double SITE_SPACING_PIXELS = 130;

  private final List<RelayRow> rows;
  private final ZoneMap zoneMap;
  private final List<Position> sites;
  private final int[] zones;
  private final Bounds bounds;
  private final double pixelsPerMetre;
  private final StringBuilder svg = new StringBuilder();

  private ZoneDrawing(List<RelayRow> rows, NetworkFile network) {
    this.rows = rows;
    zoneMap = network.getZoneMap();
    sites = rows.stream().map(row -> row.project(network.getProjection())).toList();
    zones = sites.stream().mapToInt(zoneMap::findZone).toArray();
    IntSummaryStatistics x = sites.stream().mapToInt(Position::xMetres).summaryStatistics();
    IntSummaryStatistics y = sites.stream().mapToInt(Position::yMetres).summaryStatistics();
    double extent = Math.max(1000, Math.max(x.getMax() - x.getMin(), y.getMax() - y.getMin()));
    double sidePixels = Math.max(MIN_SIDE_PIXELS, SITE_SPACING_PIXELS * Math.sqrt(sites.size()));
    double margin = extent * SITE_SPACING_PIXELS / sidePixels;
    bounds =
        new Bounds(
            x.getMin() - margin, y.getMin() - margin, x.getMax() + margin, y.getMax() + margin);
    pixelsPerMetre = sidePixels / (extent + 2 * margin);
  }

  static String drawSvg(List<RelayRow> rows, NetworkFile network) {
    return new ZoneDrawing(rows, network).drawLayers();
  }

  private String drawLayers() {
    long width = toPixelX(bounds.east());
    long height = toPixelY(bounds.south());
    append(
        "<svg role='img' aria-label='Zone map' width='%1$d' viewBox='0 0 %1$d %2$d'>",
        width, height);
    List<List<Vertex>> cells = new ArrayList<>();
    for (int site = 0; site < sites.size(); site++) {
      cells.add(VoronoiCell.computeCell(sites, site, bounds));
    }
    drawAreas(cells);
    drawBorders(cells);
    drawAdjacency();
    drawBoxes();
    drawScale(height);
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

  /** Joins the nearest two boxes of each pair of adjoining zones. */
  private void drawAdjacency() {
    svg.append("<path class='route' d='");
    for (int zone = 0; zone < zoneMap.getZoneCount(); zone++) {
      for (int neighbor : zoneMap.getNeighbors(zone)) {
        if (zone < neighbor) {
          svg.append(formatShortestSegment(zoneMap.getSites(zone), zoneMap.getSites(neighbor)));
        }
      }
    }
    svg.append("'/>\n");
  }

  private String formatShortestSegment(List<Position> starts, List<Position> ends) {
    String segment = "";
    double shortestMetres = Double.MAX_VALUE;
    for (Position start : starts) {
      for (Position end : ends) {
        double metres = RelayLayout.getDistanceMetres(start, end);
        if (metres < shortestMetres) {
          shortestMetres = metres;
          segment =
              "M"
                  + formatPoint(start.xMetres(), start.yMetres())
                  + formatPoint(end.xMetres(), end.yMetres());
        }
      }
    }
    return segment;
  }

  private void drawBoxes() {
    for (int site = 0; site < sites.size(); site++) {
      long x = toPixelX(sites.get(site).xMetres());
      long y = toPixelY(sites.get(site).yMetres());
      RelayRow row = rows.get(site);
      append("<a href='#zone-%d'><circle cx='%d' cy='%d' r='4'/>", zones[site], x, y);
      append(
          "<text x='%d' y='%d'>%s <tspan>%d</tspan></text>",
          x, y - 9, escapeHtml(row.name()), zones[site]);
      append("<title>%s: %d workers</title></a>\n", escapeHtml(row.name()), row.workers());
    }
  }

  private void drawScale(long height) {
    long metres = (long) Math.pow(10, Math.floor(Math.log10(200 / pixelsPerMetre)));
    long length = Math.round(metres * pixelsPerMetre);
    append("<path class='scale' d='M30 %dv6h%dv-6'/>", height - 26, length);
    append(
        "<text x='%d' y='%d'>%s</text>",
        30 + length / 2, height - 32, metres >= 1000 ? metres / 1000 + " km" : metres + " m");
  }

  private String formatPoint(double xMetres, double yMetres) {
    return toPixelX(xMetres) + "," + toPixelY(yMetres) + " ";
  }

  private long toPixelX(double xMetres) {
    return Math.round((xMetres - bounds.west()) * pixelsPerMetre);
  }

  private long toPixelY(double yMetres) {
    return Math.round((bounds.north() - yMetres) * pixelsPerMetre);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
