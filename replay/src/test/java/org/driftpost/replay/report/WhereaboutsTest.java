package org.driftpost.replay.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.driftpost.replay.scenario.MessageRow;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WhereaboutsTest {
  @TempDir Path directory;

  @Test
  void onlyAnOvernightStayCountsAsAway() throws IOException {
    // Phone 1 spends the second night 9 km from home, and phone 2 returns before it.
    Scenario scenario =
        ScenarioFiles.create(
            directory,
            "encounters.csv",
            """
        start_s,end_s,node_a,node_b,link,x_m,y_m
        60000,60010,1,2,radio,0,9000
        80000,80010,2,5,radio,2000,0
        110000,110010,1,2,radio,0,9000
        """);
    Whereabouts whereabouts = new Whereabouts(scenario);

    assertThat(whereabouts.isInVillage(2, scenario.getHome(5), 70_000, 90_000)).isTrue();
    assertThat(whereabouts.isInVillage(2, scenario.getHome(5), 90_000, 200_000)).isFalse();
    assertThat(whereabouts.classify(new MessageRow(0, 50_000, 0, 1, 10)))
        .isEqualTo(Whereabouts.Circumstance.RECIPIENT_AWAY);
    assertThat(whereabouts.classify(new MessageRow(0, 120_000, 1, 0, 10)))
        .isEqualTo(Whereabouts.Circumstance.SENDER_AWAY);
    assertThat(whereabouts.classify(new MessageRow(0, 50_000, 0, 2, 10)))
        .isEqualTo(Whereabouts.Circumstance.BOTH_NEAR_RELAY);
    assertThat(whereabouts.classify(new MessageRow(0, 300_000, 0, 1, 10)))
        .isEqualTo(Whereabouts.Circumstance.BOTH_NEAR_RELAY);
  }
}
