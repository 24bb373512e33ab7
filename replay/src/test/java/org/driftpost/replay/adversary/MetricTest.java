package org.driftpost.replay.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricTest {
  private final Random random = new Random(1);

  /**
   * Feature 0 is noise. In half of the trials, feature 1 marks the correct one of 20 candidates.
   */
  private Trial createTrial() {
    float[][] features = new float[20][];
    Arrays.setAll(features, candidate -> new float[] {random.nextFloat(), 0});
    boolean[] correct = new boolean[features.length];
    int answer = random.nextInt(features.length);
    correct[answer] = true;
    features[answer][1] = random.nextInt(2);
    return new Trial(features, correct);
  }

  @Test
  void attackFindsAPlantedLeakAndScoresChanceWithoutIt() {
    List<Trial> trials = Stream.generate(this::createTrial).limit(3_000).toList();
    JsonNode metric = Metric.measure(trials.subList(0, 1_000), trials.subList(1_000, 3_000), 1);
    assertThat(metric.get("chance").asDouble()).isCloseTo(0.05, within(1e-9));
    assertThat(metric.get("success").asDouble()).isCloseTo(0.525, within(0.04));
    assertThat(metric.at("/interval_95/1").asDouble() - metric.at("/interval_95/0").asDouble())
        .isCloseTo(0.044, within(0.001));
    assertThat(metric.get("shuffled_success").asDouble()).isCloseTo(0.05, within(0.02));
    assertThat(metric.get("without_records_success").asDouble()).isCloseTo(0.05, within(0.02));
  }

  @Test
  void metricWithoutTrialsHasNoFigures() {
    assertThat(Metric.measure(List.of(), List.of(), 1).get("success").isNull()).isTrue();
  }
}
