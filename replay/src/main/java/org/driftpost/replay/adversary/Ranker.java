package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.FloatArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Gradient-boosted trees that pick one candidate of a trial, fitted to the softmax likelihood of
 * the correct ones. The attacks supply evidence, and this finds out how much each piece is worth.
 */
final class Ranker {
  private static final int MAX_TREE_COUNT = 200;

  /**
   * Fitting stops when this many trees have not improved the likelihood of the validation trials.
   */
  private static final int STALL_TREE_COUNT = 15;

  private static final int VALIDATION_DIVISOR = 5;

  /** Each member of the ensemble validates on other phones. Their rows together stay below this. */
  private static final int MAX_ENSEMBLE_ROW_COUNT = 800_000;

  /** One phone's trials are nearly alike, so together they weigh as much as this many at most. */
  private static final double MAX_PHONE_WEIGHT = 3;

  private final float[][] thresholds;
  private final int memberCount;
  private final List<RegressionTree> ensemble = new ArrayList<>();

  /**
   * Fits one stage for each of the ascending {@code featureCounts}, on that many leading features.
   * A stage continues from the one before, so that uninformative features cannot weaken the attack.
   * {@code trials} must not be empty.
   */
  Ranker(List<Trial> trials, int... featureCounts) {
    thresholds =
        IntStream.range(0, featureCounts[featureCounts.length - 1])
            .parallel()
            .mapToObj(feature -> findThresholds(trials, feature))
            .toArray(float[][]::new);
    int rowCount = trials.stream().mapToInt(trial -> trial.correct().length).sum();
    memberCount = Math.max(1, Math.min(VALIDATION_DIVISOR, MAX_ENSEMBLE_ROW_COUNT / rowCount));
    for (int remainder : IntStream.range(0, memberCount).toArray()) {
      // One phone's trials share candidates, so on both sides they would hide overfitting.
      Predicate<Trial> validates = trial -> trial.phone() % VALIDATION_DIVISOR == remainder;
      List<Trial> validation = trials.stream().filter(validates).toList();
      List<Trial> training = trials.stream().filter(validates.negate()).toList();
      List<RegressionTree> member = new ArrayList<>();
      for (int featureCount : featureCounts) {
        fitStage(member, new Rows(training, member), new Rows(validation, member), featureCount);
      }
      ensemble.addAll(member);
    }
  }

  private static void fitStage(
      List<RegressionTree> trees, Rows training, Rows validation, int featureCount) {
    byte[][] bins = Arrays.copyOf(training.bins, featureCount);
    int maxCount = trees.size() + MAX_TREE_COUNT;
    double bestLikelihood = validation.updateGradients();
    int bestCount = trees.size();
    while (trees.size() < maxCount && trees.size() < bestCount + STALL_TREE_COUNT) {
      training.updateGradients();
      RegressionTree tree = new RegressionTree(bins, training.gradients, training.hessians);
      trees.add(tree);
      training.addTree(tree);
      validation.addTree(tree);
      double likelihood = validation.updateGradients();
      if (likelihood > bestLikelihood) {
        bestLikelihood = likelihood;
        bestCount = trees.size();
      }
    }
    trees.subList(bestCount, trees.size()).clear();
  }

  /**
   * The top candidate of one trial.
   *
   * @param success the chance that it is correct, with ties broken at random
   * @param confidence the probability that the trees give it
   */
  record Guess(double success, double confidence) {}

  Guess guessAnswer(Trial trial) {
    Rows rows = new Rows(List.of(trial), ensemble);
    double top = Arrays.stream(rows.scores).max().orElseThrow();
    double success =
        IntStream.range(0, rows.scores.length)
            .filter(row -> rows.scores[row] == top)
            .map(row -> trial.correct()[row] ? 1 : 0)
            .average()
            .orElseThrow();
    double sum =
        Arrays.stream(rows.scores).map(score -> Math.exp((score - top) / memberCount)).sum();
    return new Guess(success, 1 / sum);
  }

  /**
   * Half of the thresholds are quantiles of the correct candidates, whose values are often rare
   * among all.
   */
  private static float[] findThresholds(List<Trial> trials, int feature) {
    TreeSet<Float> values = new TreeSet<>();
    for (boolean onlyCorrect : new boolean[] {true, false}) {
      FloatArrayList sample = new FloatArrayList();
      for (Trial trial : trials) {
        for (int row = 0; row < trial.correct().length; row++) {
          if (trial.correct()[row] || !onlyCorrect) {
            sample.add(trial.features()[row][feature]);
          }
        }
      }
      Arrays.sort(sample.buffer, 0, sample.size());
      int quantileCount = RegressionTree.BIN_COUNT / 2 - 1;
      for (int quantile = 0; quantile < quantileCount; quantile++) {
        values.add(sample.get((int) ((long) sample.size() * quantile / quantileCount)));
      }
    }
    FloatArrayList sorted = new FloatArrayList();
    values.forEach(sorted::add);
    return sorted.toArray();
  }

  /** The candidates of some trials, binned, with their scores so far. */
  private final class Rows {
    final List<Trial> trials;
    final IntIntHashMap trialCountsByPhone = new IntIntHashMap();
    final byte[][] bins;
    final double[] scores;
    final double[] gradients;
    final double[] hessians;

    Rows(List<Trial> trials, List<RegressionTree> trees) {
      this.trials = trials;
      trials.forEach(trial -> trialCountsByPhone.addTo(trial.phone(), 1));
      List<float[]> rows =
          trials.stream().flatMap(trial -> Arrays.stream(trial.features())).toList();
      bins = new byte[thresholds.length][rows.size()];
      for (int row = 0; row < rows.size(); row++) {
        for (int feature = 0; feature < bins.length; feature++) {
          int found = Arrays.binarySearch(thresholds[feature], rows.get(row)[feature]);
          bins[feature][row] = (byte) (found < 0 ? -found - 1 : found);
        }
      }
      scores = new double[rows.size()];
      gradients = new double[rows.size()];
      hessians = new double[rows.size()];
      trees.forEach(this::addTree);
    }

    void addTree(RegressionTree tree) {
      for (int row = 0; row < scores.length; row++) {
        scores[row] += tree.predict(bins, row);
      }
    }

    /** Returns the log-likelihood. */
    double updateGradients() {
      double likelihood = 0;
      int first = 0;
      for (Trial trial : trials) {
        boolean[] correct = trial.correct();
        double top = Arrays.stream(scores, first, first + correct.length).max().orElseThrow();
        double[] weights =
            Arrays.stream(scores, first, first + correct.length)
                .map(score -> Math.exp(score - top))
                .toArray();
        double trialWeight = Math.min(1, MAX_PHONE_WEIGHT / trialCountsByPhone.get(trial.phone()));
        double sum = Arrays.stream(weights).sum();
        double correctSum =
            Double.MIN_NORMAL
                + IntStream.range(0, correct.length)
                    .mapToDouble(i -> correct[i] ? weights[i] : 0)
                    .sum();
        for (int i = 0; i < correct.length; i++) {
          double probability = weights[i] / sum;
          double target = correct[i] ? weights[i] / correctSum : 0;
          gradients[first + i] = trialWeight * (target - probability);
          hessians[first + i] = trialWeight * probability * (1 - probability);
        }
        likelihood += trialWeight * Math.log(correctSum / sum);
        first += correct.length;
      }
      return likelihood;
    }
  }
}
