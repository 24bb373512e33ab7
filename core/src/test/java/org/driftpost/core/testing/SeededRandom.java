package org.driftpost.core.testing;

import java.util.SplittableRandom;
import org.driftpost.core.platform.RandomSource;

/** A reproducible random source. Not cryptographically secure. */
public final class SeededRandom implements RandomSource {
  private SplittableRandom generator;

  public SeededRandom(long seed) {
    generator = new SplittableRandom(seed);
  }

  public void setSeed(long seed) {
    generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }
}
