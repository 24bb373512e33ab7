package org.driftpost.operator.map;

import static org.driftpost.operator.map.HtmlPage.escape;
import static org.driftpost.operator.map.HtmlPage.readResource;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.SiteRoute;
import org.jspecify.annotations.Nullable;

/**
 * A map with search and zoom, of which a page has at most one. A table cell with a village's name
 * links to it. All arguments are text.
 */
public final class VillageMap {
  /** {@code styleClass} is a class of map.css, and {@code remark} ends the tooltip. */
  public record Site(
      String name, Position position, int workers, String styleClass, String remark) {}

  private final List<Site> sites;
  private final List<SiteRoute> routes;
  private final @Nullable ZoneMap zones;
  private final StringBuilder legend = new StringBuilder();

  /** Creates a map without routes and zones. */
  public VillageMap(List<Site> sites) {
    this.sites = new ArrayList<>(sites);
    routes = List.of();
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
    routes = layout.connectSites();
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

  public String renderHtml() {
    return readResource("map.html")
        .formatted(
            readResource("map.css"),
            legend,
            ZoneDrawing.drawSvg(sites, routes, zones),
            readResource("map.js"));
  }
}
