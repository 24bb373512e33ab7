package org.driftpost.operator.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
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

  private static String renderText() {
    OperatorState state = NetworkDirectory.planNetwork(ROWS, "Market", builder -> {});
    return ZonePage.renderHtml(state.createLayout(), state.network())
        .replaceAll("(<[^>]*>|\\s)+", " ");
  }
}
