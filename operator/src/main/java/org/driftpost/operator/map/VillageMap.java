package org.driftpost.operator.map;

import static org.driftpost.operator.map.HtmlPage.escape;
import static org.driftpost.operator.map.HtmlPage.readResource;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.SiteRoute;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.triangulate.VoronoiDiagramBuilder;

/**
 * A map with search and zoom, of which a page has at most one. A table cell with a village's name
 * links to it. All arguments are text.
 */
public final class VillageMap {
  /** {@code styleClass} is a class of map.css, and {@code remark} ends the tooltip. */
  public record Site(
      String name, Position position, int workers, String styleClass, String remark) {}

  private static final List<String> FILLS =
      List.of(
          "#cfe5f5", "#fde3c3", "#d5ecd0", "#e8daf0", "#fbf3be", "#f8d4d6", "#cdebe6", "#e4e0d8");

  /** Coordinates are integers, so this is the resolution at the highest zoom. */
  private static final double SIDE_UNITS = 100_000;

  private static final double MAX_ROUTE_PIXELS = 6;

  private static final Set<String> URGENT_CLASSES =
      Set.of("planned", "weak", "silent", "warning", "band-0", "band-50");

  private final List<Site> sites;
  private final List<SiteRoute> routes;
  private final Set<SiteRoute> closedRoutes = new HashSet<>();
  private final List<List<Integer>> courierStops;
  private final List<Integer> gatewaySites;
  private final Map<String, Integer> ranksByName = new TreeMap<>();
  private final @Nullable ZoneMap zones;
  private final StringBuilder legend = new StringBuilder();
  private final StringBuilder svg = new StringBuilder();
  private final Envelope bounds = new Envelope();

  /** Creates a map without routes and zones. */
  public VillageMap(List<Site> sites) {
    this.sites = new ArrayList<>(sites);
    routes = List.of();
    courierStops = List.of();
    gatewaySites = List.of();
    zones = null;
  }

  /** With {@code zones}, the map has the rounded positions of the network file. */
  public VillageMap(RelayLayout layout, @Nullable ZoneMap zones) {
    sites = new ArrayList<>();
    for (RelayRow row : layout.getRows()) {
      Position exact = layout.getPositions().get(sites.size());
      Position position = zones == null ? exact : zones.findSitePosition(exact);
      sites.add(new Site(row.name(), position, row.workers(), "", ""));
    }
    routes = layout.listShownRoutes();
    courierStops = layout.getCourierStops();
    gatewaySites = layout.listGatewayRelays();
    routes.stream().filter(layout::isClosed).forEach(closedRoutes::add);
    this.zones = zones;
  }

  public void addLegend(String styleClass, String text) {
    legend.append("<span class='" + styleClass + "'>").append(escape(text)).append("</span>\n");
  }

  public void markVillage(String name, String styleClass, String remark) {
    sites.replaceAll(
        site ->
            site.name.equals(name)
                ? new Site(name, site.position, site.workers, styleClass, remark)
                : site);
  }

  /** Draws {@code rank} in the marker of the village at {@code index}. */
  void markRank(int index, int rank) {
    String name = sites.get(index).name();
    markVillage(name, "planned", "rank " + rank);
    ranksByName.put(name, rank);
  }

  /** Draws the map with north up. Call it once. */
  public String renderHtml() {
    if (!closedRoutes.isEmpty()) {
      addLegend("route closed", "closed route");
    }
    if (!courierStops.isEmpty()) {
      addLegend("courier", "courier's route");
    }
    if (!gatewaySites.isEmpty()) {
      addLegend("gateway", "gateway");
    }
    return readResource("map.html")
        .formatted(readResource("map.css"), legend, drawSvg(), readResource("map.js"));
  }

  private String drawSvg() {
    sites.forEach(site -> bounds.expandToInclude(toCoordinate(site)));
    bounds.expandBy(Math.max(1000, bounds.maxExtent()) / 15);
    append(
        "<svg role='img' aria-label='Map' viewBox='0 0 %d %d' data-metres-per-unit='%s'>",
        toMapX(bounds.getMaxX()), toMapY(bounds.getMinY()), bounds.maxExtent() / SIDE_UNITS);
    if (zones != null) {
      drawAreas(computeAreas(zones));
    }
    drawCouriers();
    drawRoutes();
    drawGateways();
    drawSites();
    return svg.append("</svg>").toString();
  }

  /** Returns the union of the Voronoi cells of each zone. */
  private List<Geometry> computeAreas(ZoneMap zoneMap) {
    GeometryFactory factory = new GeometryFactory();
    VoronoiDiagramBuilder builder = new VoronoiDiagramBuilder();
    builder.setSites(sites.stream().map(VillageMap::toCoordinate).toList());
    builder.setClipEnvelope(bounds);
    // The builder's own clipping fails on rounding errors, as for sites in a line.
    Geometry cells = builder.getSubdivision().getVoronoiDiagram(factory);
    Geometry frame = factory.toGeometry(bounds);
    Map<Integer, List<Geometry>> cellsByZone = new TreeMap<>();
    for (int index = 0; index < cells.getNumGeometries(); index++) {
      Coordinate site = (Coordinate) cells.getGeometryN(index).getUserData();
      int zone = zoneMap.findZone(new Position((int) site.x, (int) site.y));
      Geometry cell =
          OverlayNGRobust.overlay(
              cells.getGeometryN(index).convexHull(), frame, OverlayNG.INTERSECTION);
      cellsByZone.computeIfAbsent(zone, key -> new ArrayList<>()).add(cell);
    }
    return cellsByZone.values().stream().map(OverlayNGRobust::union).toList();
  }

  /** Each area takes the first fill that no earlier one near it has. */
  private void drawAreas(List<Geometry> areas) {
    int[] colors = new int[areas.size()];
    for (int index = 0; index < areas.size(); index++) {
      Geometry area = areas.get(index);
      BitSet usedColors = new BitSet();
      for (int other = 0; other < index; other++) {
        if (area.intersects(areas.get(other))) {
          usedColors.set(colors[other]);
        }
      }
      colors[index] = usedColors.nextClearBit(0);
      append("<path class='zone' fill='%s' d='", FILLS.get(colors[index] % FILLS.size()));
      for (Object ring : LinearComponentExtracter.getLines(area)) {
        svg.append('M');
        Stream.of(((Geometry) ring).getCoordinates()).forEach(c -> svg.append(formatPoint(c)));
      }
      svg.append("'/>\n");
    }
  }

  private void drawRoutes() {
    int maxTrips = routes.stream().mapToInt(SiteRoute::dailyTrips).max().orElse(0);
    for (SiteRoute route : routes) {
      Site start = sites.get(route.first());
      Site end = sites.get(route.second());
      boolean added = route.dailyTrips() == 0;
      boolean closed = closedRoutes.contains(route);
      String addedLabel = closed ? "closed" : "added from positions";
      append(
          "<path class='route%s' stroke-width='%.1f' d='M%s%s'><title>%s to %s: %s</title></path>\n",
          closed ? " closed" : added ? " added" : "",
          1
              + (MAX_ROUTE_PIXELS - 1)
                  * Math.sqrt(Math.max(0.0, route.dailyTrips() - 1) / Math.max(1, maxTrips)),
          formatPoint(toCoordinate(start)),
          formatPoint(toCoordinate(end)),
          escape(start.name()),
          escape(end.name()),
          added ? addedLabel : route.dailyTrips() + " trips a day");
    }
  }

  private void drawCouriers() {
    for (List<Integer> stops : courierStops) {
      svg.append("<path class='courier' d='M");
      stops.forEach(stop -> svg.append(formatPoint(toCoordinate(sites.get(stop)))));
      List<String> names = stops.stream().map(stop -> sites.get(stop).name()).toList();
      append("'><title>Courier: %s</title></path>\n", escape(String.join(", ", names)));
    }
  }

  private void drawGateways() {
    for (int index : gatewaySites) {
      append(
          "<g class='gateway' transform='translate(%s)'><rect x='-9' y='-9' width='18' height='18'/><title>Gateway at %s</title></g>\n",
          formatPoint(toCoordinate(sites.get(index))), escape(sites.get(index).name()));
    }
  }

  /** The page's script drops a label that overlaps an earlier one, so urgent ones come first. */
  private void drawSites() {
    List<Site> ordered = new ArrayList<>(sites);
    ordered.sort(
        Comparator.comparing((Site site) -> !URGENT_CLASSES.contains(site.styleClass()))
            .thenComparingInt(site -> -site.workers()));
    for (int rank = ordered.size() - 1; rank >= 0; rank--) {
      drawMarker(ordered.get(rank));
    }
    ordered.forEach(this::drawLabel);
  }

  private void drawMarker(Site site) {
    Integer rank = ranksByName.get(site.name());
    append(
        "<g class='site %s' transform='translate(%s)'><circle r='4'/>%s<title>%s: %d workers%s</title></g>\n",
        site.styleClass(),
        formatPoint(toCoordinate(site)),
        rank == null ? "" : "<text y='4'>" + rank + "</text>",
        escape(site.name()),
        site.workers(),
        site.remark().isEmpty() ? "" : ", " + escape(site.remark()));
  }

  private void drawLabel(Site site) {
    append(
        "<g class='label' data-x='%1$d' data-y='%2$d' transform='translate(%1$d %2$d)'>",
        toMapX(site.position().xMetres()), toMapY(site.position().yMetres()));
    append(
        "<text y='-10'>%s <tspan>%s</tspan></text></g>\n",
        escape(site.name()), zones == null ? "" : zones.findZone(site.position()));
  }

  private static Coordinate toCoordinate(Site site) {
    return new Coordinate(site.position().xMetres(), site.position().yMetres());
  }

  private String formatPoint(Coordinate point) {
    return toMapX(point.x) + "," + toMapY(point.y) + " ";
  }

  private long toMapX(double xMetres) {
    return Math.round((xMetres - bounds.getMinX()) * SIDE_UNITS / bounds.maxExtent());
  }

  private long toMapY(double yMetres) {
    return Math.round((bounds.getMaxY() - yMetres) * SIDE_UNITS / bounds.maxExtent());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}
