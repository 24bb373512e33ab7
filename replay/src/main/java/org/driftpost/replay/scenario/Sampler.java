package org.driftpost.replay.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.Position;

/** The generators' source of randomness. {@link StrictMath} gives equal values on every JVM. */
public final class Sampler {
  public RandomGenerator source;

  public Sampler(RandomGenerator source) {
    this.source = source;
  }

  public int nextInt(int bound) {
    return source.nextInt(bound);
  }

  /** Returns a value in [{@code minimum}, {@code bound}). */
  public int nextInt(int minimum, int bound) {
    return minimum + source.nextInt(bound - minimum);
  }

  public double nextDouble() {
    return source.nextDouble();
  }

  public double nextDouble(double minimum, double bound) {
    return source.nextDouble(minimum, bound);
  }

  public boolean nextBoolean(double probability) {
    return source.nextDouble() < probability;
  }

  public double sampleLogNormal(double median, double sigma) {
    return median * StrictMath.exp(sigma * source.nextGaussian());
  }

  /** Returns {@code count} log-normal values with a median of 1. */
  public double[] sampleFactors(int count, double sigma) {
    return DoubleStream.generate(() -> sampleLogNormal(1, sigma)).limit(count).toArray();
  }

  public double sampleExponential(double mean) {
    return -mean * StrictMath.log(1 - source.nextDouble());
  }

  public int sampleMessageSize(int medianBytes) {
    return (int)
        Math.max(1, Math.min(Messenger.MAX_MESSAGE_BYTES, sampleLogNormal(medianBytes, 0.8)));
  }

  public Position samplePosition(Position center, int sigmaMetres) {
    return new Position(
        center.xMetres() + (int) (source.nextGaussian() * sigmaMetres),
        center.yMetres() + (int) (source.nextGaussian() * sigmaMetres));
  }

  /** Returns an index in proportion to its weight, given the result of {@link #accumulate}. */
  public int sampleIndex(double[] cumulativeWeights) {
    double totalWeight = cumulativeWeights[cumulativeWeights.length - 1];
    int index = Arrays.binarySearch(cumulativeWeights, source.nextDouble() * totalWeight);
    return index >= 0 ? index : -index - 1;
  }

  /** Divides {@code total} items at random, in proportion to {@code weights}. */
  public int[] sampleCounts(int total, double[] weights) {
    double[] cumulativeWeights = accumulate(weights.clone());
    int[] counts = new int[weights.length];
    for (int item = 0; item < total; item++) {
      counts[sampleIndex(cumulativeWeights)]++;
    }
    return counts;
  }

  public <T> T pickFrom(List<T> values) {
    return values.get(source.nextInt(values.size()));
  }

  /** Replaces each weight by the sum up to it, and returns the array. */
  public static double[] accumulate(double[] weights) {
    for (int i = 1; i < weights.length; i++) {
      weights[i] += weights[i - 1];
    }
    return weights;
  }
}
