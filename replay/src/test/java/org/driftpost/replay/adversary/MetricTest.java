package org.driftpost.replay.adversary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetricTest {
  private final Random random = new Random(1);

  /**
   * Feature 0 is noise. In half of the trials, feature 1 marks the correct one of 20 candidates.
   */
  private Trial createTrial(int phone) {
    float[][] features = new float[20][];
    Arrays.setAll(features, candidate -> new float[] {random.nextFloat(), 0});
    boolean[] correct = new boolean[features.length];
    int answer = random.nextInt(features.length);
    correct[answer] = true;
    features[answer][1] = random.nextInt(2);
    return new Trial(
        phone, phone % 2 == 0 ? Set.of(Trial.Group.PRIVATE_TRAVEL) : Set.of(), features, correct);
  }

  private TrialSet createTrials(int phoneCount, int repeatCount) {
    return new TrialSet(
        IntStream.range(0, phoneCount)
            .mapToObj(this::createTrial)
            .flatMap(trial -> Collections.nCopies(repeatCount, trial).stream())
            .toList(),
        1,
        1);
  }

  private static double getIntervalWidth(JsonNode metric) {
    return metric.at("/interval_95/1").asDouble() - metric.at("/interval_95/0").asDouble();
  }

  @Test
  void attackFindsAPlantedLeakAndScoresChanceWithoutIt() {
    JsonNode metric = Metric.measure(createTrials(1_000, 1), createTrials(2_000, 1));

    assertThat(metric.get("chance").asDouble()).isCloseTo(0.05, within(1e-9));
    assertThat(metric.get("success").asDouble()).isCloseTo(0.525, within(0.04));
    assertThat(getIntervalWidth(metric)).isCloseTo(0.044, within(0.006));
    assertThat(metric.get("top_5_percent_precision").asDouble()).isEqualTo(1);
    assertThat(metric.get("shuffled_success").asDouble()).isCloseTo(0.05, within(0.02));
    assertThat(metric.get("without_records_success").asDouble()).isCloseTo(0.05, within(0.02));
    assertThat(metric.at("/private_travel/trials").asInt()).isEqualTo(1_000);
  }

  @Test
  void repeatedTrialsOfOnePhoneDoNotNarrowTheInterval() {
    JsonNode metric = Metric.measure(createTrials(500, 1), createTrials(200, 10));

    assertThat(getIntervalWidth(metric)).isCloseTo(0.138, within(0.02));
  }

  @Test
  void crossValidationScoresEveryTrial() {
    JsonNode metric = Metric.measure(null, createTrials(1_000, 1));

    assertThat(metric.get("trials").asInt()).isEqualTo(1_000);
    assertThat(metric.get("training_trials").asInt()).isBetween(400, 600);
    assertThat(metric.get("success").asDouble()).isCloseTo(0.525, within(0.05));
  }

  @Test
  void metricWithoutTrialsHasNoFigures() {
    assertThat(Metric.measure(createTrials(0, 1), createTrials(0, 1)).get("success").isNull())
        .isTrue();
  }
}
