package org.driftpost.replay.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.driftpost.replay.distributed.Messages.LoadReport;
import org.driftpost.replay.distributed.Messages.NodeLoad;
import org.junit.jupiter.api.Test;

class LoadEstimatorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final LoadEstimator estimator = new LoadEstimator(new long[3]);

  @Test
  void ratesFollowEachNodesCpuTimeAndIncludeTheWorkersPauses() {
    estimator.addPendingCost(1, 1500);
    List<NodeLoad> nodes =
        List.of(new NodeLoad(0, 1000, SECOND_NANOS, 5), new NodeLoad(1, 1000, 3 * SECOND_NANOS, 7));
    estimator.update(new LoadReport(8 * SECOND_NANOS, nodes));

    assertThat(estimator.estimateMicros(0, 1)).isCloseTo(2000, withinPercentage(2));
    assertThat(estimator.estimateMicros(1, 1)).isCloseTo(6000, withinPercentage(2));
    assertThat(estimator.estimatePendingMicros(1)).isCloseTo(500 * 6000, withinPercentage(2));
    assertThat(estimator.storedBytes).containsExactly(5, 7, 0);
  }

  @Test
  void nodeWithoutWorkKeepsItsRateAndAShortMeasurementCountsLittle() {
    List<NodeLoad> nodes =
        List.of(
            new NodeLoad(0, 0, 0, 0),
            new NodeLoad(1, 1, SECOND_NANOS / 100, 0),
            new NodeLoad(2, 1000, SECOND_NANOS, 0));
    estimator.update(new LoadReport(SECOND_NANOS * 101 / 100, nodes));

    assertThat(estimator.estimateMicros(0, 1)).isEqualTo(EventCost.NOMINAL_MICROS);
    assertThat(estimator.estimateMicros(1, 1)).isLessThan(2000);
  }
}
