package org.driftpost.operator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.health.RelayHealth.DatedReport;
import org.driftpost.operator.health.RelayHealth.State;
import org.junit.jupiter.api.Test;

class RelayHealthTest {
  @Test
  void relayInAnotherZoneOfTheCurrentFileHasAWarning() {
    HealthReport report =
        new HealthReport(Map.of(HealthReport.ZONE, "1", HealthReport.NETWORK, "2"));
    RelayHealth health = new RelayHealth("Mill", State.OK, new DatedReport(Instant.EPOCH, report));

    assertThat(health.checkZone(0, 2).state()).isEqualTo(State.WARNING);
    assertThat(health.checkZone(1, 2).state()).isEqualTo(State.OK);
    assertThat(health.checkZone(0, 3).state()).isEqualTo(State.OK);
  }
}
