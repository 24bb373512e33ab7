package org.driftpost.replay.scenario.highlands;

import static java.lang.StrictMath.cos;
import static java.lang.StrictMath.exp;
import static java.lang.StrictMath.sin;

import com.carrotsearch.hppc.BitMixer;
import java.util.List;
import java.util.SplittableRandom;

/** The generator's only source of randomness. */
final class Distributions {
  private final long seed;
  SplittableRandom source;

  Distributions(long seed) {
    this.seed = seed;
    source = new SplittableRandom(seed);
  }

  /** Makes the following draws depend only on the seed and {@code key}. */
  void restart(long key) {
    source = new SplittableRandom(BitMixer.mix64(seed) + key);
  }

  int nextInt(int bound) {
    return source.nextInt(bound);
  }

  int nextInt(int minimum, int bound) {
    return source.nextInt(minimum, bound);
  }

  double nextDouble(double minimum, double bound) {
    return source.nextDouble(minimum, bound);
  }

  boolean nextBoolean(double probability) {
    return source.nextDouble() < probability;
  }

  double sampleLogNormal(double median, double sigma) {
    return median * exp(sigma * source.nextGaussian());
  }

  <T> T pickFrom(List<T> values) {
    return values.get(source.nextInt(values.size()));
  }

  Point samplePoint(Point center, double minMetres, double maxMetres) {
    double angle = source.nextDouble(2 * Math.PI);
    double radius = source.nextDouble(minMetres, maxMetres);
    return new Point(center.x() + radius * cos(angle), center.y() + radius * sin(angle));
  }
}
