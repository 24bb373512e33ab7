package org.driftpost.operator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.RelaySite;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Villages in rows of five, between which there is at most a poor route. */
class GatewayPlannerTest {
  private static final int ROW_LENGTH = 5;

  private final NetworkBuilder builder = new NetworkBuilder(new byte[32], new byte[32]);
  private final List<GatewayPlanner.Site> sites = new ArrayList<>();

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
    builder.addGateway(2);

    assertThat(selectSites(1).get(0).site().index()).isGreaterThanOrEqualTo(ROW_LENGTH);
    assertThat(selectSites(100)).hasSize(2 * ROW_LENGTH - 1);
  }

  @Test
  @ExpectedToFail(
      value = "OP77: the planner counts a gap between villages as a route",
      withExceptions = AssertionError.class)
  void gatewayDoesNotCountWorkersBeyondAGap() {
    int[] workerCounts = {240, 140, 140, 140};
    for (int index = 0; index < workerCounts.length; index++) {
      Position position = new Position(index * 10_000, 0);
      builder.addRelay(new RelaySite("village" + index, position, workerCounts[index]));
      sites.add(new GatewayPlanner.Site(index, index, workerCounts[index]));
    }
    builder.addRoute(0, 1, 4);
    builder.addRoute(1, 2, 2);
    // RelayLayout joins the parts of a map by a route without trips.
    builder.addRoute(2, 3, 0);

    assertThat(selectSites(4))
        .filteredOn(choice -> choice.site().index() == 2)
        .extracting(GatewayPlanner.Choice::workerCount)
        .containsExactly(140L);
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
      sites.add(new GatewayPlanner.Site(index, index, 100));
      if (index % ROW_LENGTH > 0 || (joined && index > 0)) {
        builder.addRoute(index - 1, index, index % ROW_LENGTH > 0 ? 50 : 1);
      }
    }
  }

  private List<GatewayPlanner.Choice> selectSites(int count) {
    return new GatewayPlanner(builder.buildZoneMap(), sites).selectSites(count);
  }
}
