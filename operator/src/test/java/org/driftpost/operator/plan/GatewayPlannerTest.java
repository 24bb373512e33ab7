package org.driftpost.operator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.RelaySite;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Villages in rows of five, between which there is at most a poor route. */
class GatewayPlannerTest {
  private static final int ROW_LENGTH = 5;

  private final NetworkBuilder builder = new NetworkBuilder(new byte[32], new byte[32]);
  private final List<GatewayPlanner.Site> sites = new ArrayList<>();
  private final List<GatewayPlanner.Site> placedSites = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachDistrictGetsAGatewayNearItsMiddleBeforeAnyGetsASecond(boolean joined) {
    addRows(3, joined);

    List<GatewayPlanner.Choice> choices = selectSites(3);

    assertThat(choices)
        .extracting(choice -> choice.site().index() / ROW_LENGTH)
        .containsExactlyInAnyOrder(0, 1, 2);
    assertThat(choices)
        .allSatisfy(choice -> assertThat(choice.site().index() % ROW_LENGTH).isBetween(1, 3))
        .allSatisfy(choice -> assertThat(choice.gain()).isStrictlyBetween(0.0, 1.0));
  }

  @Test
  void existingGatewayCountsAsPlaced() {
    addRows(2, true);
    placedSites.add(sites.get(2));

    assertThat(selectSites(1).get(0).site().index()).isGreaterThanOrEqualTo(ROW_LENGTH);
    assertThat(selectSites(100)).hasSize(2 * ROW_LENGTH - 1);
  }

  @Test
  void villageBeyondAGapGetsItsOwnGatewayAndCountsForNoOther() {
    List<RelayRow> rows =
        List.of(
            new RelayRow("Market", 0, 0, 240, Map.of("Ford", 4)),
            new RelayRow("Ford", 0, 0.1, 140, Map.of("Mill", 2)),
            new RelayRow("Mill", 0, 0.2, 140, Map.of()),
            new RelayRow("Far", 0, 0.3, 140, Map.of()));
    RelayLayout layout = new RelayLayout(rows, RelayLayout.chooseProjection(rows));
    layout.planZones(builder);
    GatewayPlanner planner = GatewayPlanner.create(layout, builder.buildZoneMap());

    assertThat(planner.selectSites(2))
        .extracting(choice -> layout.getName(choice.site().index()))
        .containsExactlyInAnyOrder("Market", "Far");
    assertThat(planner.selectSites(4))
        .filteredOn(choice -> choice.site().index() >= 2)
        .extracting(GatewayPlanner.Choice::workerCount)
        .containsExactly(140L, 140L);
    assertThat(builder.buildZoneMap().findComponents()).containsExactly(0, 0, 0, 3);
  }

  @Test
  void largestComponentGetsAGatewayBeforeAnyCutOffOne() {
    addRows(3, false);
    sites.set(2, new GatewayPlanner.Site(2, 2, 0, 110));

    for (int count = 1; count <= 3; count++) {
      assertThat(selectSites(count))
          .extracting(choice -> choice.site().component())
          .startsWith(0)
          .doesNotHaveDuplicates()
          .hasSize(count);
    }
    placedSites.add(sites.get(2));
    assertThat(selectSites(2))
        .extracting(choice -> choice.site().component())
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void centralVillageLosesItsGatewayOnceEachDistrictHasOne() {
    // The first greedy choice is at the poor route between the two rows.
    addRows(2, true);

    assertThat(selectSites(2))
        .extracting(choice -> choice.site().index())
        .containsExactlyInAnyOrder(2, ROW_LENGTH + 2);
  }

  @Test
  @Timeout(10)
  void everyOneOf300VillagesIsRanked() {
    addRows(60, true);

    assertThat(selectSites(300))
        .extracting(choice -> choice.site().index())
        .doesNotHaveDuplicates()
        .hasSize(300);
  }

  private void addRows(int rowCount, boolean joined) {
    for (int index = 0; index < rowCount * ROW_LENGTH; index++) {
      builder.addRelay(new RelaySite("village" + index, new Position(index * 3000, 0), 100));
      sites.add(new GatewayPlanner.Site(index, index, joined ? 0 : index / ROW_LENGTH, 100));
      if (index % ROW_LENGTH > 0 || (joined && index > 0)) {
        builder.addRoute(index - 1, index, index % ROW_LENGTH > 0 ? 50 : 1);
      }
    }
  }

  private List<GatewayPlanner.Choice> selectSites(int count) {
    return new GatewayPlanner(builder.buildZoneMap(), sites, placedSites).selectSites(count);
  }
}
