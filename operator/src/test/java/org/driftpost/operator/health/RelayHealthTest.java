package org.driftpost.operator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.directory.OperatorState;
import org.driftpost.operator.health.RelayHealth.DatedReport;
import org.driftpost.operator.health.RelayHealth.State;
import org.driftpost.operator.plan.RelayRow;
import org.junit.jupiter.api.Test;

class RelayHealthTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final RelayHealth health =
      new RelayHealth(
          "Mill",
          State.OK,
          new DatedReport(
              Instant.EPOCH,
              new HealthReport(Map.of(HealthReport.ZONE, "1", HealthReport.NETWORK, "2"))));

  @Test
  void relayInAnotherZoneOfTheCurrentFileHasAWarning() {
    assertThat(health.checkNetwork(0, 2, Map.of(2, 0L), TIMEOUT).state()).isEqualTo(State.WARNING);
    assertThat(health.checkNetwork(1, 2, Map.of(2, -99L), TIMEOUT).state()).isEqualTo(State.OK);
  }

  @Test
  void outdatedFileIsAWarningOnlyAfterTheDeadline() {
    assertThat(health.checkNetwork(0, 3, Map.of(2, -99L, 3, -10L), TIMEOUT).state())
        .isEqualTo(State.OK);
    assertThat(health.checkNetwork(1, 3, Map.of(3, -11L), TIMEOUT).state())
        .isEqualTo(State.WARNING);
  }

  @Test
  void warningStatesItsReasonInEachOutput() {
    RelayHealth outdated = health.checkNetwork(1, 3, Map.of(3, -11L), TIMEOUT);
    OperatorState state =
        NetworkDirectory.planNetwork(
            List.of(new RelayRow("Mill", 0, 0, 100, Map.of())), "Mill", builder -> {});
    HealthTable table = new HealthTable(List.of(outdated), state.network(), Instant.EPOCH);

    assertThat(table.formatLines().get(1)).endsWith("lacks network file 3");
    assertThat(table.renderHtml(state.createLayout())).contains("<td>Mill<td>lacks network file 3");
    assertThat(outdated.toJson().path("reasons")).hasToString("[\"lacks network file 3\"]");
    assertThat(health.checkNetwork(0, 2, Map.of(), TIMEOUT).reasons())
        .containsExactly("its village is in zone 0");
  }

  @Test
  void missingKeyGenerationIsAWarningOnlyAfterTheDeadline() {
    HealthReport report = new HealthReport(Map.of(HealthReport.GENERATION, "0"));
    RelayHealth relay =
        new RelayHealth("Mill", State.OK, new DatedReport(Instant.ofEpochSecond(111), report));
    KeySchedule schedule =
        new KeySchedule(List.of(new KeyGeneration(0, 0), new KeyGeneration(1, 100)));

    assertThat(relay.checkKeyGeneration(schedule, TIMEOUT).state()).isEqualTo(State.WARNING);
    assertThat(relay.checkKeyGeneration(schedule, TIMEOUT.plusSeconds(1)).state())
        .isEqualTo(State.OK);
    assertThat(health.checkKeyGeneration(schedule, Duration.ofSeconds(-200)).state())
        .isEqualTo(State.OK);
  }

  @Test
  void laterEditionDoesNotRestartTheTimeout() {
    assertThat(health.checkNetwork(1, 4, Map.of(3, -11L, 4, 0L), TIMEOUT).state())
        .isEqualTo(State.WARNING);
  }
}
