package org.driftpost.replay.adversary;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Fits an attack on one set of trials, and scores it on another. */
final class Metric {
  private static final double Z_95 = 1.96;

  private Metric() {}

  /**
   * Returns the metric's entry of report.json; its figures are null without trials.
   *
   * @param priorFeatureCount how many leading features would be there whatever the protocol: times,
   *     positions and visit counts
   */
  static ObjectNode measure(List<Trial> training, List<Trial> test, int priorFeatureCount) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (training.isEmpty() || test.isEmpty()) {
      return json.putNull("success").putNull("chance").put("trials", 0);
    }
    double success = fitAndScore(training, test, Function.identity());
    json.put("success", success)
        .put("chance", test.stream().mapToDouble(Trial::getChance).average().orElseThrow());
    json.put("trials", test.size()).put("training_trials", training.size());
    // The Wilson score interval.
    double zSquared = Z_95 * Z_95 / test.size();
    double margin = Math.sqrt(zSquared * (success * (1 - success) + zSquared / 4));
    json.putArray("interval_95")
        .add((success + zSquared / 2 - margin) / (1 + zSquared))
        .add((success + zSquared / 2 + margin) / (1 + zSquared));
    SplittableRandom random = new SplittableRandom(0);
    json.put("shuffled_success", fitAndScore(training, test, trial -> trial.shuffleLabels(random)));
    return json.put(
        "without_records_success",
        fitAndScore(training, test, trial -> trial.keepFirstFeatures(priorFeatureCount)));
  }

  static double fitAndScore(
      List<Trial> training, List<Trial> test, Function<Trial, Trial> transform) {
    Ranker ranker = new Ranker(training.stream().map(transform).toList());
    double[] successes =
        test.stream().map(transform).toList().parallelStream()
            .mapToDouble(ranker::getSuccess)
            .toArray();
    return Arrays.stream(successes).average().orElseThrow();
  }

  /**
   * Returns at most {@code limit} of {@code items}, in a random order that is the same in every
   * run.
   */
  static <T> List<T> sample(List<T> items, int limit) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, new Random(0));
    return shuffled.subList(0, Math.min(limit, shuffled.size()));
  }
}
