package org.driftpost.replay.scenario.generate;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.Position;

/** Seeded draws. {@link Random} and {@link StrictMath} give the same values on every JVM. */
final class Sampler {
  private final Random source;

  Sampler(long seed) {
    source = new Random(seed);
  }

  Random getSource() {
    return source;
  }

  int nextInt(int bound) {
    return source.nextInt(bound);
  }

  /** Returns a value in [{@code minimum}, {@code bound}). */
  int nextInt(int minimum, int bound) {
    return minimum + source.nextInt(bound - minimum);
  }

  double nextDouble() {
    return source.nextDouble();
  }

  boolean nextBoolean() {
    return source.nextBoolean();
  }

  boolean nextBoolean(double probability) {
    return source.nextDouble() < probability;
  }

  IntStream ints(int count, int minimum, int bound) {
    return source.ints(count, minimum, bound);
  }

  /** Returns a log-normal value with median 1. */
  double sampleLogNormal(double sigma) {
    return StrictMath.exp(source.nextGaussian() * sigma);
  }

  double sampleExponential(double mean) {
    return -mean * StrictMath.log(1 - source.nextDouble());
  }

  int sampleMessageSize(int medianBytes) {
    return (int)
        Math.max(1, Math.min(Messenger.MAX_MESSAGE_BYTES, medianBytes * sampleLogNormal(0.8)));
  }

  Position samplePosition(Position center, int sigmaMetres) {
    return new Position(
        center.xMetres() + (int) (source.nextGaussian() * sigmaMetres),
        center.yMetres() + (int) (source.nextGaussian() * sigmaMetres));
  }

  /** Returns an index in proportion to its weight, given the result of {@link #accumulate}. */
  int sampleIndex(double[] cumulativeWeights) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights,
            source.nextDouble() * cumulativeWeights[cumulativeWeights.length - 1]);
    return index >= 0 ? index : -index - 1;
  }

  <T> T pickFrom(List<T> values) {
    return values.get(source.nextInt(values.size()));
  }

  /** Replaces each weight by the sum up to it. */
  static void accumulate(double[] weights) {
    for (int i = 1; i < weights.length; i++) {
      weights[i] += weights[i - 1];
    }
  }
}
