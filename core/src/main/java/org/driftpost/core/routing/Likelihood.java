package org.driftpost.core.routing;

/** The coarse probability in a claim. The ordinal is the code on air. */
enum Likelihood {
  NONE(0, 0),
  POSSIBLE(0.1f, 0.25f),
  LIKELY(0.4f, 0.55f),
  CERTAIN(0.75f, 0.9f);

  private static final Likelihood[] VALUES = values();

  private final float lowerBound;

  /** The probability that a peer assumes. */
  final float probability;

  Likelihood(float lowerBound, float probability) {
    this.lowerBound = lowerBound;
    this.probability = probability;
  }

  static Likelihood fromProbability(float probability) {
    int index = VALUES.length - 1;
    while (index > 0 && probability < VALUES[index].lowerBound) {
      index--;
    }
    return VALUES[index];
  }
}
