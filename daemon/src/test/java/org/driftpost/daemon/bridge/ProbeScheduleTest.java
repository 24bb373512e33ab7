package org.driftpost.daemon.bridge;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbeScheduleTest {
  private final ProbeSchedule schedule = new ProbeSchedule(0);

  @Test
  void firstProbeIsDueAfterFiveSeconds() {
    schedule.recordFailure(SECONDS.toNanos(30));

    assertThat(schedule.isProbeDue(SECONDS.toNanos(4))).isFalse();
    assertThat(schedule.isProbeDue(SECONDS.toNanos(5))).isTrue();
  }

  @Test
  void slowFailuresSpaceTheProbes() {
    schedule.recordFailure(SECONDS.toNanos(30));
    schedule.recordProbe(SECONDS.toNanos(10));

    assertThat(schedule.isProbeDue(SECONDS.toNanos(309))).isFalse();
    assertThat(schedule.isProbeDue(SECONDS.toNanos(310))).isTrue();
  }
}
