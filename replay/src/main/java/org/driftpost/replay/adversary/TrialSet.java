package org.driftpost.replay.adversary;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/**
 * The trials of one metric from one run, in a random order.
 *
 * @param timeFeatureCount how many leading features are times and positions alone
 * @param priorFeatureCount how many leading features the design cannot hide; these also include
 *     link types, and whether a phone is enrolled in the relay's zone. A relay cannot influence
 *     them, so they are equal in the runs with honest and with lying relays
 */
record TrialSet(List<Trial> trials, int timeFeatureCount, int priorFeatureCount) {
  /** Bounds the time and memory of fitting. */
  private static final int MAX_TRIAL_COUNT = 6_000;

  /** Returns a sample of the {@code questions} that pass {@code filter}, equal in every run. */
  static <T> List<T> sampleQuestions(List<T> questions, Predicate<T> filter) {
    List<T> shuffled = new ArrayList<>(questions.stream().filter(filter).toList());
    Collections.shuffle(shuffled, new Random(0));
    return shuffled.subList(0, Math.min(MAX_TRIAL_COUNT, shuffled.size()));
  }

  List<Trial> listTrials(Predicate<Trial> filter) {
    return trials.stream().filter(filter).toList();
  }
}
