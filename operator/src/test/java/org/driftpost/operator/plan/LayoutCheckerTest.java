package org.driftpost.operator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LayoutCheckerTest {
  private final List<RelayRow> rows = new ArrayList<>();

  /** A chain of 30 villages, 5.5 km apart from south to north. */
  LayoutCheckerTest() {
    for (int index = 0; index < 30; index++) {
      Map<String, Integer> routes = index == 0 ? Map.of() : Map.of("v" + (index - 1), 5);
      rows.add(new RelayRow("v" + index, 27 + 0.05 * index, 85, 100, routes));
    }
  }

  @Test
  void plausibleLayoutHasNoWarning() {
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void latitudeThatIsOneDegreeOffIsReportedAmongOtherVillages() {
    rows.set(3, new RelayRow("v3", 28.151, 85, 100, Map.of("v2", 5)));
    assertThat(listWarnings()).singleElement().asString().startsWith("v3 is 106 km from");
  }

  @Test
  void latitudeThatIsOneDegreeOffIsReportedWithoutRoutes() {
    rows.replaceAll(row -> new RelayRow(row.name(), row.latitude(), 85, 100, Map.of()));
    rows.set(0, new RelayRow("v0", 26, 85, 100, Map.of()));
    assertThat(listWarnings()).singleElement().asString().startsWith("v0 is 117 km from");
  }

  @Test
  void villagesThatFewTripsReachAreListedWeakestFirst() {
    rows.add(new RelayRow("spur", 27, 85.05, 100, Map.of("v0", 2)));
    rows.add(new RelayRow("unlisted", 27, 84.95, 100, Map.of()));
    assertThat(listWarnings()).last().asString().contains(": unlisted (0); spur (2).");
  }

  @Test
  void twoRowsWithTheSameWrongPositionAreReported() {
    rows.set(28, new RelayRow("v28", -28.4, 85, 100, Map.of("v27", 5)));
    rows.set(29, new RelayRow("v29", -28.4, 85, 100, Map.of("v28", 5)));
    assertThat(listWarnings()).singleElement().asString().startsWith("v28; v29 are ");
  }

  @Test
  void eitherRowClosesARouteWithZeroTrips() {
    rows.set(9, new RelayRow("v9", 27.45, 85, 100, Map.of("v8", 5, "v10", 0, "v11", 5)));

    assertThat(createLayout().connectSites())
        .hasSize(29)
        .noneMatch(route -> Set.of(route.first(), route.second()).equals(Set.of(9, 10)));
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void districtWithoutARoadIsReported() {
    rows.set(10, new RelayRow("v10", 27.5, 85, 100, Map.of()));
    assertThat(listWarnings()).singleElement().asString().contains("will cross: v9 - v10.");
  }

  private RelayLayout createLayout() {
    return new RelayLayout(rows, RelayLayout.chooseProjection(rows));
  }

  private List<String> listWarnings() {
    return new LayoutChecker(createLayout()).listWarnings();
  }
}
