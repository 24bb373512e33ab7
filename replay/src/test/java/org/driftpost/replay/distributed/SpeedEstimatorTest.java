package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpeedEstimatorTest {
  private final SpeedEstimator estimator = new SpeedEstimator(new double[] {1, 1, 4});

  @Test
  void speedsConvergeToTheRatioOfTheRatesAndIgnoreAWorkerWithoutWork() {
    for (long step = 1; step <= 8; step++) {
      estimator.update(
          List.of(
              createStatus(100 * step, 10 * step),
              createStatus(100 * step, 5 * step),
              createStatus(0, 10 * step)));
    }

    double[] speeds = estimator.getSpeeds();
    assertThat(speeds[1] / speeds[0]).isCloseTo(2, withinPercentage(2));
    assertThat(speeds[2]).isEqualTo(4);
  }

  @Test
  void shortMeasurementChangesNothing() {
    estimator.update(List.of(createStatus(1, 1), createStatus(900, 1), createStatus(5, 1)));

    assertThat(estimator.getSpeeds()).containsExactly(1, 1, 4);
  }

  private static Messages.Status createStatus(long cost, long busySeconds) {
    return new Messages.Status(0, 0, 0, cost, 0, 0, busySeconds * 1_000_000_000, 0, false, null);
  }
}
