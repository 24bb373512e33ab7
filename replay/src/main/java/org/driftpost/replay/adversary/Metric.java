package org.driftpost.replay.adversary;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import org.driftpost.replay.adversary.Ranker.Guess;

/** Fits an attack on one set of trials, and scores it on another. */
final class Metric {
  private static final int RESAMPLE_COUNT = 1_000;
  private static final double CONFIDENT_SHARE = 0.05;

  private Metric() {}

  /** Returns the metric's entry of report.json, whose figures are null without trials. */
  static ObjectNode measure(TrialSet fitting, TrialSet scored) {
    List<Trial> training = fitting.trials();
    List<Trial> test = scored.trials();
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (training.isEmpty() || test.isEmpty()) {
      return json.putNull("success")
          .putNull("chance")
          .putNull("without_records_success")
          .put("trials", 0);
    }
    List<Guess> guesses = fitAndGuess(training, test, trial -> trial);
    List<Guess> priorGuesses =
        fitAndGuess(training, test, trial -> trial.keepFirstFeatures(scored.priorFeatureCount()));
    addFigures(json, test, guesses, priorGuesses);
    json.put("training_trials", training.size());
    json.put(
        "times_only_success",
        computeSuccess(
            fitAndGuess(
                training, test, trial -> trial.keepFirstFeatures(scored.timeFeatureCount()))));
    SplittableRandom random = new SplittableRandom(0);
    json.put(
        "shuffled_success",
        computeSuccess(fitAndGuess(training, test, trial -> trial.shuffleLabels(random))));
    for (Trial.Group group : Trial.Group.values()) {
      // The adversary knows the group, so it fits an attack to that group alone.
      List<Trial> groupTraining =
          fitting.filterTrials(trial -> trial.groups().contains(group)).trials();
      List<Trial> groupTest = scored.filterTrials(trial -> trial.groups().contains(group)).trials();
      if (!groupTraining.isEmpty() && !groupTest.isEmpty()) {
        addFigures(
            json.putObject(group.name().toLowerCase(Locale.ROOT)),
            groupTest,
            fitAndGuess(groupTraining, groupTest, trial -> trial),
            fitAndGuess(
                groupTraining,
                groupTest,
                trial -> trial.keepFirstFeatures(scored.priorFeatureCount())));
      }
    }
    return json;
  }

  private static void addFigures(
      ObjectNode json, List<Trial> test, List<Guess> guesses, List<Guess> priorGuesses) {
    json.put("success", computeSuccess(guesses))
        .put("chance", test.stream().mapToDouble(Trial::getChance).average().orElseThrow())
        .put("without_records_success", computeSuccess(priorGuesses))
        .put("trials", test.size())
        .put("phones", test.stream().mapToInt(Trial::phone).distinct().count());
    addInterval(json, "interval_95", test, i -> guesses.get(i).success());
    addInterval(json, "without_records_interval_95", test, i -> priorGuesses.get(i).success());
    addInterval(
        json,
        "excess_interval_95",
        test,
        i -> guesses.get(i).success() - priorGuesses.get(i).success());
    json.put("top_5_percent_precision", computeConfidentSuccess(guesses));
    json.put("without_records_top_5_percent_precision", computeConfidentSuccess(priorGuesses));
  }

  private static List<Guess> fitAndGuess(
      List<Trial> training, List<Trial> test, UnaryOperator<Trial> transform) {
    Ranker ranker = new Ranker(training.stream().map(transform).toList());
    return test.stream().map(transform).toList().parallelStream().map(ranker::guessAnswer).toList();
  }

  private static double computeSuccess(List<Guess> guesses) {
    return guesses.stream().mapToDouble(Guess::success).average().orElseThrow();
  }

  private static double computeConfidentSuccess(List<Guess> guesses) {
    return computeSuccess(
        guesses.stream()
            .sorted(Comparator.comparingDouble(Guess::confidence).reversed())
            .limit((long) Math.ceil(guesses.size() * CONFIDENT_SHARE))
            .toList());
  }

  /** Bootstraps the mean of {@code values} over phones, since the trials of one phone correlate. */
  private static void addInterval(
      ObjectNode json, String name, List<Trial> trials, IntToDoubleFunction values) {
    Map<Integer, DoubleSummaryStatistics> byPhone = new TreeMap<>();
    for (int i = 0; i < trials.size(); i++) {
      byPhone
          .computeIfAbsent(trials.get(i).phone(), phone -> new DoubleSummaryStatistics())
          .accept(values.applyAsDouble(i));
    }
    List<DoubleSummaryStatistics> phones = List.copyOf(byPhone.values());
    SplittableRandom random = new SplittableRandom(0);
    double[] means = new double[RESAMPLE_COUNT];
    for (int i = 0; i < means.length; i++) {
      DoubleSummaryStatistics resample = new DoubleSummaryStatistics();
      random
          .ints(phones.size(), 0, phones.size())
          .forEach(phone -> resample.combine(phones.get(phone)));
      means[i] = resample.getAverage();
    }
    Arrays.sort(means);
    json.putArray(name)
        .add(means[RESAMPLE_COUNT / 40])
        .add(means[RESAMPLE_COUNT - 1 - RESAMPLE_COUNT / 40]);
  }
}
