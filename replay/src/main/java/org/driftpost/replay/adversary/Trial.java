package org.driftpost.replay.adversary;

import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One question about {@code phone}: a row of features for each candidate, and which candidates are
 * correct.
 */
record Trial(int phone, Set<Group> groups, float[][] features, boolean[] correct) {
  /** A subset of a metric's trials that gets figures of its own. */
  enum Group {
    /** The adversary has some zone keys, but not for the destination, or for the sender's home. */
    WITHOUT_ZONE_KEY,
    PRIVATE_TRAVEL
  }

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
    return new Trial(phone, groups, features, shuffled);
  }

  Trial keepFirstFeatures(int featureCount) {
    return new Trial(
        phone,
        groups,
        Arrays.stream(features)
            .map(row -> Arrays.copyOf(row, featureCount))
            .toArray(float[][]::new),
        correct);
  }
}
