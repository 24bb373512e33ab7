package org.driftpost.operator.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.operator.directory.Courier;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.junit.jupiter.api.Test;

class ZonePageTest {
  /** Hill is in the zone of Market, and only a closed route leads to Ford and Mill. */
  private static final List<RelayRow> ROWS =
      List.of(
          new RelayRow("Market", 0, 0, 500, Map.of("Ford", 0, "Hill", 1)),
          new RelayRow("Hill", 0, -0.1, 10, Map.of()),
          new RelayRow("Ford", 0, 0.1, 100, Map.of("Mill", 9)),
          new RelayRow("Mill", 0, 0.2, 100, Map.of()));

  @Test
  void closedRouteIsClosedInBothTables() {
    assertThat(renderText()).contains("Market Ford closed", "Market; Hill 1 (closed)");
  }

  @Test
  void weakRouteInsideAZoneAndCutOffVillagesAreListed() {
    assertThat(renderText())
        .contains("Market Hill 1 11", "joins to the rest Village Workers Ford 100 Mill 100");
  }

  @Test
  void closedRouteIsShownInPlaceOfAShorterGapAndBesideAnOpenDetour() {
    List<RelayRow> rows =
        List.of(
            new RelayRow("Market", 0, 0, 500, Map.of("Ford", 9, "Mill", 0, "Camp", 0)),
            new RelayRow("Ford", 0, 0.1, 100, Map.of("Mill", 9)),
            new RelayRow("Mill", 0.05, 0.2, 100, Map.of()),
            new RelayRow("Camp", 0.1, 0.2, 100, Map.of()));

    assertThat(renderText(rows, List.of()))
        .contains(
            "Market to Camp: closed", "Market Camp closed", "Market Mill closed", "closed route")
        .doesNotContain("Mill to Camp", "Mill Camp no route");
  }

  @Test
  void couriersAndGatewaysAreShownAndConnectTheirVillages() {
    Courier bus = new Courier("bus", 1, List.of("Market", "Hill"), false);
    Courier first = new Courier("first", 2, List.of("Market"), true);
    Courier second = new Courier("second", 3, List.of("Mill"), true);

    assertThat(renderText(ROWS, List.of(second)))
        .contains("Gateway at Mill", "Mill: 100 workers, cut off");
    assertThat(renderText(ROWS, List.of(bus, first, second)))
        .contains("Courier: Market, Hill", "Gateway at Market", "Gateway at Mill")
        .doesNotContain(", cut off", "joins to the rest", "Villages that few trips reach");
  }

  private static String renderText() {
    return renderText(ROWS, List.of());
  }

  private static String renderText(List<RelayRow> rows, List<Courier> couriers) {
    NetworkFile network = NetworkDirectory.planNetwork(rows, "Market", builder -> {}).network();
    return ZonePage.renderHtml(new RelayLayout(rows, network.getProjection(), couriers), network)
        .replaceAll("(<[^>]*>|\\s)+", " ");
  }
}
