package org.driftpost.operator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.health.RelayHealth.DatedReport;
import org.driftpost.operator.health.RelayHealth.State;
import org.junit.jupiter.api.Test;

class RelayHealthTest {
  private final RelayHealth health =
      new RelayHealth(
          "Mill",
          State.OK,
          new DatedReport(
              Instant.EPOCH,
              new HealthReport(Map.of(HealthReport.ZONE, "1", HealthReport.NETWORK, "2"))));

  @Test
  void relayInAnotherZoneOfTheCurrentFileHasAWarning() {
    assertThat(health.checkNetwork(0, 2, Instant.MAX).state()).isEqualTo(State.WARNING);
    assertThat(health.checkNetwork(1, 2, Instant.MIN).state()).isEqualTo(State.OK);
  }

  @Test
  void outdatedFileIsAWarningOnlyAfterTheDeadline() {
    assertThat(health.checkNetwork(0, 3, Instant.MAX).state()).isEqualTo(State.OK);
    assertThat(health.checkNetwork(1, 3, Instant.MIN).state()).isEqualTo(State.WARNING);
  }
}
