package org.driftpost.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.driftpost.replay.scenario.ScenarioNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CourierSelectionTest {
  @TempDir Path directory;

  @Test
  void courierIsThePhoneThatTravelsFarthestBeforeTheMeasuredPeriod() throws IOException {
    // Phone 0 travels 2 km, and phone 1 travels 9 km. Phone 2 travels only after 100 s.
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "encounters.csv",
            """
        start_s,end_s,node_a,node_b,link,x_m,y_m
        10,20,0,1,radio,0,0
        30,40,0,2,radio,2000,0
        50,60,1,3,radio,0,9000
        200,210,2,3,radio,0,9000
        300,310,2,0,radio,2000,0
        """);
    ZoneMap map =
        ScenarioNetwork.create(scenario, Design.ZONED, Map.of(Setting.MIN_ZONE_POPULATION, 1.0))
            .getZoneMap();

    Map<Integer, BitSet> routes = CourierSelection.selectRoutes(scenario, map, 0.25);

    assertThat(routes).containsOnlyKeys(1);
    assertThat(routes.get(1).stream())
        .containsExactlyInAnyOrder(
            map.findZone(new Position(0, 0)), map.findZone(new Position(0, 9_000)));
    assertThat(CourierSelection.selectRoutes(scenario, map, 1)).containsOnlyKeys(0, 1);
  }
}
