package org.driftpost.operator.map;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.operator.plan.GatewayPlanner;
import org.driftpost.operator.plan.RelayLayout;

/** The map and the table of the villages that are ranked for gateways. */
public final class GatewayPlanPage {
  private static final String TITLE = "Plan for further gateways";

  private GatewayPlanPage() {}

  /** Returns the start of the page, which identifies a file as an earlier plan. */
  public static String renderHeader() {
    return HtmlPage.renderHeader(TITLE);
  }

  public static String renderHtml(
      RelayLayout layout, ZoneMap map, List<GatewayPlanner.Choice> choices) {
    VillageMap villages = new VillageMap(layout, map);
    villages.addLegend("route", "listed route, wider with more trips");
    villages.addLegend("route added", "route added from positions");
    villages.addLegend("planned", "village for a further gateway, with its rank");
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("Rank", "Village", "Gain, %", "Nearest for workers")));
    for (GatewayPlanner.Choice choice : choices) {
      int rank = rows.size();
      villages.markRank(choice.site().index(), rank);
      rows.add(
          List.of(
              Integer.toString(rank),
              layout.getName(choice.site().index()),
              Double.toString(choice.getGainPercent()),
              Long.toString(choice.workerCount())));
    }
    HtmlPage page = new HtmlPage(TITLE, List.of());
    page.addWideSection(
        "Map",
        "A gain is by how much that gateway shortens the workers' mean route to the nearest one,"
            + " after those of lower rank. The same villages suit stationary couriers."
            + " A colored area is a zone, and the number after a village is its zone ID.",
        villages.renderHtml());
    page.addTextTable("Villages, best first", rows, rows.size());
    return page.render();
  }
}
