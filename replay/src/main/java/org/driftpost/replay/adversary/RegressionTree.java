package org.driftpost.replay.adversary;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * One tree of a {@link Ranker}: Newton steps on features that are binned by quantile. Node n has
 * the children 2n and 2n + 1.
 */
final class RegressionTree {
  static final int BIN_COUNT = 64;

  private static final int DEPTH = 5;
  private static final double LEARNING_RATE = 0.12;

  /** Added to each leaf's Hessian. A leaf must gather the evidence of several trials to matter. */
  private static final double L2_PENALTY = 10;

  private static final double MIN_GAIN = 3;

  private final int[] splitFeatures = new int[2 << DEPTH];
  private final int[] splitBins = new int[2 << DEPTH];
  private final double[] values = new double[2 << DEPTH];

  private record Split(int feature, int bin, double gain) {}

  /** {@code bins} is indexed by feature, then by row. */
  RegressionTree(byte[][] bins, double[] gradients, double[] hessians) {
    Arrays.fill(splitFeatures, -1);
    growNode(1, IntStream.range(0, gradients.length).toArray(), bins, gradients, hessians);
  }

  double predict(byte[][] bins, int row) {
    int node = 1;
    while (splitFeatures[node] >= 0) {
      node = 2 * node + (bins[splitFeatures[node]][row] > splitBins[node] ? 1 : 0);
    }
    return values[node];
  }

  private void growNode(
      int node, int[] rows, byte[][] bins, double[] gradients, double[] hessians) {
    double gradient = Arrays.stream(rows).mapToDouble(row -> gradients[row]).sum();
    double hessian = Arrays.stream(rows).mapToDouble(row -> hessians[row]).sum();
    values[node] = LEARNING_RATE * gradient / (hessian + L2_PENALTY);
    if (node >= 1 << DEPTH) {
      return;
    }
    Split best =
        IntStream.range(0, bins.length)
            .parallel()
            .mapToObj(
                feature -> {
                  double[] histogram = new double[2 * BIN_COUNT];
                  for (int row : rows) {
                    histogram[2 * bins[feature][row]] += gradients[row];
                    histogram[2 * bins[feature][row] + 1] += hessians[row];
                  }
                  return findSplit(feature, histogram, gradient, hessian);
                })
            .max(Comparator.comparingDouble(Split::gain).thenComparingInt(Split::feature))
            .orElseThrow();
    if (best.gain > MIN_GAIN) {
      splitFeatures[node] = best.feature;
      splitBins[node] = best.bin;
      byte[] column = bins[best.feature];
      int[] leftRows = Arrays.stream(rows).filter(row -> column[row] <= best.bin).toArray();
      int[] rightRows = Arrays.stream(rows).filter(row -> column[row] > best.bin).toArray();
      growNode(2 * node, leftRows, bins, gradients, hessians);
      growNode(2 * node + 1, rightRows, bins, gradients, hessians);
    }
  }

  private static Split findSplit(int feature, double[] histogram, double gradient, double hessian) {
    Split best = new Split(feature, 0, 0);
    double leftGradient = 0;
    double leftHessian = 0;
    for (int bin = 0; bin < BIN_COUNT - 1; bin++) {
      leftGradient += histogram[2 * bin];
      leftHessian += histogram[2 * bin + 1];
      double gain =
          getScore(leftGradient, leftHessian)
              + getScore(gradient - leftGradient, hessian - leftHessian)
              - getScore(gradient, hessian);
      if (gain > best.gain) {
        best = new Split(feature, bin, gain);
      }
    }
    return best;
  }

  private static double getScore(double gradient, double hessian) {
    return gradient * gradient / (hessian + L2_PENALTY);
  }
}
