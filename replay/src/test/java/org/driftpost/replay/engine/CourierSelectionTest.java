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
  void courierIsThePhoneThatMostOftenLacksAKeyBeforeTheMeasuredPeriod() throws IOException {
    // The zones form a chain, at (0, 0), (2000, 0) and (0, 9000). Phone 0 travels farthest, between
    // zones whose keys it has. Phone 1 reaches the third zone, and phone 0 does only after 100 s.
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "encounters.csv",
            """
        start_s,end_s,node_a,node_b,link,x_m,y_m
        1,2,0,1,radio,0,0
        3,4,1,2,radio,2000,0
        5,6,1,3,radio,0,9000
        10,11,0,5,radio,2000,0
        12,13,0,4,radio,0,0
        14,15,0,5,radio,2000,0
        16,17,0,4,radio,0,0
        18,19,0,5,radio,2000,0
        20,21,0,4,radio,0,0
        22,23,0,5,radio,2000,0
        200,210,0,3,radio,0,9000
        220,230,0,5,radio,2000,0
        240,250,0,3,radio,0,9000
        """);
    ZoneMap map =
        ScenarioNetwork.create(scenario, Design.ZONED, Map.of(Setting.MIN_ZONE_POPULATION, 1.0))
            .getZoneMap();
    int farZone = map.findZone(new Position(0, 9_000));
    assertThat(map.getNeighbors(map.findZone(new Position(0, 0)))).doesNotContain(farZone);

    Map<Integer, BitSet> routes = CourierSelection.selectRoutes(scenario, map, 0.25);

    assertThat(routes).containsOnlyKeys(1);
    assertThat(routes.get(1).stream()).hasSize(3).contains(farZone);
    assertThat(CourierSelection.selectRoutes(scenario, map, 1)).containsOnlyKeys(0, 1);
  }
}
