package org.driftpost.replay.adversary;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One question to an adversary: a row of features for each candidate, and which candidates are
 * correct.
 */
record Trial(float[][] features, boolean[] correct) {
  double getChance() {
    return (double) IntStream.range(0, correct.length).filter(i -> correct[i]).count()
        / correct.length;
  }

  Trial shuffleLabels(SplittableRandom random) {
    boolean[] shuffled = new boolean[correct.length];
    for (int i = 0; i < shuffled.length; i++) {
      int other = random.nextInt(i + 1);
      shuffled[i] = shuffled[other];
      shuffled[other] = correct[i];
    }
    return new Trial(features, shuffled);
  }

  Trial keepFirstFeatures(int featureCount) {
    return new Trial(
        Arrays.stream(features)
            .map(row -> Arrays.copyOf(row, featureCount))
            .toArray(float[][]::new),
        correct);
  }
}
