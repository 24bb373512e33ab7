package org.driftpost.replay.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.replay.engine.NodeLog;
import org.driftpost.replay.engine.ReplayResult;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouteLossesTest {
  @TempDir Path directory;

  @Test
  void lostMessageCountsMostAgainstTheRarestRouteOfItsPath() throws IOException {
    List<RelayRow> rows =
        List.of(
            new RelayRow("Market", 0, 0, 2, Map.of("Ford", 100)),
            new RelayRow("Ford", 0, 0.02, 1, Map.of("Ridge", 1)),
            new RelayRow("Ridge", 0.08, 0, 1, Map.of()));
    // The message to Ford arrives, and the one to Ridge is lost.
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "messages.csv",
            "time_s,sender,recipient,size_bytes\n200,0,2,10\n300,0,3,10\n");
    ReplayResult result =
        new ReplayResult(
            IntStream.range(0, scenario.getNodeCount()).mapToObj(NodeLog::new).toList());
    result.setOutcome(0, 900);

    JsonNode routes =
        RouteLosses.estimate(
            new RelayLayout(rows, RelayLayout.chooseProjection(rows)), scenario, 4, result);

    assertThat(routes.findValuesAsText("to")).containsExactly("Ford", "Ridge");
    assertThat(routes.at("/1/lost_share_of_offered").asDouble()).isCloseTo(0.49, within(0.005));
    assertThat(routes.at("/0/lost_share_of_offered").asDouble()).isCloseTo(0.01, within(0.005));
  }
}
