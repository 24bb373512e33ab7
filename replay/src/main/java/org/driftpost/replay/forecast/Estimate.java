package org.driftpost.replay.forecast;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A share pooled over runs with different seeds. A run is the unit of chance, because its messages
 * depend on the same few travellers. The share is NaN without messages.
 *
 * @param residuals each run's deviation from the share, weighted by its messages
 */
record Estimate(double share, int offeredCount, double[] residuals) {
  static final int RUN_COUNT = 5;

  /** The 97.5th percentile of Student's t distribution with {@code RUN_COUNT - 1} degrees. */
  static final double T_QUANTILE = 2.776;

  /** Pools the share {@code key} of each run's group of messages, which may be missing. */
  static Estimate pool(List<JsonNode> groups, String key) {
    int[] counts = groups.stream().mapToInt(group -> group.path("offered").asInt()).toArray();
    double[] shares = groups.stream().mapToDouble(group -> group.path(key).asDouble()).toArray();
    int total = Arrays.stream(counts).sum();
    double share =
        IntStream.range(0, counts.length).mapToDouble(i -> counts[i] * shares[i]).sum() / total;
    double[] residuals = new double[counts.length];
    Arrays.setAll(residuals, run -> (shares[run] - share) * counts[run] / total);
    return new Estimate(share, total, residuals);
  }

  /** Returns the gain over {@code other}. Runs with one seed share much of their chance. */
  Estimate subtract(Estimate other) {
    double[] differences = new double[RUN_COUNT];
    Arrays.setAll(differences, run -> residuals[run] - other.residuals[run]);
    return new Estimate(share - other.share, offeredCount, differences);
  }

  double computeVariance() {
    double sumOfSquares = Arrays.stream(residuals).map(value -> value * value).sum();
    return sumOfSquares * RUN_COUNT / (RUN_COUNT - 1);
  }

  /** Returns the variance of independent messages (Agresti and Coull), which is never 0. */
  double computeBinomialVariance() {
    double adjustedCount = offeredCount + 4.0;
    double adjustedShare = (share * offeredCount + 2) / adjustedCount;
    return adjustedShare * (1 - adjustedShare) / adjustedCount;
  }

  /** Adds the share as {@code key}, and its 95% interval; both are null without messages. */
  void writeTo(ObjectNode target, String key, double variance, double minShare) {
    if (Double.isNaN(share + variance)) {
      target.putNull(key).putNull(key + "_interval");
      return;
    }
    double margin = T_QUANTILE * Math.sqrt(variance);
    target
        .put(key, share)
        .putArray(key + "_interval")
        .add(Math.max(minShare, share - margin))
        .add(Math.min(1, share + margin));
  }
}
